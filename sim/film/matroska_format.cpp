#include "sim/film/big_endian.hpp"
#include "sim/film/container_format.hpp"
#include "sim/film/video_bitstream.hpp"

namespace playhead::sim {
namespace {

/// Element IDs of RFC 8794 and RFC 9559.
enum class Id : std::uint32_t {
  ebml = 0x1a45dfa3,
  doc_type = 0x4282,
  doc_type_version = 0x4287,
  doc_type_read_version = 0x4285,
  padding = 0xec,
  segment = 0x18538067,
  seek_head = 0x114d9b74,
  seek = 0x4dbb,
  seek_id = 0x53ab,
  seek_position = 0x53ac,
  info = 0x1549a966,
  timestamp_scale = 0x2ad7b1,
  duration = 0x4489,
  muxing_app = 0x4d80,
  writing_app = 0x5741,
  tracks = 0x1654ae6b,
  track_entry = 0xae,
  track_number = 0xd7,
  track_uid = 0x73c5,
  track_type = 0x83,
  default_duration = 0x23e383,
  codec_id = 0x86,
  codec_private = 0x63a2,
  video = 0xe0,
  pixel_width = 0xb0,
  pixel_height = 0xba,
  colour = 0x55b0,
  matrix_coefficients = 0x55b1,
  transfer_characteristics = 0x55ba,
  primaries = 0x55bb,
  chapters = 0x1043a770,
  edition_entry = 0x45b9,
  chapter_atom = 0xb6,
  chapter_uid = 0x73c4,
  chapter_time_start = 0x91,
  chapter_display = 0x80,
  chapter_string = 0x85,
  cluster = 0x1f43b675,
  timestamp = 0xe7,
  simple_block = 0xa3,
  cues = 0x1c53bb6b,
  cue_point = 0xbb,
  cue_time = 0xb3,
  cue_track_positions = 0xb7,
  cue_track = 0xf7,
  cue_cluster_position = 0xf1,
};

constexpr int video_track_number = 1;
constexpr int video_track_type = 1;
constexpr int one_byte_size_marker = 0x80;
constexpr int keyframe_flag = 0x80;

std::string encode_id(Id id) {
  const std::string bytes = encode_big_endian<4>(id);
  return bytes.substr(bytes.find_first_not_of('\0'));
}

/// The size field takes 6 bytes for any `content_size`.
std::string make_element_header(Id id, std::uint64_t content_size) {
  return encode_id(id) + encode_big_endian<6>(1ULL << 42 | content_size);
}

std::string make_element(Id id, const std::string& content) {
  if (content.size() < one_byte_size_marker - 1) {
    return encode_id(id) + encode_big_endian<1>(one_byte_size_marker | content.size()) + content;
  }
  return make_element_header(id, content.size()) + content;
}

template <std::size_t Size>
std::string make_integer(Id id, std::uint64_t value) {
  return make_element(id, encode_big_endian<Size>(value));
}

std::int64_t get_frame_time_ms(const Timeline& timeline, std::int64_t frame_index) {
  return std::llround(timeline.get_frame_time_s(frame_index) * 1e3);
}

std::string make_ebml_header() {
  return make_element(Id::ebml, make_element(Id::doc_type, "matroska") + make_integer<1>(Id::doc_type_version, 2) +
                                    make_integer<1>(Id::doc_type_read_version, 2));
}

/// Returns the file offset that positions in the SeekHead and the Cues are relative to.
std::size_t get_segment_content_offset() {
  return make_ebml_header().size() + make_element_header(Id::segment, 0).size();
}

std::string make_info(const Timeline& timeline) {
  return make_element(Id::info,
                      make_integer<4>(Id::timestamp_scale, 1'000'000) +
                          make_integer<8>(Id::duration, std::bit_cast<std::uint64_t>(timeline.get_duration_s() * 1e3)) +
                          make_element(Id::muxing_app, "playhead-sim") + make_element(Id::writing_app, "playhead-sim"));
}

std::string make_video_settings(const VideoSpec& video) {
  const std::string colour = make_integer<1>(Id::matrix_coefficients, bt2020_matrix) +
                             make_integer<1>(Id::transfer_characteristics, pq_transfer) +
                             make_integer<1>(Id::primaries, bt2020_primaries);
  return make_element(Id::video, make_integer<2>(Id::pixel_width, video.get_width()) +
                                     make_integer<2>(Id::pixel_height, video.height) +
                                     (video.is_hdr ? make_element(Id::colour, colour) : ""));
}

std::string make_tracks(const Timeline& timeline, const VideoSpec& video) {
  const std::string entry =
      make_integer<1>(Id::track_number, video_track_number) + make_integer<1>(Id::track_uid, video_track_number) +
      make_integer<1>(Id::track_type, video_track_type) +
      make_integer<4>(Id::default_duration, std::llround(timeline.get_frame_time_s(1) * 1e9)) +
      make_element(Id::codec_id, video.codec == VideoCodec::h264 ? "V_MPEG4/ISO/AVC" : "V_MPEGH/ISO/HEVC") +
      make_element(Id::codec_private, make_decoder_configuration(video)) + make_video_settings(video);
  return make_element(Id::tracks, make_element(Id::track_entry, entry));
}

std::string make_chapters(const std::vector<Chapter>& chapters) {
  std::string atoms;
  for (std::uint64_t uid = 1; const Chapter& chapter : chapters) {
    atoms += make_element(Id::chapter_atom,
                          make_integer<4>(Id::chapter_uid, uid++) +
                              make_integer<8>(Id::chapter_time_start, std::llround(chapter.start_s * 1e9)) +
                              make_element(Id::chapter_display, make_element(Id::chapter_string, chapter.title)));
  }
  return make_element(Id::chapters, make_element(Id::edition_entry, atoms));
}

std::string make_cues(const FilmLayout& layout) {
  const std::size_t origin = get_segment_content_offset();
  std::string points;
  for (const KeyframeInterval& interval : layout.intervals) {
    const std::string position = make_integer<1>(Id::cue_track, video_track_number) +
                                 make_integer<5>(Id::cue_cluster_position, interval.offset - origin);
    points += make_element(Id::cue_point,
                           make_integer<4>(Id::cue_time, get_frame_time_ms(layout.timeline, interval.first_frame)) +
                               make_element(Id::cue_track_positions, position));
  }
  return make_element(Id::cues, points);
}

std::string make_seek_entry(Id target, std::uint64_t position) {
  return make_element(Id::seek,
                      make_element(Id::seek_id, encode_id(target)) + make_integer<8>(Id::seek_position, position));
}

class MatroskaFormat final : public ContainerFormat {
 public:
  std::string make_head(const FilmLayout& layout) const override {
    std::vector<std::pair<Id, std::string>> elements{{Id::info, make_info(layout.timeline)},
                                                     {Id::tracks, make_tracks(layout.timeline, layout.video)}};
    if (!layout.chapters.empty()) {
      elements.emplace_back(Id::chapters, make_chapters(layout.chapters));
    }
    const std::size_t origin = get_segment_content_offset();
    std::string entries = make_seek_entry(Id::cues, layout.tail_offset - origin);
    const std::size_t entries_size = entries.size() * (elements.size() + 1);
    const std::string seek_head_header = make_element_header(Id::seek_head, entries_size);
    std::string metadata;
    for (const auto& [id, element] : elements) {
      entries += make_seek_entry(id, seek_head_header.size() + entries_size + metadata.size());
      metadata += element;
    }
    return make_ebml_header() + make_element_header(Id::segment, layout.file_size - origin) + seek_head_header +
           entries + metadata;
  }

