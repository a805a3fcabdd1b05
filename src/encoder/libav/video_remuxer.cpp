#include "encoder/libav/video_remuxer.hpp"

#include <set>

#include "core/base64.hpp"
#include "encoder/libav/codec.hpp"
#include "encoder/libav/decoder_headers.hpp"
#include "encoder/libav/mp4_writer.hpp"
#include "media/container/codec_string.hpp"
#include "media/container/hdr_metadata.hpp"
#include "media/container/index/source_rendition.hpp"
#include "media/container/video_bitstream.hpp"
#include "media/source_segment.hpp"

namespace playhead {
namespace {

/// Matroska rounds times to milliseconds, so a time this close to the frame grid is on it.
constexpr double grid_tolerance_s = 0.001;
/// A film whose last frame begins this close to its end gets no filler sample.
constexpr double maximum_unfilled_duration_s = 0.15;

/// Stands in for a source of which only the header is needed.
class HeaderOnlySource final : public SourceReader {
 public:
  explicit HeaderOnlySource(std::int64_t size) : size_(size) {}

  std::int64_t get_size() const override { return size_; }
  std::size_t read(std::int64_t offset, std::span<char> /*buffer*/) override {
    throw std::logic_error(fmt::format("offset {} is not among the index's header blocks", offset));
  }

