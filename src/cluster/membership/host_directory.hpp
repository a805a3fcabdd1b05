#pragma once

#include "cluster/membership.hpp"
#include "cluster/membership/failure_detector.hpp"
#include "cluster/membership/host_placement.hpp"
#include "cluster/membership/rendezvous.hpp"
#include "cluster/membership/site_outages.hpp"
#include "core/log.hpp"

namespace playhead {

/// Returns the callee's registration, or null unless the callee lists the caller.
inline constexpr RpcMethod<NoMessage, std::optional<HostInfo>> get_host_info_method{"cluster.get_host_info"};

/// The hosts that this host knows, in memory. It contains only this host until update_hosts() adds others.
class HostDirectory : public Membership {
 public:
  struct Registration {
    HostInfo info;
    /// Changes whenever the host registers again, and so whenever its disk may have changed.
    std::int64_t incarnation = 0;
  };

  /// If a tenth of the fleet fails at once, one film in 100,000 loses all of them.
  static constexpr std::size_t likely_owner_count = 5;
  static constexpr Duration peak_lifetime = 24h;

  HostDirectory(EventLoop& loop, Rpc& rpc, const HostInfo& local_host, Duration site_repair_delay = {});

  const std::map<HostId, HostInfo>& get_hosts() const override { return hosts_; }
  const HostSummary& get_summary() const override { return summary_; }
  std::vector<HostId> rank_hosts(std::string_view key, std::size_t count) const override;
  std::vector<HostId> rank_eligible_hosts(std::string_view key, std::size_t count,
                                          const HostPredicate& is_eligible) const override;
  std::vector<HostId> spread_hosts(std::string_view key, std::vector<HostId> hosts) const override {
    return active_hosts_.spread_hosts(key, std::move(hosts));
  }
  std::vector<HostId> sort_by_proximity(std::vector<HostId> hosts) const override;
  const std::set<std::string>& get_silent_sites() const override { return outages_.get_silent_sites(); }
  const std::set<HostId>& get_lost_hosts() const override { return lost_hosts_; }
  bool is_stopped(const HostId& host) const override { return stopped_hosts_.contains(host); }
  void forget_lost_host(const HostId& host) override;
  bool may_be_former_host(const HostId& host) const override {
    return lost_hosts_.contains(host) || absent_hosts_.contains(host) || assumed_fleet_size_ != 0UL;
  }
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
  void mark_retiring();
  /// Sets HostInfo::is_new. Call it before the host registers.
  void mark_new() { local_host_.is_new = true; }
  void set_unhealthy(bool is_unhealthy);
  void set_slow_resource(std::string resource, bool is_mild);
  /// Restores the hosts that an earlier process was holding.
  void hold_hosts(const std::vector<SiteOutages::HeldHost>& hosts);
  const std::map<HostId, SiteOutages::HeldHost>& get_held_hosts() const { return outages_.get_held_hosts(); }

