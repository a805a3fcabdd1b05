#include "history_fixture.hpp"

namespace playhead::sim {
namespace {

using testing::IsEmpty;

/// One viewer plays from time 0, and run "a" has encoded its first segment.
class PlacementTest : public HistoryFixture {
 protected:
  PlacementTest() {
    add_statement(0);
    add_placement(0.1);
    encode_segment(0.2, 0);
  }

  void expect_violation(const std::string& reason) {
    ASSERT_EQ(count_violations(), (Violations{{"placement_changed", 1}}));
    EXPECT_THAT(compute_summary().at("violation_examples").at(0).value("reason", ""), testing::HasSubstr(reason));
  }

  /// Adds run "b". The encoder changes runs `switch_count` times, once a second from time 20.
  void switch_runs(int switch_count) {
    add_placement(0.1, {{"run_id", "b"}, {"first_index", 100}, {"end_index", 200}});
    encode_segment(19, 100, {{"run_id", "b"}});
    for (int index = 0; index < switch_count; ++index) {
      encode_segment(20 + index, index % 2 * 100 + index / 2 + 1, {{"run_id", index % 2 == 0 ? "a" : "b"}});
    }
  }
};

TEST_F(PlacementTest, AllowsPausingAndPassingOverSavedSegments) {
  presave_segments(5);
  encode_segment(40, 5);
  EXPECT_THAT(count_violations(), IsEmpty());
}

TEST_F(PlacementTest, AHeartbeatIsNoCause) {
  add_statement(20, {{"position_s", 20.9}});
  add_placement(20.1, {{"cause", "statement"}});
  expect_violation("the logged cause did not occur");
}

TEST_F(PlacementTest, AStockPlayersSilenceIsACauseOnlyUntilItsBufferHasRunOut) {
  add_statement(10, {{"position_s", 40}, {"is_inferred", true}});
  add_placement(25, {{"cause", "statement"}});
  add_placement(40, {{"cause", "statement"}});
  expect_violation("the logged cause did not occur");
}

TEST_F(PlacementTest, AStockPlayersSilenceIsACauseOnce) {
  add_statement(10, {{"position_s", 40}, {"is_inferred", true}});
  add_placement(20, {{"cause", "statement"}});
  add_placement(20.5, {{"cause", "statement"}});
  add_placement(25, {{"cause", "statement"}});
  expect_violation("the logged cause did not occur");
}

TEST_F(PlacementTest, EachSilenceOfAStockPlayerIsACause) {
  for (const int time : {10, 30}) {
    add_statement(time, {{"position_s", 30 + time}, {"is_inferred", true}});
    add_placement(time + 10, {{"cause", "statement"}});
  }
  EXPECT_THAT(count_violations(), IsEmpty());
}

TEST_F(PlacementTest, AStockPlayersSilenceIsNoCauseOfAnotherViewersChange) {
  add_statement(10, {{"viewer", "stock"}, {"position_s", 40}, {"is_inferred", true}});
  add_placement(20, {{"cause", "statement"}});
  expect_violation("the logged cause did not occur");
}

TEST_F(PlacementTest, AStockPlayersSteadyRequestsAreNoCause) {
  for (int time = 10; time <= 20; time += 2) {
    add_statement(time, {{"position_s", 30 + time}, {"is_inferred", true}});
  }
  add_placement(20.1, {{"cause", "statement"}});
  expect_violation("the logged cause did not occur");
}

/// At 18 s, the player is 1.1 s behind its request of 12 s, but only 0.5 s behind its changed statement of 14 s.
struct StockDriftTest : PlacementTest {
  void add_requests(const std::string& viewer = "key") {
    int time = 10;
    for (const double lag_s : {0.0, 0.6, 1.2, 1.2, 1.7, 1.7, 1.7, 1.7}) {
      add_statement(time, {{"viewer", viewer}, {"position_s", 30 + time - lag_s}, {"is_inferred", true}});
      time += 2;
    }
  }
};

TEST_F(StockDriftTest, IsACauseOnlyWhenItExceedsTheToleranceSinceAnyRequest) {
  add_requests();
  add_placement(18.1, {{"cause", "statement"}});
  add_placement(22.1, {{"cause", "statement"}});
  expect_violation("the logged cause did not occur");
  EXPECT_EQ(compute_summary().at("violation_examples").at(0).at("evidence").at("time"), 22.1);
}

TEST_F(StockDriftTest, IsNoCauseOfAnotherViewersChange) {
  add_requests("stock");
  add_placement(18.1, {{"cause", "statement"}});
  expect_violation("the logged cause did not occur");
}

struct StockSwitchTest : PlacementTest {
  /// The player switches to 720p at 10 s, and requests steadily until `end_time`.
  void add_requests(int begin_time, int end_time) {
    for (int time = begin_time; time <= end_time; time += 2) {
      Json statement = {{"position_s", 30 + time}, {"is_inferred", true}};
      if (time >= 10) {
        statement["rendition"] = "720p";
      }
      add_statement(time, statement);
    }
  }
};

TEST_F(StockSwitchTest, IsACauseForBothRenditionsWhenItsHostFollowsIt) {
  add_requests(8, 20);
  add_placement(20.1, {{"cause", "statement"}, {"action", "cancelled"}});
  add_placement(20.1, {{"cause", "statement"}, {"run_id", "b"}, {"rendition", "720p"}});
  EXPECT_THAT(count_violations(), IsEmpty());
}

TEST_F(StockSwitchTest, IsACauseOnce) {
  add_requests(8, 14);
  add_placement(14.1, {{"cause", "statement"}, {"action", "cancelled"}});
  add_requests(16, 20);
  add_placement(20.1, {{"cause", "statement"}, {"run_id", "b"}, {"rendition", "720p"}});
  expect_violation("the logged cause did not occur");
}

TEST_F(StockSwitchTest, IsNoLaterCauseIfItsHostHasFollowedItAtOnce) {
  add_requests(8, 10);
  add_placement(10.3, {{"cause", "statement"}, {"action", "cancelled"}});
  add_placement(10.3, {{"cause", "statement"}, {"run_id", "b"}, {"rendition", "720p"}});
  add_requests(12, 20);
  EXPECT_THAT(count_violations(), IsEmpty());
  add_placement(20.1, {{"cause", "statement"}, {"run_id", "c"}, {"rendition", "720p"}});
  expect_violation("the logged cause did not occur");
}

TEST_F(StockSwitchTest, IsNoCauseAfterTheLongestDelay) {
  add_requests(8, 26);
  add_placement(26.1, {{"cause", "statement"}, {"action", "cancelled"}});
  expect_violation("the logged cause did not occur");
}

TEST_F(StockSwitchTest, IsNoCauseForAThirdRendition) {
  add_requests(8, 20);
  add_placement(20.1, {{"cause", "statement"}, {"run_id", "b"}, {"rendition", "1080p"}});
  expect_violation("the logged cause did not occur");
}

TEST_F(StockSwitchTest, IsNoCauseOfAnotherViewersChange) {
  add_requests(8, 20);
  add_placement(20.1, {{"cause", "statement"}, {"action", "cancelled"}, {"viewer", "other"}});
  expect_violation("the logged cause did not occur");
}

TEST_F(PlacementTest, AStatementOverOneSecondFromTheClockedPositionIsACause) {
  add_statement(20, {{"position_s", 21.1}});
  add_placement(20.1, {{"cause", "statement"}});
  EXPECT_THAT(count_violations(), IsEmpty());
}

TEST_F(PlacementTest, AStatementOnAnotherFilmIsNoCause) {
  add_statement(20, {{"film", "other"}});
  add_placement(20.1, {{"cause", "statement"}});
  expect_violation("the logged cause did not occur");
}

TEST_F(PlacementTest, AStatementOnAnotherRenditionIsNoCause) {
  add_statement(20, {{"viewer", "other"}, {"rendition", "720p"}});
  add_placement(20.1, {{"cause", "statement"}});
  expect_violation("the logged cause did not occur");
}

TEST_F(PlacementTest, ASwitchIsACauseForBothRenditions) {
  add_statement(20, {{"generation", 2}, {"rendition", "720p"}});
  add_placement(20.1, {{"cause", "statement"}, {"action", "cancelled"}});
  add_placement(20.1, {{"cause", "statement"}, {"run_id", "b"}, {"rendition", "720p"}});
  EXPECT_THAT(count_violations(), IsEmpty());
}

TEST_F(PlacementTest, AFaultIsACauseOnlyIfItWasInjected) {
  add_placement(20, {{"cause", "fault"}});
  expect_violation("the logged cause did not occur");

  add_fault(19, 0, "kill_host");
  EXPECT_THAT(count_violations(), IsEmpty());
}

/// The viewer closes at time 5, and the film's owner is idle 10 s after the last job.
class IdlePlacementTest : public PlacementTest {
 protected:
  IdlePlacementTest() {
    film.is_kept = true;
    run.settings = {"owner.idle_delay_s=10"};
    add_event(5, "close");
  }

