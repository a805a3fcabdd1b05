#pragma once

#include "core/future.hpp"
#include "store/storage.hpp"
#include "swarm/bittorrent_swarm.hpp"

namespace playhead {

/// A loopback-only Swarm with its loop and storage, driven by blocking calls that are cancelled after a timeout.
class SwarmHost {
 public:
  SwarmHost(const std::filesystem::path& data_directory, SwarmOptions options, StoreOptions store_options = {},
            EventLoop::Failpoint failpoint = {})
      : storage_(loop_, data_directory, store_options) {
    options.loopback_only = true;
    swarm_ = make_swarm(loop_, storage_.get_quota(), data_directory, options, std::move(failpoint));
  }
  SwarmHost(const SwarmHost&) = delete;
  SwarmHost& operator=(const SwarmHost&) = delete;
  ~SwarmHost() { loop_.shut_down(); }

  Swarm& get_swarm() { return *swarm_; }
  EventLoop& get_loop() { return loop_; }

  std::shared_ptr<FilmSource> open_source(const TorrentDescription& torrent) {
    return swarm_->open_source(identify_torrent(torrent), torrent);
  }

  SourceMetadata wait_for_metadata(FilmSource& source) {
    return run_until_complete(loop_, source.wait_for_metadata(timeout_.get_token()));
  }

  SourceChunk read_chunk(FilmSource& source, ByteRange range, bool allow_unverified) {
    const ByteDemand demand{range, Urgency::waiting, loop_.now()};
    return run_until_complete(loop_, source.read(demand, allow_unverified, timeout_.get_token()));
  }

  /// Returns the verified bytes of `range`, up to the end of the file.
  std::string read_range(FilmSource& source, ByteRange range) {
    std::string content;
    for (Bytes bytes; !(bytes = read_chunk(source, range, false).bytes).empty(); range.begin += std::ssize(bytes)) {
      content += bytes.view();
    }
    return content;
  }

  bool verify(FilmSource& source, std::vector<ReadChecksum> read_checksums) {
    return run_until_complete(
        loop_, source.verify(std::move(read_checksums), Urgency::waiting, loop_.now(), timeout_.get_token()));
  }

  void wait_until(const std::function<bool()>& predicate) {
    while (!predicate()) {
      run_until_complete(loop_, loop_.sleep_for(10ms, timeout_.get_token()));
    }
  }

 private:
  EventLoop loop_;
  std::stop_source timeout_;
  Subscription timeout_timer_ = loop_.schedule(loop_.now() + 90s, [this] { timeout_.request_stop(); });
  Storage storage_;
  std::unique_ptr<Swarm> swarm_;
};

}  // namespace playhead
