#pragma once

#include <deque>
#include <list>
#include <map>

#include "swarm/peer/connection_base.hpp"
#include "swarm/transport/http_fetcher.hpp"
#include "swarm/transport/task_group.hpp"

namespace playhead {

/// A web seed (BEP 19) as a peer that never chokes. It joins adjacent requests into HTTP range requests, of which it
/// runs a few at once. A file that the server lacks counts as missing pieces; any other failure closes the connection.
class WebSeedConnection final : public ConnectionBase {
 public:
  using FailureCallback = std::function<void(const Error&)>;

  /// Throws ErrorCode::bad_request if `url` is invalid.
  WebSeedConnection(EventLoop& loop, HttpFetcher& http, std::string url,
                    std::shared_ptr<const lt::torrent_info> torrent, const TorrentLayout& layout,
                    FailureCallback on_failure);

  bool has_delivered() const { return has_delivered_; }

  /// Call it periodically. It restarts the transfers that have stalled, from where they are.
  void handle_timeouts();

  void send_request(ByteRange range) override { queued_requests_.push_back(range); }
  void send_cancel(ByteRange range) override;
  void send_hash_request(const LeafRequest& /*request*/) override {}
  void set_interested(bool /*is_interested*/) override {}
  void flush() override;

 private:
  /// Adjacent requests, which are fetched file by file.
  struct Transfer {
    std::deque<ByteRange> requests;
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
  void receive_bytes(Transfer& transfer, std::string_view bytes);
  void handle_failure(TransferPosition transfer, ByteRange file, const Error& error);
  void reject_request(ByteRange range);
  std::string get_file_url(int file_index) const;

  EventLoop& loop_;
  HttpFetcher& http_;
  std::string url_;
  std::shared_ptr<const lt::torrent_info> torrent_;
  FailureCallback on_failure_;
  std::deque<ByteRange> queued_requests_;
  std::list<Transfer> transfers_;
  /// By file index.
  std::map<int, std::string> redirected_urls_;
  bool has_delivered_ = false;
  /// The longest pause after which a transfer went on.
  std::optional<Duration> longest_pause_;
  TaskGroup tasks_;
};

}  // namespace playhead
