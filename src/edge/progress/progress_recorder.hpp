#pragma once

#include "edge/access/stream_limiter.hpp"
#include "edge/progress/link_position.hpp"
#include "edge/progress/member_progress.hpp"
#include "edge/viewing/viewing_table.hpp"
#include "members/member_store.hpp"

namespace playhead {

/// Writes the positions of the viewings whose statements this host accepts, and of the links whose home it is, to their
/// members' records: every 4 s during playback, and within a second of a pause, a seek or a close. No request of a
/// player waits for it.
///
/// A position has the timestamp of the player's latest statement or read, and 1 ms more for each write since then. So
/// no scan, close or retry replaces what the member has done later. See journal/event-timestamps.md.
class ProgressRecorder {
 public:
  ProgressRecorder(EventLoop& loop, const Catalogue& catalogue, const ViewingTable& viewings, MemberStore& members,
                   StreamLimiter& limiter);

  /// Returns the timestamp for a statement or a read that this host receives now.
  Timestamp date_event() { return members_.make_timestamp(); }

  /// Notes that a majority of the viewing's hosts has a statement that this host accepted.
  void record_statement(const ViewingId& id);
  /// Notes a link's request for a segment. `info` must have its complete timeline.
  void record_link_request(const ViewingId& id, const FilmInfo& info, const RenditionId& track, SegmentIndex index,
                           Timestamp event_at);
  /// See LinkPositionEstimator. `event_at` is the serving host's date_event(), or 0 from a host of release 0.4.0.
  void record_link_read(const ViewingId& id, double start_s, double end_s, Timestamp event_at);
  /// A player that is connected and reads nothing has paused, unless it has the whole rest of the film.
  void record_link_presence(const ViewingId& id, bool has_disconnected);

  /// Returns after one attempt to write everything that has changed, or after `timeout`.
  Task<> save_all(Duration timeout);
  /// Returns the member's record with all that this host has seen.
  Task<MemberProgress> read_progress(AccountId member);

 private:
  struct Playback {
    ViewingId id;
    TimePoint active_at;
    std::optional<double> position_s;
    /// The timestamps of the player's latest event, of `position_s`, and of the latest write.
    Timestamp event_at = 0;
    Timestamp changed_at = 0;
    Timestamp written_at = 0;
    /// That of a link's latest read.
    Timestamp read_at = 0;
    /// `position_s` has been written, or is being written.
    bool is_saved = true;
    /// The position has jumped or stopped, so it is written at once.
    bool is_urgent = false;
    /// The statement that this host has accepted, until its position stops or another host accepts a newer one.
    std::optional<Playhead> clocked;
    Generation generation;
    LinkPositionEstimator estimator;
    /// The estimator's played time when the stream limiter was last told of it.
    double reported_played_s = 0;
    /// The link has jumped, and whether another home has seen the reads in between has yet to be found out.
    bool is_taking_over = false;
    std::map<RenditionKind, LinkTrackDetector> track_detectors;
    FieldValues unsaved_tracks;
    TimePoint save_started_at = TimePoint::min();
    bool is_saving = false;
  };

  Playback& get_playback(const ViewingId& id);
  static void set_position(Playback& playback, double position_s);
  void advance_clock(Playback& playback) const;
  void scan_viewings();
  Task<> take_over_link(std::shared_ptr<Playback> playback);
  void update_link(Playback& playback);
  void start_save(const std::shared_ptr<Playback>& playback);
  Task<> write_fields(std::shared_ptr<Playback> playback, FieldValues values, Timestamp changed_at);
  Task<> save_periodically();

  EventLoop& loop_;
  const Catalogue& catalogue_;
  const ViewingTable& viewings_;
  MemberStore& members_;
  StreamLimiter& limiter_;
  std::map<ViewerKey, std::shared_ptr<Playback>> playbacks_;
};

}  // namespace playhead
