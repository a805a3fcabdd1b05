#include "access_fixture.hpp"

namespace playhead {
namespace {

struct RevocationFaultTest : AccessTest {
  void start_settled_hosts(int count) {
    start_hosts(count);
    cluster.time.advance(5s);
  }

  void set_cut_off_from_etcd(int number, bool is_cut_off) {
    cluster.etcd.set_cut_off(cluster.get_host(number).loop, is_cut_off);
  }

  int revoke_member(int number) { return revoke(number, {{"member", "ada"}}); }

  void expect_refusal_on_all_hosts() {
    for (const auto& [number, host] : cluster.hosts) {
      EXPECT_EQ(try_token(number, token), "member_revoked") << number;
      EXPECT_EQ(try_token(number, other_token), "ok") << number;
    }
  }

  std::string token = make_token("ada");
  std::string other_token = make_token("bo");
};

TEST_F(RevocationFaultTest, DroppedWatchesAreReplacedForEveryTopic) {
  start_settled_hosts(3);
  cluster.add_film(0, "removed");
  cluster.time.advance(15s);
  cluster.etcd.drop_watches(cluster.get_host(2).loop);
  cluster.remove_film(0, "removed");
  cluster.set_isolated(2, true);
  ASSERT_EQ(revoke_member(0), 200);
  kill_host(1);
  cluster.time.advance(promised_delay);
  expect_refusal_on_all_hosts();
  EXPECT_THAT(cluster.list_films(2), testing::ElementsAre("film"));
  EXPECT_TRUE(cluster.wait_for_host_count(2));
}

TEST_F(RevocationFaultTest, RevocationSpreadsWhileEtcdIsFull) {
  start_settled_hosts(40);
  cluster.etcd.set_full(true);
  ASSERT_EQ(revoke_member(0), 202);
  cluster.time.advance(promised_delay);
  expect_refusal_on_all_hosts();
}

TEST_F(RevocationFaultTest, RevocationSpreadsFromAHostWithoutEtcdAndIsPublishedByAnother) {
  start_settled_hosts(3);
  set_cut_off_from_etcd(0, true);
  ASSERT_EQ(revoke_member(0), 202);
  cluster.time.advance(promised_delay);
  expect_refusal_on_all_hosts();
  EXPECT_EQ(cluster.etcd.count_keys("revocations/"), 1);
}

TEST_F(RevocationFaultTest, HostThatHasJustLostEtcdAndTheRevokingHostAsksItsPeersInTime) {
  start_settled_hosts(3);
  for (int phase = 0; phase < 10; ++phase) {
    const std::string member = fmt::format("member-{}", phase);
    token = make_token(member);
    set_cut_off_from_etcd(2, true);
    cluster.network.set_link_blocked(cluster.get_host_id(0), cluster.get_host_id(2), true);
    ASSERT_EQ(revoke(0, {{"member", member}}), 200);
    cluster.time.advance(promised_delay - 1s);
    EXPECT_EQ(try_token(2, token), "member_revoked") << phase;
    set_cut_off_from_etcd(2, false);
    cluster.time.advance(10s + phase * 190ms);
  }
}

TEST_F(RevocationFaultTest, HostThatResumesCutOffRefusesEveryone) {
  start_settled_hosts(3);
  set_paused(2, true);
  set_cut_off_from_etcd(2, true);
  cluster.set_isolated(2, true);
  ASSERT_EQ(revoke_member(0), 200);
  cluster.time.advance(3300ms);
  set_paused(2, false);
  for (int attempt = 0; attempt < 15; ++attempt) {
    ASSERT_EQ(try_token(2, token), "no_quorum") << attempt;
  }
  cluster.set_isolated(2, false);
  cluster.time.advance(promised_delay);
  expect_refusal_on_all_hosts();
}

struct SurvivorTest : RevocationFaultTest, testing::WithParamInterface<std::pair<int, int>> {};

TEST_P(SurvivorTest, RevocationReachesTheOnlyOtherSurvivor) {
  const auto [host_count, survivor] = GetParam();
  start_settled_hosts(host_count);
  cluster.etcd.set_available(false);
  for (int number = 1; number < host_count; ++number) {
    if (number != survivor) {
      kill_host(number);
    }
  }
  cluster.time.advance(15s);
  ASSERT_EQ(revoke_member(survivor), 202);
  cluster.time.advance(promised_delay);
  expect_refusal_on_all_hosts();
}

INSTANTIATE_TEST_SUITE_P(Fleets, SurvivorTest, testing::Values(std::pair(4, 3), std::pair(40, 27)));

TEST_F(RevocationFaultTest, DeletedRevocationsAreWrittenBack) {
  start_settled_hosts(3);
  ASSERT_EQ(revoke_member(0), 200);
  for (const char* prefix : {"revocations/", ""}) {
    cluster.time.advance(5s);
    cluster.etcd.delete_prefix(prefix);
    EXPECT_TRUE(cluster.time.advance_until([&] { return cluster.etcd.count_keys("revocations/") == 1; }, 10s));
  }
}

TEST_F(RevocationFaultTest, UnconfirmedRevocationOutlivesItsHost) {
  start_settled_hosts(5);
  cluster.etcd.set_available(false);
  ASSERT_EQ(revoke_member(0), 202);
  kill_host(0);
  cluster.time.advance(promised_delay);
  expect_refusal_on_all_hosts();
}

TEST_F(RevocationFaultTest, IsolatedHostEnforcesARevocationButDoesNotAcknowledgeIt) {
  start_settled_hosts(3);
  set_cut_off_from_etcd(0, true);
  cluster.set_isolated(0, true);
  EXPECT_EQ(revoke_member(0), 503);
  EXPECT_EQ(try_token(0, token), "member_revoked");
}

TEST_F(RevocationFaultTest, MajorityWithOldDisksAsksTheOneHostThatKnows) {
  start_settled_hosts(6);
  for (const int number : {0, 1, 2, 4, 5}) {
    kill_host(number);
  }
  ASSERT_EQ(revoke_member(3), 200);
  cluster.etcd.set_available(false);
  for (const int number : {4, 0}) {
    restart_host(number);
    EXPECT_EQ(try_token(number, token), "member_revoked") << number;
  }
}

TEST_F(RevocationFaultTest, MajorityWithOldDisksRefusesUntilTheHostThatKnowsReturns) {
  start_settled_hosts(3);
  kill_host(0);
  kill_host(1);
  ASSERT_EQ(revoke_member(2), 200);
  kill_host(2);
  cluster.etcd.set_available(false);
  restart_host(0);
  restart_host(1);
  cluster.time.advance(30s);
  EXPECT_EQ(try_token(0, token), "no_quorum");
  EXPECT_EQ(try_token(1, token), "no_quorum");

  restart_host(2);
  cluster.time.advance(promised_delay);
  expect_refusal_on_all_hosts();
}

enum class DiskFault { empty, replaced_by_copy, overwritten_by_copy };

struct ReplacedDiskTest : RevocationFaultTest, testing::WithParamInterface<DiskFault> {};

TEST_P(ReplacedDiskTest, FleetRefusesUntilEtcdReturnsIfTheRevokingHostHasLostTheRevocation) {
  namespace fs = std::filesystem;
  start_settled_hosts(3);
  const fs::path directory = cluster.get_data_directory(2);
  const fs::path copy = fs::path(directory).concat("-copy");
  fs::copy(directory, copy, fs::copy_options::recursive);
  kill_host(0);
  kill_host(1);
  ASSERT_EQ(revoke_member(2), 200);
  cluster.time.advance(1s);
  kill_host(2);
  erase_revocation_files(2);
  if (GetParam() != DiskFault::overwritten_by_copy) {
    fs::remove_all(directory);
  }
  if (GetParam() != DiskFault::empty) {
    fs::copy(copy, directory, fs::copy_options::recursive | fs::copy_options::overwrite_existing);
  }
  cluster.etcd.set_available(false);

  for (const int number : {0, 1, 2, 2}) {
    restart_host(number);
  }
  cluster.time.advance(30s);
  for (const int number : {0, 1, 2}) {
    EXPECT_EQ(try_token(number, token), "no_quorum") << number;
  }

  cluster.etcd.set_available(true);
  cluster.time.advance(30s);
  expect_refusal_on_all_hosts();

  cluster.etcd.set_available(false);
  std::ranges::for_each(std::array{0, 1, 2}, [this](int number) { kill_host(number); });
  std::ranges::for_each(std::array{0, 1, 2}, [this](int number) { restart_host(number); });
  cluster.time.advance(promised_delay);
  expect_refusal_on_all_hosts();
}

INSTANTIATE_TEST_SUITE_P(Faults, ReplacedDiskTest,
                         testing::Values(DiskFault::empty, DiskFault::replaced_by_copy,
                                         DiskFault::overwritten_by_copy));

TEST_F(RevocationFaultTest, LargeFleetStartsWithoutEtcdOnlyWithEveryHost) {
  constexpr int host_count = 40;
  constexpr int revoking = 25;
  start_settled_hosts(host_count);
  for (int number = 0; number < host_count; ++number) {
    if (number != revoking) {
      kill_host(number);
    }
  }
  ASSERT_EQ(revoke_member(revoking), 200);
  kill_host(revoking);
  cluster.etcd.set_available(false);
  for (int number = 0; number < host_count; ++number) {
    if (number != revoking) {
      restart_host(number);
    }
  }
  cluster.time.advance(10s);
  for (const auto& [number, host] : cluster.hosts) {
    ASSERT_FALSE(cluster.get_host(number).cluster.get_revocations().is_current()) << number;
  }

  restart_host(revoking);
  cluster.time.advance(promised_delay);
  expect_refusal_on_all_hosts();
}

TEST_F(RevocationFaultTest, HostThatLeftLastAsksTheHostsThatLeftBeforeIt) {
  start_settled_hosts(3);
  for (const int number : {0, 1}) {
    cluster.run_task(number, cluster.get_host(number).cluster.begin_drain());
    cluster.run_task(number, cluster.get_host(number).cluster.leave());
    kill_host(number);
  }
  cluster.time.advance(promised_delay);
  ASSERT_EQ(cluster.get_host(2).membership.get_hosts().size(), 1);
  kill_host(2);
  restart_host(0);
  restart_host(1);
  ASSERT_EQ(revoke_member(0), 200);
  cluster.add_film(0, "later");
  cluster.time.advance(30s);
  cluster.etcd.set_available(false);

  cluster.set_isolated(2, true);
  restart_host(2);
  EXPECT_EQ(try_token(2, token), "no_quorum");
  cluster.set_isolated(2, false);
  cluster.time.advance(promised_delay);
  expect_refusal_on_all_hosts();
  EXPECT_THAT(cluster.list_films(2), testing::ElementsAre("film", "later"));
}

TEST_F(RevocationFaultTest, HostWithoutItsHostsFileDoesNotTakeItselfForTheWholeFleet) {
  start_settled_hosts(3);
  kill_host(2);
  std::filesystem::remove(cluster.get_data_directory(2) / "hosts");
  ASSERT_EQ(revoke_member(0), 200);
  cluster.etcd.set_available(false);

  cluster.set_isolated(2, true);
  restart_host(2);
  EXPECT_EQ(try_token(2, token), "no_quorum");
  cluster.set_isolated(2, false);
  cluster.time.advance(promised_delay);
  expect_refusal_on_all_hosts();
}

TEST_F(RevocationFaultTest, OnlyHostWithADamagedShardWaitsForEtcdAlsoAfterAnotherRestart) {
  start_settled_hosts(1);
  ASSERT_EQ(revoke_member(0), 200);
  for (const std::string prefix : {"revocations-", "films-"}) {
    kill_host(0);
    for (const auto& file : std::filesystem::directory_iterator(cluster.get_data_directory(0) / "catalogue")) {
      if (file.path().filename().string().starts_with(prefix)) {
        flip_file_byte(file.path(), file.file_size() - 2);
      }
    }
    cluster.etcd.set_available(false);

    for (int start_count = 1; start_count <= 2; ++start_count) {
      kill_host(0);
      restart_host(0);
      cluster.time.advance(10s);
      EXPECT_EQ(try_token(0, token), "no_quorum") << prefix << start_count;
    }

    cluster.etcd.set_available(true);
    cluster.time.advance(30s);
    expect_refusal_on_all_hosts();
  }
}

TEST_F(RevocationFaultTest, LastHostOfAFleetDoesNotAcknowledgeARevocationWithoutEtcd) {
  start_settled_hosts(2);
  kill_host(1);
  cluster.time.advance(30s);
  ASSERT_EQ(cluster.get_host(0).membership.get_hosts().size(), 1);
  cluster.etcd.set_available(false);
  EXPECT_EQ(revoke_member(0), 503);
}

TEST_F(RevocationFaultTest, HostsThatStartWhileEtcdIsFullReadItsRevocations) {
  start_settled_hosts(3);
  kill_host(0);
  kill_host(1);
  ASSERT_EQ(revoke_member(2), 200);
  kill_host(2);
  cluster.etcd.set_full(true);
  restart_host(0);
  restart_host(1);
  cluster.time.advance(promised_delay);
  expect_refusal_on_all_hosts();
}

TEST_F(RevocationFaultTest, UnknownCallerThatNeverAnswersDoesNotDelayAResumedHost) {
  start_settled_hosts(3);
  set_cut_off_from_etcd(2, true);
  cluster.time.advance(30s);
  ASSERT_EQ(cluster.get_host(0).membership.get_hosts().size(), 2);
  // The calls of host 2 arrive, but nothing reaches it.
  cluster.network.set_link_blocked(cluster.get_host_id(0), cluster.get_host_id(2), true);
  for (int phase = 0; phase < 20; ++phase) {
    set_paused(0, true);
    cluster.time.advance(3100ms + phase * 70ms);
    set_paused(0, false);
    ASSERT_EQ(try_token(0, other_token), "ok") << phase;
    cluster.time.advance(5s);
  }
}

TEST_F(RevocationFaultTest, StartingHostWaitsForASlowPeer) {
  start_settled_hosts(3);
  kill_host(2);
  set_cut_off_from_etcd(0, true);
  set_cut_off_from_etcd(1, true);
  ASSERT_EQ(revoke_member(0), 202);
  cluster.network.set_conditions({.minimum_delay = 400ms, .maximum_delay = 401ms});
  restart_host(2);
  EXPECT_EQ(try_token(2, token), "member_revoked");
}

TEST_F(RevocationFaultTest, HostWithAnEmptyDiskLearnsTheFleetFromACallerWhileEtcdIsDown) {
  start_settled_hosts(6);
  ASSERT_EQ(revoke_member(0), 200);
  cluster.etcd.set_available(false);
  kill_host(3);
  std::filesystem::remove_all(cluster.get_data_directory(3));
  cluster.time.advance(promised_delay);
  restart_host(3);

  ASSERT_TRUE(cluster.time.advance_until([&] { return cluster.get_host(3).cluster.get_revocations().is_current(); },
                                         promised_delay));
  EXPECT_THAT(cluster.list_films(3), testing::ElementsAre("film"));
  EXPECT_EQ(cluster.get_host(3).membership.get_hosts().size(), 6);
  expect_refusal_on_all_hosts();
}

TEST_F(RevocationFaultTest, HostThatRefusesViewersIsNotHealthyAndGetsNoViewings) {
  start_settled_hosts(3);
  cluster.etcd.set_available(false);
  kill_host(2);
  std::filesystem::remove_all(cluster.get_data_directory(2));
  restart_host(2);

  // Its peers call it only when their confirmations from etcd are 2.5 s old.
  const Future<HttpResponse> health = start_request(2, {"GET", "/healthz"});
  for (int count = 0; count < 20; ++count) {
    ASSERT_NE(open_viewing(0, {{"plain", true}}).hosts.front(), 2);
  }
  ASSERT_FALSE(cluster.get_host(2).cluster.get_revocations().is_current());
  cluster.set_isolated(2, true);
  EXPECT_EQ(get_reason(wait_for_response(health)), "no_quorum");
}

struct RandomRevocationFaultTest : RevocationFaultTest, testing::WithParamInterface<int> {
  static constexpr int host_count = 6;

