#include "history_fixture.hpp"

namespace playhead::sim {
namespace {

using testing::IsEmpty;

/// Host 0 owns a kept film and has two slots. A viewer waits for segment 50 from time 10 to time 15.
class ProgressTest : public HistoryFixture {
 protected:
  ProgressTest() {
    run.encoder_budget = 2;
    film.is_kept = true;
    add_event(0, "ownership_started");
    add_event(0, "opened", {{"hosts", {1}}});
  }

  void add_long_wait(Json overrides = Json::object()) {
    overrides["index"] = 50;
    add_wait(10, 5, overrides);
  }

  void add_job(Interval<double> period, int index, double cpu_s, Json overrides = Json::object()) {
    overrides["cpu_s"] = cpu_s;
    add_worker_event(period.begin, "segment_begun", index, overrides);
    add_worker_event(period.end, "segment_encoded", index, overrides);
  }

  void occupy_hosts(int host_count) {
    for (int host = 0; host < host_count; ++host) {
      add_job({8, 9}, 200 + host, 1, {{"host_index", host}});
    }
  }

  void add_refusals(const std::string& error) {
    for (int step = 0; step < 20; ++step) {
      add_request(10 + step / 4.0, 10 + step / 4.0, {{"status", 503}, {"error", error}});
    }
  }

