#pragma once

#include <map>
#include <set>

#include "cluster/host_info.hpp"

namespace playhead {

/// Aggregates of a set of hosts. They are updated with each host, so that no request or event visits all hosts.
class HostSummary {
 public:
  void add_host(const HostInfo& host);
  /// `host` must equal the argument of an earlier add_host().
  void remove_host(const HostInfo& host);

  std::size_t count_site_hosts(const std::string& site) const;
  /// No count is 0.
  const std::map<ProfileId, std::size_t>& get_profile_counts() const { return profile_counts_; }
  const std::set<HostId>& get_draining_hosts() const { return draining_hosts_; }
  const std::set<HostId>& get_retiring_hosts() const { return retiring_hosts_; }
  /// Returns whether `origin` is serialize_origin() of a host's public URL.
  bool has_origin(const std::string& origin) const { return origin_counts_.contains(origin); }
  /// Returns whether a host has a HostInfo::fleet_version below `fleet_version`.
  bool has_version_below(int fleet_version) const {
    return !version_counts_.empty() && version_counts_.begin()->first < fleet_version;
  }
  bool has_previous_release() const { return has_version_below(current_fleet_version); }
  /// Returns the rendezvous key of the film's owner. It is the same for all films of a torrent, so that the fleet is
  /// one peer in each swarm. While a host ranks owners by the film's id, all do.
  std::string get_owner_key(const FilmId& film) const;

 private:
  void adjust_counts(const HostInfo& host, int difference);

  std::map<std::string, std::size_t> site_counts_;
  std::map<ProfileId, std::size_t> profile_counts_;
  std::map<std::string, std::size_t> origin_counts_;
  std::map<int, std::size_t> version_counts_;
  std::set<HostId> draining_hosts_;
  std::set<HostId> retiring_hosts_;
};

}  // namespace playhead
