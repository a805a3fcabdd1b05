#include "planner/playhead_table.hpp"

#include <cmath>
#include <ranges>

namespace playhead {
namespace {

/// A player reports an empty buffer slightly before the buffer's end, so it may be waiting for the next segment.
constexpr double awaited_duration_s = 0.5;
/// The assumed time from a `waiting` statement to playback, from which the following segments get their deadlines.
constexpr Duration expected_wait = 1s;
/// Keeps deadlines within the range of a TimePoint.
constexpr double minimum_rate = 1.0 / 16;

}  // namespace

std::vector<RenditionId> PlayheadTable::apply_statement(const ViewerKey& viewer, const Playhead& playhead,
                                                        TimePoint now) {
  std::vector<RenditionId> renditions;
  const auto [found, is_new] = entries_.try_emplace(viewer, playhead);
  Entry& entry = found->second;
  if (!is_new) {
    if (!entry.playhead.apply_statement(playhead)) {
      return {};
    }
    renditions = remove_from_group(entry);
  }
  add_to_group(entry, now);
  if (entry.affects_demands()) {
    renditions.push_back(playhead.statement.rendition);
  }
  return renditions;
}

std::vector<RenditionId> PlayheadTable::erase_playhead(const ViewerKey& viewer) {
  const auto node = entries_.extract(viewer);
  return node.empty() ? std::vector<RenditionId>() : remove_from_group(node.mapped());
}

void PlayheadTable::drop_passed_segments(TimePoint now) {
  groups_.clear();
  for (auto& [viewer, entry] : entries_) {
    add_to_group(entry, now);
  }
}

auto PlayheadTable::find_groups(const RenditionId& rendition) const {
  return std::ranges::subrange(
      groups_.lower_bound({.rendition = rendition}),
      groups_.lower_bound({.rendition = rendition, .awaited = {.begin = timeline_.get_end()}}));
}

std::vector<SegmentDemand> PlayheadTable::list_demands(const RenditionId& rendition, const SegmentSet& saved) const {
  std::vector<SegmentDemand> demands;
  for (const auto& [key, group] : find_groups(rendition)) {
    const Timing& earliest = *group.timings.begin();
    const bool is_playing = key.state == PlaybackState::playing;
    const SegmentIndex first = key.awaited.begin;
    if (const SegmentIndex awaited = saved.find_first_missing(first); key.awaited.contains(awaited)) {
      demands.push_back({{awaited, std::max(awaited, key.needed) + 1},
                         Urgency::waiting,
                         earliest.stated_at,
                         key.rate,
                         key.is_established,
                         timeline_,
                         group.get_member()});
    }
    const SegmentIndex end = is_playing ? timeline_.get_end() : timeline_.find_end_after(key.needed + 1, run_ahead_);
    const Urgency urgency = key.state == PlaybackState::paused ? Urgency::speculative : Urgency::playback;
    demands.push_back({{first, end},
                       urgency,
                       earliest.first_deadline,
                       key.rate,
                       key.is_established,
                       timeline_,
                       group.get_member(),
                       is_playing});
  }
  return demands;
}

SegmentSet PlayheadTable::list_positions(const RenditionId& rendition, TimePoint now) const {
  SegmentSet positions;
  for (const auto& [key, group] : find_groups(rendition)) {
    const auto find_position = [&](const Timing& timing) {
      const double advance_s =
          key.state == PlaybackState::playing ? key.rate * to_seconds(now - timing.first_deadline) : 0;
      return timeline_.find_segment(timeline_.get_segment_start_s(key.awaited.begin) + std::max(advance_s, 0.0));
    };
    // Viewers who began at one segment at different times may be far apart. Each step passes all that are at one
    // segment.
    for (auto timing = group.timings.begin(); timing != group.timings.end();) {
      const SegmentIndex position = find_position(*timing);
      positions.insert(position);
      if (position <= key.awaited.begin) {
        break;
      }
      const double advance_s =
          timeline_.get_segment_start_s(position) - timeline_.get_segment_start_s(key.awaited.begin);
      timing = group.timings.upper_bound(
          {std::max(now - from_seconds(advance_s / key.rate), timing->first_deadline), no_deadline});
    }
  }
  return positions;
}

std::optional<TimePoint> PlayheadTable::find_wait_start(const RenditionId& rendition, SegmentIndex index) const {
  std::optional<TimePoint> start;
  for (const auto& [key, group] : find_groups(rendition)) {
    if (key.awaited.contains(index)) {
      start = std::min(start.value_or(no_deadline), group.timings.begin()->stated_at);
    }
  }
  return start;
}

std::vector<std::pair<ViewerKey, Playhead>> PlayheadTable::list_playheads(std::size_t limit) const {
  std::vector<std::pair<ViewerKey, Playhead>> playheads;
  for (const auto& [viewer, entry] : entries_ | std::views::take(limit)) {
    playheads.emplace_back(viewer, entry.playhead);
  }
  return playheads;
}

void PlayheadTable::add_to_group(Entry& entry, TimePoint now) {
  const Statement& statement = entry.playhead.statement;
  const TimePoint stated_at = entry.playhead.stated_at;
  const double rate = std::max(statement.rate, minimum_rate);
  const double position_s = std::max(statement.position_s, entry.playhead.get_position_s(now) - heartbeat_tolerance_s);
  const bool is_switching = statement.needed_from_s >= position_s;
  const double needed_s = is_switching ? *statement.needed_from_s : position_s;
  const SegmentIndex needed = timeline_.find_segment(needed_s);
  const SegmentIndex first = timeline_.find_decoding_start(statement.rendition, needed);
  const double first_start_s = timeline_.get_segment_start_s(first);

  GroupKey key{statement.rendition,
               {first, is_switching ? needed + 1 : first},
               needed,
               statement.state,
               rate,
               entry.playhead.is_established()};
  Timing timing{stated_at + from_seconds((first_start_s - statement.position_s) / rate), stated_at};
  if (statement.state == PlaybackState::waiting) {
    key.awaited.end = timeline_.find_segment(needed_s + awaited_duration_s) + 1;
    timing.first_deadline =
        stated_at + expected_wait - from_seconds((timeline_.get_segment_start_s(needed) - first_start_s) / rate);
  }
  entry.group = groups_.try_emplace(key).first;
  entry.timing = entry.group->second.timings.insert(timing);
  ++entry.group->second.playhead_counts[entry.playhead.member];
}

std::vector<RenditionId> PlayheadTable::remove_from_group(const Entry& entry) {
  auto& [key, group] = *entry.group;
  std::vector<RenditionId> renditions(entry.affects_demands() ? 1 : 0, key.rendition);
  group.timings.erase(entry.timing);
  if (--group.playhead_counts.at(entry.playhead.member) == 0) {
    group.playhead_counts.erase(entry.playhead.member);
  }
  if (group.timings.empty()) {
    groups_.erase(entry.group);
  }
  return renditions;
}

}  // namespace playhead
