#pragma once

#include <functional>
#include <vector>

#include "core/ids.hpp"
#include "core/json.hpp"

namespace playhead {

inline constexpr int current_fleet_version = 1;
/// Hosts from this version on give all films of a torrent one owner, and read HostInfo::is_slowness_mild. They store
/// shared state as the version before.
inline constexpr int torrent_owner_fleet_version = 2;

/// A host's registration.
struct HostInfo {
  HostId id;
  /// Where viewers reach the host, without a trailing slash.
  std::string public_url;
  /// The profile that the host's encoders make.
  ProfileId profile;
  /// The host still answers, but takes no new viewings, films, runs or segments.
  bool is_draining = false;
  /// The host's workers or disk fail, so it takes no films or runs that another host can take. The name is that of
  /// the member in etcd.
  bool is_sick = false;
  /// Rises when hosts begin to store shared state in a form that the previous release does not read, or to rank hosts
  /// differently. Release 0.3.0 registers without it.
  int fleet_version = 0;
  /// The "address:port" of the API on each network interface, if it listens on all of them.
  std::vector<std::string> interface_addresses;
  /// The host's disk has no record of an earlier run at this address, so the host may replace a lost one.
  bool is_new = false;
  /// The failure domains. Either may be empty, and racks of different sites differ whatever their names.
  std::string site;
  std::string rack;
  /// `store.quota_bytes`, which weights the host's share of the stored data in a labelled fleet. 0 if unknown.
  std::int64_t quota_bytes = 0;
  /// "disk", "cpu" or "network" while that resource is much slower than on other hosts; otherwise empty.
  std::string slow_resource;
  /// An operator has retired the host, so the fleet shrinks when it leaves. It implies `is_draining`.
  bool is_retiring = false;
  /// The host keeps members' state in replica sets. Release 0.4.0 registers without it.
  bool has_replica_sets = false;
  /// `slow_resource` is still fast enough for the host's films and runs. Release 0.4.0 registers without it.
  bool is_slowness_mild = false;

  bool is_labelled() const { return !site.empty() || !rack.empty(); }
  /// Whether new work goes to other hosts while there are any.
  bool is_impaired() const { return is_sick || !slow_resource.empty(); }
  /// Whether the host's films and runs move too.
  bool is_severely_impaired() const { return is_sick || (!slow_resource.empty() && !is_slowness_mild); }

  bool operator==(const HostInfo&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(HostInfo, id, public_url, profile, is_draining, is_sick, fleet_version,
                                                interface_addresses, is_new, site, rack, quota_bytes, slow_resource,
                                                is_retiring, has_replica_sets, is_slowness_mild)

/// An empty predicate accepts every host.
using HostPredicate = std::function<bool(const HostInfo&)>;

}  // namespace playhead