  void add_other_films_job(double time) {
    const Json fields = {{"film", "other"}, {"viewer", "other"}, {"run_id", "b"}};
    add_statement(time, fields);
    add_placement(time, fields);
    encode_segment(time, 0, fields);
  }

  const Json idle_run = {{"run_id", "idle"}, {"rendition", "720p"}, {"cause", "idle"}};
};

TEST_F(IdlePlacementTest, IsACauseOnlyForItsOwnRuns) {
  add_placement(20, idle_run);
  encode_segment(21, 0, idle_run);
  EXPECT_THAT(count_violations(), IsEmpty());
  add_placement(22, {{"cause", "idle"}, {"action", "resized"}, {"end_index", 50}});
  expect_violation("displaced a run");
}

TEST_F(IdlePlacementTest, WaitsForTheIdleDelay) {
  add_placement(9, idle_run);
  expect_violation("within owner.idle_delay_s");
}

TEST_F(IdlePlacementTest, EndsOnceTheHostEncodesForAViewer) {
  add_placement(20, idle_run);
  add_other_films_job(21);
  encode_segment(23, 0, idle_run);
  EXPECT_THAT(count_violations(), IsEmpty());
  encode_segment(25, 1, idle_run);
  expect_violation("within owner.idle_delay_s");
}

TEST_F(IdlePlacementTest, EndsOnceTheFilmHasAViewerOfATranscode) {
  add_placement(20, idle_run);
  add_statement(21, {{"viewer", "first"}, {"rendition", "source"}});
  encode_segment(25, 0, idle_run);
  add_statement(26, {{"viewer", "second"}});
  encode_segment(28, 1, idle_run);
  EXPECT_THAT(count_violations(), IsEmpty());
  encode_segment(30, 2, idle_run);
  expect_violation("a viewer of a transcode");
}

TEST_F(IdlePlacementTest, NeedsAKeptFilm) {
  film.is_kept = false;
  add_placement(20, idle_run);
  expect_violation("not kept");
}

TEST_F(IdlePlacementTest, StaysOnTheOwner) {
  add_placement(20, idle_run);
  encode_segment(21, 0, {{"run_id", "idle"}, {"rendition", "720p"}, {"host_index", 1}});
  expect_violation("another host");
}

TEST_F(IdlePlacementTest, FollowsTheRulesOfEveryRun) {
  add_placement(20, idle_run);
  encode_segment(21, 5, idle_run);
  expect_violation("skipped an unsaved segment");
}

TEST_F(IdlePlacementTest, ChangesForNoOtherFalseCause) {
  add_placement(20, idle_run);
  add_placement(21, {{"run_id", "idle"}, {"rendition", "720p"}, {"cause", "fault"}, {"action", "moved"}});
  expect_violation("the logged cause did not occur");
}

TEST_F(IdlePlacementTest, DiscardsWorkOnlyWithItsRun) {
  add_placement(20, idle_run);
  add_worker_event(21, "segment_begun", 0, idle_run);
  add_worker_event(22, "segment_abandoned", 0, idle_run);
  expect_violation("discarded work");
  add_placement(21.5, {{"run_id", "idle"}, {"rendition", "720p"}, {"cause", "idle"}, {"action", "cancelled"}});
  EXPECT_THAT(count_violations(), IsEmpty());
}

/// Host 1 makes segments 1, 2, 5 and 6 of run "a".
class SplitPlacementTest : public PlacementTest {
 protected:
  SplitPlacementTest() { run.host_count = 4; }

