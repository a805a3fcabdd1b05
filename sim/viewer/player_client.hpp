#pragma once

#include <random>

#include "core/future.hpp"
#include "core/statement.hpp"
#include "sim/viewer/viewer_context.hpp"
#include "sim/workload/workload.hpp"

namespace playhead::sim {

inline constexpr Duration segment_timeout = 10s;
/// A request that the player has given up stays open this long, so that the checker sees a hold of over 15 s.
inline constexpr Duration observation_timeout = 16s;
inline constexpr Duration retry_delay = 250ms;

/// The protocol side of a simulated player. It records every exchange.
class PlayerClient {
 public:
  using OfferHandler = std::function<void(const std::vector<RenditionId>&)>;
  /// Gets the number of bytes of a streamed response that have arrived. A retry begins at 0 again.
  using ProgressHandler = std::function<void(std::size_t)>;

  virtual ~PlayerClient() = default;

  /// The host may choose a position within `tolerance_s`, until the viewing is open or the player seeks.
  virtual void open(double tolerance_s) = 0;
  virtual Task<double> wait_for_opened_position(std::stop_token stop) = 0;
  /// Returns `position_s` if the query fails, so that the seek becomes exact.
  virtual Task<double> query_seek_point(RenditionId rendition, double position_s, double tolerance_s,
                                        std::stop_token stop) = 0;
  /// Stops all traffic, after closing the viewing if `tells_host`.
  virtual void stop(bool tells_host) = 0;
  virtual void state_playhead(bool raises_generation) = 0;
  /// Returns the host that the viewer is using, or -1.
  virtual int get_host_index() const = 0;

  /// Returns once the segment has arrived, after any number of retries. Before a retry, it passes the
  /// `available_renditions` of a refusal to `on_offer`. If `on_progress` is set, our own player asks for a streamed
  /// response.
  virtual Task<> fetch_segment(RenditionId rendition, SegmentIndex index, OfferHandler on_offer,
                               ProgressHandler on_progress, std::stop_token stop) = 0;

  // These send requests in the background, without retries.
  virtual void probe_rendition(const RenditionId& rendition, ProbeDepth depth, SegmentIndex index) = 0;
  virtual void send_stray_request(const RenditionId& rendition, SegmentIndex index) = 0;
  virtual void send_stale_requests(const RenditionId& rendition, SegmentIndex index) = 0;
  virtual void replay_statement() = 0;

 protected:
  struct Reply {
    bool is_success = false;
    /// The body's "error", or the name of the ErrorCode if there was no response.
    std::string error;
    Json body;
    /// The body of a master playlist.
    std::string text;
  };

  PlayerClient(ViewerContext& context, const ViewerSpec& spec) : context_(context), spec_(spec) {}

  /// Returns the key of the open viewing, or an empty string.
  virtual std::string get_viewer_key() const = 0;

  /// Requests the media playlist, and the init segment unless `depth` is ProbeDepth::playlist, in the background.
  void request_headers(const std::string& base_url, const RenditionId& rendition, ProbeDepth depth);
  Task<Reply> send_request(HttpRequest request, Json fields, Duration timeout, std::stop_token stop = {},
                           ProgressHandler on_progress = {});
  /// Returns the URL of the host at which to open: the viewer's `entry_host` the first time, and then a random one.
  const std::string& select_entry_url(std::mt19937_64& random);
  int find_host_index(std::string_view url) const;
  void record_opening(const std::vector<std::string>& base_urls) const;
  void record_statement(const Json& statement) const;

  ViewerContext& context_;
  const ViewerSpec& spec_;
  const FilmId& film_ = context_.films[spec_.film_index].id;
  const SegmentTimeline& timeline_ = context_.films[spec_.film_index].timeline;

 private:
  std::optional<int> entry_host_ = spec_.entry_host;
};

}  // namespace playhead::sim
