#pragma once

#include <deque>
#include <random>

#include "sim/viewer/download_sampler.hpp"
#include "sim/viewer/player_client.hpp"

namespace playhead::sim {

/// One simulated viewer: its actions, its buffer and its playback clock. It records `start_chosen`, `wait`,
/// `wait_completed`, `stall` and `playback`.
class Player {
 public:
  Player(ViewerContext& context, const ViewerSpec& spec, std::uint64_t seed);

  Task<> perform_actions(TimePoint start_time);
  /// Stops all traffic, after closing the viewing if `tells_host`, and records what was in progress.
  void stop(bool tells_host);
  /// Returns the host that the viewer is using, or -1.
  int get_host_index() const { return client_->get_host_index(); }

 private:
  /// A wait or a stall.
  struct Interruption {
    Interruption(EventLoop& loop, Json event_fields) : fields(std::move(event_fields)), download(loop) {}

    Json fields;
    DownloadSampler download;
    std::function<Json()> describe_swarm = [] { return Json::object(); };
  };

  struct BufferedSegment {
    RenditionId rendition;
    /// Whether `rendition` is lower than the one that the viewer had asked for.
    bool is_fallback = false;
  };

  std::unique_ptr<PlayerClient> make_client();
  void record_selection(const RenditionId& rendition);
  /// A stock player may fetch a lower rendition than `rendition_`.
  const RenditionId& get_fetched_rendition() const { return selected_rendition_ ? *selected_rendition_ : rendition_; }
  void perform_action(const Action& action);
  void seek(double position_s, const Action& action);
  void set_position(double position_s);
  void switch_rendition(const Action& action);
  /// `source` decodes only from a seek point on.
  SegmentIndex find_first_needed_segment(SegmentIndex index) const;
  void begin_wait(const Action& action);
  /// Moves to the best of the `offered` renditions for a minute, if the viewer accepts that. A wait goes on.
  void fall_back(const std::vector<RenditionId>& offered);
  /// Continues after the buffer's end in `rendition`.
  void append_rendition(const RenditionId& rendition);
  /// Raises the generation, after choosing a start if `action` has a tolerance. `action` must outlive the task.
  void restart_fetching(const Action& action);
  /// Makes the segment after the buffer's end the one that the wait and the stall in progress are for.
  void observe_awaited_segment();
  void observe_download(Interruption& interruption);
  void record_interruption(std::string_view event, std::optional<Interruption>& interruption);
  /// Moves to the position that the host chooses within the action's tolerance, and states it.
  Task<> choose_start(const Action& action, std::stop_token stop);
  Task<> fetch_segments(const Action& action, std::stop_token stop);
  /// Returns null unless the segment after the buffer's end is needed so soon that the shipped player streams it.
  PlayerClient::ProgressHandler make_progress_handler();
  /// Records that the segment after the buffer's end has arrived up to `end_s`.
  void record_streamed_media(double end_s);
  /// Call it when media has arrived at a playhead that had none.
  void resume_playback();
  void finish_wait(bool is_served);
  /// Records the end of the segment whose first fragments have ended a wait.
  void complete_wait(bool is_served);
  void begin_stall();
  void finish_stall();

  /// Advances `position_s_` to the present. Call it before anything that changes the speed of playback.
  void update_position();
  void schedule_segment_end();
  void on_segment_end();
  void state_playhead(bool raises_generation, double position_error_s = 0);
  void schedule_heartbeat();
  Statement describe_playhead();

  bool has_media() const { return !buffer_.empty() || is_playing_stream_; }
  bool is_playing() const { return !is_paused_ && has_media(); }
  /// Returns the position up to which the current segment can be played.
  double get_playable_end_s() const {
    return buffer_.empty() ? streamed_end_s_ : film_.timeline.get_segment_start_s(current_index_ + 1);
  }
  BufferedSegment describe_fetched_segment() const;
  SegmentIndex get_buffer_end() const { return current_index_ + std::ssize(buffer_); }

  ViewerContext& context_;
  const ViewerSpec& spec_;
  const ViewedFilm& film_ = context_.films[spec_.film_index];
  std::mt19937_64 random_;
  std::unique_ptr<PlayerClient> client_ = make_client();

  bool is_open_ = false;
  bool is_paused_ = false;
  bool is_choosing_start_ = false;
  /// Whether playback has emptied the buffer since the last seek, so that an empty buffer is a stall and no wait.
  bool has_underrun_ = false;
  double rate_ = 1;
  double position_s_ = 0;
  double position_error_s_ = 0;
  TimePoint position_time_;
  RenditionId rendition_;
  /// It differs from `rendition_` after a fallback.
  RenditionId requested_rendition_;
  /// That of a stock player's latest request.
  std::optional<RenditionId> selected_rendition_;
  /// That in which a stock player has made its latest seek, which decides where it begins to fetch.
  std::optional<RenditionId> seek_rendition_;
  std::optional<double> needed_from_s_;
  SegmentIndex current_index_;
  /// From `current_index_` on.
  std::deque<BufferedSegment> buffer_;
  /// The position up to which the segment after the buffer's end has arrived, or 0.
  double streamed_end_s_ = 0;
  /// Whether the playhead is in that segment, and has media.
  bool is_playing_stream_ = false;
  /// Whether that segment has ended a wait.
  bool has_incomplete_wait_ = false;
  /// The most that has been buffered since the last seek, switch or stall.
  double peak_buffer_s_ = 0;

  std::optional<Interruption> wait_;
  std::optional<Interruption> stall_;
  double played_s_ = 0;
  double unsaved_played_s_ = 0;
  double fallback_played_s_ = 0;

  Condition buffer_drained_{context_.loop};
  std::stop_source fetching_;
  Subscription segment_end_timer_;
  Subscription heartbeat_timer_;
  Subscription fallback_end_timer_;
};

}  // namespace playhead::sim