 private:
  std::int64_t size_;
};

/// Returns the film time of `source_time_s` in ticks.
std::int64_t convert_time(const SegmentContext& segment, double source_time_s) {
  const auto& [demuxer, layout, timeline, index] = segment;
  const double time_s = source_time_s - layout.start_s;
  if (std::abs(time_s - timeline.get_segment_start_s(index)) > maximum_frame_distance_s) {
    throw Error(ErrorCode::source_damaged,
                fmt::format("segment {} of the source has a frame at {:.3f} s; use another rendition", index, time_s));
  }
  const double grid_s = std::round(time_s * layout.frames_per_second) / layout.frames_per_second;
  const double exact_s = std::abs(time_s - grid_s) <= grid_tolerance_s ? grid_s : std::max(time_s, 0.0);
  return std::llround(exact_s * get_video_timescale(timeline));
}

/// Makes each of `samples` last until the next one that is not hidden is shown, or until `end_time`.
void assign_durations(std::vector<Mp4Sample>& samples, std::int64_t end_time) {
  std::vector<Mp4Sample*> shown_samples;
  std::ranges::transform(samples, std::back_inserter(shown_samples), [](Mp4Sample& sample) { return &sample; });
  std::ranges::sort(shown_samples, std::greater(), [](Mp4Sample* sample) { return std::pair(sample->time, sample); });
  for (Mp4Sample* sample : shown_samples) {
    sample->duration = std::max(end_time - sample->time, 1L);
    end_time = sample->is_hidden ? end_time : sample->time;
  }
}

/// libavformat's DASH demuxer ends all tracks at a keyframe interval without samples, and after the video's last
/// sample. Returns a sample at the end of `segment` if it needs one to prevent that.
std::optional<Mp4Sample> make_filler(const SegmentContext& segment, const std::vector<Mp4Sample>& samples) {
  const auto& [demuxer, layout, timeline, index] = segment;
  const int timescale = get_video_timescale(timeline);
  const std::int64_t time = std::llround(timeline.get_segment_start_s(index + 1) * timescale) - 1;
  const auto is_near_end = [&](const Mp4Sample& sample) {
    return static_cast<double>(time - sample.time) < maximum_unfilled_duration_s * timescale;
  };
  if (index + 1 == timeline.get_end() ? std::ranges::any_of(samples, is_near_end)
                                      : !samples.empty() || !timeline.is_seek_point(index)) {
    return std::nullopt;
  }
  return Mp4Sample{Bytes(std::string(get_filler_data(avcodec_get_name(demuxer.get_video_stream().codecpar->codec_id)))),
                   time, 1, false, true};
}

bool can_start_at(const SegmentContext& segment, const VideoBitstream& bitstream, const AVPacket& packet) {
  return bitstream.is_random_access_point(packet) ||
         (segment.layout.remux_format.value().has_recovery_points && bitstream.is_recovery_point(packet));
}

bool is_playable(const SegmentContext& segment, const VideoBitstream& bitstream, const std::vector<Packet>& packets) {
  if (segment.timeline.is_seek_point(segment.index) &&
      (packets.empty() || !can_start_at(segment, bitstream, *packets.front()))) {
    return false;
  }
  const RemuxFormat& format = segment.layout.remux_format.value();
  const std::string configuration = decode_base64(format.configuration);
  return std::ranges::all_of(packets, [&](const Packet& packet) {
    return !has_corrupt_flag(*packet) &&
           (!bitstream.changes_configuration(*packet, configuration) ||
            probe_picture_format(segment.demuxer.get_video_stream(), *packet) == format.picture);
  });
}

/// hls.js shifts its clock if a keyframe interval does not begin where the previous one ends, and at its time in the
/// playlist. So a frame is held at most to the next seek point, whose own frames may be lost. Returns that time.
double limit_end_s(const SegmentContext& segment, double end_s) {
  const auto& [demuxer, layout, timeline, index] = segment;
  const std::span<const SegmentIndex> points = timeline.get_seek_points();
  const auto next = std::ranges::upper_bound(points, index);
  const double limit_s = next == points.end() ? end_s : layout.get_segment_window(timeline, *next).begin_s;
  return end_s > limit_s + keyframe_search_duration_s ? limit_s : end_s;
}

/// Returns a sample without a frame that holds the picture from the start of `segment` until `end_time`.
Mp4Sample make_placeholder(const SegmentContext& segment, std::int64_t end_time) {
  const auto& [demuxer, layout, timeline, index] = segment;
  const std::int64_t time = convert_time(segment, layout.get_segment_window(timeline, index).begin_s) - 1;
  const AVCodecID codec = demuxer.get_video_stream().codecpar->codec_id;
  // Browsers stop at the filler of VP9. This is a header with `show_existing_frame`, in profile 2 or 0.
  const std::string_view vp9_data = layout.remux_format.value().picture.bit_depth == 10 ? "\x98" : "\x88";
  const std::string_view data = codec == AV_CODEC_ID_VP9 ? vp9_data : get_filler_data(avcodec_get_name(codec));
  return {Bytes(std::string(data)), time, std::max(end_time - time, 1L), false, false};
}

void describe_stream(AVStream& output, const AVStream& input, const RemuxFormat& format) {
  const PictureFormat& picture = format.picture;
  const std::string codec_name = format_codec_string(*input.codecpar, picture, 0).value();
  AVCodecParameters& codec = *output.codecpar;
  codec.codec_type = AVMEDIA_TYPE_VIDEO;
  codec.codec_id = input.codecpar->codec_id;
  codec.codec_tag = MKTAG(codec_name.at(0), codec_name.at(1), codec_name.at(2), codec_name.at(3));
  codec.width = picture.width;
  codec.height = picture.height;
  codec.format = picture.bit_depth == 10 ? AV_PIX_FMT_YUV420P10LE : AV_PIX_FMT_YUV420P;
  codec.sample_aspect_ratio = {picture.pixel_aspect_numerator, picture.pixel_aspect_denominator};
  output.sample_aspect_ratio = codec.sample_aspect_ratio;
  codec.color_space = static_cast<AVColorSpace>(picture.matrix);
  codec.color_primaries = static_cast<AVColorPrimaries>(picture.primaries);
  codec.color_trc = static_cast<AVColorTransferCharacteristic>(picture.transfer);
  codec.color_range = picture.is_full_range ? AVCOL_RANGE_JPEG : AVCOL_RANGE_MPEG;
  set_extradata(codec,
                VideoBitstream(*input.codecpar).relabel_configuration(decode_base64(format.configuration), picture));
}

}  // namespace

Bytes make_remuxed_init_segment(const MediaIndex& index) {
  ContainerState state = parse_container_state(index.container_state);
  HeaderOnlySource source(index.get_film_size());
  BlockCache cache(source, std::move(state.header_blocks));
  const Demuxer demuxer(cache, state.layout);
  const RemuxFormat& format = state.layout.remux_format.value();
  const Bytes base_layer = write_init_segment(get_video_timescale(index.info.timeline), [&](AVStream& output) {
    describe_stream(output, demuxer.get_video_stream(), format);
  });
  const Rendition& rendition = index.info.get_rendition(source_rendition);
  const std::string_view supplement = rendition.supplemental_codecs;
  return edit_init_segment(
      base_layer, rendition.codecs.substr(0, 4), supplement.substr(supplement.find('/') + 1),
      [&format](std::string_view entry) { return std::string(entry) + decode_base64(format.hdr_boxes); });
}

std::optional<std::int64_t> VideoRemuxer::find_resume_offset(SegmentIndex index) {
  const std::optional<ResumePoint> point = beginnings_.find(index).value_or(Beginning()).resume_point;
  return point ? std::optional(point->position.offset) : std::nullopt;
}

Bytes VideoRemuxer::remux_segment(const SegmentContext& segment, EncodeMonitor& monitor) {
  const auto& [demuxer, layout, timeline, index] = segment;
  const AVStream& stream = demuxer.get_video_stream();
  const VideoBitstream bitstream(*stream.codecpar);
  const Beginning beginning = beginnings_.find(index).value_or(Beginning());
  auto [packets, end_s, resume_point] = read_source_packets(segment, bitstream, beginning.resume_point, monitor);
  std::vector<std::string> in_band_sets;
  for (const Packet& packet : packets) {
    bitstream.collect_parameter_sets(*packet, in_band_sets);
  }
  const bool has_indexed_headers = index.value == 0 || beginning.has_indexed_headers;
  const StreamHeaders indexed = find_stream_headers(layout.video_headers, packets.empty() ? 0 : packets.front()->pos);
  if (timeline.is_seek_point(index) && !packets.empty()) {
    Packet& keyframe = packets.front();
    // No other decoder would report that the headers are outdated.
    const StreamHeaders headers =
        has_indexed_headers || trusts_indexed_headers_ ? indexed : find_video_headers(demuxer, layout, *keyframe, true);
    keyframe = headers.complete_keyframe(*stream.codecpar, *keyframe);
  }
  const bool keeps_indexed_headers = in_band_sets.empty() || in_band_sets == indexed.units;
  beginnings_.insert(index + 1, {std::move(resume_point), has_indexed_headers && keeps_indexed_headers}, 1);
  const bool is_segment_playable = is_playable(segment, bitstream, packets);
  const PictureFormat& picture = layout.remux_format.value().picture;
  std::vector<Mp4Sample> samples;
  std::set<std::int64_t> sample_times;
  for (Packet& packet : packets) {
    // Stock players do start at the recovery points that make a segment unplayable for browsers.
    const bool is_sync =
        has_keyframe_flag(*packet) && (!is_segment_playable || can_start_at(segment, bitstream, *packet));
    std::int64_t time = convert_time(segment, get_time_s(segment, *packet));
    // After two frames with one time, FFmpeg and mpv would show all later ones at their decoding times.
    while (!sample_times.insert(time).second) {
      ++time;
    }
    std::optional<std::string> relabeled =
        bitstream.relabel_packet(*packet, picture, drops_dolby_vision(stream, picture));
    const bool is_hidden = has_corrupt_flag(*packet);
    samples.push_back(
        {relabeled ? Bytes(std::move(*relabeled)) : share_packet_data(std::move(packet)), time, 0, is_sync, is_hidden});
  }
  const std::int64_t end_time = convert_time(segment, limit_end_s(segment, end_s));
  assign_durations(samples, end_time);
  const bool is_lost =
      timeline.is_seek_point(index) && index.value > 0 && std::ranges::all_of(samples, &Mp4Sample::is_hidden);
  if (std::optional<Mp4Sample> filler = make_filler(segment, samples)) {
    samples.push_back(std::move(*filler));
  }
  if (is_lost) {
    samples.insert(samples.begin(), make_placeholder(segment, end_time));
  }
  // hls.js leaves a gap for each keyframe interval that begins far from its time in the playlist.
  const std::int64_t empty_time = timeline.is_seek_point(index)
                                      ? convert_time(segment, layout.get_segment_window(timeline, index).begin_s)
                                      : end_time;
  return write_source_segment(index, samples, get_video_timescale(timeline), empty_time, is_segment_playable);
}

}  // namespace playhead
