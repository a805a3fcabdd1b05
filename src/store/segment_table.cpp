#include "store/segment_table.hpp"

#include <ranges>

#include "core/timeline.hpp"

namespace playhead {
namespace {

constexpr std::array segment_contents{Content::remuxed_segments, Content::encoded_segments, Content::prepared_segments,
                                      Content::film_objects};

}  // namespace

void SegmentTable::add_segment(const SegmentKey& key, std::int64_t size, std::int64_t use_time_ns) {
  auto& [track_key, track] = *tracks_.try_emplace(key.track, classify_track(key.track)).first;
  Pool& pool = get_pool(track, key.index);
  track.segments.emplace(key.index, pool.use_order.emplace(use_time_ns, Entry{&track_key, key.index, size}));
  pool.used_bytes += compute_used_bytes(size);
  if (const auto evicted = evicted_segments_.find(key.track)) {
    (*evicted)->erase(key.index);
  }
}

void SegmentTable::remove_segment(const SegmentKey& key) {
  Track& track = tracks_.at(key.track);
  Pool& pool = get_pool(track, key.index);
  pool.used_bytes -= compute_used_bytes(pool.use_order.extract(track.segments.at(key.index)).mapped().size);
  track.segments.erase(key.index);
  if (track.segments.empty()) {
    tracks_.erase(key.track);
  }
}

void SegmentTable::mark_used(const SegmentKey& key) {
  if (contains(key)) {
    Track& track = tracks_.at(key.track);
    UseOrder& use_order = get_pool(track, key.index).use_order;
    auto& entry = track.segments.at(key.index);
    entry = use_order.emplace_hint(use_order.end(), next_use_time_++, use_order.extract(entry).mapped());
  }
}

void SegmentTable::set_prepared_tracks(const FilmId& film, const std::vector<TrackKey>& tracks) {
  for (auto entry = prepared_tracks_.lower_bound({film}); entry != prepared_tracks_.end() && entry->film == film;) {
    entry = prepared_tracks_.erase(entry);
  }
  prepared_tracks_.insert(tracks.begin(), tracks.end());
  reclassify_film(film);
}

Content SegmentTable::classify_track(const TrackKey& track) const {
  if (prepared_tracks_.contains(track)) {
    return Content::prepared_segments;
  }
  return track.rendition == source_rendition ? Content::remuxed_segments : Content::encoded_segments;
}

void SegmentTable::reclassify_film(const FilmId& film) {
  for (auto entry = tracks_.lower_bound({film}); entry != tracks_.end() && entry->first.film == film; ++entry) {
    Track& track = entry->second;
    Pool& previous_pool = get_pool(std::exchange(track.content, classify_track(entry->first)));
    if (Pool& pool = get_pool(track.content); &pool != &previous_pool) {
      for (auto& [index, segment] : track.segments) {
        if (index != init_segment_index) {
          const std::int64_t used_bytes = compute_used_bytes(segment->second.size);
          previous_pool.used_bytes -= used_bytes;
          pool.used_bytes += used_bytes;
          segment = pool.use_order.insert(previous_pool.use_order.extract(segment));
        }
      }
    }
  }
}

Subscription SegmentTable::protect_range(const TrackKey& track, SegmentRange range) {
  return Subscription([this, entry = protected_ranges_.emplace(track, range)] { protected_ranges_.erase(entry); });
}

std::optional<SegmentKey> SegmentTable::select_for_eviction(Content content) {
  const UseOrder& use_order = get_pool(content).use_order;
  for (std::size_t remaining_count = use_order.size(); remaining_count > 0; --remaining_count) {
    const Entry& oldest = use_order.begin()->second;
    SegmentKey key{*oldest.track, oldest.index};
    mark_used(key);
    if (!is_protected(key)) {
      const auto evicted = evicted_segments_.find(key.track).value_or(std::make_shared<SegmentSet>());
      evicted->insert(key.index);
      evicted_segments_.insert(key.track, evicted, 1);
      return key;
    }
  }
  return std::nullopt;
}

std::int64_t SegmentTable::sum_unused_bytes(Content content, std::int64_t use_clock, std::int64_t limit) const {
  std::int64_t size = 0;
  for (const auto& [use_time, entry] : get_pool(content).use_order) {
    if (use_time >= use_clock || size >= limit) {
      break;
    }
    size += entry.size;
  }
  return size;
}

bool SegmentTable::was_evicted(const SegmentKey& key) const {
  const auto evicted = evicted_segments_.find(key.track);
  return evicted && (*evicted)->contains(key.index);
}

std::optional<std::int64_t> SegmentTable::get_size(const SegmentKey& key) const {
  const auto track = tracks_.find(key.track);
  if (track == tracks_.end() || !track->second.segments.contains(key.index)) {
    return std::nullopt;
  }
  return track->second.segments.at(key.index)->second.size;
}

SegmentSet SegmentTable::list_segments(const TrackKey& track, SegmentRange range) const {
  SegmentSet result;
  if (const auto found = tracks_.find(track); found != tracks_.end() && !range.empty()) {
    const auto& segments = found->second.segments;
    std::for_each(segments.lower_bound(range.begin), segments.lower_bound(range.end),
                  [&result](const auto& segment) { result.insert(segment.first); });
  }
  return result;
}

std::size_t SegmentTable::get_segment_count() const {
  std::size_t count = 0;
  std::ranges::for_each(segment_contents, [&](Content content) { count += get_count(content); });
  return count;
}

std::int64_t SegmentTable::get_segment_bytes() const {
  std::int64_t size = 0;
  std::ranges::for_each(segment_contents, [&](Content content) { size += get_used_bytes(content); });
  return size;
}

std::optional<SegmentKey> SegmentTable::find_next(const SegmentKey& start) const {
  for (const auto& [track, content] : std::ranges::subrange(tracks_.lower_bound(start.track), tracks_.end())) {
    const auto& segments = content.segments;
    const auto segment = track == start.track ? segments.lower_bound(start.index) : segments.begin();
    if (segment != segments.end()) {
      return SegmentKey{track, segment->first};
    }
  }
  return std::nullopt;
}

bool SegmentTable::is_protected(const SegmentKey& key) const {
  if (key.index == init_segment_index) {
    // The film's segments do not play without its objects, which its profile may no longer be there to make again.
    const FilmId& film = key.track.film;
    for (auto track = tracks_.lower_bound({film}); track != tracks_.end() && track->first.film == film; ++track) {
      if (track->second.segments.rbegin()->first != init_segment_index) {
        return true;
      }
    }
  }
  const auto [first, last] = protected_ranges_.equal_range(key.track);
  return std::any_of(first, last, [&key](const auto& entry) { return entry.second.contains(key.index); });
}

}  // namespace playhead
