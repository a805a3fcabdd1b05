#include "media/container/seekers/container_seeker.hpp"

#include <ranges>

namespace playhead {
namespace {

/// Returns for each of `times_s` how many precede it in the longest subsequence that is sorted by `compare`.
std::vector<std::size_t> count_ordered_predecessors(auto times_s, auto compare) {
  std::vector<std::size_t> counts;
  // For each length, the best last time of a sorted subsequence.
  std::vector<double> tails_s;
  for (const double time_s : times_s) {
    counts.push_back(std::ranges::upper_bound(tails_s, time_s, compare) - tails_s.begin());
    tails_s.resize(std::max(tails_s.size(), counts.back() + 1));
    tails_s[counts.back()] = time_s;
  }
  return counts;
}

/// Returns those of `stored` that are in every longest subsequence with ascending times, and one that begins it.
std::vector<SeekPoint> select_ordered_keyframes(const std::vector<SeekPoint>& stored) {
  const auto times_s = stored | std::views::transform(&SeekPoint::time_s);
  const std::vector<std::size_t> ranks = count_ordered_predecessors(times_s, std::less());
  const std::vector<std::size_t> reverse_ranks =
      count_ordered_predecessors(times_s | std::views::reverse, std::greater());
  // The keyframes of all longest subsequences, by their position in them.
  std::vector<std::vector<SeekPoint>> candidates(stored.empty() ? 0 : std::ranges::max(ranks) + 1);
  for (std::size_t index = 0; index < stored.size(); ++index) {
    if (ranks[index] + reverse_ranks[stored.size() - 1 - index] + 1 == candidates.size()) {
      candidates[ranks[index]].push_back(stored[index]);
    }
  }
  std::vector<SeekPoint> ordered;
  for (const std::vector<SeekPoint>& points : candidates) {
    if (points.size() == 1 || ordered.empty()) {
      ordered.push_back(points.front());
    }
  }
  return ordered;
}

}  // namespace

std::int64_t ContainerSeeker::estimate_entry_duration(const AVStream& stream, const AVIndexEntry& entry) const {
  const AVIndexEntry& previous = &entry == list_index_entries(stream).data() ? entry : *std::prev(&entry);
  return std::max(entry.timestamp - previous.timestamp, 1L);
}

void ContainerSeeker::seek_to_time(const AVStream& /*stream*/, double /*time_s*/) {
  throw std::logic_error("this container cannot seek to a time");
}

std::int64_t ContainerSeeker::seek_to_offset(std::int64_t /*offset*/, const Overlay& /*overlay*/) {
  throw std::logic_error("this container cannot seek to an offset");
}

void ContainerSeeker::seek_to_block(ByteRange /*block*/) { throw std::logic_error("this container has no blocks"); }

Packet ContainerSeeker::read_packet() {
  Packet packet = read_stored_packet();
  while (packet && packet->stream_index >= container_.stream_count) {
    packet = read_stored_packet();
  }
  if (packet && packet->stream_index == container_.video.index && first_palette_.empty()) {
    first_palette_ = get_side_data(*packet, AV_PKT_DATA_PALETTE);
  }
  if (packet && packet->stream_index == container_.video.index && !has_presentation_times()) {
    packet->dts = container_.layout.has_false_presentation_times ? packet->pts : packet->dts;
    packet->pts = AV_NOPTS_VALUE;
  }
  return packet;
}

Packet ContainerSeeker::read_video_packet() {
  Packet packet = read_packet();
  while (packet && (packet->stream_index != container_.video.index || packet->size == 0)) {
    packet = read_packet();
  }
  return packet;
}

void ContainerSeeker::collect_keyframes(std::int64_t minimum_timestamp) {
  keyframes_.clear();
  for (const AVIndexEntry& entry : list_index_entries(container_.video)) {
    if ((entry.flags & AVINDEX_KEYFRAME) != 0 && entry.timestamp >= minimum_timestamp &&
        entry.pos < get_source().get_size()) {
      keyframes_.push_back({get_presentation_time_s(entry), entry.pos});
    }
  }
}

void ContainerSeeker::remove_misplaced_keyframes() {
  constexpr double maximum_interval_s = 30;
  std::vector<SeekPoint> stored = std::exchange(keyframes_, select_ordered_keyframes(keyframes_));
  if (stored.empty()) {
    return;
  }
  // Near the end, a run that is far too late can outnumber the intact keyframes after it.
  const double last_s = stored.back().time_s;
  if (const auto next = std::ranges::upper_bound(keyframes_, last_s, {}, &SeekPoint::time_s);
      next != keyframes_.begin() && next != keyframes_.end() && next->time_s > last_s + maximum_interval_s) {
    std::erase_if(stored, [=](const SeekPoint& point) { return point.time_s > last_s; });
    keyframes_ = select_ordered_keyframes(stored);
  }
}

Packet ContainerSeeker::read_start_keyframe(Packet first) {
  Packet packet = std::move(first);
  while (packet && ((packet->flags & AV_PKT_FLAG_KEY) == 0 || !get_packet_time_s(*packet))) {
    packet = read_video_packet();
  }
  if (!packet) {
    throw Error(ErrorCode::unsupported_media, "the video stream has no keyframe with a timestamp");
  }
  if (av_packet_get_side_data(packet.get(), AV_PKT_DATA_ENCRYPTION_INFO, nullptr)) {
    throw Error(ErrorCode::unsupported_media, "the video stream is encrypted");
  }
  has_presentation_times_ = packet->pts != AV_NOPTS_VALUE;
  start_.time_s = *get_packet_time_s(*packet);
  return packet;
}

Packet ContainerSeeker::read_indexed_start_keyframe() {
  collect_keyframes();
  if (keyframes_.empty()) {
    throw Error(ErrorCode::unsupported_media, "the index lists no video keyframe");
  }
  seek_to_time(container_.video, keyframes_.front().time_s);
  return read_start_keyframe(read_video_packet());
}

void ContainerSeeker::restore_scanned_entries(AVFormatContext& format) const {
  for (const ScannedEntry& entry : container_.layout.scanned_entries) {
    if (entry.stream_index < std::ssize(list_streams(format))) {
      av_add_index_entry(format.streams[entry.stream_index], entry.offset, entry.timestamp, entry.size, 0, entry.flags);
    }
  }
}

}  // namespace playhead
