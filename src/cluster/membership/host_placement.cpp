#include "cluster/membership/host_placement.hpp"

#include <algorithm>
#include <cmath>
#include <optional>

#include "core/error.hpp"
#include "core/hash.hpp"

namespace playhead {
namespace {

/// Labels that applied earlier would move copies to hosts that later labels disqualify.
constexpr std::size_t hosts_per_unlabelled_host = 50;
/// A domain is distinct for all keys if its largest sibling has at most this many times its hosts.
constexpr double max_domain_size_ratio = 10;

double to_unit_interval(std::uint64_t score) { return (static_cast<double>(score >> 12U) + 0.5) * 0x1p-52; }

/// The least cost wins with a probability proportional to `weight`. Equal weights give the order of the scores.
double compute_cost(std::uint64_t score, double weight) { return -std::log(to_unit_interval(score)) / weight; }

std::int64_t find_median_quota(const std::vector<HostInfo>& hosts) {
  std::vector<std::int64_t> quotas;
  for (const HostInfo& host : hosts) {
    if (host.quota_bytes > 0) {
      quotas.push_back(host.quota_bytes);
    }
  }
  std::ranges::sort(quotas);
  return quotas.empty() ? 1 : quotas[quotas.size() / 2];
}

}  // namespace

void check_domain_label(const std::string& label) {
  // Labels that differ only in case or spaces would name two domains for hosts that fail together.
  if (label.size() > 63 || label.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-_.") != std::string::npos) {
    throw Error(ErrorCode::bad_request, "a label has at most 63 lowercase ASCII letters, digits, '-', '_' and '.'");
  }
}

/// Counts the hosts that one ranking has taken from each domain.
class HostPlacement::DomainCounter {
 public:
  DomainCounter(const std::vector<Domain>& domains, std::uint64_t key_hash)
      : domains_(domains), key_hash_(key_hash), counts_(domains.size()) {}

  std::pair<std::size_t, std::size_t> get_counts(const Group& group) const {
    const auto [site, rack] = resolve_domains(group);
    return {counts_[site], counts_[rack]};
  }

  void add_host(const Group& group) {
    const auto [site, rack] = resolve_domains(group);
    ++counts_[site];
    ++counts_[rack];
  }

 private:
  std::pair<std::size_t, std::size_t> resolve_domains(const Group& group) const {
    const std::size_t site = resolve_domain(group.site);
    return {site, site == group.site ? resolve_domain(group.rack) : domains_[site].largest_rack};
  }

  std::size_t resolve_domain(std::size_t index) const {
    const Domain& domain = domains_[index];
    const bool is_distinct = domain.distinct_share >= 1 ||
                             to_unit_interval(compute_rendezvous_score(key_hash_, domain.hash)) < domain.distinct_share;
    return is_distinct ? index : domain.largest_sibling;
  }

