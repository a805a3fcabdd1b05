#pragma once

#include <deque>
#include <list>
#include <map>

#include "core/exponential_backoff.hpp"
#include "swarm/peer/bandwidth_delay_estimator.hpp"
#include "swarm/peer/connection_base.hpp"
#include "swarm/transport/http_fetcher.hpp"
#include "swarm/transport/task_group.hpp"

namespace playhead {

/// A web seed (BEP 19) as a peer that never chokes. It joins adjacent requests into HTTP range requests, of which it
/// runs a few at once. A file that the server lacks or refuses counts as missing pieces until a probe request finds
/// it. Any other failure lowers the number of concurrent requests. A request that ran alone is rejected instead. Unless
/// the server has delivered bytes of its file since the previous such failure, the file then counts as missing, so that
/// it holds up no other. The connection closes instead if no other file is left, or the server has sent Retry-After.
class WebSeedConnection final : public ConnectionBase {
 public:
  using FailureCallback = std::function<void(const Error&)>;

  static constexpr std::size_t maximum_transfer_count = 4;
  static constexpr const char* reported_client_name = "web seed";

  /// Throws ErrorCode::bad_request if `url` is invalid.
  WebSeedConnection(EventLoop& loop, HttpFetcher& http, std::string url,
                    std::shared_ptr<const lt::torrent_info> torrent, const TorrentLayout& layout,
                    std::size_t transfer_limit, FailureCallback on_failure);

  static PeerId identify_peer(const std::string& url);

  bool has_delivered() const { return has_delivered_; }
  /// Returns the limit of concurrent requests under which the server last delivered.
  std::size_t get_confirmed_transfer_limit() const { return confirmed_transfer_limit_; }

  /// Call it periodically. It restarts the transfers that have stalled, from where they are, and probes for a
  /// missing file. A file for which a restarted request gets no answer counts as missing, if another file is left.
  void handle_timeouts();

  void send_request(ByteRange range) override { queued_requests_.push_back(range); }
  void send_cancel(ByteRange range) override;
  void send_hash_request(const LeafRequest& /*request*/) override {}
  void set_interested(bool /*is_interested*/) override {}
  void flush() override;

 private:
  struct File {
    /// See list_web_seed_urls().
    std::vector<std::string> urls;
    /// The URL, after redirects, that answered last. Empty if it has failed since.
    std::string working_url;
    ExponentialBackoff probe_backoff{1s, 15s};
    /// Whether the server has delivered bytes of the file since a request for it last failed alone.
    bool is_working = false;
  };

  /// Adjacent requests, which are fetched file by file, or a probe for the first byte of a missing file.
  struct Transfer {
    std::deque<ByteRange> requests;
    std::optional<int> probed_file_index;
    /// The file that the current HTTP request asks for.
    int file_index = 0;
    /// The element of File::urls to ask if the file has no working URL.
    std::size_t url_index = 0;
    /// Whether another request has run beside the current one.
    bool is_concurrent = false;
    /// Whether the current request has received bytes.
    bool is_receiving = false;
    /// What has arrived of the first request.
    std::string content;
    /// Runs the current HTTP request.
    std::optional<TaskGroup> tasks;
    /// The start of that request, or its latest bytes.
    TimePoint progress_time;
    int timeout_count = 0;
  };
  using TransferPosition = std::list<Transfer>::iterator;

  void close_transport() override;
  void continue_transfer(TransferPosition transfer);
  void receive_bytes(Transfer& transfer, std::int64_t range_size, std::string_view bytes);
  void deliver_bytes(Transfer& transfer, std::string_view bytes);
  void handle_success(TransferPosition transfer, int file_index, std::string url);
  void handle_failure(TransferPosition transfer, int file_index, const std::string& url, const Error& error);
  bool is_file_unanswered(const Transfer& transfer) const;
  /// Returns whether the torrent has a file besides `file_index` that is not missing.
  bool has_other_file(int file_index) const;
  void mark_file_missing(int file_index);
  /// Reports `error`, and rejects the requests of `transfer`.
  void reject_transfer(Transfer& transfer, const Error& error);
  /// Reports the pieces of the file as held, unless they overlap a missing file.
  void update_pieces(int file_index);
  void reject_request(ByteRange range);
  ByteRange get_file_range(int file_index) const;

  EventLoop& loop_;
  HttpFetcher& http_;
  std::string url_;
  std::shared_ptr<const lt::torrent_info> torrent_;
  FailureCallback on_failure_;
  std::deque<ByteRange> queued_requests_;
  std::list<Transfer> transfers_;
  /// By file index.
  std::map<int, File> files_;
  /// The time of each missing file's next probe, by file index.
  std::map<int, TimePoint> missing_files_;
  TimePoint next_probe_time_;
  std::size_t transfer_limit_;
  std::size_t confirmed_transfer_limit_;
  TimePoint limit_change_time_;
  HttpFetcher::ConnectionCache connections_ = HttpFetcher::make_connection_cache();
  bool has_delivered_ = false;
  BandwidthDelayEstimator bandwidth_delay_;
  /// The longest pause after which a transfer went on.
  std::optional<Duration> longest_pause_;
  TaskGroup tasks_;
};

}  // namespace playhead