  void add_part(double time) {
    add_placement(time, {{"run_id", "part"}, {"part_of", "a"}, {"stripes", Json::parse("[[1, 3], [5, 7]]")}});
    add_event(time, "run_dispatched", {{"run_id", "part"}, {"host", "host-1"}});
  }
  void encode_in_part(double time, int index) { encode_segment(time, index, {{"run_id", "part"}, {"host_index", 1}}); }
};

TEST_F(SplitPlacementTest, EachHostPassesOverTheStripesOfTheOther) {
  add_part(0.3);
  encode_segment(10, 3);
  encode_in_part(11, 1);
  encode_in_part(12, 2);
  encode_in_part(13, 5);
  EXPECT_THAT(count_violations(), IsEmpty());
  encode_segment(14, 7);
  expect_violation("skipped an unsaved segment");
}

TEST_F(SplitPlacementTest, PartKeepsToItsStripes) {
  add_part(0.3);
  encode_in_part(11, 1);
  encode_in_part(12, 2);
  encode_in_part(13, 3);
  expect_violation("outside every logged run");
}

TEST_F(SplitPlacementTest, RunLeavesTheStripesToItsPart) {
  add_part(0.3);
  encode_segment(10, 1);
  expect_violation("outside every logged run");
}

TEST_F(SplitPlacementTest, SplitNeedsAStatementOrTheDispatchOfItsRun) {
  add_part(20);
  expect_violation("the logged cause did not occur");
  add_event(19.5, "run_dispatched", {{"run_id", "a"}, {"host", "host-0"}});
  EXPECT_THAT(count_violations(), IsEmpty());
}

TEST_F(SplitPlacementTest, RunGoesBackForTheStripesOfACancelledPart) {
  add_part(0.3);
  encode_segment(10, 3);
  add_statement(20, {{"state", "paused"}});
  add_placement(20.1, {{"run_id", "part"}, {"part_of", "a"}, {"action", "cancelled"}, {"cause", "statement"}});
  encode_segment(21, 1);
  EXPECT_THAT(count_violations(), IsEmpty());
  encode_segment(30, 4);
  expect_violation("skipped an unsaved segment");
}

/// Host 1 throttles the part from time 12 on, and the viewer waits.
class ThrottledPartTest : public SplitPlacementTest {
 protected:
  ThrottledPartTest() {
    add_part(0.3);
    add_statement(10, {{"state", "waiting"}});
    add_event(12, "run_throttled", {{"run_id", "part"}, {"host_index", 1}});
  }

  void add_change(double time, const std::string& run_id, const std::string& action,
                  const Json& overrides = Json::object()) {
    Json fields = {
        {"run_id", run_id}, {"part_of", "a"}, {"lost_run_id", "part"}, {"action", action}, {"cause", "statement"}};
    fields.update(overrides);
    add_placement(time, fields);
  }
};

TEST_F(ThrottledPartTest, IsReplacedOnlyRightAfterItsCancellation) {
  add_change(20, "part", "cancelled");
  add_change(21, "next", "created");
  EXPECT_THAT(count_violations(), IsEmpty());
  add_change(23, "next", "cancelled");
  expect_violation("the logged cause did not occur");
}

TEST_F(ThrottledPartTest, ExcusesNoOtherPartWhileItStays) {
  add_change(20, "next", "created");
  expect_violation("the logged cause did not occur");
}

TEST_F(ThrottledPartTest, ExcusesNoChangeOfAnotherRun) {
  add_change(20, "part", "cancelled");
  add_placement(20.5, {{"lost_run_id", "part"}, {"action", "cancelled"}, {"cause", "statement"}});
  expect_violation("the logged cause did not occur");
}

TEST_F(ThrottledPartTest, ExcusesNoFalseFault) {
  add_change(20, "part", "cancelled", {{"cause", "fault"}});
  expect_violation("the logged cause did not occur");
}

TEST_F(ThrottledPartTest, StaysOnceItsThrottlingHasEnded) {
  add_event(16, "run_unthrottled", {{"run_id", "part"}, {"host_index", 1}});
  add_change(20, "part", "cancelled");
  expect_violation("the logged cause did not occur");
}

/// Host 0 owns the film, host 1 encodes run "b", and the viewer uses host 2.
class FaultScopeTest : public PlacementTest {
 protected:
  FaultScopeTest() {
    run.host_count = 4;
    add_event(0, "opened", {{"hosts", {2}}});
    add_event(0, "ownership_started");
    add_placement(0.1, {{"run_id", "b"}, {"first_index", 100}, {"end_index", 200}});
    add_event(0.1, "run_dispatched", {{"run_id", "b"}, {"host", "host-1"}});
  }

