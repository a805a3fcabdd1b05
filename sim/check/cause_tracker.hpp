#pragma once

#include <unordered_map>
#include <unordered_set>

#include "sim/check/observer.hpp"

namespace playhead::sim {

/// Leases and failure detection delay the effects of an expiry or a fault by at most this much.
inline constexpr double max_recovery_s = 30;

/// A lasting fault is a cause of changes at its start and at its end, and not in between.
inline FaultTracker::Query make_transition_query(double time) { return {time, max_recovery_s, max_recovery_s}; }

/// Knows, from the viewers' statements alone, when placement had a cause to change.
class CauseTracker {
 public:
  void observe(const Event& event);

  /// Returns whether a viewer of `track` opened, closed, changed its statement or switched to another rendition in the
  /// `window_s` before `time`. A stock player's statements are its requests for playback.
  bool has_changed_statement(const TrackKey& track, double time, double window_s) const;
  /// Returns whether the silence of the stock player that `change` names is its cause. A host infers one pause from a
  /// silence, so the first change fixes the time of that, and only those in the next `window_s` share it.
  bool attribute_to_silence(const Event& change, double window_s);
  /// Returns whether `change` follows the latest switch of the stock player that it names. A host delays a switch while
  /// the player reads saved segments, and follows it once. That counts as a changed statement at the time of `change`.
  bool attribute_to_delayed_switch(const Event& change);
  /// Returns whether the stock player that `change` names has requested, in the `window_s` before it, over 1 s earlier
  /// or later than a clock that its host may have started at a previous request. That counts as a changed statement.
  bool attribute_to_drift(const Event& change, double window_s);
  /// A run that `change` creates in a stock player's current rendition shows that its host has followed its switch.
  void record_followed_switch(const Event& change);
  /// Returns whether a host may have inferred the pause of a stock player of `track` in the `window_s` before `time`.
  bool has_inferred_pause(const TrackKey& track, double time, double window_s) const;
  bool has_expiry(const FilmId& film, double time) const;
  /// Returns whether a viewer of `track` has stated that it waits or switches.
  bool has_waiting_viewer(const TrackKey& track) const;
  /// Returns whether a stock player of `track` has made a request recently enough for a host to infer that it waits.
  bool may_have_inferred_wait(const TrackKey& track, double time) const;
  /// Returns whether the film's owner must know of a viewer of a transcode, whose statements no fault touches.
  bool has_transcode_viewer(const FilmId& film, double time, const FaultTracker& faults) const;
  /// A host that a lost close has not reached learns of it when the viewing expires.
  bool has_late_close(const FilmId& film, const std::string& key, double time) const;
  /// Returns whether a fault may delay the statements of a viewing of `track`, or let its lease expire.
  bool has_touched_viewing(const TrackKey& track, double time, const FaultTracker& faults) const;
  /// The same for one viewing. A key that no viewer has learned may belong to any open whose reply was lost.
  bool is_viewing_touched(const FilmId& film, const std::string& key, double time, const FaultTracker& faults) const;

 private:
  struct Viewing {
    bool is_expiring(double time) const;
    /// Call it before `statement` becomes `changed_statement`.
    void record_stock_switch(const Event& statement);
    void record_stock_request(const Event& statement);
    bool has_inferred_pause(const RenditionId& rendition, double time, double window_s) const;

    Json changed_statement;
    double last_statement_time = 0;
    /// The time of the last statement before those that have failed, from which a host may count the expiry instead.
    double acknowledged_time = 0;
    /// The time of the first change that the silence after the last statement has caused.
    std::optional<double> inferred_pause_time;
    /// The renditions among which a stock player has switched since its host must have followed it.
    std::set<RenditionId> unfollowed_renditions;
    double switch_time = 0;
    /// The position minus the time of each request of a stock player, unless a later one has deviated from it.
    std::vector<double> clock_offsets_s;
    /// The time of the latest such deviation.
    std::optional<double> drift_time;
    bool has_failed_statement = false;
    bool is_closed = false;
    /// The host that has refused the close, and so repeats it unless it is killed.
    std::optional<int> closing_host;
  };
  /// A failed open may have created a viewing, which expires unless the host that has refused it closes it.
  struct UnansweredOpen {
    int host_index = 0;
    double time = 0;
    bool is_closed = false;
  };
  struct Film {
    std::unordered_map<std::string, Viewing> viewings;
    std::unordered_set<std::string> known_keys;
    std::vector<UnansweredOpen> unanswered_opens;
    std::map<RenditionId, double> change_times;
    /// That of each viewer's last open, by viewer id.
    std::map<std::string, RenditionId> opened_renditions;

    void record_change(const Viewing& viewing, double time);
  };

  void forget_closes(int host_index);

  std::unordered_map<FilmId, Film> films_;
};

}  // namespace playhead::sim