  const HostInfo& get_local_host() const override { return local_host_; }
  bool is_local(const HostId& host) const { return host == local_host_.id; }
  bool is_suspected(const HostId& host) const { return detector_.is_suspected(host); }
  std::size_t count_reachable_hosts() const {
    return hosts_.size() - std::ranges::count_if(detector_.get_suspected_hosts(),
                                                 [this](const HostId& host) { return hosts_.contains(host); });
  }
  std::int64_t get_incarnation(const HostId& host) const { return incarnations_.at(host); }
  /// Adds a host that has left without being retired while this one was not watching. `known_size` is
  /// get_fleet_size() of other hosts, which tells whether it has been replaced.
  void record_lost_host(const HostId& host, std::size_t known_size, bool has_drained = false);
  /// Records that `host` has belonged to the fleet, so that its registration replaces no lost host. Ignores a host in
  /// get_hosts().
  void record_absent_host(const HostId& host);
  /// Calls `on_change` after a host has been seen to leave without draining, or has been forgotten.
  Subscription subscribe_losses(std::function<void(const HostId&)> on_change) {
    return loss_callbacks_.subscribe(std::move(on_change));
  }
  /// Calls `on_change` with the hosts that have joined, changed, left, or been recorded as lost.
  Subscription subscribe_hosts(std::function<void(const std::set<HostId>&)> on_change) {
    return host_callbacks_.subscribe(std::move(on_change));
  }
  /// Returns get_hosts() in the order of the checksums of their ids. The result is valid until the next version.
  const std::vector<const HostInfo*>& get_hosts_by_checksum() const { return hosts_by_checksum_; }
  /// Increases with each change other than one of reachability.
  std::int64_t get_version() const { return version_; }
  /// Returns the size that the fleet should have: its registered hosts, and the lost ones that none has replaced.
  std::size_t get_fleet_size() const { return std::max(fleet_size_, assumed_fleet_size_.value_or(0)); }
  /// Returns get_fleet_size() without the hosts that are retiring.
  std::size_t get_remaining_fleet_size() const { return get_fleet_size() - summary_.get_retiring_hosts().size(); }
  /// If false, get_fleet_size() is only a lower bound.
  bool is_fleet_size_known() const { return assumed_fleet_size_.has_value(); }
  /// Makes get_fleet_size() at least `size`, for a host that has yet to learn which hosts are lost. 0 ends that, and
  /// nullopt stands for an unknown size.
  void set_assumed_fleet_size(std::optional<std::size_t> size);
  /// Returns the largest size that the fleet had before a host left it during the last day, or 0. A restart ends a
  /// retirement.
  std::size_t get_peak_fleet_size() const;
  /// Like get_peak_fleet_size(), for the departures after both `time` and the last forget_lost_host().
  std::size_t get_largest_fleet_size_since(TimePoint time) const;
  /// Makes get_peak_fleet_size() at least `size` for `lifetime`.
  void record_peak_fleet_size(std::size_t size, Duration lifetime = peak_lifetime);
  /// Returns the remaining lifetime of each recorded size that exceeds get_fleet_size().
  std::map<std::size_t, Duration> list_peak_fleet_sizes() const;

  /// Returns up to `count` other hosts that are not suspected, and as many draining ones. The choice is random but
  /// stable, so calling these hosts opens a bounded number of connections.
  std::vector<HostId> sample_peers(std::size_t count) const;
  /// Returns the first `count` registered hosts in the storage order of `key`, which HostPlacement spreads over the
  /// failure domains. It includes unreachable hosts: stored data does not move for a suspicion.
  std::vector<HostId> rank_storage_hosts(std::string_view key, std::size_t count) const;
  /// Like rank_storage_hosts(), among the hosts that rank_hosts() may return. The result is never empty.
  std::vector<HostId> rank_reachable_storage_hosts(std::string_view key, std::size_t count) const;
  /// Like rank_storage_hosts(), followed by the first `count` draining hosts. Readers ask these too, because the data
  /// may have yet to move off them.
  std::vector<HostId> rank_possible_holders(std::string_view key, std::size_t count) const;
  /// Returns `hosts` in the weighted rendezvous order of `key`. spread_hosts() turns that into the storage order.
  std::vector<HostId> sort_storage_hosts(std::string_view key, std::vector<HostId> hosts) const {
    return active_hosts_.sort_hosts(key, std::move(hosts));
  }
  /// Like rank_storage_hosts(), with the hosts that SiteOutages holds or still ranks, which are not registered.
  std::vector<HostId> rank_with_held_hosts(std::string_view key, std::size_t count) const {
    return active_hosts_.rank_storage_hosts(key, count);
  }
  /// Returns how many of the `copy_count` copies of `key` belong on hosts that SiteOutages holds.
  std::size_t count_held_copies(std::string_view key, std::size_t copy_count) const;
  bool are_labels_applied() const { return active_hosts_.are_labels_applied(); }
  bool is_likely_owner(const FilmId& film) const;
  /// If it is false, find_film_owner() is another host. For most films it costs a few scores, in a fleet of any size.
  bool may_be_owner(const FilmId& film) const;
  /// Passes over the hosts that fail their self-check, while there are others. It leaves out a held replica host
  /// without replacing it, unless both are held.
  std::vector<HostId> find_replica_hosts(const SegmentShard& shard) const;
  /// Returns the host that takes the second copy of new segments while one of the shard's replica hosts is held.
  std::optional<HostId> find_substitute_replica(const SegmentShard& shard) const;
  std::vector<HostId> find_remote_replica_hosts(const SegmentShard& shard) const;
  bool is_replica_host(const SegmentShard& shard) const;
  /// Returns the host through which this host's site gets the shard's segments from other sites, and which then keeps
  /// them. It is the site's replica host if there is one. Returns nullopt if all replica hosts are in this site.
  std::optional<HostId> find_site_gateway(const SegmentShard& shard) const;
  /// Returns whether `host` is registered with another site than this host.
  bool is_in_other_site(const HostId& host) const;

