#include "core/error.hpp"
#include "sim/film/big_endian.hpp"
#include "sim/film/container_format.hpp"
#include "sim/film/video_bitstream.hpp"

// The boxes of ISO/IEC 14496-12. The timescale is the frame rate's numerator.
namespace playhead::sim {
namespace {

/// 1.0 in 16.16 fixed point.
constexpr int fixed_one = 0x10000;
constexpr int track_id = 1;

std::string make_zeros(std::size_t size) {
  std::string zeros(size, '\0');
  return zeros;
}

std::string make_box(const char* type, const std::string& content) {
  return encode_big_endian<4>(8 + content.size()) + type + content;
}

std::string make_full_box(const char* type, const std::string& content, std::uint32_t version_and_flags = 0) {
  return make_box(type, encode_big_endian<4>(version_and_flags) + content);
}

std::string make_identity_matrix() { return encode_big_endian<4>(fixed_one, 0, 0, 0, fixed_one, 0, 0, 0, 0x40000000); }

std::int64_t get_duration_ticks(const Timeline& timeline) {
  return timeline.frame_count * timeline.frame_rate_denominator;
}

/// Returns the creation time, modification time, timescale and duration with which mvhd and mdhd begin.
std::string make_time_fields(const Timeline& timeline) {
  return encode_big_endian<4>(0, 0, timeline.frame_rate_numerator, get_duration_ticks(timeline));
}

std::string make_sample_description(const VideoSpec& video) {
  constexpr int resolution = 72 * fixed_one;
  constexpr int color_depth = 24;
  const bool is_h264 = video.codec == VideoCodec::h264;
  const std::string colour =
      "nclx" + encode_big_endian<2>(bt2020_primaries, pq_transfer, bt2020_matrix) + make_zeros(1);
  const std::string entry = make_zeros(6) + encode_big_endian<2>(1) + make_zeros(16) +
                            encode_big_endian<2>(video.get_width(), video.height) +
                            encode_big_endian<4>(resolution, resolution, 0) + encode_big_endian<2>(1) + make_zeros(32) +
                            encode_big_endian<2>(color_depth, 0xffff) +
                            make_box(is_h264 ? "avcC" : "hvcC", make_decoder_configuration(video)) +
                            (video.is_hdr ? make_box("colr", colour) : "");
  return make_full_box("stsd", encode_big_endian<4>(1) + make_box(is_h264 ? "avc1" : "hvc1", entry));
}

std::string make_sample_table(const FilmLayout& layout) {
  const Timeline& timeline = layout.timeline;
  std::string keyframes = encode_big_endian<4>(layout.intervals.size());
  std::string chunk_lengths = keyframes;
  std::string chunk_offsets = keyframes;
  std::string sample_sizes = encode_big_endian<4>(0, timeline.frame_count);
  for (int chunk_number = 1; const KeyframeInterval& interval : layout.intervals) {
    keyframes += encode_big_endian<4>(interval.first_frame + 1);
    chunk_lengths += encode_big_endian<4>(chunk_number++, interval.frame_count, 1);
    chunk_offsets += encode_big_endian<8>(interval.offset);
    for (std::int64_t index = 0; index < interval.frame_count; ++index) {
      sample_sizes += encode_big_endian<4>(interval.frame_size);
    }
  }
  const std::string durations = encode_big_endian<4>(1, timeline.frame_count, timeline.frame_rate_denominator);
  return make_box("stbl", make_sample_description(layout.video) + make_full_box("stts", durations) +
                              make_full_box("stss", keyframes) + make_full_box("stsc", chunk_lengths) +
                              make_full_box("stsz", sample_sizes) + make_full_box("co64", chunk_offsets));
}

std::string make_media(const FilmLayout& layout) {
  constexpr int undetermined_language = 0x55c4;
  constexpr int self_contained_flag = 1;
  const std::string references =
      make_full_box("dref", encode_big_endian<4>(1) + make_full_box("url ", "", self_contained_flag));
  const std::string information =
      make_full_box("vmhd", make_zeros(8), 1) + make_box("dinf", references) + make_sample_table(layout);
  return make_box(
      "mdia",
      make_full_box("mdhd", make_time_fields(layout.timeline) + encode_big_endian<2>(undetermined_language, 0)) +
          make_full_box("hdlr", make_zeros(4) + "vide" + make_zeros(13)) + make_box("minf", information));
}

std::string make_track(const FilmLayout& layout) {
  constexpr int enabled_in_movie_flags = 3;
  const std::string header =
      encode_big_endian<4>(0, 0, track_id, 0, get_duration_ticks(layout.timeline)) + make_zeros(16) +
      make_identity_matrix() +
      encode_big_endian<4>(layout.video.get_width() * fixed_one, layout.video.height * fixed_one);
  return make_box("trak", make_full_box("tkhd", header, enabled_in_movie_flags) + make_media(layout));
}

std::string make_chapter_list(const std::vector<Chapter>& chapters) {
  constexpr std::uint32_t version_1 = 1 << 24;
  constexpr double ticks_per_second = 1e7;
  if (chapters.size() > UINT8_MAX) {
    throw Error(ErrorCode::bad_request,
                fmt::format("chapters_s has {} entries, but an MP4 film holds at most 255", chapters.size()));
  }
  std::string list = make_zeros(4) + encode_big_endian<1>(chapters.size());
  for (const Chapter& chapter : chapters) {
    list += encode_big_endian<8>(std::llround(chapter.start_s * ticks_per_second)) +
            encode_big_endian<1>(chapter.title.size()) + chapter.title;
  }
  return make_box("udta", make_full_box("chpl", list, version_1));
}

std::string make_movie(const FilmLayout& layout) {
  constexpr int full_volume = 0x100;
  const std::string header = make_time_fields(layout.timeline) + encode_big_endian<4>(fixed_one) +
                             encode_big_endian<2>(full_volume) + make_zeros(10) + make_identity_matrix() +
                             make_zeros(24) + encode_big_endian<4>(track_id + 1);
  return make_box("moov", make_full_box("mvhd", header) + make_track(layout) + make_chapter_list(layout.chapters));
}

class Mp4Format final : public ContainerFormat {
 public:
  explicit Mp4Format(bool has_index_in_tail) : has_index_in_tail_(has_index_in_tail) {}

  std::string make_head(const FilmLayout& layout) const override {
    constexpr int large_size_marker = 1;
    const std::string boxes =
        make_box("ftyp", "isom" + make_zeros(4) + "isomavc1") + (has_index_in_tail_ ? "" : make_movie(layout));
    return boxes + encode_big_endian<4>(large_size_marker) + "mdat" +
           encode_big_endian<8>(layout.tail_offset + layout.padding_size - std::ssize(boxes));
  }

  std::string make_tail(const FilmLayout& layout) const override {
    return make_zeros(layout.padding_size) + (has_index_in_tail_ ? make_movie(layout) : "");
  }

 private:
  bool has_index_in_tail_;
};

}  // namespace

std::unique_ptr<ContainerFormat> make_mp4_format(bool has_index_in_tail) {
  return std::make_unique<Mp4Format>(has_index_in_tail);
}

}  // namespace playhead::sim
