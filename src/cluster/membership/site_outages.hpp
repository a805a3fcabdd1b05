#pragma once

#include <map>
#include <set>

#include "cluster/host_summary.hpp"
#include "core/time.hpp"

namespace playhead {

/// Decides which lost hosts are held: they keep their share of the stored data, so that nothing is copied in their
/// stead. Every lost host of a site is held until it is clear whether the site has failed. If it has, its hosts are
/// held until they return or `repair_delay` has passed.
class SiteOutages {
 public:
  struct HeldHost {
    HostInfo info;
    TimePoint release_time;
    /// Whether the host's site has been silent since the host was lost.
    bool is_in_outage = false;
    /// False for a host that left while this one was down, and may have been retired. It counts towards no outage.
    bool is_lost = true;
  };

  /// The leases of a site's hosts expire within a third of a lease of each other.
  static constexpr Duration classification_delay = 10s;
  /// For the hosts that are still absent when most of their site has returned.
  static constexpr Duration return_timeout = 10min;

  explicit SiteOutages(Duration repair_delay) : repair_delay_(repair_delay) {}

  /// Ignores a host without a site.
  void hold_host(HeldHost host);
  /// Sets HeldHost::is_lost for a host that was lost while this one was down, and so perhaps with it. It is then held
  /// for at least `return_timeout`. Returns false if that changes nothing.
  bool confirm_loss(const HostId& host, TimePoint now);
  void release_host(const HostId& host);
  /// Ends the wait for a held host. It keeps its rank while its site is silent, because the held host that would
  /// otherwise take the rank has never had its data.
  void forget_host(const HostId& host);
  /// Returns null unless `host` is held, or forgotten and still has its rank.
  const HostInfo* find_ranked_host(const HostId& host) const;
  /// Classifies the sites. Releases the hosts that are due, and returns them.
  std::vector<HostId> update_sites(const HostSummary& registered_hosts, TimePoint now);

  const std::map<HostId, HeldHost>& get_held_hosts() const { return held_hosts_; }
  /// The sites of which at least two hosts, and at least half, are held.
  const std::set<std::string>& get_silent_sites() const { return silent_sites_; }
  /// Returns `no_deadline` if no host is held.
  TimePoint get_next_release_time() const;

 private:
  Duration repair_delay_;
  std::map<HostId, HeldHost> held_hosts_;
  std::map<HostId, HostInfo> forgotten_hosts_;
  std::set<std::string> silent_sites_;
};

}  // namespace playhead
