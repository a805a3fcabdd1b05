#include "edge/admin/health_collector.hpp"

#include <gmock/gmock.h>

#include "coordination/preparation_runner.hpp"
#include "fake_owner.hpp"
#include "library/library.hpp"
#include "support/uniform_film.hpp"
#include "unit/cluster/test_fleet.hpp"

namespace playhead {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

MATCHER_P2(is_problem, kind, subject, "") {
  return arg.kind == kind && (arg.film.value.empty() ? arg.host.value : arg.film.value) == subject;
}

Json make_film(const std::string& film, int playhead_count, int waiting_count, bool is_unavailable) {
  return {{"film", film},
          {"playhead_count", playhead_count},
          {"run_count", 1},
          {"waiting_count", waiting_count},
          {"wait_reason", "encoding"},
          {"swarm", {{"is_unavailable", is_unavailable}, {"peer_count", 0}, {"detail", ""}}}};
}

class HealthCollectorTest : public testing::Test, public TestFleet {
 protected:
  void start_collectors(int host_count) {
    start_hosts(host_count);
    for (auto& [number, host] : hosts) {
      collectors.try_emplace(number, *host.rpc, host.membership, [this, number](const auto& /*viewing_query*/) {
        return HealthReport::from_host(describe_host(number));
      });
    }
  }

  Json describe_host(int number) {
    ++description_count;
    Json description = get_host(number).cluster.describe_host();
    description.update({{"host", get_host_id(number)},
                        {"is_draining", false},
                        {"defect_count", 0},
                        {"films", Json::array()},
                        {"preparations", Json::array()},
                        {"library", LibrarySummary()}});
    description.merge_patch(patches.contains(number) ? patches.at(number) : Json::object());
    return description;
  }

  HealthReport collect_report() {
    time.advance(1s);
    return run_task(0, collectors.at(0).get_fleet_report());
  }

  void TearDown() override { hosts.clear(); }

