#include "store/segment_table.hpp"

#include "store/source_chunks.hpp"

namespace playhead {

ObjectKind get_object_kind(const TrackKey& track) {
  return is_source_track(track) ? ObjectKind::source_chunk : ObjectKind::segment;
}

void SegmentTable::add_segment(const SegmentKey& key, std::int64_t size, std::int64_t use_time_ns) {
  auto& [use_order, used_bytes] = get_pool(get_object_kind(key.track));
  auto& [track, segments] = *tracks_.try_emplace(key.track).first;
  segments.emplace(key.index, use_order.emplace(use_time_ns, Entry{&track, key.index, size}));
  used_bytes += size;
}

void SegmentTable::remove_segment(const SegmentKey& key) {
  auto& [use_order, used_bytes] = get_pool(get_object_kind(key.track));
  auto& segments = tracks_.at(key.track);
  used_bytes -= use_order.extract(segments.at(key.index)).mapped().size;
  segments.erase(key.index);
  if (segments.empty()) {
    tracks_.erase(key.track);
  }
}

void SegmentTable::mark_used(const SegmentKey& key) {
  if (contains(key)) {
    UseOrder& use_order = get_pool(get_object_kind(key.track)).use_order;
    auto& entry = tracks_.at(key.track).at(key.index);
    entry = use_order.emplace_hint(use_order.end(), next_use_time_++, use_order.extract(entry).mapped());
  }
}

Subscription SegmentTable::protect_range(const TrackKey& track, SegmentRange range) {
  return Subscription([this, entry = protected_ranges_.emplace(track, range)] { protected_ranges_.erase(entry); });
}

std::optional<SegmentKey> SegmentTable::select_for_eviction(ObjectKind kind) {
  const UseOrder& use_order = get_pool(kind).use_order;
  for (std::size_t remaining_count = use_order.size(); remaining_count > 0; --remaining_count) {
    const Entry& oldest = use_order.begin()->second;
    SegmentKey key{*oldest.track, oldest.index};
    mark_used(key);
    if (!is_protected(key)) {
      return key;
    }
  }
  return std::nullopt;
}

std::optional<std::int64_t> SegmentTable::get_size(const SegmentKey& key) const {
  const auto track = tracks_.find(key.track);
  if (track == tracks_.end() || !track->second.contains(key.index)) {
    return std::nullopt;
  }
  return track->second.at(key.index)->second.size;
}

SegmentSet SegmentTable::list_segments(const TrackKey& track, SegmentRange range) const {
  SegmentSet result;
  if (const auto found = tracks_.find(track); found != tracks_.end() && !range.empty()) {
    std::for_each(found->second.lower_bound(range.begin), found->second.lower_bound(range.end),
                  [&result](const auto& segment) { result.insert(segment.first); });
  }
  return result;
}

std::optional<SegmentKey> SegmentTable::find_next(const SegmentKey& start) const {
  for (const auto& [track, segments] : std::ranges::subrange(tracks_.lower_bound(start.track), tracks_.end())) {
    const auto segment = track == start.track ? segments.lower_bound(start.index) : segments.begin();
    if (segment != segments.end()) {
      return SegmentKey{track, segment->first};
    }
  }
  return std::nullopt;
}

bool SegmentTable::is_protected(const SegmentKey& key) const {
  const auto [first, last] = protected_ranges_.equal_range(key.track);
  return key.index == init_segment_index ||
         std::any_of(first, last, [&key](const auto& entry) { return entry.second.contains(key.index); });
}

}  // namespace playhead
