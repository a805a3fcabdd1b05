#include "cluster/membership/host_placement.hpp"

#include <random>
#include <set>

#include <gmock/gmock.h>

#include "core/error.hpp"

namespace playhead {
namespace {

constexpr int key_count = 6000;

/// A host's id is "<site>/<rack>/<number>".
std::vector<HostInfo> make_hosts(const std::vector<int>& site_sizes, int rack_count = 1) {
  std::vector<HostInfo> hosts;
  for (std::size_t site = 0; site < site_sizes.size(); ++site) {
    for (int number = 0; number < site_sizes[site]; ++number) {
      hosts.push_back({.id = HostId(fmt::format("{}/{}/{}", site, number % rack_count, number)),
                       .site = std::to_string(site),
                       .rack = std::to_string(number % rack_count),
                       .quota_bytes = 1000});
    }
  }
  return hosts;
}

std::vector<HostInfo> remove_labels(std::vector<HostInfo> hosts, std::size_t count) {
  for (std::size_t index = 0; index < count; ++index) {
    hosts[index].site = hosts[index].rack = "";
  }
  return hosts;
}

std::size_t count_prefixes(const std::vector<HostId>& hosts, std::size_t length) {
  std::set<std::string> prefixes;
  for (const HostId& host : hosts) {
    prefixes.insert(host.value.substr(0, length));
  }
  return prefixes.size();
}

std::size_t count_sites(const std::vector<HostId>& hosts) { return count_prefixes(hosts, 1); }
std::size_t count_racks(const std::vector<HostId>& hosts) { return count_prefixes(hosts, 3); }

std::map<HostId, int> count_copies(const HostPlacement& placement, std::size_t copy_count) {
  std::map<HostId, int> counts;
  for (int key = 0; key < key_count; ++key) {
    for (const HostId& host : placement.rank_storage_hosts(std::to_string(key), copy_count)) {
      ++counts[host];
    }
  }
  return counts;
}

TEST(HostPlacementTest, IncrementalUpdatesGiveTheOrdersOfANewPlacement) {
  std::mt19937_64 random(7);  // NOLINT(bugprone-random-generator-seed)
  const std::vector<HostInfo> pool = make_hosts({24, 12, 2}, 3);
  std::map<HostId, HostInfo> current;
  HostPlacement placement;
  std::set<bool> label_states;
  for (int step = 0; step < 400; ++step) {
    HostPlacement::Changes changes;
    for (std::size_t count = 1 + random() % 4; count > 0; --count) {
      HostInfo host = pool[random() % pool.size()];
      host.quota_bytes = static_cast<std::int64_t>(random() % 3) * 1000;
      if (random() % 16 == 0) {
        host.site = host.rack = "";
      }
      changes[host.id] = random() % 3 == 0 ? (current.erase(host.id), nullptr) : &(current[host.id] = host);
    }
    placement.update_hosts(changes);

    std::vector<HostInfo> hosts;
    std::vector<HostId> ids;
    for (const auto& [id, host] : current) {
      hosts.push_back(host);
      ids.push_back(id);
    }
    const HostPlacement expected(hosts);
    const std::string key = std::to_string(step);
    label_states.insert(placement.are_labels_applied());
    ASSERT_EQ(placement.rank_hosts(key, pool.size()), expected.rank_hosts(key, pool.size()));
    ASSERT_EQ(placement.rank_storage_hosts(key, pool.size()), expected.rank_storage_hosts(key, pool.size()));
    ASSERT_EQ(placement.spread_hosts(key, placement.sort_hosts(key, ids)),
              expected.rank_storage_hosts(key, ids.size()));
  }
  EXPECT_EQ(label_states.size(), 2);
}

TEST(HostPlacementTest, AFleetWithoutEnoughLabelsIgnoresLabelsAndQuotas) {
  std::vector<HostInfo> hosts = make_hosts({10, 10, 10});
  hosts.back().quota_bytes = 1'000'000;
  std::vector<HostId> ids;
  std::ranges::transform(hosts, std::back_inserter(ids), &HostInfo::id);
  const RendezvousHash rendezvous(ids);
  for (const std::size_t unlabelled_count : {30, 2}) {
    const HostPlacement placement(remove_labels(hosts, unlabelled_count));
    for (int number = 0; number < 500; ++number) {
      const std::string key = std::to_string(number);
      ASSERT_EQ(placement.rank_storage_hosts(key, 5), rendezvous.rank_hosts(key, 5));
      ASSERT_EQ(placement.spread_hosts(key, placement.sort_hosts(key, ids)), rendezvous.rank_hosts(key, 30));
    }
  }
  EXPECT_TRUE(HostPlacement(remove_labels(hosts, 1)).are_labels_applied());
}

TEST(HostPlacementTest, CopiesSpanSitesAndThenRacks) {
  for (const std::vector<int>& site_sizes : {std::vector{12}, {12, 6}, {30, 9, 3}, {6, 6, 6, 6, 6}}) {
    const HostPlacement placement(make_hosts(site_sizes, 3));
    for (int key = 0; key < 1000; ++key) {
      const std::vector<HostId> hosts = placement.rank_storage_hosts(std::to_string(key), 3);
      ASSERT_EQ(count_sites(hosts), std::min(site_sizes.size(), 3UL));
      ASSERT_EQ(count_racks(hosts), 3);
      ASSERT_EQ(placement.rank_storage_hosts(std::to_string(key), 2), std::vector(hosts.begin(), hosts.begin() + 2));
    }
  }
}

TEST(HostPlacementTest, SpreadingTheSortedEligibleHostsGivesTheirStorageOrder) {
  std::vector<HostInfo> hosts = remove_labels(make_hosts({25, 9, 1}, 4), 1);
  std::vector<HostId> eligible;
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    hosts[index].quota_bytes = 500 * static_cast<std::int64_t>(index % 4);
    hosts[index].is_sick = index % 3 == 2;
    if (!hosts[index].is_sick) {
      eligible.push_back(hosts[index].id);
    }
  }
  const HostPlacement placement(hosts);
  for (int number = 0; number < 300; ++number) {
    const std::string key = std::to_string(number);
    ASSERT_EQ(placement.rank_storage_hosts(key, hosts.size(), [](const HostInfo& host) { return !host.is_sick; }),
              placement.spread_hosts(key, placement.sort_hosts(key, eligible)));
  }
}

TEST(HostPlacementTest, LabellingMovesOnlyTheCopiesThatShareASite) {
  const std::vector<HostInfo> hosts = make_hosts({20, 20, 20});
  const HostPlacement before(remove_labels(hosts, hosts.size()));
  const HostPlacement after(hosts);
  for (int key = 0; key < 1000; ++key) {
    const std::vector<HostId> old_hosts = before.rank_storage_hosts(std::to_string(key), 3);
    const std::vector<HostId> new_hosts = after.rank_storage_hosts(std::to_string(key), 3);
    const auto is_unmoved = [&](const HostId& host) { return std::ranges::count(old_hosts, host) > 0; };
    ASSERT_EQ(std::ranges::count_if(new_hosts, is_unmoved), count_sites(old_hosts));
  }
}

TEST(HostPlacementTest, AHostsShareWithinItsSiteIsProportionalToItsQuota) {
  std::vector<HostInfo> hosts = make_hosts({4, 4, 4});
  hosts[0].quota_bytes = 3000;
  const std::map<HostId, int> counts = count_copies(HostPlacement(hosts), 3);
  EXPECT_NEAR(counts.at(hosts[0].id), key_count / 2.0, 150);
  EXPECT_NEAR(counts.at(hosts[1].id), key_count / 6.0, 100);
}

TEST(HostPlacementTest, TheFirstHostOfANewSiteDoesNotGetACopyOfEverything) {
  const std::vector<HostInfo> hosts = make_hosts({99, 1});
  EXPECT_LT(count_copies(HostPlacement(hosts), 2).at(hosts.back().id), key_count / 7);
}

TEST(HostPlacementTest, AHostWithoutALabelIsNoSiteOfItsOwn) {
  const std::vector<HostInfo> hosts = remove_labels(make_hosts({6}), 1);
  EXPECT_LT(count_copies(HostPlacement(hosts), 2).at(hosts.front().id), key_count / 2);
}

TEST(HostPlacementTest, RejectsLabelsThatCouldBeMistakenForOthers) {
  EXPECT_NO_THROW(check_domain_label("eu-west_1.a"));
  for (const std::string& label : {std::string("Paris"), std::string("paris "), std::string(64, 'a')}) {
    EXPECT_THROW(check_domain_label(label), Error) << label;
  }
}

}  // namespace
}  // namespace playhead
