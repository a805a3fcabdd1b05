#include "media/container/demux/demuxer.hpp"

#include "media/container/demux/box_reader.hpp"
#include "media/container/hdr_metadata.hpp"
#include "media/container/index/late_streams.hpp"
#include "media/container/index/matroska_scan.hpp"
#include "media/container/index/video_selection.hpp"
#include "media/media_limits.hpp"

namespace playhead {
namespace {

bool lacks_frame_size(const AVStream* stream) { return is_film_video(stream) && stream->codecpar->width == 0; }

/// The AVI demuxer splits a DV chunk into streams, and turns palette chunks into side data.
bool needs_avi_demuxer(const AVStream* stream) {
  return stream->codecpar->codec_id == AV_CODEC_ID_DVVIDEO ||
         (is_film_video(stream) && stream->codecpar->format == AV_PIX_FMT_PAL8);
}

/// Without `tfdt`, as in Smooth Streaming, the time of a fragment follows only from all earlier ones. Such a file is
/// opened like an unfragmented one, which reads the header of each.
bool has_timed_fragments(BlockCache& source) {
  const std::optional<BoxReader::Box> fragment = BoxReader(source).find_box("moof");
  return fragment && !BoxReader(source, fragment->content).read_content("traf/tfdt").empty();
}

/// Reads the header, but neither a Matroska file's attachments nor the header of every MP4 fragment.
Container open_container(FormatInput& input) {
  const bool is_part = input.get_range().size() < input.get_source().get_size();
  const AVInputFormat* format = is_part ? av_find_input_format("mpegts") : input.probe_format();
  Container container = identify_container(format);
  if (container == Container::mp4 && has_timed_fragments(input.get_source())) {
    container = Container::fragmented_mp4;
  } else if (container == Container::matroska) {
    input.set_overlay(hide_attachments(input.get_source()));
  }
  check_libav_call(input.open_format(*format, container == Container::fragmented_mp4 ? AVFMT_FLAG_IGNIDX : 0),
                   fmt::format("read the {} header", format->long_name), ErrorCode::unsupported_media);
  return container;
}

std::unique_ptr<ContainerSeeker> make_seeker(Container kind, const OpenContainer& container) {
  switch (kind) {
    case Container::matroska:
      return make_matroska_seeker(container);
    case Container::mp4:
      return make_mp4_seeker(container);
    case Container::fragmented_mp4:
      return make_fragmented_mp4_seeker(container);
    case Container::avi:
      return make_avi_seeker(container);
    case Container::mpegts:
    case Container::mpegps:
      return container.layout.parts.ranges.empty() ? make_mpeg_seeker(container, kind == Container::mpegps)
                                                   : make_multipart_seeker(container);
    default:
      return make_generic_seeker(container);
  }
}

}  // namespace

Demuxer::Demuxer(BlockCache& source, const SourceLayout& layout, std::optional<ByteRange> part)
    : input_(source, layout.parts.ranges.empty() ? part : layout.parts.ranges.at(layout.parts.primary_index)),
      container_(open_container(input_)) {
  const std::int64_t header_end_offset = avio_tell(input_.get_format()->pb);
  if (!has_framed_packets() || std::ranges::any_of(list_streams(get_format()), lacks_frame_size)) {
    input_.probe_streams();
  }
  add_late_streams(input_, layout.late_streams);
  if (container_ == Container::avi && std::ranges::any_of(list_streams(get_format()), needs_avi_demuxer)) {
    container_ = Container::other;
  }
  stream_count_ = static_cast<int>(get_format().nb_streams);
  video_stream_ = &select_video_stream(input_);
  correct_dolby_vision_record(*video_stream_, layout);
  for (const AVStream* stream : get_streams()) {
    AVStream& copy = *avformat_new_stream(initial_streams_.get(), nullptr);
    check_libav_call(avcodec_parameters_copy(copy.codecpar, stream->codecpar), "copy the codec parameters");
    copy.time_base = stream->time_base;
    if (const auto late = std::ranges::find(layout.late_streams, stream->id, &LateStream::id);
        late != layout.late_streams.end() && late->continued_id != 0) {
      copy.codecpar->codec_type = AVMEDIA_TYPE_DATA;
    }
  }
  // Inferred timestamps would depend on what was read before.
  input_.get_format()->flags |= AVFMT_FLAG_NOFILLIN | (has_framed_packets() ? AVFMT_FLAG_NOPARSE : 0);
  seeker_ = make_seeker(container_, {input_, layout, *video_stream_, stream_count_, header_end_offset});
}

double Demuxer::get_stated_end_s() const {
  const double duration_s = static_cast<double>(get_format().duration) / AV_TIME_BASE;
  const bool is_stated = duration_s > 0 && get_format().duration_estimation_method != AVFMT_DURATION_FROM_BITRATE;
  return get_start().time_s + (is_stated ? std::min(duration_s, maximum_film_duration_s) : maximum_film_duration_s);
}

double Demuxer::estimate_entry_end_s(const AVStream& stream, const AVIndexEntry& entry) const {
  return estimate_entry_time_s(stream,
                               {.timestamp = entry.timestamp + seeker_->estimate_entry_duration(stream, entry)});
}

void Demuxer::seek_to_start() {
  if (can_seek_to_offset()) {
    seek_to_offset(0);
  } else {
    seek_to_time(get_video_stream(), get_start().time_s);
  }
}

}  // namespace playhead
