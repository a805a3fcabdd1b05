#include "media/container/demuxer.hpp"

#include <cmath>

#include "media/container/container_scan.hpp"

namespace playhead {
namespace {

/// The timestamp of the index entry through which a Matroska file is positioned. It precedes every real timestamp.
constexpr std::int64_t cursor_timestamp = -(std::int64_t{1} << 40);
/// An MP4 subtitle sample of this size fills the gap between two cues.
constexpr int empty_subtitle_sample_size = 2;

Container identify_container(const AVInputFormat& format) {
  static const std::map<std::string_view, Container> containers{{"matroska", Container::matroska},
                                                                {"mov", Container::mp4},
                                                                {"avi", Container::avi},
                                                                {"mpegts", Container::mpegts}};
  const std::string_view names = format.name;
  const auto found = containers.find(names.substr(0, names.find(',')));
  if (found == containers.end()) {
    throw Error(ErrorCode::unsupported_media,
                fmt::format("the container {} ({}) is not supported", format.name, format.long_name));
  }
  return found->second;
}

/// An MP4 track can change its codec configuration. The demuxer announces that only to the decoder that is running,
/// so this records it for the decoders that start later.
void adopt_new_extradata(const AVPacket& packet, AVCodecParameters& codec) {
  std::size_t size = 0;
  if (const std::uint8_t* extradata = av_packet_get_side_data(&packet, AV_PKT_DATA_NEW_EXTRADATA, &size)) {
    av_free(codec.extradata);
    codec.extradata = static_cast<std::uint8_t*>(av_memdup(extradata, size + AV_INPUT_BUFFER_PADDING_SIZE));
    codec.extradata_size = static_cast<int>(size);
  }
}

/// libavformat gives the samples of an MP4 fragment no duration. A subtitle sample lasts until the next one, or until
/// the end of the fragments that have been read.
void restore_subtitle_duration(AVPacket& packet, const AVStream& stream) {
  if (stream.codecpar->codec_type == AVMEDIA_TYPE_SUBTITLE && packet.duration == 0) {
    const auto entries = list_index_entries(stream);
    const auto next = std::ranges::upper_bound(entries, packet.dts, {}, &AVIndexEntry::timestamp);
    packet.duration = av_sat_sub64(next == entries.end() ? stream.duration : next->timestamp, packet.dts);
  }
}

bool is_film_video(const AVStream* stream) {
  return stream->codecpar->codec_type == AVMEDIA_TYPE_VIDEO && (stream->disposition & AV_DISPOSITION_ATTACHED_PIC) == 0;
}

bool lacks_frame_size(const AVStream* stream) { return is_film_video(stream) && stream->codecpar->width == 0; }

}  // namespace

std::span<const AVIndexEntry> list_index_entries(const AVStream& stream) {
  return {avformat_index_get_entry(const_cast<AVStream*>(&stream), 0),
          static_cast<std::size_t>(avformat_index_get_entries_count(&stream))};
}

Demuxer::Demuxer(BlockCache& source) : source_(source), input_(source) {
  open_container();
  if (!has_framed_packets() || std::ranges::any_of(list_streams(*format_), lacks_frame_size)) {
    probe_streams();
  }
  if (has_framed_packets()) {
    format_->flags |= AVFMT_FLAG_NOPARSE;
  }
  // Inferred timestamps would depend on what was read before.
  format_->flags |= AVFMT_FLAG_NOFILLIN;
  select_video_stream();
  if (!has_packet_index()) {
    // The Matroska demuxer loads the cues at the first seek.
    seek_to_offset(start_.offset);
  }
  collect_seek_points();
  read_start_time();
}

double Demuxer::estimate_entry_time_s(const AVStream& stream, const AVIndexEntry& entry) const {
  return to_source_time_s(entry.timestamp, stream) + (&stream == video_stream_ ? reorder_delay_s_ : 0);
}

void Demuxer::seek_to_time(const AVStream& stream, double time_s) {
  for (AVStream* candidate : list_streams(*format_)) {
    candidate->discard = candidate == &stream ? AVDISCARD_DEFAULT : AVDISCARD_ALL;
  }
  // A seek on an AVI audio stream would go back to a video keyframe.
  const AVStream& reference = container_ == Container::avi ? *video_stream_ : stream;
  const double clamped_time_s = &reference == video_stream_ ? std::max(time_s, get_keyframes().front().time_s) : time_s;
  seek_frame(reference.index, std::llround(clamped_time_s / av_q2d(reference.time_base)),
             AVSEEK_FLAG_BACKWARD | (&stream == video_stream_ ? 0 : AVSEEK_FLAG_ANY));
}

std::int64_t Demuxer::seek_to_offset(std::int64_t offset, Overlay overlay) {
  input_.set_overlay(std::move(overlay));
  offset = std::max(offset, start_.offset);
  if (container_ == Container::matroska) {
    offset = find_cluster(source_, offset);
    seek_to_cluster(offset);
  } else if (container_ == Container::fragmented_mp4) {
    offset = offset < first_fragment_offset_ ? offset : find_fragment(source_, offset);
    fragment_input_.emplace(source_).set_overlay(hide_mp4_boxes({first_fragment_offset_, offset}));
    fragment_input_->open_format(*format_->iformat, AVFMT_FLAG_IGNIDX | AVFMT_FLAG_NOPARSE | AVFMT_FLAG_NOFILLIN);
  } else {
    seek_frame(-1, offset, AVSEEK_FLAG_BYTE);
  }
  return seek_offset_ = offset;
}

void Demuxer::seek_to_block(ByteRange block) {
  const Overlay header = make_cluster_header(block);
  input_.set_overlay(header);
  seek_to_cluster(header.offset);
}

Packet Demuxer::read_packet() {
  FormatInput& input = fragment_input_ ? *fragment_input_ : input_;
  Packet packet;
  int result = input.get_format() ? AVERROR(EAGAIN) : AVERROR_EOF;
  // The header of a fragmented MP4 file can itself list the first packets, which then follow every seek.
  while (result == AVERROR(EAGAIN) || (result == 0 && fragment_input_ && packet->pos < seek_offset_)) {
    packet.reset(av_packet_alloc());
    result = input.check_source(av_read_frame(input.get_format(), packet.get()));
  }
  if (result < 0) {
    return nullptr;
  }
  packet->time_base = get_stream(packet->stream_index).time_base;
  if (fragment_input_) {
    restore_subtitle_duration(*packet, *list_streams(*input.get_format())[packet->stream_index]);
  }
  if (container_ == Container::mp4) {
    adopt_new_extradata(*packet, *get_stream(packet->stream_index).codecpar);
  }
  if (packet->stream_index == video_stream_->index && input.take_damage_report()) {
    packet->flags |= AV_PKT_FLAG_CORRUPT;
  }
  return packet;
}

Packet Demuxer::read_video_packet() {
  Packet packet = read_packet();
  while (packet && (packet->stream_index != video_stream_->index || packet->size == 0)) {
    packet = read_packet();
  }
  return packet;
}

void Demuxer::seek_to_cluster(std::int64_t offset) {
  // This demuxer resets its parser only when it seeks to an index entry, then drops the packets that precede the
  // entry's timestamp, and reads ahead if the entry is the last. Two entries before all others avoid both effects.
  av_add_index_entry(video_stream_, offset, cursor_timestamp, 0, 0, AVINDEX_KEYFRAME);
  av_add_index_entry(video_stream_, offset, cursor_timestamp + 1, 0, 0, AVINDEX_KEYFRAME);
  seek_frame(video_stream_->index, cursor_timestamp, AVSEEK_FLAG_BACKWARD);
}

void Demuxer::seek_frame(int stream_index, std::int64_t target, int flags) {
  check_libav_call(input_.check_source(av_seek_frame(format_, stream_index, target, flags)), "seek in the container",
                   ErrorCode::source_damaged);
  input_.take_damage_report();
}

void Demuxer::open_container() {
  const AVInputFormat* input_format = input_.probe_format();
  if (!input_format) {
    throw Error(ErrorCode::unsupported_media, "the file is not Matroska, WebM, MP4, MOV, AVI or MPEG-TS");
  }
  container_ = identify_container(*input_format);
  if (const auto fragment = container_ == Container::mp4 ? find_top_level_box(source_, "moof") : std::nullopt) {
    container_ = Container::fragmented_mp4;
    first_fragment_offset_ = fragment->begin;
  } else if (container_ == Container::matroska) {
    input_.set_overlay(hide_attachments(source_));
  }
  // Without this flag, the demuxer would read the header of every fragment now.
  const int flags = container_ == Container::fragmented_mp4 ? AVFMT_FLAG_IGNIDX : 0;
  check_libav_call(input_.open_format(*input_format, flags), fmt::format("read the {} header", input_format->long_name),
                   ErrorCode::unsupported_media);
  format_ = input_.get_format();
  if (container_ == Container::matroska) {
    // The demuxer has read the id of the first cluster.
    start_.offset = avio_tell(format_->pb) - top_level_id_size;
  }
  if (container_ == Container::avi && std::ranges::none_of(list_streams(*format_), avformat_index_get_entries_count)) {
    throw Error(ErrorCode::unsupported_media,
                "the AVI file has no index, and AVI packets have no timestamps to seek by");
  }
}

void Demuxer::probe_streams() {
  format_->fps_probe_size = 0;
  format_->max_analyze_duration = AV_TIME_BASE * 10L;
  format_->skip_estimate_duration_from_pts = 1;
  check_libav_call(input_.check_source(avformat_find_stream_info(format_, nullptr)), "identify the streams",
                   ErrorCode::unsupported_media);
}

void Demuxer::select_video_stream() {
  const auto streams = list_streams(*format_);
  const auto found = std::ranges::find_if(streams, is_film_video);
  if (found == streams.end()) {
    throw Error(ErrorCode::unsupported_media, "the file has no video stream");
  }
  video_stream_ = *found;
}

void Demuxer::collect_seek_points() {
  for (const AVStream* stream : list_streams(*format_)) {
    std::vector<SeekPoint>& points = seek_points_.emplace_back();
    const bool is_subtitles = stream->codecpar->codec_type == AVMEDIA_TYPE_SUBTITLE;
    if (container_ == Container::fragmented_mp4 || (stream != video_stream_ && !is_subtitles)) {
      continue;
    }
    for (const AVIndexEntry& entry : list_index_entries(*stream)) {
      const bool is_gap = is_subtitles && entry.size == empty_subtitle_sample_size;
      if ((entry.flags & AVINDEX_KEYFRAME) != 0 && entry.timestamp > cursor_timestamp + 1 && !is_gap) {
        points.push_back({to_source_time_s(entry.timestamp, *stream), entry.pos});
      }
    }
  }
}

void Demuxer::read_start_time() {
  if (container_ == Container::matroska && !get_keyframes().empty() &&
      get_keyframes().front().offset == start_.offset) {
    start_ = get_keyframes().front();
    return;
  }
  if (has_packet_index()) {
    if (get_keyframes().empty()) {
      throw Error(ErrorCode::unsupported_media, "the index lists no video keyframe");
    }
    seek_to_time(*video_stream_, get_keyframes().front().time_s);
  }
  Packet packet = read_video_packet();
  while (packet && (packet->flags & AV_PKT_FLAG_KEY) == 0) {
    packet = read_video_packet();
  }
  if (!packet || !get_packet_time_s(*packet)) {
    throw Error(ErrorCode::unsupported_media, "the video stream has no keyframe with a timestamp");
  }
  if (av_packet_get_side_data(packet.get(), AV_PKT_DATA_ENCRYPTION_INFO, nullptr)) {
    throw Error(ErrorCode::unsupported_media, "the video stream is encrypted");
  }
  start_.time_s = *get_packet_time_s(*packet);
  if (container_ == Container::mp4) {
    reorder_delay_s_ = start_.time_s - to_source_time_s(packet->dts, *video_stream_);
    for (SeekPoint& keyframe : seek_points_[video_stream_->index]) {
      keyframe.time_s += reorder_delay_s_;
    }
    if ((packet->flags & AV_PKT_FLAG_DISCARD) != 0) {
      // An edit list cuts the first frames off.
      start_.time_s = to_source_time_s(std::max(video_stream_->start_time, 0L), *video_stream_);
    }
  }
}

}  // namespace playhead
