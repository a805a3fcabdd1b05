#pragma once

#include <map>
#include <set>
#include <unordered_map>

#include "planner/playhead.hpp"
#include "planner/segment_demand.hpp"

namespace playhead {

/// The playheads of one film. Playheads that need the same segments share a group, so a statement takes logarithmic
/// time, and listing the demands of any number of viewers at one position takes constant time.
class PlayheadTable {
 public:
  /// A playhead that is not moving demands `run_ahead` of the film.
  PlayheadTable(Timeline timeline, Duration run_ahead) : timeline_(std::move(timeline)), run_ahead_(run_ahead) {}
  PlayheadTable(const PlayheadTable&) = delete;
  PlayheadTable& operator=(const PlayheadTable&) = delete;

  /// Both return the renditions whose demands have changed: none for a heartbeat, a duplicate, an older statement or a
  /// viewer who only follows others.
  std::vector<RenditionId> apply_statement(const ViewerKey& viewer, const Playhead& playhead, TimePoint now);
  std::vector<RenditionId> erase_playhead(const ViewerKey& viewer);

  /// Drops the demands for segments that the playheads have passed, so that their loss does not cause encoding.
  void drop_passed_segments(TimePoint now);

  /// `saved` determines which segment each waiting viewer waits for.
  std::vector<SegmentDemand> list_demands(const RenditionId& rendition, const SegmentSet& saved) const;
  /// Returns the segments at which the playheads of `rendition` are.
  SegmentSet list_positions(const RenditionId& rendition, TimePoint now) const;
  /// Returns since when a playhead of `rendition` has waited for segment `index`, if one does.
  std::optional<TimePoint> find_wait_start(const RenditionId& rendition, SegmentIndex index) const;
  /// Returns at most `limit` playheads.
  std::vector<std::pair<ViewerKey, Playhead>> list_playheads(std::size_t limit) const;

  std::size_t size() const { return entries_.size(); }
  bool empty() const { return entries_.empty(); }

 private:
  struct GroupKey {
    RenditionId rendition;
    /// Begins at the first segment that is needed. The viewer waits for the first of these that is not saved.
    SegmentRange awaited;
    /// The first segment that is shown. In `source_rendition`, the viewer waits for all that lead up to it.
    SegmentIndex needed;
    PlaybackState state = PlaybackState::waiting;
    double rate = 1;
    bool is_established = false;

    auto operator<=>(const GroupKey&) const = default;
  };

  struct Timing {
    /// When playback reaches the start of the first needed segment.
    TimePoint first_deadline;
    TimePoint stated_at;

    auto operator<=>(const Timing&) const = default;
  };

  struct Group {
    std::multiset<Timing> timings;
    std::map<AccountId, std::int64_t> playhead_counts;

    AccountId get_member() const { return playhead_counts.size() == 1 ? playhead_counts.begin()->first : AccountId(); }
  };
  using Groups = std::map<GroupKey, Group>;

  struct Entry {
    /// A group's demands depend only on its earliest playhead, and on whether it has one member or several.
    bool affects_demands() const {
      const auto& [timings, playhead_counts] = group->second;
      return timing == timings.begin() || (playhead_counts.size() == 2 && playhead_counts.at(playhead.member) == 1);
    }

    Playhead playhead;
    Groups::iterator group;
    std::multiset<Timing>::iterator timing;
  };

  auto find_groups(const RenditionId& rendition) const;
  void add_to_group(Entry& entry, TimePoint now);
  /// Returns the rendition if its demands have changed.
  std::vector<RenditionId> remove_from_group(const Entry& entry);

  Timeline timeline_;
  Duration run_ahead_;
  std::unordered_map<ViewerKey, Entry> entries_;
  Groups groups_;
};

}  // namespace playhead
