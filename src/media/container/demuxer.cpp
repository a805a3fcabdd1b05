#include "media/container/demuxer.hpp"

#include <cmath>

namespace playhead {
namespace {

constexpr unsigned maximum_format_probe_size = 64 << 10;
constexpr int cluster_id_size = 4;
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

/// Returns the offset of the first Matroska cluster id at or after `offset`, or the size of the file.
std::int64_t find_cluster(BlockCache& source, std::int64_t offset) {
  constexpr std::uint32_t cluster_id = 0x1F43B675;
  for (std::uint32_t window = 0; offset < source.get_size();) {
    for (const char byte : source.read_block_suffix(offset)) {
      window = window << 8 | static_cast<std::uint8_t>(byte);
      ++offset;
      if (window == cluster_id) {
        return offset - cluster_id_size;
      }
    }
  }
  return source.get_size();
}

}  // namespace

std::span<const AVIndexEntry> list_index_entries(const AVStream& stream) {
  return {avformat_index_get_entry(const_cast<AVStream*>(&stream), 0),
          static_cast<std::size_t>(avformat_index_get_entries_count(&stream))};
}

Demuxer::Demuxer(BlockCache& source) : source_(source) {
  install_libav_log_handler();
  open_container();
  if (has_framed_packets()) {
    format_->flags |= AVFMT_FLAG_NOPARSE;
  } else {
    probe_streams();
  }
  // Inferred timestamps would depend on what was read before.
  format_->flags |= AVFMT_FLAG_NOFILLIN;
  select_video_stream();
  if (container_ == Container::matroska) {
    // The demuxer has read the id of the first cluster, and loads the cues at the first seek.
    start_.offset = avio_tell(io_.get()) - cluster_id_size;
  }
  if (!has_packet_index()) {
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
  const int result =
      av_seek_frame(format_.get(), reference.index, std::llround(clamped_time_s / av_q2d(reference.time_base)),
                    AVSEEK_FLAG_BACKWARD | (&stream == video_stream_ ? 0 : AVSEEK_FLAG_ANY));
  rethrow_source_failure();
  check_libav_call(result, fmt::format("seek to {:.3f} s", time_s), ErrorCode::source_damaged);
  has_skipped_damage_ = false;
}

std::int64_t Demuxer::seek_to_offset(std::int64_t offset) {
  offset = std::max(offset, start_.offset);
  int result = 0;
  if (container_ == Container::matroska) {
    // This demuxer resets its parser only when it seeks to an index entry, then drops the packets that precede the
    // entry's timestamp, and reads ahead if the entry is the last. Two entries before all others avoid both effects.
    offset = find_cluster(source_, offset);
    av_add_index_entry(video_stream_, offset, cursor_timestamp, 0, 0, AVINDEX_KEYFRAME);
    av_add_index_entry(video_stream_, offset, cursor_timestamp + 1, 0, 0, AVINDEX_KEYFRAME);
    result = av_seek_frame(format_.get(), video_stream_->index, cursor_timestamp, AVSEEK_FLAG_BACKWARD);
  } else {
    result = av_seek_frame(format_.get(), -1, offset, AVSEEK_FLAG_BYTE);
  }
  rethrow_source_failure();
  check_libav_call(result, fmt::format("seek to offset {}", offset), ErrorCode::source_damaged);
  has_skipped_damage_ = false;
  return offset;
}

Packet Demuxer::read_packet() {
  Packet packet(av_packet_alloc());
  int result = AVERROR(EAGAIN);
  while (result == AVERROR(EAGAIN)) {
    result = av_read_frame(format_.get(), packet.get());
    rethrow_source_failure();
  }
  if (result < 0) {
    return nullptr;
  }
  packet->time_base = get_stream(packet->stream_index).time_base;
  if (packet->stream_index == video_stream_->index && std::exchange(has_skipped_damage_, false)) {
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

int Demuxer::read_source(void* opaque, std::uint8_t* buffer, int size) {
  auto& self = *static_cast<Demuxer*>(opaque);
  if (self.source_failure_) {
    return AVERROR_EOF;
  }
  try {
    const std::string_view suffix = self.source_.read_block_suffix(self.position_);
    const auto count = static_cast<int>(suffix.copy(reinterpret_cast<char*>(buffer), size));
    self.position_ += count;
    return count > 0 ? count : AVERROR_EOF;
  } catch (...) {
    // Unlike other errors, the end-of-file state is cleared by the next seek.
    self.source_failure_ = std::current_exception();
    return AVERROR_EOF;
  }
}

std::int64_t Demuxer::seek_source(void* opaque, std::int64_t offset, int whence) {
  auto& self = *static_cast<Demuxer*>(opaque);
  return whence == AVSEEK_SIZE ? self.source_.get_size() : self.position_ = offset;
}

void Demuxer::free_io_context(AVIOContext** context) {
  av_free((*context)->buffer);
  avio_context_free(context);
}

void Demuxer::rethrow_source_failure() {
  if (source_failure_) {
    std::rethrow_exception(std::exchange(source_failure_, nullptr));
  }
}

void Demuxer::open_container() {
  io_.reset(avio_alloc_context(static_cast<std::uint8_t*>(av_malloc(BlockCache::block_size)), BlockCache::block_size, 0,
                               this, read_source, nullptr, seek_source));
  const AVInputFormat* input_format = nullptr;
  av_probe_input_buffer2(io_.get(), &input_format, "", nullptr, 0, maximum_format_probe_size);
  rethrow_source_failure();
  if (!input_format) {
    throw Error(ErrorCode::unsupported_media, "the file is not Matroska, WebM, MP4, MOV, AVI or MPEG-TS");
  }
  container_ = identify_container(*input_format);
  // Otherwise a short seek reads the bytes that it skips.
  io_->direct = 1;
  avio_seek(io_.get(), 0, SEEK_SET);

  AVFormatContext* format = avformat_alloc_context();
  format->pb = io_.get();
  format->opaque = static_cast<DamageListener*>(this);
  // The demuxer drops index entries, the cursor among them, when the index outgrows this size.
  format->max_index_size = std::numeric_limits<int>::max();
  const int result = avformat_open_input(&format, "", input_format, nullptr);
  format_.reset(format);
  rethrow_source_failure();
  check_libav_call(result, fmt::format("read the {} header", input_format->long_name), ErrorCode::unsupported_media);
  if (container_ == Container::avi && std::ranges::none_of(list_streams(*format_), avformat_index_get_entries_count)) {
    throw Error(ErrorCode::unsupported_media,
                "the AVI file has no index, and AVI packets have no timestamps to seek by");
  }
}

void Demuxer::probe_streams() {
  format_->fps_probe_size = 0;
  format_->max_analyze_duration = AV_TIME_BASE * 10L;
  format_->skip_estimate_duration_from_pts = 1;
  const int result = avformat_find_stream_info(format_.get(), nullptr);
  rethrow_source_failure();
  check_libav_call(result, "identify the streams", ErrorCode::unsupported_media);
}

void Demuxer::select_video_stream() {
  for (AVStream* stream : list_streams(*format_)) {
    if (stream->codecpar->codec_type == AVMEDIA_TYPE_VIDEO &&
        (stream->disposition & AV_DISPOSITION_ATTACHED_PIC) == 0) {
      video_stream_ = stream;
      return;
    }
  }
  throw Error(ErrorCode::unsupported_media, "the file has no video stream");
}

void Demuxer::collect_seek_points() {
  for (const AVStream* stream : list_streams(*format_)) {
    std::vector<SeekPoint>& points = seek_points_.emplace_back();
    const bool is_subtitles = stream->codecpar->codec_type == AVMEDIA_TYPE_SUBTITLE;
    if (stream != video_stream_ && !is_subtitles) {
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
