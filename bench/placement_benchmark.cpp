// Prints the balance, the movement and the CPU time of the storage order in fleets of 3,000 hosts.

#include <cmath>
#include <ranges>
#include <set>

#include "cluster/membership/host_placement.hpp"
#include "core/cpu_time.hpp"

namespace playhead {
namespace {

constexpr int key_count = 100'000;
constexpr int hosts_per_rack = 40;

using Placements = std::vector<std::vector<HostId>>;

std::vector<HostInfo> make_hosts(const std::vector<int>& site_sizes, bool has_mixed_quotas = false) {
  std::vector<HostInfo> hosts;
  for (std::size_t site = 0; site < site_sizes.size(); ++site) {
    for (int index = 0; index < site_sizes[site]; ++index) {
      hosts.push_back({.id = HostId(fmt::format("10.{}.{}.{}:8080", site, index / 250, index % 250)),
                       .site = std::to_string(site),
                       .rack = std::to_string(index / hosts_per_rack),
                       .quota_bytes = has_mixed_quotas && index % 4 == 0 ? 4 : 1});
    }
  }
  return hosts;
}

std::vector<HostInfo> keep_labels(std::vector<HostInfo> hosts, std::size_t labelled_count) {
  for (HostInfo& host : std::span(hosts).subspan(labelled_count)) {
    host.site = host.rack = "";
  }
  return hosts;
}

Placements place_keys(const std::vector<HostInfo>& hosts, int count = key_count) {
  const HostPlacement placement(hosts);
  Placements placements(count);
  for (int key = 0; key < count; ++key) {
    placements[key] = placement.rank_storage_hosts(std::to_string(key), 3);
  }
  return placements;
}

/// Returns the number of new copies per key.
double count_moves(const Placements& before, const Placements& after) {
  std::int64_t count = 0;
  for (std::size_t key = 0; key < after.size(); ++key) {
    count += std::ranges::count_if(after[key],
                                   [&](const HostId& host) { return std::ranges::count(before[key], host) == 0; });
  }
  return static_cast<double>(count) / static_cast<double>(after.size());
}

void print_balance(std::string_view name, const std::vector<HostInfo>& hosts) {
  const Duration start_time = get_cpu_time(CLOCK_THREAD_CPUTIME_ID);
  const Placements placements = place_keys(hosts);
  const double time_us = 1e6 * to_seconds(get_cpu_time(CLOCK_THREAD_CPUTIME_ID) - start_time) / key_count;
  std::map<HostId, double> counts;
  for (const HostId& host : std::views::join(placements)) {
    ++counts[host];
  }
  double total_quota = 0;
  std::ranges::for_each(hosts, [&](const HostInfo& host) { total_quota += static_cast<double>(host.quota_bytes); });
  double variance = 0;
  double max_load = 0;
  for (const HostInfo& host : hosts) {
    const double load = counts[host.id] * total_quota / static_cast<double>(host.quota_bytes) / (3 * key_count);
    variance += (load - 1) * (load - 1) / static_cast<double>(hosts.size());
    max_load = std::max(max_load, load);
  }
  fmt::print("{}: deviation {:.3f}, fullest {:.2f}, {:.1f} us a key\n", name, std::sqrt(variance), max_load, time_us);
}

void print_movement(const std::vector<HostInfo>& hosts) {
  const Placements labelled = place_keys(hosts);
  fmt::print("new copies per key, 30 hosts leave: {:.4f} (least 0.0300)\n",
             count_moves(labelled, place_keys({hosts.begin() + 30, hosts.end()})));
  fmt::print("labelling at once: {:.3f} (least 0.889)\n", count_moves(place_keys(keep_labels(hosts, 0)), labelled));
  double move_count = 0;
  Placements previous = place_keys(keep_labels(hosts, 0), key_count / 20);
  for (std::size_t labelled_count = 30; labelled_count <= hosts.size(); labelled_count += 30) {
    Placements next = place_keys(keep_labels(hosts, labelled_count), key_count / 20);
    move_count += count_moves(previous, next);
    previous = std::move(next);
  }
  fmt::print("labelling site by site, complete after every 30 hosts: {:.3f}\n", move_count);
}

}  // namespace
}  // namespace playhead

int main() {  // NOLINT(bugprone-exception-escape)
  using namespace playhead;
  const std::vector<HostInfo> hosts = make_hosts({1000, 1000, 1000});
  print_balance("without labels", keep_labels(hosts, 0));
  print_balance("equal sites", hosts);
  print_balance("a quarter of the disks four times as large", make_hosts({1000, 1000, 1000}, true));
  print_balance("sites of 1500, 1000 and 500", make_hosts({1500, 1000, 500}));
  print_movement(hosts);
}
