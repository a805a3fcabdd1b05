#include "media/container/demux/backward_seek.hpp"

#include <bit>

#include "media/container/demux/cluster_tail.hpp"
#include "media/container/index/matroska_scan.hpp"

namespace playhead {
namespace {

/// The search ends within this time or this size of its target.
constexpr double search_tolerance_s = 1;
constexpr std::int64_t search_tolerance_bytes = 4 * BlockCache::block_size;
/// After this many probes, every second one bisects, which bounds the search on a very uneven bit rate.
constexpr int interpolated_probe_count = 6;
constexpr double unindexed_prefetch_duration_s = 2.5;

SeekPoint probe_offset(Demuxer& demuxer, const AVStream& stream, std::int64_t offset, double end_s) {
  const std::int64_t actual_offset = demuxer.seek_to_offset(offset);
  while (const Packet packet = demuxer.read_packet()) {
    if (const auto time_s = get_packet_time_s(*packet); time_s && packet->stream_index == stream.index) {
      return {*time_s, actual_offset};
    }
  }
  return {end_s, actual_offset};
}

/// Rounds more coarsely the further `offset` is from a known point. Searches for nearby times then probe the same
/// offsets, whose pieces are already downloaded.
std::int64_t round_probe_offset(std::int64_t offset, ByteRange bounds) {
  const std::uint64_t distance = std::min(offset - bounds.begin, bounds.end - offset);
  const auto granularity =
      std::max<std::int64_t>(static_cast<std::int64_t>(std::bit_floor(distance / 16)), BlockCache::block_size);
  return std::clamp(offset - offset % granularity, bounds.begin + BlockCache::block_size,
                    bounds.end - BlockCache::block_size);
}

}  // namespace

SeekPoint search_position(Demuxer& demuxer, const AVStream& stream, SeekPoint low, SeekPoint high, double time_s) {
  const double end_s = high.time_s;
  time_s = std::min(time_s, end_s - search_tolerance_s / 2);
  for (int probe_count = 0;
       time_s - low.time_s > search_tolerance_s && high.offset - low.offset > search_tolerance_bytes; ++probe_count) {
    const bool should_bisect = probe_count > interpolated_probe_count && probe_count % 2 == 1;
    const double fraction =
        should_bisect ? 0.5 : (time_s - search_tolerance_s / 2 - low.time_s) / (high.time_s - low.time_s);
    const ByteRange bounds{low.offset, high.offset};
    const std::int64_t offset =
        round_probe_offset(low.offset + std::llround(fraction * static_cast<double>(bounds.size())), bounds);
    if (const SeekPoint found = probe_offset(demuxer, stream, offset, end_s); found.time_s <= time_s) {
      low = found;
    } else {
      high = {found.time_s, offset};
    }
  }
  return low;
}

BackwardSeek::BackwardSeek(Demuxer& demuxer, const SourceLayout& layout, const AVStream& stream, double time_s)
    : demuxer_(demuxer),
      stream_(stream),
      bytes_per_second_(static_cast<double>(demuxer.get_source().get_size()) / (layout.end_s - layout.start_s)),
      earliest_time_s_(demuxer.has_packet_index() ? layout.start_s - 1 : demuxer.get_start().time_s),
      time_s_(time_s) {
  if (demuxer.get_keyframes().empty()) {
    step_s_ = search_tolerance_s;
  }
  if (demuxer.get_keyframes().empty() && demuxer.can_seek_to_offset()) {
    const SeekPoint end{layout.get_latest_time_s(layout.video_frames.end), demuxer.get_source().get_size()};
    const SeekPoint position = search_position(demuxer, demuxer.get_video_stream(), demuxer.get_start(), end, time_s);
    const double duration_s = time_s - position.time_s + unindexed_prefetch_duration_s;
    demuxer.get_source().prefetch_range(position.offset, std::llround(duration_s * bytes_per_second_));
    offset_ = position.offset;
    time_s_ = position.time_s;
  }
  position_demuxer();
}

bool BackwardSeek::is_at_start() const {
  if (offset_) {
    return *offset_ <= demuxer_.get_start().offset;
  }
  return get_time_s() <= (is_keyframe_seek() ? demuxer_.get_keyframes().front().time_s : earliest_time_s_);
}

bool BackwardSeek::step_back() {
  if (is_at_start()) {
    return false;
  }
  if (!std::exchange(has_tried_cluster_tail_, true) && enter_preceding_cluster()) {
    return true;
  }
  const std::int64_t previous_offset = offset_ || is_keyframe_seek() ? get_offset() : 0;
  time_s_ = get_time_s() - (is_keyframe_seek() ? av_q2d(demuxer_.get_video_stream().time_base) : step_s_);
  if (offset_) {
    *offset_ -= std::llround(step_s_ * bytes_per_second_);
  }
  step_s_ *= 1.25;
  if (offset_ || is_keyframe_seek()) {
    demuxer_.get_source().prefetch_range(get_offset(), previous_offset - get_offset());
  }
  position_demuxer();
  return true;
}

double BackwardSeek::get_time_s() const {
  return is_keyframe_seek() ? find_seek_point(demuxer_.get_keyframes(), time_s_).time_s : time_s_;
}

std::int64_t BackwardSeek::get_offset() const {
  return offset_ ? *offset_ : find_seek_point(demuxer_.get_keyframes(), time_s_).offset;
}

bool BackwardSeek::is_keyframe_seek() const {
  return !demuxer_.get_keyframes().empty() &&
         (!demuxer_.has_packet_index() || &stream_ == &demuxer_.get_video_stream());
}

/// Matroska audio needs only the last moments before a keyframe, not the whole preceding keyframe interval.
bool BackwardSeek::enter_preceding_cluster() {
  if (!is_keyframe_seek() || stream_.codecpar->codec_type != AVMEDIA_TYPE_AUDIO) {
    return false;
  }
  const SeekPoint& current = find_seek_point(demuxer_.get_keyframes(), time_s_);
  const SeekPoint& previous = *std::prev(&current);
  const std::int64_t tail_size =
      estimate_cluster_tail(demuxer_.get_keyframes(), current, get_cluster_tail_duration_s(stream_)).size();
  BlockCache& source = demuxer_.get_source();
  source.prefetch_range(current.offset - tail_size, tail_size);
  const ByteRange cluster = find_last_cluster(source, {previous.offset, current.offset});
  const Overlay overlay = hide_cluster_head(source, cluster, tail_size);
  demuxer_.seek_to_offset(cluster.begin, overlay);
  return true;
}

void BackwardSeek::position_demuxer() {
  if (!demuxer_.can_seek_to_offset()) {
    demuxer_.seek_to_time(stream_, time_s_);
  } else {
    // Audio may be stored before the first indexed keyframe.
    demuxer_.seek_to_offset(is_at_start() ? 0 : get_offset());
  }
}

}  // namespace playhead