  /// Expects one violation despite faults that touch nothing of the film, and none after a fault of `host_index`.
  void expect_excuse_by_host(int host_index, const std::string& reason) {
    add_fault(10, 15, "stop_etcd");
    add_fault(19, 0, "corrupt_segment");
    add_fault(19, 0, "swarm_exodus", {{"film", "other"}});
    add_fault(19, 5, "partition", {{"hosts", {3}}});
    add_fault(19, 0, "kill_host", {{"host_index", 3}});
    expect_violation(reason);
    add_fault(19, 0, "kill_host", {{"host_index", host_index}});
    EXPECT_THAT(count_violations(), IsEmpty());
  }
};

TEST_F(FaultScopeTest, AFaultOfTheOwnerExcusesItsSuccessorsPlan) {
  add_event(20, "ownership_started", {{"host_index", 1}});
  add_placement(20, {{"host_index", 1}, {"run_id", "c"}});
  expect_excuse_by_host(0, "the logged cause did not occur");
}

TEST_F(FaultScopeTest, OnlyAFaultOfARunsHostExcusesItsMove) {
  add_placement(20, {{"cause", "fault"}, {"action", "moved"}, {"run_id", "b"}, {"host", "host-0"}});
  add_fault(19, 0, "kill_host", {{"host_index", 2}});
  expect_excuse_by_host(1, "the logged cause did not occur");
}

TEST_F(FaultScopeTest, OnlyTheDrainOfARunsHostIsAnOperatorsCauseOfItsMove) {
  add_placement(20, {{"cause", "operator"}, {"action", "moved"}, {"run_id", "b"}, {"host", "host-0"}});
  add_fault(19, 2, "restart_hosts", {{"host_index", 3}});
  add_fault(19, 2, "pause_host", {{"host_index", 1}});
  add_fault(10, 2, "restart_hosts", {{"host_index", 1}});
  expect_violation("the logged cause did not occur");

  add_fault(19, 2, "restart_hosts", {{"host_index", 1}});
  EXPECT_THAT(count_violations(), IsEmpty());

  add_placement(20.5, {{"cause", "operator"}, {"action", "moved"}, {"run_id", "b"}, {"host", "host-0"}});
  expect_violation("the logged cause did not occur");
}

TEST_F(FaultScopeTest, ADrainIsNoCauseOfACancellation) {
  add_fault(19, 2, "stop_hosts", {{"host_index", 1}});
  add_placement(20, {{"cause", "operator"}, {"action", "cancelled"}, {"run_id", "b"}, {"host", "host-1"}});
  expect_violation("the logged cause did not occur");
}

TEST_F(FaultScopeTest, ASlowHostIsACauseOnlyAfterItsOwnSymptom) {
  add_fault(10, 100, "slow_host", {{"host_index", 1}, {"cause", "disk"}});
  add_placement(20, {{"cause", "fault"}, {"action", "moved"}, {"run_id", "b"}, {"host", "host-0"}});
  add_event(5, "host_slow", {{"host_index", 1}, {"resource", "disk"}});
  add_event(15, "host_slow", {{"host_index", 3}, {"resource", "disk"}});
  add_event(21, "host_slow", {{"host_index", 1}, {"resource", "disk"}});
  expect_violation("the logged cause did not occur");

  add_event(19, "host_suspicion_changed", {{"host", "host-1"}, {"is_suspected", true}});
  EXPECT_THAT(count_violations(), IsEmpty());
}

TEST_F(FaultScopeTest, ASlowDiskCanFailItsCheckBeforeItIsFoundSlow) {
  add_fault(10, 100, "slow_host", {{"host_index", 1}, {"cause", "disk"}});
  add_placement(20, {{"cause", "fault"}, {"action", "moved"}, {"run_id", "b"}, {"host", "host-0"}});
  expect_violation("the logged cause did not occur");

  add_event(20, "host_sick", {{"host_index", 1}});
  EXPECT_THAT(count_violations(), IsEmpty());
}

TEST_F(FaultScopeTest, PacketLossExplainsNoFailedCheck) {
  add_fault(10, 100, "slow_host", {{"host_index", 1}, {"cause", "loss"}});
  add_event(20, "host_sick", {{"host_index", 1}});
  add_placement(20, {{"cause", "fault"}, {"action", "moved"}, {"run_id", "b"}, {"host", "host-0"}});
  expect_violation("the logged cause did not occur");
}

TEST_F(FaultScopeTest, AFailedJobOfASlowHostIsACauseOnlyForItsRenditionAndAtOnce) {
  add_fault(10, 100, "slow_host", {{"host_index", 1}, {"cause", "disk"}});
  add_placement(20, {{"cause", "fault"}, {"action", "moved"}, {"run_id", "b"}, {"host", "host-0"}});
  add_event(15, "job_failed", {{"host_index", 1}});
  add_event(19.5, "job_failed", {{"host_index", 1}, {"film", "other"}});
  add_event(19.5, "job_failed", {{"host_index", 3}});
  expect_violation("the logged cause did not occur");

  add_event(19.5, "job_failed", {{"host_index", 1}});
  EXPECT_THAT(count_violations(), IsEmpty());
}

TEST_F(FaultScopeTest, ASegmentIsRepeatedOnlyIfItsJobHasFailedOnASlowHost) {
  encode_segment(19, 100, {{"run_id", "b"}, {"host_index", 1}});
  add_event(19.6, "job_failed", {{"host_index", 1}, {"index", 101}});
  encode_segment(20, 100, {{"run_id", "b"}, {"host_index", 1}});
  add_event(19.6, "job_failed", {{"host_index", 3}, {"index", 100}});
  add_fault(10, 100, "slow_host", {{"host_index", 1}, {"cause", "disk"}});
  expect_violation("went back");

  add_event(19.6, "job_failed", {{"host_index", 1}, {"index", 100}});
  EXPECT_THAT(count_violations(), IsEmpty());
}

TEST_F(FaultScopeTest, FormerHostGoesOnUntilItMustKnowOfAMove) {
  add_fault(10, 100, "slow_host", {{"host_index", 1}, {"cause", "disk"}});
  encode_segment(19, 100, {{"run_id", "b"}, {"host_index", 1}});
  add_event(19.6, "job_failed", {{"host_index", 1}, {"index", 100}});
  add_placement(19.7,
                {{"cause", "fault"}, {"action", "moved"}, {"run_id", "b"}, {"first_index", 100}, {"end_index", 200}});
  encode_segment(19.75, 100, {{"run_id", "b"}, {"host_index", 1}, {"pid", 101}});
  encode_segment(19.8, 100, {{"run_id", "b"}, {"host_index", 3}});
  encode_segment(19.9, 101, {{"run_id", "b"}, {"host_index", 1}});
  encode_segment(20.4, 101, {{"run_id", "b"}, {"host_index", 3}});
  encode_segment(23, 102, {{"run_id", "b"}, {"host_index", 3}});
  EXPECT_THAT(count_violations(), IsEmpty());
  encode_segment(24, 103, {{"run_id", "b"}, {"host_index", 1}});
  expect_violation("moved to another host");
}

TEST_F(FaultScopeTest, OneThrottlingPermitsOneMove) {
  add_statement(10, {{"state", "waiting"}});
  add_event(12, "run_throttled", {{"run_id", "a"}});
  add_placement(20, {{"cause", "statement"}, {"action", "moved"}});
  add_placement(25, {{"cause", "statement"}, {"action", "moved"}});
  expect_violation("the logged cause did not occur");

  add_event(22, "run_throttled", {{"run_id", "a"}});
  EXPECT_THAT(count_violations(), IsEmpty());
}

TEST_F(PlacementTest, ATakeoverIsNoCauseWithoutAChangeOfOwner) {
  add_event(0, "ownership_started");
  add_statement(20, {{"position_s", 90}});
  add_placement(20.1, {{"cause", "takeover"}, {"run_id", "c"}, {"host_index", 1}});
  expect_violation("the logged cause did not occur");

  add_event(20, "ownership_started", {{"host_index", 1}});
  EXPECT_THAT(count_violations(), IsEmpty());
}

TEST_F(PlacementTest, ARecoveryFromSlownessExcusesNoTakeover) {
  add_event(0, "ownership_started");
  add_event(-1, "host_slow", {{"host_index", 1}, {"resource", "cpu"}});
  add_event(19, "host_no_longer_slow", {{"host_index", 1}});
  add_event(20, "ownership_started", {{"host_index", 1}});
  add_placement(20.1, {{"cause", "takeover"}, {"run_id", "c"}, {"host_index", 1}});
  expect_violation("the logged cause did not occur");
}

TEST_F(FaultScopeTest, AReportOfSlownessWithoutAFaultIsNoCause) {
  add_event(19, "host_slow", {{"host_index", 1}, {"resource", "disk"}});
  add_placement(20, {{"cause", "fault"}, {"action", "moved"}, {"run_id", "b"}, {"host", "host-0"}});
  expect_violation("the logged cause did not occur");

  add_fault(10, 100, "slow_host", {{"host_index", 1}, {"cause", "disk"}});
  EXPECT_THAT(count_violations(), IsEmpty());
}

TEST_F(FaultScopeTest, OnlyAFaultOfAViewingsHostExcusesItsEarlyExpiry) {
  add_placement(32, {{"cause", "expiry"}});
  add_fault(19, 0, "kill_host", {{"host_index", 1}});
  expect_excuse_by_host(2, "the logged cause did not occur");
}

TEST_F(FaultScopeTest, AnUnrelatedFaultExcusesNoDiscardedWork) {
  add_worker_event(20, "segment_begun", 100, {{"host_index", 1}, {"run_id", "b"}});
  add_worker_event(21, "segment_abandoned", 100, {{"host_index", 1}});
  expect_excuse_by_host(1, "discarded work");
}

TEST_F(FaultScopeTest, AnUnrelatedFaultExcusesNoSkippedSegment) {
  encode_segment(20, 150, {{"host_index", 1}, {"run_id", "b"}});
  expect_excuse_by_host(1, "skipped an unsaved segment");
}

TEST_F(FaultScopeTest, AMachinesOutageIsAFaultOfItsHostsOnly) {
  add_event(50, "ownership_started", {{"host_index", 1}});
  add_placement(50, {{"host_index", 1}, {"run_id", "c"}});
  add_event(5, "machine_outage", {{"hosts", {0}}, {"for_s", 2}});
  add_event(48, "machine_outage", {{"hosts", {3}}, {"for_s", 2}});
  expect_violation("the logged cause did not occur");
  add_event(48, "machine_outage", {{"hosts", {0, 3}}, {"for_s", 2}});
  EXPECT_THAT(count_violations(), IsEmpty());
}

TEST_F(FaultScopeTest, AFaultOfAFormerOwnerIsNoExcuse) {
  add_event(5, "ownership_ended");
  add_event(5, "ownership_started", {{"host_index", 1}});
  add_fault(19, 0, "kill_host");
  add_placement(20, {{"host_index", 1}});
  expect_violation("the logged cause did not occur");
}

TEST_F(FaultScopeTest, CopiesOnDeadHostsAreLostUntilTheseReturn) {
  for (const int host_index : {1, 3}) {
    add_segments(-1, "presaved", 10, host_index);
    add_segments(end_time, "store_contents", 10, host_index);
  }
  add_placement(100, {{"cause", "fault"}, {"lost_index", 7}});
  add_fault(10, 0, "kill_host", {{"host_index", 1}, {"is_permanent", true}});
  add_fault(10, 5, "kill_host", {{"host_index", 3}});
  expect_violation("the logged cause did not occur");

  add_fault(20, 0, "kill_host", {{"host_index", 3}, {"is_permanent", true}});
  EXPECT_THAT(count_violations(), IsEmpty());
}

TEST_F(FaultScopeTest, ACopyIsLostAnewOnlyByAnotherFaultOfItsHost) {
  add_segments(-1, "presaved", 10, 3);
  add_segments(end_time, "store_contents", 10, 3);
  add_fault(10, 20, "pause_host", {{"host_index", 3}});
  add_placement(20, {{"cause", "fault"}, {"lost_index", 7}});
  add_fault(35, 20, "pause_host", {{"host_index", 2}});
  add_placement(40, {{"cause", "fault"}, {"lost_index", 7}});
  expect_violation("the logged cause did not occur");

  add_fault(35, 20, "pause_host", {{"host_index", 3}});
  EXPECT_THAT(count_violations(), IsEmpty());
}

TEST_F(FaultScopeTest, ARunCanInheritTheHostFromWhichItMoves) {
  add_placement(0.1, {{"run_id", "c"}, {"host", "host-3"}});
  add_placement(20, {{"cause", "fault"}, {"action", "moved"}, {"run_id", "c"}, {"host", "host-0"}});
  add_fault(19, 0, "kill_host", {{"host_index", 3}});
  EXPECT_THAT(count_violations(), IsEmpty());
}

TEST_F(FaultScopeTest, AnExpiryCanCountFromBeforeAFailedStatement) {
  add_statement(10, {{"position_s", 10}});
  add_statement(20, {{"position_s", 20}});
  add_placement(70, {{"cause", "expiry"}});
  expect_violation("the logged cause did not occur");

  add_request(20, 20.1, {{"kind", "statement"}, {"status", 0}, {"error", "host_unreachable"}});
  EXPECT_THAT(count_violations(), IsEmpty());
}

TEST_F(FaultScopeTest, ACloseIsACauseUntilTwoSecondsAfterItsReply) {
  add_event(20, "close");
  add_request(20, 23, {{"kind", "close"}});
  add_placement(22.9, {{"cause", "close"}});
  EXPECT_THAT(count_violations(), IsEmpty());

  add_placement(25.1, {{"cause", "close"}});
  expect_violation("the logged cause did not occur");
}

TEST_F(FaultScopeTest, ALostCloseIsAlsoACauseWhenItsViewingExpires) {
  add_placement(60.5, {{"cause", "close"}});
  expect_violation("the logged cause did not occur");

  add_event(20, "close");
  add_request(20, 23, {{"kind", "close"}, {"status", 503}, {"error", "no_quorum"}});
  expect_violation("the logged cause did not occur");

  add_fault(24, 0, "kill_host");
  EXPECT_THAT(count_violations(), IsEmpty());

  add_placement(57, {{"cause", "close"}});
  expect_violation("the logged cause did not occur");
}

TEST_F(FaultScopeTest, ALastingFaultExcusesChangesOnlyAtItsStartAndItsEnd) {
  add_fault(100, 90, "partition", {{"hosts", {0}}});
  add_placement(125);
  add_placement(195);
  EXPECT_THAT(count_violations(), IsEmpty());

  add_placement(160);
  expect_violation("the logged cause did not occur");
}

TEST_F(FaultScopeTest, NoFaultExcusesRepeatedDispatches) {
  add_fault(19, 20, "partition", {{"hosts", {0}}});
  for (int count = 0; count < 12; ++count) {
    add_event(20 + count, "run_dispatched", {{"run_id", "b"}, {"host", "host-1"}});
  }
  EXPECT_THAT(count_violations(), IsEmpty());

  add_event(35, "run_dispatched", {{"run_id", "b"}, {"host", "host-1"}});
  expect_violation("dispatched over 13 times");
}

TEST_F(FaultScopeTest, NoStatementExcusesRepeatedCancellations) {
  for (int count = 0; count < 14; ++count) {
    add_worker_event(1 + count / 10.0, "segment_begun", 1);
    add_worker_event(1.05 + count / 10.0, "segment_abandoned", 1);
  }
  expect_violation("abandoned over 13 times");
}

TEST_F(FaultScopeTest, OnlyAThrottledRunMovesForAWaitingViewer) {
  add_statement(10, {{"state", "waiting"}});
  add_placement(20, {{"cause", "statement"}, {"action", "moved"}});
  expect_violation("the logged cause did not occur");

  add_event(12, "run_throttled", {{"run_id", "a"}});
  EXPECT_THAT(count_violations(), IsEmpty());

  add_statement(15);
  expect_violation("the logged cause did not occur");
}

/// At time 20, run "a" is hedged for segment 1.
class HedgeTest : public PlacementTest {
 protected:
  HedgeTest() { add_hedge(20); }