  std::string make_tail(const FilmLayout& layout) const override {
    return make_cues(layout) + make_element_header(Id::padding, layout.padding_size) +
           std::string(layout.padding_size, '\0');
  }

  std::string make_interval_header(const Timeline& timeline, const KeyframeInterval& interval) const override {
    const std::string timestamp = make_integer<4>(Id::timestamp, get_frame_time_ms(timeline, interval.first_frame));
    const std::size_t block_size = make_frame_header(timeline, interval, 0).size() + interval.frame_size;
    return make_element_header(Id::cluster, timestamp.size() + interval.frame_count * block_size) + timestamp;
  }

  std::string make_frame_header(const Timeline& timeline, const KeyframeInterval& interval,
                                std::int64_t index_in_interval) const override {
    const std::int64_t relative_time_ms = get_frame_time_ms(timeline, interval.first_frame + index_in_interval) -
                                          get_frame_time_ms(timeline, interval.first_frame);
    const std::string fields = encode_big_endian<1>(one_byte_size_marker | video_track_number) +
                               encode_big_endian<2>(relative_time_ms) +
                               encode_big_endian<1>(index_in_interval == 0 ? keyframe_flag : 0);
    return make_element_header(Id::simple_block, fields.size() + interval.frame_size) + fields;
  }
};

}  // namespace

std::unique_ptr<ContainerFormat> make_matroska_format() { return std::make_unique<MatroskaFormat>(); }

}  // namespace playhead::sim
