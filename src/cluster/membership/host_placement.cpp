#include "cluster/membership/host_placement.hpp"

#include <algorithm>
#include <cmath>
#include <optional>
#include <ranges>

#include "core/erase_unordered.hpp"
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

HostPlacement::HostPlacement(const std::vector<HostInfo>& hosts) {
  std::ranges::for_each(hosts, std::bind_front(&HostPlacement::add_host, this));
  build_domains();
}

void HostPlacement::update_hosts(const Changes& changes) {
  for (const auto& [id, host] : changes) {
    remove_host(id);
    if (host != nullptr) {
      add_host(*host);
    }
  }
  build_domains();
}

void HostPlacement::add_host(const HostInfo& host) {
  Group& group = groups_[get_group_key(host)];
  group.host_indexes.push_back(hosts_.size());
  group.host_hashes.push_back(compute_checksum(host.id.value));
  host_indexes_[host.id] = hosts_.size();
  hosts_.push_back(host);
  rendezvous_.add_host(host.id);
}

void HostPlacement::remove_host(const HostId& host) {
  if (!host_indexes_.contains(host)) {
    return;
  }
  const std::size_t index = host_indexes_.at(host);
  const auto group = groups_.find(get_group_key(hosts_[index]));
  std::vector<std::size_t>& group_indexes = group->second.host_indexes;
  const std::size_t position = std::ranges::find(group_indexes, index) - group_indexes.begin();
  // The last host takes over `index`.
  *std::ranges::find(groups_.at(get_group_key(hosts_.back())).host_indexes, hosts_.size() - 1) = index;
  host_indexes_[hosts_.back().id] = index;
  host_indexes_.erase(host);
  erase_unordered(group_indexes, position);
  erase_unordered(group->second.host_hashes, position);
  erase_unordered(hosts_, index);
  rendezvous_.remove_host(index);
  if (group_indexes.empty()) {
    groups_.erase(group);
  }
}

std::int64_t HostPlacement::find_median_quota() const {
  std::map<std::int64_t, std::size_t> host_counts;
  std::size_t total_count = 0;
  for (const auto& [key, group] : groups_) {
    if (const std::int64_t quota = std::get<std::int64_t>(key); quota > 0) {
      host_counts[quota] += group.host_indexes.size();
      total_count += group.host_indexes.size();
    }
  }
  for (std::size_t cumulative_count = 0; const auto& [quota, host_count] : host_counts) {
    cumulative_count += host_count;
    if (cumulative_count > total_count / 2) {
      return quota;
    }
  }
  return 1;
}

void HostPlacement::build_domains() {
  domains_.clear();
  std::size_t unlabelled_count = 0;
  for (const Group& group : std::views::values(groups_)) {
    unlabelled_count += hosts_[group.host_indexes.front()].is_labelled() ? 0 : group.host_indexes.size();
  }
  if (unlabelled_count == hosts_.size() ||
      unlabelled_count > std::max(hosts_.size() / hosts_per_unlabelled_host, 1UL)) {
    return;
  }
  // The key of a domain is the index of its parent, which a site lacks, and its label.
  std::map<std::pair<std::optional<std::size_t>, std::string_view>, std::size_t> domain_indexes;
  const auto add_to_domain = [&](std::optional<std::size_t> parent, std::string_view label, const Group& group) {
    const auto [entry, is_new] = domain_indexes.try_emplace({parent, label}, domains_.size());
    if (is_new) {
      domains_.push_back({.hash = compute_checksum(label, parent ? domains_[*parent].hash : 0)});
    }
    domains_[entry->second].host_count += group.host_indexes.size();
    return entry->second;
  };
  const std::int64_t median_quota = find_median_quota();
  for (auto& [key, group] : groups_) {
    const auto& [site, rack, quota] = key;
    group.site = add_to_domain(std::nullopt, site, group);
    group.rack = add_to_domain(group.site, rack, group);
    group.weight = static_cast<double>(quota > 0 ? quota : median_quota);
  }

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
  const auto index = host_indexes_.find(host);
  return index == host_indexes_.end() ? groups_.begin()->second : groups_.at(get_group_key(hosts_[index->second]));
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
  for (const Group& group : std::views::values(groups_)) {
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
    if (ranking.size() < count) {
      best = find_next(best);
    }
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