  int count_starved() { return count_violations()["starved"]; }
  Json get_slow_wait_counts() { return compute_summary().at("slow_wait_counts"); }
};

TEST_F(ProgressTest, AHedgedSegmentIsReadyWithItsFirstCopy) {
  add_job({10, 11.5}, 50, 0.4);
  add_job({14.9, 15.1}, 50, 0.01, {{"host_index", 2}});
  add_long_wait();
  EXPECT_EQ(count_starved(), 1);
  add_placement(11.2, {{"action", "moved"}, {"late_index", 50}});
  EXPECT_EQ(count_starved(), 0);
}

TEST_F(ProgressTest, ReportsAWaitWhileTheSlotsAreIdle) {
  add_long_wait({{"is_served", false}});
  EXPECT_EQ(count_starved(), 1);
  EXPECT_EQ(get_slow_wait_counts(), Json({{"plan: starved", 1}}));
}

TEST_F(ProgressTest, AllowsTheDelayOfAStockSwitchOnlyIfItLooksLikeAProbe) {
  const auto add_cancelled_request = [this](double sent_time, int index) {
    add_request(sent_time, 10, {{"status", 0}, {"error", "cancelled"}, {"purpose", "play"}, {"index", index}});
  };
  add_long_wait({{"kind", "switch"}});
  add_cancelled_request(9.9, 50);
  EXPECT_EQ(count_starved(), 1);
  add_statement(1, {{"is_inferred", true}});
  EXPECT_EQ(count_starved(), 0);
  add_cancelled_request(9.7, 50);
  EXPECT_EQ(count_starved(), 1);
  add_cancelled_request(9.9, 49);
  EXPECT_EQ(count_starved(), 1);
}

TEST_F(ProgressTest, JudgesEachMomentByTheRenditionThatWasRequestedThen) {
  add_long_wait({{"rendition", "source"},
                 {"earlier_segments",
                  Json::array({{{"rendition", "360p"}, {"first_index", 48}, {"index", 48}, {"until_s", 4}}})}});
  add_job({10, 14}, 50, 2, {{"rendition", "source"}});
  add_job({14.1, 15}, 50, 0.5, {{"rendition", "source"}, {"host_index", 2}});
  EXPECT_EQ(count_starved(), 1);
  add_job({10.1, 13.9}, 48, 2);
  EXPECT_EQ(count_starved(), 0);
}

TEST_F(ProgressTest, ReportsAStall) {
  add_event(15, "stall", {{"start_time", 10}, {"index", 50}, {"is_presaved", false}, {"is_switching", false}});
  EXPECT_EQ(count_starved(), 1);
}

TEST_F(ProgressTest, AllowsTwoSecondsBeforeTheJob) {
  add_long_wait();
  add_job({11.9, 14.95}, 50, 2);
  EXPECT_EQ(count_starved(), 0);
  EXPECT_EQ(get_slow_wait_counts(), Json({{"encode: computing", 1}}));
}

TEST_F(ProgressTest, ReportsAJobOfItsOwnThatDoesNotCompute) {
  add_long_wait();
  add_job({10, 15}, 50, 0.5);
  EXPECT_EQ(count_starved(), 1);
}

TEST_F(ProgressTest, AllowsAQueueOnlyWhileEverySlotComputes) {
  add_long_wait();
  add_job({9, 16}, 1, 3);
  add_worker_event(5, "segment_begun", 100, {{"slot", 1}, {"pid", 101}});
  EXPECT_EQ(count_starved(), 1);

  add_worker_event(16, "segment_encoded", 100, {{"slot", 1}, {"pid", 101}, {"cpu_s", 5}});
  EXPECT_EQ(count_starved(), 0);
}

TEST_F(ProgressTest, JobsOfTheOtherPoolAreNoQueue) {
  add_long_wait({{"rendition", "source"}});
  add_job({9, 16}, 1, 3);
  add_job({9, 16}, 100, 3, {{"slot", 1}, {"pid", 101}});
  EXPECT_EQ(count_starved(), 1);
}

TEST_F(ProgressTest, JudgesTheSlotsOfTheRunsHost) {
  add_long_wait();
  add_job({9, 16}, 1, 3);
  add_job({9, 16}, 100, 3, {{"slot", 1}, {"pid", 101}});
  add_placement(10, {{"run_id", "b"}, {"first_index", 50}});
  add_event(10, "run_dispatched", {{"run_id", "b"}, {"host", "host-2"}});
  EXPECT_EQ(count_starved(), 1);
}

TEST_F(ProgressTest, AddsUpTheTimeBetweenTheJobsOfAnExactSeekInSource) {
  add_long_wait({{"rendition", "source"}, {"first_index", 46}});
  for (int index = 46; index <= 50; ++index) {
    add_job({index - 35.06, index - 35.0}, index, 0.06, {{"rendition", "source"}});
  }
  EXPECT_EQ(count_starved(), 1);
}

TEST_F(ProgressTest, AllowsTheTimeOfTheDownloadButNoMore) {
  add_long_wait({{"download_ms", Json::array({{{"begin", 0}, {"end", 3100}}})}});
  EXPECT_EQ(count_starved(), 0);

  add_wait(20, 5, {{"download_ms", Json::array({{{"begin", 0}, {"end", 2900}}})}});
  EXPECT_EQ(count_starved(), 1);
}

TEST_F(ProgressTest, AllowsARefusalButNoHoldTimeout) {
  occupy_hosts(3);
  add_long_wait();
  for (const char* error : {"hold_timeout", "over_capacity"}) {
    EXPECT_EQ(count_starved(), 1);
    add_refusals(error);
  }
  EXPECT_EQ(count_starved(), 0);
}

TEST_F(ProgressTest, ReportsARefusalBesideAHealthyIdleHost) {
  occupy_hosts(2);
  add_long_wait();
  add_refusals("over_capacity");
  EXPECT_EQ(count_starved(), 1);

  add_fault(9, 10, "pause_host", {{"host_index", 2}});
  EXPECT_EQ(count_starved(), 0);
}

TEST_F(ProgressTest, ReportsARefusalForASwarmOnlyIfItHasThroughputToSpare) {
  film.is_kept = false;
  film.assured_throughput_ratio = 4;
  add_long_wait();
  add_refusals("over_capacity");
  add_statement(1);
  add_statement(1, {{"viewer", "second"}});
  EXPECT_EQ(count_starved(), 1);

  add_statement(1, {{"viewer", "third"}});
  EXPECT_EQ(count_starved(), 0);
}

TEST_F(ProgressTest, AllowsUpToTwoSecondsBetweenRefusals) {
  occupy_hosts(3);
  add_long_wait();
  for (const double time : {10.0, 14.8}) {
    add_request(time, time, {{"status", 503}, {"error", "over_capacity"}});
  }
  EXPECT_EQ(count_starved(), 1);

  for (const double time : {11.6, 13.2}) {
    add_request(time, time, {{"status", 503}, {"error", "over_capacity"}});
  }
  EXPECT_EQ(count_starved(), 0);
}

TEST_F(ProgressTest, AllowsOnlyAFaultOfAHostThatIsInvolved) {
  add_long_wait();
  add_fault(9, 10, "pause_host", {{"host_index", 2}});
  add_fault(9, 10, "stop_etcd");
  EXPECT_EQ(count_starved(), 1);

  add_fault(9, 10, "pause_host", {{"host_index", 1}});
  EXPECT_EQ(count_starved(), 0);
}

TEST_F(ProgressTest, AllowsAFaultOfTheHostThatFailedToOpenALink) {
  add_long_wait();
  add_fault(9, 10, "pause_host", {{"host_index", 2}});
  add_request(10, 11, {{"kind", "link"}, {"status", 0}, {"error", "timeout"}, {"host_index", 0}});
  EXPECT_EQ(count_starved(), 1);

  add_request(11, 12, {{"kind", "link"}, {"status", 0}, {"error", "timeout"}, {"host_index", 2}});
  EXPECT_EQ(count_starved(), 0);
}

TEST_F(ProgressTest, NamesTheDeliveryOfASavedSegment) {
  presave_segments(60);
  add_long_wait();
  EXPECT_THAT(count_violations(), IsEmpty());
  EXPECT_EQ(get_slow_wait_counts(), Json({{"transfer: delivery", 1}}));

  add_request(10, 14, {{"status", 503}, {"error", "hold_timeout"}, {"purpose", "play"}});
  EXPECT_EQ(count_starved(), 1);
}

}  // namespace
}  // namespace playhead::sim
