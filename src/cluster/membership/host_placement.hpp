#pragma once

#include <map>
#include <unordered_map>

#include "cluster/host_info.hpp"
#include "cluster/membership/rendezvous.hpp"

namespace playhead {

/// Throws ErrorCode::bad_request unless `label` is a valid name of a site or a rack, or empty.
void check_domain_label(const std::string& label);

/// Orders a set of hosts for each key, in time linear in their number (journal/failure-domains.md).
///
/// The storage order takes the next host from the site that has the fewest so far, there from the rack that has the
/// fewest, and there by a rendezvous hash that is weighted by the hosts' quotas. So a longer ranking extends a shorter
/// one, and new labels move only the copies that share a failure domain.
///
/// Labels and weights apply once at most 2 in 100 of the hosts, or one, lack a label. Until then the storage order is
/// the plain rendezvous order. A domain with under a tenth of the hosts of its largest sibling is a domain of its own
/// for a proportional share of the keys, and part of that sibling for the others, which bounds its hosts' load.
class HostPlacement {
 public:
  /// Each host with its new state, or with null if it is not in the set.
  using Changes = std::map<HostId, const HostInfo*>;

  explicit HostPlacement(const std::vector<HostInfo>& hosts = {});

  /// Takes time proportional to the number of `changes` and of racks, not of hosts. The orders do not depend on the
  /// sequence of changes that has led to the set.
  void update_hosts(const Changes& changes);

  /// Returns the first `count` eligible hosts in the plain rendezvous order of `key`.
  std::vector<HostId> rank_hosts(std::string_view key, std::size_t count, const HostPredicate& is_eligible = {}) const;
  /// Returns the first `count` hosts in the storage order that the eligible hosts have for `key`.
  std::vector<HostId> rank_storage_hosts(std::string_view key, std::size_t count,
                                         const HostPredicate& is_eligible = {}) const;
  /// Returns `hosts` in the weighted rendezvous order of `key`, regardless of their domains.
  std::vector<HostId> sort_hosts(std::string_view key, std::vector<HostId> hosts) const;
  /// Reorders `hosts`, which are in order of preference, so that each prefix spans as many sites and then racks as
  /// possible. The first host stays first.
  std::vector<HostId> spread_hosts(std::string_view key, std::vector<HostId> hosts) const;

  /// See RendezvousHash::is_outranked().
  bool is_outranked(std::string_view key, const HostId& host, std::size_t count,
                    const HostPredicate& is_eligible) const {
    return rendezvous_.is_outranked(key, host, count, [&](std::size_t index) { return is_eligible(hosts_[index]); });
  }

  bool are_labels_applied() const { return !domains_.empty(); }

 private:
  /// A site or a rack.
  struct Domain {
    std::uint64_t hash = 0;
    std::size_t host_count = 0;
    std::size_t largest_sibling = 0;
    /// Of a site.
    std::size_t largest_rack = 0;
    /// The share of the keys for which it is distinct from `largest_sibling`.
    double distinct_share = 1;
  };
  /// The hosts of one rack that have the same quota.
  struct Group {
    /// Indexes of `domains_`.
    std::size_t site = 0;
    std::size_t rack = 0;
    double weight = 1;
    std::vector<std::size_t> host_indexes;
    std::vector<std::uint64_t> host_hashes;
  };
  /// The site, the rack and the quota.
  using GroupKey = std::tuple<std::string, std::string, std::int64_t>;
  class DomainCounter;

  static GroupKey get_group_key(const HostInfo& host) { return {host.site, host.rack, host.quota_bytes}; }
  void add_host(const HostInfo& host);
  void remove_host(const HostId& host);
  std::int64_t find_median_quota() const;
  /// Derives `domains_`, and the domains and the weight of each group, from the groups' sizes.
  void build_domains();
  /// Returns the group of `host`. One that is not in the set counts as a member of the first group.
  const Group& find_group(const HostId& host) const;

  /// It has the indexes of `rendezvous_`.
  std::vector<HostInfo> hosts_;
  std::unordered_map<HostId, std::size_t> host_indexes_;
  RendezvousHash rendezvous_;
  /// None is empty.
  std::map<GroupKey, Group> groups_;
  /// Empty while labels do not apply.
  std::vector<Domain> domains_;
};

}  // namespace playhead
