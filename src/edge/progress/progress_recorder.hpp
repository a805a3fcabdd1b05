#pragma once

#include "edge/access/stream_limiter.hpp"
#include "edge/progress/link_position.hpp"
#include "edge/progress/member_progress.hpp"
#include "edge/viewing/viewing_table.hpp"
#include "members/member_store.hpp"

namespace playhead {

/// Writes the positions of the viewings that are attached to this host, and of the links whose home it is, to their
/// members' records: every 4 s during playback, and within a second of a pause, a seek or a close. No request of a
/// player waits for it.
class ProgressRecorder {
 public:
  ProgressRecorder(EventLoop& loop, const Catalogue& catalogue, const ViewingTable& viewings, MemberStore& members,
                   StreamLimiter& limiter);

  /// Notes a link's request for a segment. `info` must have its complete timeline.
  void record_link_request(const ViewingId& id, const FilmInfo& info, const RenditionId& track, SegmentIndex index);
  /// See LinkPositionEstimator.
  void record_link_read(const ViewingId& id, double start_s, double end_s);
  /// A player that is connected and reads nothing has paused, unless it has the whole rest of the film.
  void record_link_presence(const ViewingId& id, bool has_disconnected);

  /// Takes the viewings' current positions. That happens twice a second anyway.
  void read_statements();
  /// Returns after one attempt to write everything that has changed, or after `timeout`.
  Task<> save_all(Duration timeout);
  /// Returns the member's record with all that this host has seen.
  Task<MemberProgress> read_progress(AccountId member);

 private:
  struct Playback {
    ViewingId id;
    TimePoint active_at;
    std::optional<double> position_s;
    /// When `position_s` was set, so that a write that is repeated does not undo a later one.
    Timestamp changed_at = 0;
    /// `position_s` has been written, or is being written.
    bool is_saved = true;
    /// The position has jumped or stopped, so it is written at once.
    bool is_urgent = false;
    bool is_attached = false;
    Generation generation;
    LinkPositionEstimator estimator;
    /// The estimate of the link's previous home has yet to be read.
    bool is_taking_over = false;
    std::map<RenditionKind, LinkTrackDetector> track_detectors;
    FieldValues unsaved_tracks;
    TimePoint save_started_at = TimePoint::min();
    bool is_saving = false;
  };

  Playback& get_playback(const ViewingId& id);
  void set_position(Playback& playback, double position_s);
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