  const std::vector<Domain>& domains_;
  std::uint64_t key_hash_;
  std::vector<std::size_t> counts_;
};

HostPlacement::HostPlacement(std::vector<HostInfo> hosts) : hosts_(std::move(hosts)) {
  std::vector<HostId> ids;
  std::ranges::transform(hosts_, std::back_inserter(ids), &HostInfo::id);
  rendezvous_ = RendezvousHash(std::move(ids));
  const auto labelled_count = static_cast<std::size_t>(std::ranges::count_if(hosts_, &HostInfo::is_labelled));
  if (labelled_count > 0 &&
      hosts_.size() - labelled_count <= std::max(hosts_.size() / hosts_per_unlabelled_host, 1UL)) {
    build_groups();
  }
}

void HostPlacement::build_groups() {
  // The key of a domain is the index of its parent, which a site lacks, and its label.
  std::map<std::pair<std::optional<std::size_t>, std::string_view>, std::size_t> domain_indexes;
  const auto add_to_domain = [&](std::optional<std::size_t> parent, std::string_view label) {
    const auto [entry, is_new] = domain_indexes.try_emplace({parent, label}, domains_.size());
    if (is_new) {
      domains_.push_back({.hash = compute_checksum(label, parent ? domains_[*parent].hash : 0)});
    }
    ++domains_[entry->second].host_count;
    return entry->second;
  };
  const std::int64_t median_quota = find_median_quota(hosts_);
  std::map<std::pair<std::size_t, std::int64_t>, std::size_t> groups_by_rack_and_quota;
  for (std::size_t index = 0; index < hosts_.size(); ++index) {
    const HostInfo& host = hosts_[index];
    const std::size_t site = add_to_domain(std::nullopt, host.site);
    const std::size_t rack = add_to_domain(site, host.rack);
    const std::int64_t quota = host.quota_bytes > 0 ? host.quota_bytes : median_quota;
    const auto [entry, is_new] = groups_by_rack_and_quota.try_emplace({rack, quota}, groups_.size());
    if (is_new) {
      groups_.push_back({site, rack, static_cast<double>(quota)});
    }
    groups_[entry->second].host_indexes.push_back(index);
    groups_[entry->second].host_hashes.push_back(compute_checksum(host.id.value));
    group_indexes_.emplace_back(groups_[entry->second].host_hashes.back(), entry->second);
  }
  std::ranges::sort(group_indexes_);

  std::map<std::optional<std::size_t>, std::size_t> largest_children;
  for (const auto& [name, index] : domain_indexes) {
    std::size_t& largest = largest_children.try_emplace(name.first, index).first->second;
    largest = domains_[index].host_count > domains_[largest].host_count ? index : largest;
  }
  for (const auto& [name, index] : domain_indexes) {
    Domain& domain = domains_[index];
    domain.largest_sibling = largest_children.at(name.first);
    domain.largest_rack = name.first ? 0 : largest_children.at(index);
    // Hosts without a label may be in any domain, so they add none.
    domain.distinct_share = name.second.empty() ? 0
                                                : max_domain_size_ratio * static_cast<double>(domain.host_count) /
                                                      static_cast<double>(domains_[domain.largest_sibling].host_count);
  }
}

const HostPlacement::Group& HostPlacement::find_group(const HostId& host) const {
  const std::uint64_t hash = compute_checksum(host.value);
  const auto found = std::ranges::lower_bound(group_indexes_, std::pair(hash, 0UL));
  return groups_[found == group_indexes_.end() || found->first != hash ? 0 : found->second];
}

std::vector<HostId> HostPlacement::rank_hosts(std::string_view key, std::size_t count,
                                              const HostPredicate& is_eligible) const {
  return rendezvous_.rank_hosts(key, count,
                                [&](std::size_t index) { return !is_eligible || is_eligible(hosts_[index]); });
}

std::vector<HostId> HostPlacement::rank_storage_hosts(std::string_view key, std::size_t count,
                                                      const HostPredicate& is_eligible) const {
  if (!are_labels_applied()) {
    return rank_hosts(key, count, is_eligible);
  }
  /// The best host of a group that the ranking has yet to take.
  struct Candidate {
    const Group* group = nullptr;
    const HostInfo* host = nullptr;
    std::uint64_t score = UINT64_MAX;
    double cost = 0;
  };
  const std::uint64_t key_hash = hash_rendezvous_key(key);
  const auto find_next = [&](const Candidate& previous) {
    const Group& group = *previous.group;
    Candidate next{.group = &group, .score = 0};
    for (std::size_t index = 0; index < group.host_hashes.size(); ++index) {
      const std::uint64_t score = compute_rendezvous_score(key_hash, group.host_hashes[index]);
      if (score >= next.score && score < previous.score &&
          (!is_eligible || is_eligible(hosts_[group.host_indexes[index]]))) {
        next.host = &hosts_[group.host_indexes[index]];
        next.score = score;
      }
    }
    next.cost = compute_cost(next.score, group.weight);
    return next;
  };
  std::vector<Candidate> candidates;
  candidates.reserve(groups_.size());
  for (const Group& group : groups_) {
    candidates.push_back(find_next({&group}));
  }

  std::vector<HostId> ranking;
  for (DomainCounter counter(domains_, key_hash); ranking.size() < count;) {
    Candidate& best = *std::ranges::min_element(candidates, {}, [&](const Candidate& candidate) {
      return std::tuple(candidate.host == nullptr, counter.get_counts(*candidate.group), candidate.cost);
    });
    if (best.host == nullptr) {
      break;
    }
    ranking.push_back(best.host->id);
    counter.add_host(*best.group);
    best = find_next(best);
  }
  return ranking;
}

std::vector<HostId> HostPlacement::sort_hosts(std::string_view key, std::vector<HostId> hosts) const {
  std::ranges::sort(hosts, {}, [this, key_hash = hash_rendezvous_key(key)](const HostId& host) {
    const std::uint64_t score = compute_rendezvous_score(key_hash, compute_checksum(host.value));
    return std::pair(are_labels_applied() ? compute_cost(score, find_group(host).weight) : 0, ~score);
  });
  return hosts;
}

std::vector<HostId> HostPlacement::spread_hosts(std::string_view key, std::vector<HostId> hosts) const {
  if (!are_labels_applied()) {
    return hosts;
  }
  std::vector<std::pair<const Group*, HostId>> remaining;
  remaining.reserve(hosts.size());
  for (const HostId& host : hosts) {
    remaining.emplace_back(&find_group(host), host);
  }
  DomainCounter counter(domains_, hash_rendezvous_key(key));
  for (HostId& host : hosts) {
    const auto best =
        std::ranges::min_element(remaining, {}, [&](const auto& entry) { return counter.get_counts(*entry.first); });
    counter.add_host(*best->first);
    host = std::move(best->second);
    remaining.erase(best);
  }
  return hosts;
}

}  // namespace playhead
