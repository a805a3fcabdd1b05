#pragma once

#include "coordination/owner_client.hpp"
#include "core/error.hpp"
#include "planner/playhead.hpp"
#include "replication/segment_service.hpp"

namespace playhead {

/// A player with a 30 s buffer, and the edge that serves it. It fetches video and audio in order, checks their bytes,
/// sends heartbeats, and states `waiting` when its buffer runs out.
class ModelViewer {
 public:
  ModelViewer(EventLoop& loop, OwnerClient& client, SegmentService& segments, ViewerKey key, FilmId film,
              const std::string& rendition, double position_s, const std::string& member);

  void seek_to(double position_s);
  void switch_rendition(const std::string& rendition);
  void state_playback(PlaybackState state);
  void set_rate(double rate);
  void close_viewing();
  /// Stops all activity without telling the edge.
  void stop_activity();

  double get_position_s() const { return playhead_.get_position_s(loop_.now()); }
  bool is_playing() const { return playhead_.statement.state == PlaybackState::playing; }
  PlaybackState get_state() const { return playhead_.statement.state; }
  const ViewerKey& get_key() const { return key_; }

  /// From each open, seek or switch to its first segment.
  std::vector<double> waits_s;
  /// The segment that it has asked the owner for, and has not been refused in the last second.
  std::optional<SegmentKey> find_awaited_segment() const;
  int stall_count = 0;
  Duration frozen_time{};
  /// If set, a refusal makes it append the best rendition that is offered, and try its own again after 60 s.
  bool accepts_lower_rendition = false;
  std::vector<Error> refusals;
  /// When it made a statement other than a heartbeat.
  std::vector<TimePoint> change_times;

 private:
  void start_generation(double needed_from_s);
  void append_rendition(const RenditionId& rendition);
  void fall_back(const Error& refusal);
  void send_statement(PlaybackState state, double position_s);
  void run_periodic_update();
  Task<> fetch_segments(std::stop_token stop);
  Task<> fetch_segment(SegmentKey key, std::stop_token stop);

  EventLoop& loop_;
  OwnerClient& client_;
  SegmentService& segments_;
  ViewerKey key_;
  FilmId film_;
  Playhead playhead_;
  double buffered_until_s_ = 0;
  std::stop_source generation_stop_;
  Subscription timer_;
  std::optional<SegmentKey> requested_key_;
  TimePoint refused_until_;
  std::optional<TimePoint> wait_started_at_;
  bool is_frozen_ = false;
  RenditionId requested_rendition_;
  Subscription fallback_timer_;
};

}  // namespace playhead
