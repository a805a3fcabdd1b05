#pragma once

#include <map>
#include <optional>
#include <utility>

#include "core/statement.hpp"
#include "edge/links/playback_estimator.hpp"
#include "media/film_info.hpp"

namespace playhead {

/// A stock player that reads further ahead than this drags the playhead along, so it is not limited to real time.
inline constexpr double max_link_buffer_s = 20;

/// A stock player's request for one segment.
struct LinkRequest {
  RenditionId rendition;
  SegmentIndex index;
  bool is_saved = false;
  bool is_video = false;
  /// It is for an entry of an I-frame playlist, which a player may request while it plays elsewhere.
  bool is_preview = false;
  std::int64_t bits_per_second = 0;
  double start_s = 0;
  /// The playlist entry that contains the segment: in `source` a keyframe interval, and otherwise the segment itself.
  double entry_start_s = 0;
  double entry_end_s = 0;
};

/// `info` must have its complete timeline.
LinkRequest describe_link_request(const FilmInfo& info, const RenditionId& rendition, SegmentIndex index,
                                  bool is_saved);

struct LinkDecision {
  enum class Action { serve, wait, refuse };

  Action action = Action::serve;
  /// With `wait`: ask again at this time, or as soon as another request has been served or has ended.
  TimePoint retry_at = TimePoint::max();
  /// With `serve`: the statement to make, without generation and sequence. An unsaved segment always has one.
  std::optional<Statement> statement;
};

/// Infers the statements of one link from its player's segment requests, without I/O. It guarantees that:
///
/// - The link has one playhead in one rendition, so it never needs two encoders.
/// - The playhead never leaves a segment for which a request is held, so each reposition yields a segment or follows a
///   disconnection.
/// - A request in another rendition waits for at most 4.5 s, and for at most half of the buffer beyond a reserve,
/// before
///   the playhead follows it. If the player goes on in its own rendition meanwhile, the request is refused as a probe.
/// - A player that has continued its rendition while its request in another was open probes. Its next own request is
///   then awaited before the playhead follows, also with a short buffer.
/// - A request for a saved segment is served at once.
///
/// journal/adaptive-links.md has the players' behaviour and the measurements.
class LinkPolicy {
 public:
  using Ticket = std::int64_t;

  /// The playhead is in `default_video` if another track is requested first. With `has_choice`, that request first
  /// waits for one of the video.
  LinkPolicy(RenditionId default_video, bool has_choice);

  Ticket begin_request(LinkRequest request, TimePoint now);
  /// Call it until the action is not `wait`.
  LinkDecision decide_request(Ticket ticket, TimePoint now);
  /// The segment has been made, or the request has failed or been abandoned.
  void end_request(Ticket ticket, TimePoint now);

  /// Returns when the playhead changes without a request, unless one is open: it follows a player whose latest entries
  /// were saved ones of another rendition, or pauses because it passes what the player has requested.
  std::optional<TimePoint> find_idle_time() const;
  /// Call it at that time.
  Statement advance_idle_playhead(TimePoint now);

  const RenditionId& get_video() const { return playhead_.rendition; }
  double get_position_s(TimePoint now) const { return playhead_.get_position_after(now - stated_at_); }
  bool has_received_video(double position_s, TimePoint now) const;
  /// Returns what has been estimated since the previous call.
  PlaybackReport take_report() { return std::exchange(report_, {}); }

 private:
  /// How a video request relates to the entries that the player has requested before.
  enum class Relation {
    /// It is for the latest entry.
    repetition,
    /// It is for the next entry, or replaces one that may still be in transit.
    continuation,
    /// The player has this film time in another rendition, or wants only a preview.
    duplicate,
    seek
  };

  struct OpenRequest : LinkRequest {
    TimePoint received_at;
    /// Its segment is unsaved, and the playhead covers it.
    bool is_held = false;
    /// It looks like a seek, and is treated like a probe.
    bool is_suspect = false;
  };