  /// Returns whether `host` is another registered host that is reachable and not draining, in this host's view.
  bool is_staying(const HostId& host) const {
    return !is_local(host) && is_reachable(host) && !hosts_.at(host).is_draining;
  }
  /// Like is_staying(), and `host` itself confirms it, since a view may be stale. What it had stored before the call is
  /// then part of its own retirement, if that follows.
  Task<bool> confirm_staying(HostId host);

  /// Like Rpc::call(), but returns nullopt for any failure, and as soon as the host is suspected. A slow call has
  /// the host monitored, so only a host that answers pings gets all of `options.timeout`.
  template <typename Request, typename Reply>
  Task<std::optional<Reply>> try_call(HostId host, RpcMethod<Request, Reply> method,
                                      std::type_identity_t<Request> request, RpcCallOptions options) {
    if (is_suspected(host) || options.stop.stop_requested()) {
      co_return std::nullopt;
    }
    const std::stop_source call_stop;
    const std::stop_callback on_stop(std::exchange(options.stop, call_stop.get_token()),
                                     [&call_stop] { call_stop.request_stop(); });
    const Subscription monitoring = monitor_slow_call(host, call_stop);
    try {
      co_return co_await rpc_.call(host, method, std::move(request), std::move(options));
    } catch (const Error& error) {
      report_call_error(host, error);
      log_debug("call_failed", {{"host", host}, {"method", method.name}, {"reason", error.what()}});
    }
    co_return std::nullopt;
  }

 private:
  /// Like rank_hosts(), but with unreachable hosts.
  std::vector<HostId> rank_registered_hosts(std::string_view key, std::size_t count) const;
  /// It includes the forgotten hosts that still have their rank.
  bool is_held(const HostId& host) const { return outages_.find_ranked_host(host) != nullptr; }
  bool is_usable(const HostInfo& host) const;
  /// These two keep what derives from `hosts_` current, except for the placements.
  void store_host(const HostInfo& host);
  void erase_host(const HostId& host);
  void update_local_host(const std::function<void(HostInfo&)>& modify);
  void remove_host(const HostId& host);
  void add_lost_host(const HostId& host, bool has_drained);
  void record_return(const HostId& host);
  /// If the result outlives the slow-call threshold, monitors `host` and requests `stop` when it is suspected.
  Subscription monitor_slow_call(const HostId& host, const std::stop_source& stop);
  void update_fleet_size(std::size_t retired_count);
  void update_placements(const std::set<HostId>& changed_hosts);
  void publish_version();
  void publish_lost_host_count() const;

  EventLoop& loop_;
  Rpc& rpc_;
  std::map<HostId, HostInfo> hosts_;
  HostInfo& local_host_ = hosts_.begin()->second;
  HostSummary summary_;
  /// The hosts whose registration or hold has changed since the last version.
  std::set<HostId> changed_hosts_;
  CallbackList<const std::set<HostId>&> host_callbacks_;
  std::map<HostId, std::int64_t> incarnations_;
  std::set<HostId> lost_hosts_;
  /// A subset of `lost_hosts_`.
  std::set<HostId> stopped_hosts_;
  std::int64_t recent_loss_count_ = 0;
  TimePoint last_loss_time_ = TimePoint::min();
  CallbackList<const HostId&> loss_callbacks_;
  std::size_t fleet_size_ = 1;
  std::optional<std::size_t> assumed_fleet_size_ = 0;
  /// The hosts that have belonged to the fleet and are not in `hosts_`. Such a host replaces no lost one.
  std::set<HostId> absent_hosts_;
  std::map<std::size_t, TimePoint, std::greater<>> peak_expiry_times_;
  TimePoint last_forget_time_ = TimePoint::min();
  SiteOutages outages_;
  Subscription release_timer_;
  /// Includes the held hosts.
  HostPlacement active_hosts_;
  HostPlacement draining_hosts_;
  std::vector<const HostInfo*> hosts_by_checksum_;
  std::int64_t version_ = 0;
  CallbackList<> callbacks_;
  FailureDetector detector_;
};

}  // namespace playhead
