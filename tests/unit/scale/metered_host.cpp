#include "metered_host.hpp"

#include "cluster/etcd/etcd_gateway.hpp"

namespace playhead {
namespace {

namespace fs = std::filesystem;

constexpr std::int64_t etcd_framing_bytes = 600;

/// Writes only torrents. The shards of 3,000 hosts would take 90 GB, and no host restarts.
class TorrentDisk : public UnsyncedDisk {
 public:
  void write_file(const fs::path& path, Parts parts) override {
    if (is_torrent(path)) {
      Disk::write_file(path, parts);
    }
  }
  void rename(const fs::path& source, const fs::path& target) override {
    if (is_torrent(target)) {
      Disk::rename(source, target);
    }
  }

 private:
  static bool is_torrent(const fs::path& path) { return path.parent_path().filename() == "torrents"; }
};

Disk& get_disk() {
  static TorrentDisk disk;
  return disk;
}

Task<> block_if_exited(EventLoop& loop, const MeteredHost& host) {
  if (host.has_exited) {
    co_await loop.sleep_for(1000h);
  }
}

class MeteredRpc : public Rpc {
 public:
  MeteredRpc(std::unique_ptr<Rpc> rpc, MeteredHost& host) : rpc_(std::move(rpc)), host_(host) {}

  const HostId& get_local_host() const override { return rpc_->get_local_host(); }
  EventLoop& get_loop() const override { return rpc_->get_loop(); }
  TimePoint get_last_reply_time(const HostId& host) const override { return rpc_->get_last_reply_time(host); }
  TimePoint get_last_receive_time(const HostId& host, TrafficClass traffic) const override {
    return rpc_->get_last_receive_time(host, traffic);
  }
  void register_untyped_method(const std::string& method, Handler handler) override {
    rpc_->register_untyped_method(method, std::bind_front(&MeteredRpc::serve_call, this, std::move(handler)));
  }
  Task<RpcMessage> call_untyped(HostId host, std::string method, RpcMessage request, RpcCallOptions options) override {
    co_await block_if_exited(get_loop(), host_);
    if (is_cut_off_from(host)) {
      co_await get_loop().sleep_for(options.timeout, options.stop);
      throw Error(ErrorCode::timeout, "the caller is cut off");
    }
    count_call(host, request);
    host_.traffic.sent_counts_by_method[method] += host == get_local_host() ? 0 : 1;
    const RpcMessage reply = co_await rpc_->call_untyped(host, std::move(method), std::move(request), options);
    count_bytes(host, reply);
    co_return reply;
  }

 private:
  bool is_cut_off_from(const HostId& peer) const {
    return host_.is_cut_off || (host_.is_site_cut_off && host_.cluster.get_host_directory().is_in_other_site(peer));
  }

  Task<RpcMessage> serve_call(Handler handler, RpcMessage request, RpcContext context) {
    count_call(context.caller, request);
    const RpcMessage reply = host_.has_exited ? RpcMessage() : co_await handler(std::move(request), context);
    if (host_.has_exited) {
      throw Error(ErrorCode::host_unreachable, "the callee has exited");
    }
    if (is_cut_off_from(context.caller)) {
      co_await get_loop().sleep_for(1h, context.stop);
    }
    count_bytes(context.caller, reply);
    co_return reply;
  }

  void count_call(const HostId& peer, const RpcMessage& request) {
    host_.traffic.peers.insert(compute_checksum(peer.value));
    host_.traffic.call_count += peer == get_local_host() ? 0 : 1;
    count_bytes(peer, request);
  }
  void count_bytes(const HostId& peer, const RpcMessage& message) {
    host_.traffic.call_bytes +=
        peer == get_local_host() ? 0 : std::ssize(dump_json(message.body)) + std::ssize(message.payload);
  }

  std::unique_ptr<Rpc> rpc_;
  MeteredHost& host_;
};

class MeteredEtcd : public Etcd {
 public:
  MeteredEtcd(EventLoop& loop, std::unique_ptr<Etcd> etcd, MeteredHost& host)
      : loop_(loop), etcd_(std::move(etcd)), host_(host) {}

  Task<Page> read_range(KeyRange range, std::size_t limit) override {
    const Page page = co_await send_request(etcd_->read_range(std::move(range), limit));
    count_entries(page.entries);
    co_return page;
  }
  Task<RangeSummary> summarize_directory(std::string directory) override {
    return send_request(etcd_->summarize_directory(std::move(directory)));
  }
  Task<std::optional<std::int64_t>> write_key(Write write) override {
    count_entries({{write.key, write.value}});
    return send_request(etcd_->write_key(std::move(write)));
  }
  Task<> watch_range(KeyRange range, std::int64_t revision, ChangeHandler on_change, std::stop_token stop) override {
    const auto count_changes = [this, on_change = std::move(on_change)](const std::vector<EtcdEntry>& changes) {
      count_entries(changes);
      on_change(changes);
    };
    return send_request(etcd_->watch_range(std::move(range), revision, count_changes, std::move(stop)));
  }
  Task<std::vector<std::string>> list_member_urls() override { return send_request(etcd_->list_member_urls()); }
  Task<std::string> fetch_write_alarm() override { return send_request(etcd_->fetch_write_alarm()); }
  Task<LeaseId> grant_lease(Duration time_to_live) override { return send_request(etcd_->grant_lease(time_to_live)); }
  Task<bool> renew_lease(LeaseId lease) override { return send_request(etcd_->renew_lease(lease)); }
  Task<> revoke_lease(LeaseId lease) override { return send_request(etcd_->revoke_lease(lease)); }

 private:
  template <typename Reply>
  Task<Reply> send_request(Task<Reply> request) {
    co_await block_if_exited(loop_, host_);
    if (host_.is_cut_off || host_.is_site_cut_off) {
      co_await loop_.sleep_for(etcd_request_timeout);
      throw Error(ErrorCode::catalogue_unavailable, "the client is cut off");
    }
    ++host_.traffic.etcd_request_count;
    host_.traffic.etcd_bytes += etcd_framing_bytes;
    co_return co_await std::move(request);
  }

  void count_entries(const std::vector<EtcdEntry>& entries) {
    for (const EtcdEntry& entry : entries) {
      host_.traffic.etcd_bytes += std::ssize(entry.key) + std::ssize(entry.value);
    }
  }

  EventLoop& loop_;
  std::unique_ptr<Etcd> etcd_;
  MeteredHost& host_;
};

}  // namespace

MeteredHost::MeteredHost(EventLoop& loop, VirtualNetwork& network, FakeEtcd& etcd, const HostInfo& info,
                         const fs::path& data_directory)
    : rpc(std::make_unique<MeteredRpc>(network.add_host(loop, info.id), *this)),
      storage(loop, data_directory, {.block_size = 1}, get_disk()),
      cluster(loop, *rpc, storage, info, data_directory, {},
              std::make_unique<MeteredEtcd>(loop, etcd.connect_client(loop), *this)) {}

}  // namespace playhead