  std::map<int, HealthCollector> collectors;
  std::map<int, Json> patches;
  int description_count = 0;
};

TEST_F(HealthCollectorTest, FilmsAtRiskAreProblemsForCallersThatKnowThem) {
  start_collectors(2);
  const LibrarySummary library{
      {{"kept", 5}, {"incomplete", 1}, {"degraded", 30}, {"not_kept", 7}},
      33,
      {{FilmId("thin"), {SourceState::degraded}}, {FilmId("lost"), {SourceState::incomplete}}}};
  patches[1] = {{"library", library}};
  const HealthReport report = collect_report();
  EXPECT_THAT(report.problems, ElementsAre(is_problem(ProblemKind::film_incomplete, "lost"),
                                           is_problem(ProblemKind::film_degraded, "thin")));
  EXPECT_EQ(report.counts.at("film_degraded"), 30);
  EXPECT_EQ(report.counts.at("film_not_kept"), 2);

  const Json request = HealthRequest{.hosts = {get_host_id(1)},
                                     .known_kind_count = static_cast<std::size_t>(ProblemKind::film_incomplete)};
  const Json reply =
      run_task(0, get_host(0).rpc->call(get_host_id(1), RpcMethod<Json, Json>{"edge.collect_health"}, request));
  EXPECT_THAT(reply.at("problems"), IsEmpty());
}

TEST_F(HealthCollectorTest, PreparationWithoutProgressIsAProblem) {
  start_collectors(1);
  Host& host = get_host(0);
  OwnerState state{.preparation_progress = {{"saved_count", 7}, {"total_count", 300}}};
  FakeOwner owner(host.loop, state);
  const PreparationRunner runner(host.loop, get_host_id(0), host.membership, host.catalogue, owner);
  const ScopeExit on_exit([&host] { host.loop.shut_down(); });
  const FilmRecord film{
      {.id = FilmId("film"), .state = FilmState::ready, .profile = profile, .preparation = Preparation()},
      UniformFilm().media.info};
  run_task(0, host.catalogue.add_film(film, make_test_torrent("film")));
  const auto list_problems_after = [&](Duration duration) {
    time.advance(duration);
    patches[0] = {{"preparations", runner.describe_preparations()}, {"films", {make_film("film", 0, 0, false)}}};
    return collect_report().problems;
  };

  EXPECT_THAT(list_problems_after(50s), IsEmpty());
  const std::vector<Problem> problems = list_problems_after(20s);
  ASSERT_THAT(problems, ElementsAre(is_problem(ProblemKind::preparation_stalled, "film")));
  EXPECT_THAT(problems[0].cause, testing::AllOf(testing::HasSubstr("7 of 300"), testing::HasSubstr("0 peers")));
  state.preparation_progress["saved_count"] = 8;
  EXPECT_THAT(list_problems_after(5s), IsEmpty());
}

TEST_F(HealthCollectorTest, TreeReportsEveryHostOnceAlthoughADelegateIsCutOff) {
  start_collectors(130);
  // In the order of their addresses, the groups have three hosts, and the second group starts with this one.
  set_isolated(101, true);
  const HealthReport report = collect_report();
  EXPECT_EQ(report.counts.at("up_hosts"), 129);
  EXPECT_THAT(report.problems, ElementsAre(is_problem(ProblemKind::host_unreachable, "host-101:8080")));
}

TEST_F(HealthCollectorTest, RepeatedRequestsShareOneCollection) {
  start_collectors(3);
  collect_report();
  run_task(0, collectors.at(0).get_fleet_report());
  EXPECT_EQ(description_count, 3);
}

TEST_F(HealthCollectorTest, KilledHostIsLostUntilItIsForgottenAndARetiredOneIsNot) {
  start_collectors(5);
  run_task(3, get_host(3).cluster.begin_retirement());
  run_task(3, get_host(3).cluster.complete_retirement());
  run_task(3, get_host(3).cluster.leave());
  kill_host(3);
  kill_host(4);
  time.advance(60s);
  EXPECT_THAT(collect_report().problems, ElementsAre(is_problem(ProblemKind::host_lost, "host-4:8080")));
  run_task(1, collectors.at(1).forget_host(get_host_id(4)));
  EXPECT_THAT(collect_report().problems, IsEmpty());
}

TEST_F(HealthCollectorTest, LostHostThatReturnsIsNoLongerLost) {
  start_collectors(3);
  kill_host(2);
  time.advance(60s);
  EXPECT_THAT(get_host(0).membership.get_lost_hosts(), ElementsAre(get_host_id(2)));
  start_hosts(3);
  EXPECT_THAT(get_host(0).membership.get_lost_hosts(), IsEmpty());
}

TEST_F(HealthCollectorTest, WorstProblemsAndFilmsComeFirst) {
  start_collectors(4);
  patches[0]["films"] = {make_film("busy", 500, 0, false), make_film("slow", 9, 2, false)};
  patches[1] = {{"films", {make_film("dead", 1, 1, true)}}, {"defect_count", 1}};
  patches[2] = {{"store", {{"state", "full"}}}, {"sickness", "workers do not start"}};
  patches[3]["store"]["state"] = "failing";
  const HealthReport report = collect_report();
  using enum ProblemKind;
  EXPECT_THAT(report.problems,
              ElementsAre(is_problem(disk_failing, "host-3:8080"), is_problem(disk_full, "host-2:8080"),
                          is_problem(host_sick, "host-2:8080"), is_problem(film_starved, "dead"),
                          is_problem(viewers_waiting, "slow"), is_problem(host_defects, "host-1:8080")));
  EXPECT_EQ(report.active_films.back().film, FilmId("busy"));
  EXPECT_EQ(report.counts.at("waiting_viewers"), 3);
}

TEST_F(HealthCollectorTest, ReportIsBoundedAndKeepsTheCounts) {
  start_collectors(1);
  for (int index = 0; index < 100; ++index) {
    patches[0]["films"].push_back(make_film(std::to_string(index), 1, 1, true));
  }
  HealthReport report = collect_report();
  report.sort_and_truncate();
  EXPECT_EQ(report.problems.size(), HealthReport::max_problems_per_kind);
  EXPECT_EQ(report.active_films.size(), HealthReport::max_active_films);
  EXPECT_EQ(report.counts.at("film_starved"), 100);
}

}  // namespace
}  // namespace playhead
