#pragma once

#include "cluster/failure_detector.hpp"
#include "cluster/membership.hpp"
#include "cluster/rendezvous.hpp"

namespace playhead {

/// The hosts that this host knows, in memory. It contains only this host until update_hosts() adds others.
class HostDirectory : public Membership {
 public:
  struct Registration {
    HostInfo info;
    /// Changes whenever the host registers again, and so whenever its disk may have changed.
    std::int64_t incarnation = 0;
  };

  HostDirectory(EventLoop& loop, Rpc& rpc, const HostInfo& local_host);

  const std::map<HostId, HostInfo>& get_hosts() const override { return hosts_; }
  std::vector<HostId> rank_hosts(std::string_view key, std::size_t count) const override;
  bool is_reachable(const HostId& host) const override { return hosts_.contains(host) && !is_suspected(host); }
  Subscription monitor_host(const HostId& host) override { return detector_.monitor_host(host); }
  void report_failure(const HostId& host) override { std::ignore = monitor_host(host); }
  std::optional<TimePoint> get_minority_start_time() const override { return detector_.get_minority_start_time(); }
  Subscription subscribe(std::function<void()> on_change) override {
    return callbacks_.subscribe(std::move(on_change));
  }

  /// Ignores the local host, which knows its own state best.
  void update_hosts(const std::vector<Registration>& registrations, const std::set<HostId>& removed_hosts);
  void mark_draining();

  const HostInfo& get_local_host() const { return hosts_.at(rpc_.get_local_host()); }
  bool is_local(const HostId& host) const { return host == rpc_.get_local_host(); }
  bool is_suspected(const HostId& host) const { return detector_.is_suspected(host); }
  std::int64_t get_incarnation(const HostId& host) const { return incarnations_.at(host); }
  /// Increases with each change other than one of reachability.
  std::int64_t get_version() const { return version_; }

  /// Like rank_hosts(), but with unreachable hosts: stored data does not move for a suspicion.
  std::vector<HostId> rank_storage_hosts(std::string_view key, std::size_t count) const;
  std::vector<HostId> find_homes(const Span& span) const;
  std::vector<HostId> find_remote_homes(const Span& span) const;
  bool is_home(const Span& span) const;

  /// Like Rpc::call(), but returns nullopt for any failure, and as soon as the host is suspected. A slow call has
  /// the host monitored, so only a host that answers pings gets all of `options.timeout`.
  Task<std::optional<RpcMessage>> try_call(HostId host, std::string method, RpcMessage request, RpcCallOptions options);

 private:
  void publish_version();

  EventLoop& loop_;
  Rpc& rpc_;
  std::map<HostId, HostInfo> hosts_;
  std::map<HostId, std::int64_t> incarnations_;
  RendezvousHash active_hosts_;
  RendezvousHash draining_hosts_;
  std::int64_t version_ = 0;
  CallbackList<> callbacks_;
  FailureDetector detector_;
};

}  // namespace playhead