  struct Entry {
    RenditionId rendition;
    double start_s = 0;
    double end_s = 0;
    TimePoint requested_at;
    Ticket ticket = 0;
    /// The last segment of the entry that has been requested, and the first request for that.
    SegmentIndex last_index;
    Ticket last_index_ticket = 0;
    std::int64_t bits_per_second = 0;
    /// The number of consecutive entries in this rendition.
    std::int64_t streak = 1;
  };

  std::optional<Statement> accept_request(Ticket ticket, Relation relation, TimePoint now);
  /// The stream that the player has left by its latest jump.
  struct Departure {
    Entry entry;
    double received_end_s = 0;
    PlaybackEstimator playback;
    TimePoint time;
  };

  /// Notes whether `request`, which has just arrived, proves that an open request is a probe.
  void detect_probe(const LinkRequest& request, TimePoint now);
  /// Returns whether the player has lately probed, and `request` is not in the rendition that it played meanwhile.
  bool is_likely_probe(const OpenRequest& request) const;
  Relation classify_request(const OpenRequest& request, TimePoint now) const;
  /// Returns a decision unless the unsaved segment of `ticket` may take the playhead to another rendition now.
  std::optional<LinkDecision> delay_switch(Ticket ticket, Relation relation, TimePoint now) const;
  TimePoint find_switch_time(const OpenRequest& request, Relation relation) const;
  /// Returns the film time that the player can play without `request`.
  double estimate_buffer_s(const OpenRequest& request, Relation relation) const;
  /// Returns whether `request` replaces the only entry of a switch with `source`, as players do after a refusal.
  bool is_reversal(const OpenRequest& request) const;
  /// Returns whether the playhead follows a player that reads saved segments of another rendition.
  bool has_settled(TimePoint now) const;
  void record_entry(Ticket ticket, Relation relation, TimePoint now);
  /// Returns whether `request` is for the next entry, or for a further segment of the latest interval of `source`.
  bool is_progress(const OpenRequest& request, Relation relation) const;
  bool is_suspect_jump(const OpenRequest& request) const;
  /// Records the jump to `entry`, and returns whether it only returns from a stray request.
  bool resume_departed_stream(Entry& entry, TimePoint now);
  void switch_rendition(const LinkRequest& request, TimePoint now);
  Statement move_playhead(const LinkRequest& request, bool is_sequential, TimePoint now);
  bool has_held_request() const;

  std::map<Ticket, OpenRequest> requests_;
  Ticket last_ticket_ = 0;
  std::map<RenditionId, SegmentIndex> last_indexes_;

  Statement playhead_;
  TimePoint stated_at_;
  /// If the player has a choice, the rendition is only a default until the first statement.
  bool is_video_known_;
  std::int64_t video_bits_per_second_ = 0;
  /// The playhead has stayed behind at a seek to a saved segment of another rendition, which may be a probe.
  bool is_detached_ = false;
  /// After a switch, the playhead does not follow saved segments until then.
  std::optional<TimePoint> pinned_until_;
  std::map<RenditionId, TimePoint> departure_times_;
  TimePoint video_hold_ended_at_;

  /// The latest video entry that counts as playback.
  std::optional<Entry> latest_;
  /// The player has the film up to here. The two latest entries may be in transit.
  double received_end_s_ = 0;
  PlaybackEstimator playback_;
  PlaybackReport report_;

  std::optional<Departure> departure_;
  std::optional<TimePoint> resumed_at_;
  /// Whether a suspect request has arrived since the stream last continued.
  bool has_suspect_request_ = false;
  /// After two stray requests, a jump is treated like a probe until then.
  TimePoint suspicious_until_ = TimePoint::min();

  /// The latest consecutive entries that have been requested in one rendition.
  struct EntrySequence {
    double end_s = 0;
    std::int64_t length = 0;
  };
  std::map<RenditionId, EntrySequence> sequences_;
  /// The rendition that the player continued during its latest probe, and until when further probes are expected.
  RenditionId continued_rendition_;
  TimePoint probing_until_ = TimePoint::min();
};

}  // namespace playhead