  void add_hedge(double time) { add_placement(time, {{"cause", "statement"}, {"action", "moved"}, {"late_index", 1}}); }
};

TEST_F(HedgeTest, NeedsAWaitingViewerAndHappensOnceForASegment) {
  expect_violation("the logged cause did not occur");
  add_statement(15, {{"state", "waiting"}});
  EXPECT_THAT(count_violations(), IsEmpty());
  add_hedge(22);
  expect_violation("the logged cause did not occur");
}

TEST_F(HedgeTest, LeavesTheRunsHostASecond) {
  add_statement(15, {{"state", "waiting"}});
  add_event(19, "run_dispatched", {{"run_id", "a"}, {"host", "host-0"}});
  EXPECT_THAT(count_violations(), IsEmpty());
  add_event(19.5, "run_dispatched", {{"run_id", "a"}, {"host", "host-0"}});
  expect_violation("the logged cause did not occur");
}

TEST_F(HedgeTest, NeedsAnUnsavedSegment) {
  add_statement(15, {{"state", "waiting"}});
  save_segment(18, 1);
  add_segments(end_time, "store_contents", 2);
  expect_violation("the logged cause did not occur");
}

TEST_F(HedgeTest, PermitsOneFurtherCopyOfTheSegment) {
  add_statement(15, {{"state", "waiting"}});
  add_worker_event(15.1, "segment_begun", 1);
  encode_segment(20.1, 1, {{"host_index", 1}});
  add_worker_event(22, "segment_abandoned", 1);
  encode_segment(24, 2, {{"host_index", 1}});
  EXPECT_THAT(count_violations(), IsEmpty());
  encode_segment(25, 1, {{"host_index", 2}});
  expect_violation("moved to another host");
}

TEST_F(HedgeTest, BothHostsGoForwardOnlyUntilTheFormerMustKnow) {
  add_statement(15, {{"state", "waiting"}});
  encode_segment(19, 1);
  encode_segment(19.9, 2);
  encode_segment(20.1, 2, {{"host_index", 1}});
  encode_segment(20.5, 3);
  encode_segment(20.7, 3, {{"host_index", 1}});
  encode_segment(23.5, 4, {{"host_index", 1}});
  EXPECT_THAT(count_violations(), IsEmpty());
  encode_segment(24.5, 5);
  expect_violation("moved to another host");
}

TEST_F(HedgeTest, FormerHostMayBeginItsCopyLast) {
  add_statement(15, {{"state", "waiting"}});
  encode_segment(20.1, 1, {{"host_index", 1}});
  encode_segment(20.3, 1);
  encode_segment(21, 2, {{"host_index", 1}});
  EXPECT_THAT(count_violations(), IsEmpty());
  encode_segment(22, 3, {{"host_index", 2}});
  expect_violation("moved to another host");
}

TEST_F(FaultScopeTest, AnOpenThatItsHostHasRefusedCannotExpire) {
  add_request(100, 101, {{"kind", "open"}, {"status", 503}, {"error", "no_quorum"}});
  add_placement(161, {{"cause", "expiry"}, {"viewer", "unknown"}});
  expect_violation("the logged cause did not occur");
}

TEST_F(FaultScopeTest, AnOpenWithoutAReplyCanExpire) {
  add_placement(161, {{"cause", "expiry"}, {"viewer", "unknown"}});
  expect_violation("the logged cause did not occur");

  add_request(100, 101, {{"kind", "open"}, {"status", 0}, {"error", "timeout"}});
  EXPECT_THAT(count_violations(), IsEmpty());
}

/// Hosts 0 and 1 have segments 0 to 9. Host 0 loses its disk at time 10, and at time 100 a change names segment 7.
class LateLossTest : public PlacementTest {
 protected:
  LateLossTest() {
    add_segments(-1, "presaved", 10);
    add_segments(-1, "presaved", 10, 1);
    add_segments(end_time, "store_contents", 10, 1);
    add_event(10, "disk_replaced", {{"disk", "empty"}});
  }