  int draw_integer(int count) { return static_cast<int>(random() % count); }

  void break_etcd(int kind) {
    cluster.etcd.set_full(kind == 0);
    if (kind == 1) {
      cluster.etcd.set_available(false);
    }
    for (const auto& [number, host] : cluster.hosts) {
      if (kind == 2 || (kind == 3 && draw_integer(2) == 0)) {
        cluster.etcd.set_cut_off(host.loop, true);
      } else if (kind == 4) {
        cluster.etcd.drop_watches(host.loop);
      }
    }
  }

  void repair_etcd() {
    cluster.etcd.set_full(false);
    cluster.etcd.set_available(true);
    for (const auto& [number, host] : cluster.hosts) {
      cluster.etcd.set_cut_off(host.loop, false);
    }
  }

  std::mt19937 random{static_cast<std::uint32_t>(GetParam())};
};

TEST_P(RandomRevocationFaultTest, AcknowledgedRevocationIsEnforcedEverywhere) {
  start_settled_hosts(host_count);
  std::array numbers{0, 1, 2, 3, 4, 5};
  for (int round = 0; round < 6; ++round) {
    std::ranges::shuffle(numbers, random);
    const auto [revoking, paused, restarted, isolated, first_healthy, second_healthy] = numbers;
    const std::string member = fmt::format("member-{}", round);
    token = make_token(member);
    const int fault_kind = draw_integer(5);
    SCOPED_TRACE(fmt::format("round {}, fault_kind {}, hosts {}", round, fault_kind, fmt::join(numbers, " ")));
    break_etcd(fault_kind);
    set_paused(paused, true);
    cluster.set_isolated(isolated, true);
    kill_host(restarted);
    cluster.time.advance(draw_integer(4000) * 1ms);
    ASSERT_THAT(revoke(revoking, {{"member", member}}), testing::AnyOf(200, 202));
    const TimePoint deadline = cluster.time.now() + promised_delay;
    for (const int number : numbers) {
      cluster.set_isolated(number, false);
    }
    kill_host(revoking);
    cluster.time.advance(draw_integer(5000) * 1ms);
    set_paused(paused, false);
    cluster.time.advance(deadline - cluster.time.now());
    expect_refusal_on_all_hosts();
    SCOPED_TRACE("after the restarts");
    restart_host(restarted);
    restart_host(revoking);
    expect_refusal_on_all_hosts();
    repair_etcd();
    cluster.time.advance(15s);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomRevocationFaultTest, testing::Range(0, 12));

}  // namespace
}  // namespace playhead
