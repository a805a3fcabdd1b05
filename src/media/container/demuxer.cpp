#include "media/container/demuxer.hpp"

#include <cmath>

#include "media/container/container_scan.hpp"
#include "media/container/video_selection.hpp"
#include "media/media_limits.hpp"

namespace playhead {
namespace {

/// The timestamp of the index entry through which a Matroska file is positioned. It precedes every real timestamp.
constexpr std::int64_t cursor_timestamp = -(std::int64_t{1} << 40);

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

bool lacks_frame_size(const AVStream* stream) { return is_film_video(stream) && stream->codecpar->width == 0; }

/// The AVI demuxer splits a DV chunk into streams, and turns palette chunks into side data.
bool needs_avi_demuxer(const AVStream* stream) {
  return stream->codecpar->codec_id == AV_CODEC_ID_DVVIDEO ||
         (is_film_video(stream) && stream->codecpar->format == AV_PIX_FMT_PAL8);
}

}  // namespace

Demuxer::Demuxer(BlockCache& source, const SourceLayout& layout) : source_(source), layout_(layout), input_(source) {
  open_container();
  if (!has_framed_packets() || std::ranges::any_of(list_streams(*format_), lacks_frame_size)) {
    input_.probe_streams();
    format_ = input_.get_format();
  }
  if (container_ == Container::avi && std::ranges::any_of(list_streams(*format_), needs_avi_demuxer)) {
    container_ = Container::other;
  }
  stream_count_ = format_->nb_streams;
  video_stream_ = &select_video_stream(input_);
  if (has_framed_packets()) {
    format_->flags |= AVFMT_FLAG_NOPARSE;
  }
  // Inferred timestamps would depend on what was read before.
  format_->flags |= AVFMT_FLAG_NOFILLIN;
  if (container_ == Container::avi) {
    restore_scanned_entries(*format_);
  } else if (can_seek_to_offset()) {
    // The Matroska demuxer loads the cues at the first seek.
    seek_to_offset(start_.offset);
  }
  collect_keyframes();
  read_start_time();
}

double Demuxer::get_stated_end_s() const {
  const double duration_s = static_cast<double>(format_->duration) / AV_TIME_BASE;
  const bool is_stated = duration_s > 0 && format_->duration_estimation_method != AVFMT_DURATION_FROM_BITRATE;
  return start_.time_s + (is_stated ? std::min(duration_s, maximum_film_duration_s) : maximum_film_duration_s);
}

double Demuxer::estimate_entry_time_s(const AVStream& stream, const AVIndexEntry& entry) const {
  const AVRational time_base = container_ == Container::avi ? get_avi_index_time_base(stream) : stream.time_base;
  return static_cast<double>(entry.timestamp) * av_q2d(time_base) + (&stream == video_stream_ ? reorder_delay_s_ : 0);
}

double Demuxer::estimate_entry_end_s(const AVStream& stream, const AVIndexEntry& entry) const {
  const AVIndexEntry& previous = &entry == list_index_entries(stream).data() ? entry : *std::prev(&entry);
  const bool counts_bytes = container_ == Container::avi && is_avi_byte_stream(stream);
  const std::int64_t duration = counts_bytes ? entry.size : std::max(entry.timestamp - previous.timestamp, 1L);
  return estimate_entry_time_s(stream, {.timestamp = entry.timestamp + duration});
}

void Demuxer::seek_to_time(const AVStream& stream, double time_s) {
  if (container_ == Container::other) {
    reopen_at_time(time_s);
  } else if (container_ == Container::avi) {
    avi_reader_.emplace(source_, stream, time_s);
  } else {
    for (AVStream* candidate : list_streams(*format_)) {
      candidate->discard = candidate == &stream ? AVDISCARD_DEFAULT : AVDISCARD_ALL;
    }
    const int result = &stream == video_stream_
                           ? input_.seek_to_time(stream, std::max(time_s, get_keyframes().front().time_s))
                           : input_.seek_to_time(stream, time_s, AVSEEK_FLAG_ANY);
    check_libav_call(result, "seek in the container", ErrorCode::source_damaged);
  }
}

std::int64_t Demuxer::seek_to_offset(std::int64_t offset, Overlay overlay) {
  input_.set_overlay(std::move(overlay));
  offset = std::max(offset, start_.offset);
  if (container_ == Container::matroska) {
    offset = find_cluster(source_, offset);
    seek_to_cluster(offset);
  } else if (container_ == Container::fragmented_mp4) {
    offset = offset < first_fragment_offset_ ? offset : find_fragment(source_, offset);
    reopened_input_.emplace(source_).set_overlay(hide_mp4_boxes({first_fragment_offset_, offset}));
    reopened_input_->open_format(*format_->iformat, AVFMT_FLAG_IGNIDX | AVFMT_FLAG_NOPARSE | AVFMT_FLAG_NOFILLIN);
  } else {
    offset = container_ == Container::mpegps ? find_pack(source_, offset) : offset;
    seek_frame(-1, offset, AVSEEK_FLAG_BYTE);
    unsynchronized_streams_.clear();
    for (const AVStream* stream : get_streams()) {
      if (offset > 0 && stream->codecpar->codec_type != AVMEDIA_TYPE_SUBTITLE) {
        unsynchronized_streams_.insert(stream->index);
      }
    }
  }
  corrector_ = TimestampCorrector(offset);
  return seek_offset_ = offset;
}

void Demuxer::seek_to_block(ByteRange block) {
  const Overlay header = make_cluster_header(block);
  input_.set_overlay(header);
  seek_to_cluster(header.offset);
}

/// A new context makes the packets independent of earlier reads, whatever state the format's demuxer keeps.
void Demuxer::reopen_at_time(double time_s) {
  FormatInput& input = reopened_input_.emplace(source_);
  check_libav_call(input.open_format(*format_->iformat, 0), "read the header again");
  input.probe_streams();
  next_frame_index_ = 0;
  if (time_s <= start_.time_s) {
    return;
  }
  if (has_timestamps()) {
    restore_scanned_entries(*input.get_format());
    if (input.seek_to_time(*video_stream_, time_s) < 0) {
      reopen_at_time(start_.time_s);
    }
    return;
  }
  const auto next = std::ranges::upper_bound(layout_.scanned_entries, time_s, {}, [this](const ScannedEntry& entry) {
    return to_source_time_s(entry.timestamp * *counted_frame_duration_, *video_stream_);
  });
  if (next != layout_.scanned_entries.begin() &&
      input.check_source(av_seek_frame(input.get_format(), -1, std::prev(next)->offset, AVSEEK_FLAG_BYTE)) >= 0) {
    next_frame_index_ = std::prev(next)->timestamp;
  }
}

Packet Demuxer::read_stored_packet() {
  if (avi_reader_) {
    return avi_reader_->read_packet();
  }
  while (Packet packet = (reopened_input_ ? *reopened_input_ : input_).read_packet()) {
    // The header of a fragmented MP4 file can itself list the first packets, which then follow every seek.
    const bool precedes_seek = container_ == Container::fragmented_mp4 && packet->pos < seek_offset_;
    if (!precedes_seek && packet->stream_index < std::ssize(get_streams()) &&
        unsynchronized_streams_.erase(packet->stream_index) == 0) {
      return packet;
    }
  }
  return nullptr;
}

Packet Demuxer::read_packet() {
  Packet packet = read_stored_packet();
  if (!packet) {
    return nullptr;
  }
  const bool is_video = packet->stream_index == video_stream_->index;
  if (container_ == Container::fragmented_mp4) {
    restore_subtitle_duration(*packet, *list_streams(*reopened_input_->get_format())[packet->stream_index]);
  }
  if (container_ == Container::mp4) {
    adopt_new_extradata(*packet, *get_stream(packet->stream_index).codecpar);
  }
  if (is_video && counted_frame_duration_) {
    packet->dts = next_frame_index_++ * *counted_frame_duration_;
  }
  if (is_video && !has_presentation_times_) {
    packet->pts = AV_NOPTS_VALUE;
  }
  corrector_.correct_packet(*packet, is_video, layout_.timestamp_jumps);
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
  seek_frame(video_stream_->index, cursor_timestamp, AVSEEK_FLAG_BACKWARD | AVSEEK_FLAG_ANY);
}

void Demuxer::seek_frame(int stream_index, std::int64_t target, int flags) {
  check_libav_call(input_.check_source(av_seek_frame(format_, stream_index, target, flags)), "seek in the container",
                   ErrorCode::source_damaged);
}

void Demuxer::open_container() {
  const AVInputFormat* input_format = input_.probe_format();
  container_ = identify_container(input_format);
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
}

void Demuxer::restore_scanned_entries(AVFormatContext& format) const {
  for (const ScannedEntry& entry : layout_.scanned_entries) {
    if (entry.stream_index < std::ssize(list_streams(format))) {
      av_add_index_entry(format.streams[entry.stream_index], entry.offset, entry.timestamp, entry.size, 0, entry.flags);
    }
  }
}

void Demuxer::collect_keyframes() {
  if (!has_packet_index() && container_ != Container::matroska) {
    return;
  }
  for (const AVIndexEntry& entry : list_index_entries(*video_stream_)) {
    if ((entry.flags & AVINDEX_KEYFRAME) != 0 && entry.timestamp > cursor_timestamp + 1 &&
        entry.pos < source_.get_size()) {
      keyframes_.push_back({to_source_time_s(entry.timestamp, *video_stream_), entry.pos});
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
  // Container::other yields the packets that probing buffered, with inferred timestamps like those after a seek.
  if (packet && container_ == Container::other && !get_packet_time_s(*packet)) {
    const AVRational rate = av_guess_frame_rate(format_, video_stream_, nullptr);
    counted_frame_duration_ = av_rescale_q(1, rate.num > 0 ? av_inv_q(rate) : AVRational{1, 25}, packet->time_base);
    has_presentation_times_ = false;
    packet->dts = 0;
    next_frame_index_ = 1;
  }
  while (packet && ((packet->flags & AV_PKT_FLAG_KEY) == 0 || !get_packet_time_s(*packet))) {
    packet = read_video_packet();
  }
  if (!packet) {
    throw Error(ErrorCode::unsupported_media, "the video stream has no keyframe with a timestamp");
  }
  has_presentation_times_ = packet->pts != AV_NOPTS_VALUE;
  if (av_packet_get_side_data(packet.get(), AV_PKT_DATA_ENCRYPTION_INFO, nullptr)) {
    throw Error(ErrorCode::unsupported_media, "the video stream is encrypted");
  }
  start_.time_s = *get_packet_time_s(*packet);
  if (container_ == Container::mp4) {
    reorder_delay_s_ = start_.time_s - to_source_time_s(packet->dts, *video_stream_);
    for (SeekPoint& keyframe : keyframes_) {
      keyframe.time_s += reorder_delay_s_;
    }
    if ((packet->flags & AV_PKT_FLAG_DISCARD) != 0) {
      // An edit list cuts the first frames off.
      start_.time_s = to_source_time_s(std::max(video_stream_->start_time, 0L), *video_stream_);
    }
  }
}

}  // namespace playhead