  void corrupt_remaining_copy(int index) { add_event(5, "segment_corrupted", {{"host_index", 1}, {"index", index}}); }
  void add_late_change(const std::string& rendition = "360p") {
    add_placement(100, {{"cause", "fault"}, {"lost_index", 7}, {"rendition", rendition}});
  }
};

TEST_F(LateLossTest, IsACauseOnlyIfTheNamedSegmentHasNoIntactCopy) {
  add_late_change();
  corrupt_remaining_copy(6);
  expect_violation("the logged cause did not occur");

  corrupt_remaining_copy(7);
  EXPECT_THAT(count_violations(), IsEmpty());
}

TEST_F(LateLossTest, IsNoCauseOnceTheSegmentIsSavedAgain) {
  add_late_change();
  corrupt_remaining_copy(7);
  add_event(50, "segment_saved", {{"host_index", 1}, {"index", 7}, {"origin", "encoded"}});
  expect_violation("the logged cause did not occur");
}

TEST_F(LateLossTest, IsNoCauseForAnotherVideoRendition) {
  add_late_change("720p");
  corrupt_remaining_copy(7);
  expect_violation("the logged cause did not occur");
}

TEST_F(LateLossTest, IsACauseOnlyOnce) {
  corrupt_remaining_copy(7);
  add_late_change();
  add_placement(101, {{"cause", "fault"}, {"lost_index", 7}});
  EXPECT_THAT(count_violations(), IsEmpty());

  add_placement(103, {{"cause", "fault"}, {"lost_index", 7}});
  expect_violation("the logged cause did not occur");
}

TEST_F(LateLossTest, IsANewCauseIfTheSegmentIsLostAgain) {
  corrupt_remaining_copy(7);
  add_late_change();
  add_event(110, "segment_saved", {{"host_index", 1}, {"index", 7}, {"origin", "encoded"}});
  add_event(120, "segment_corrupted", {{"host_index", 1}, {"index", 7}});
  add_placement(130, {{"cause", "fault"}, {"lost_index", 7}});
  EXPECT_THAT(count_violations(), IsEmpty());
}

TEST_F(LateLossTest, LetsOnlyANewRunGoBack) {
  corrupt_remaining_copy(7);
  encode_segment(90, 10);
  add_placement(100, {{"cause", "fault"}, {"lost_index", 7}, {"run_id", "b"}, {"first_index", 7}});
  encode_segment(101, 7, {{"run_id", "b"}});
  EXPECT_THAT(count_violations(), IsEmpty());

  encode_segment(102, 3);
  expect_violation("went back");
}

TEST_F(LateLossTest, ExcusesNoSegmentOutsideItsRun) {
  corrupt_remaining_copy(7);
  add_late_change();
  encode_segment(101, 2500);
  expect_violation("outside every logged run");
}

TEST_F(LateLossTest, ExcusesDiscardedWorkForFiveSeconds) {
  corrupt_remaining_copy(7);
  add_late_change();
  add_worker_event(103, "segment_begun", 10);
  add_worker_event(104, "segment_abandoned", 10);
  EXPECT_THAT(count_violations(), IsEmpty());

  add_worker_event(105, "segment_begun", 10);
  add_worker_event(106, "segment_abandoned", 10);
  expect_violation("discarded work");
}

TEST_F(PlacementTest, ExpiryIsACauseOnlyAfter60SecondsWithoutAStatement) {
  add_placement(61, {{"cause", "expiry"}});
  EXPECT_THAT(count_violations(), IsEmpty());

  add_placement(30, {{"cause", "expiry"}});
  expect_violation("the logged cause did not occur");
}

TEST_F(PlacementTest, ReportsAnEncoderOnAProbedRenditionEvenAfterACause) {
  encode_segment(1, 0, {{"rendition", "1080p"}});
  expect_violation("no viewer has stated");
}

TEST_F(PlacementTest, ReportsARemuxedSegmentUnlessAViewerHasStatedSource) {
  add_worker_event(2, "segment_verified", 0, {{"rendition", "source"}});
  expect_violation("no viewer has stated");

  add_statement(1, {{"viewer", "other"}, {"rendition", "source"}});
  EXPECT_THAT(count_violations(), IsEmpty());
}

/// Another viewer of the rendition changes its statement at time 19.9.
class PlacementAfterStatementTest : public PlacementTest {
 protected:
  PlacementAfterStatementTest() { add_statement(19.9, {{"viewer", "other"}}); }
};

TEST_F(PlacementAfterStatementTest, ReportsASegmentOutsideItsRun) {
  encode_segment(20, 2500);
  expect_violation("outside every logged run");
}

TEST_F(PlacementAfterStatementTest, ReportsASegmentOfARunThatWasCancelledOverThreeSecondsAgo) {
  add_placement(20, {{"cause", "statement"}, {"action", "cancelled"}});
  encode_segment(21, 1);
  EXPECT_THAT(count_violations(), IsEmpty());

  encode_segment(23.5, 2);
  expect_violation("outside every logged run");
}

TEST_F(PlacementAfterStatementTest, AllowsForTheClockOfAnotherMachine) {
  encode_segment(20, 100, {{"run_id", "b"}, {"host_index", 1}});
  add_placement(20.1, {{"cause", "statement"}, {"run_id", "b"}, {"first_index", 100}, {"end_index", 200}});
  EXPECT_THAT(count_violations(), IsEmpty());
}

TEST_F(PlacementAfterStatementTest, ReportsARunThatIsLoggedLaterThanClockSkewExplains) {
  encode_segment(20, 100, {{"run_id", "b"}, {"host_index", 1}});
  add_placement(20.3, {{"cause", "statement"}, {"run_id", "b"}, {"first_index", 100}, {"end_index", 200}});
  expect_violation("outside every logged run");
}

TEST_F(PlacementAfterStatementTest, ReportsASkipWithinARun) {
  encode_segment(20, 50);
  expect_violation("skipped an unsaved segment");
}

TEST_F(PlacementAfterStatementTest, ReportsARunThatGoesBackExceptToADiscardedSegment) {
  add_worker_event(20, "segment_begun", 1);
  add_worker_event(20.5, "segment_abandoned", 1);
  encode_segment(21, 1);
  encode_segment(22, 1);
  add_worker_event(22.6, "segment_verified", 1);
  EXPECT_THAT(count_violations(), IsEmpty());

  encode_segment(23, 1);
  expect_violation("went back");
}

TEST_F(PlacementAfterStatementTest, OnlyARunThatIsThrottledWhileIdleIsDispatchedAgain) {
  add_event(41, "run_dispatched", {{"run_id", "a"}, {"host", "other"}});
  encode_segment(42, 1, {{"host_index", 1}});
  expect_violation("moved to another host");

  add_event(5, "run_throttled", {{"run_id", "a"}});
  expect_violation("moved to another host");

  add_event(40, "run_throttled", {{"run_id", "a"}});
  EXPECT_THAT(count_violations(), IsEmpty());

  add_event(55, "run_dispatched", {{"run_id", "a"}, {"host", "other"}});
  encode_segment(56, 2);
  expect_violation("moved to another host");
}

class IdleRunDispatchTest : public PlacementAfterStatementTest {
 protected:
  void dispatch_idle_run() {
    add_event(30, "run_throttled", {{"run_id", "a"}});
    add_event(41, "run_dispatched", {{"run_id", "a"}, {"host", "other"}});
  }
};

TEST_F(IdleRunDispatchTest, IsReportedOnceTheOwnerKnowsOfTheUnthrottling) {
  dispatch_idle_run();
  encode_segment(42, 1, {{"host_index", 1}});
  add_event(39, "run_unthrottled", {{"run_id", "a"}});
  EXPECT_THAT(count_violations(), IsEmpty());

  add_event(37, "run_unthrottled", {{"run_id", "a"}});
  expect_violation("moved to another host");
}

TEST_F(IdleRunDispatchTest, IsReportedAfterAThrottlingOfTheBusyRun) {
  dispatch_idle_run();
  encode_segment(33, 1);
  encode_segment(42, 2, {{"host_index", 1}});
  EXPECT_THAT(count_violations(), IsEmpty());

  add_event(36, "run_throttled", {{"run_id", "a"}});
  expect_violation("moved to another host");
}

TEST_F(IdleRunDispatchTest, PermitsNoMoveAfterTheRunHasContinuedOnItsHost) {
  dispatch_idle_run();
  encode_segment(45, 1);
  encode_segment(50, 2, {{"host_index", 1}});
  expect_violation("moved to another host");
}

TEST_F(PlacementAfterStatementTest, ReportsARunThatMovesToAnotherHostUnlessThatIsLogged) {
  encode_segment(20.5, 1, {{"host_index", 1}});
  expect_violation("moved to another host");

  add_placement(20, {{"cause", "statement"}, {"action", "moved"}});
  EXPECT_THAT(count_violations(), IsEmpty());
}

TEST_F(PlacementAfterStatementTest, ReportsWorkThatIsDiscardedOverFiveSecondsLater) {
  add_worker_event(24, "segment_begun", 1);
  add_worker_event(25.5, "segment_abandoned", 1);
  expect_violation("discarded work");
}

TEST_F(PlacementAfterStatementTest, CountsTheSegmentsThatEachKindOfRuleChecked) {
  switch_runs(7);
  EXPECT_EQ(compute_summary().at("placement_check"), Json({{"change_count", 2},
                                                           {"fault_excused_change_count", 0},
                                                           {"hedge_count", 0},
                                                           {"begun_count", 9},
                                                           {"run_checked_count", 9},
                                                           {"slot_checked_count", 4}}));
}

TEST_F(PlacementTest, ReportsAResultThatIsDiscardedInSteadyPlayback) {
  encode_segment(20, 1);
  encode_segment(21, 1);
  expect_violation("went back");
}

TEST_F(PlacementTest, ReportsDiscardedWork) {
  add_worker_event(20, "segment_begun", 1);
  add_worker_event(21, "segment_abandoned", 1);
  expect_violation("discarded work");
}

TEST_F(PlacementTest, AllowsSixContextSwitchesAMinute) {
  switch_runs(6);
  EXPECT_THAT(count_violations(), IsEmpty());
}

TEST_F(PlacementTest, ReportsTheSeventhContextSwitchInAMinute) {
  switch_runs(7);
  expect_violation("more than 6 times");
}

TEST_F(PlacementTest, ReportsAContextSwitchWhileAnotherEncoderIsIdle) {
  run.encoder_budget = 2;
  switch_runs(1);
  expect_violation("while another was idle");
}

}  // namespace
}  // namespace playhead::sim
