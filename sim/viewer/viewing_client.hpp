#pragma once

#include <random>

#include "sim/viewer/player_client.hpp"

namespace playhead::sim {

/// Our own player: it opens a viewing, delivers statements, retries, fails over between hosts,
/// and opens a new viewing when all of them keep failing.
class ViewingClient final : public PlayerClient {
 public:
  /// `describe_playhead` returns the current statement, without generation and sequence.
  ViewingClient(ViewerContext& context, const ViewerSpec& spec, std::mt19937_64& random,
                std::function<Statement()> describe_playhead);

  void open(double tolerance_s) override;
  Task<double> wait_for_opened_position(std::stop_token stop) override;
  Task<double> query_seek_point(RenditionId rendition, double position_s, double tolerance_s,
                                std::stop_token stop) override;
  void stop(bool tells_host) override;
  void state_playhead(bool raises_generation) override;
  int get_host_index() const override { return viewing_ ? find_host_index(viewing_->get_base_url()) : -1; }
  Task<> fetch_segment(RenditionId rendition, SegmentIndex index, OfferHandler on_offer, ProgressHandler on_progress,
                       std::stop_token stop) override;
  void probe_rendition(const RenditionId& rendition, ProbeDepth depth, SegmentIndex index) override;
  void send_stray_request(const RenditionId& rendition, SegmentIndex index) override;
  void send_stale_requests(const RenditionId& rendition, SegmentIndex index) override;
  void replay_statement() override;

 private:
  struct Viewing {
    std::string key;
    std::vector<std::string> base_urls;
    double opened_position_s = 0;
    std::size_t current_host = 0;
    Generation generation;
    std::int64_t sequence = 0;
    std::string restate_token;
    Json latest_statement;
    Json previous_statement;
    std::size_t failure_count = 0;
    TimePoint first_failure_time;

    const std::string& get_base_url() const { return base_urls[current_host]; }
  };

  std::string get_viewer_key() const override { return viewing_ ? viewing_->key : ""; }
  Task<> wait_for_viewing(std::stop_token stop);
  Interval<double> get_start_range(double position_s, double tolerance_s) const;
  Task<> maintain_viewing();
  Task<bool> open_viewing();
  Task<bool> send_statement();
  /// Fails over, restates or abandons the viewing as `reply` demands.
  void handle_reply(const Reply& reply, bool is_statement);
  void fail_over();
  void abandon_viewing(bool tells_host);
  void abort_requests();

  Task<Reply> request_segment(const std::string& base_url, const RenditionId& rendition, SegmentIndex index,
                              Generation generation, std::string_view purpose, std::stop_token stop = {},
                              ProgressHandler on_progress = {});

  std::mt19937_64& random_;
  std::function<Statement()> describe_playhead_;
  std::optional<Viewing> viewing_;
  double open_tolerance_s_ = 0;
  bool is_active_ = false;
  bool has_pending_statement_ = false;
  bool has_pending_seek_ = false;
  bool has_played_ = false;
  Condition changed_{context_.loop};
  /// Requested, and replaced, when the current host or viewing changes.
  std::stop_source host_changed_;
};

}  // namespace playhead::sim
