#include "core/file.hpp"
#include "history_fixture.hpp"
#include "sim/report/output_directory.hpp"
#include "support/error_matchers.hpp"

namespace playhead::sim {
namespace {

using testing::HasSubstr;
using FiguresTest = HistoryFixture;

TEST_F(FiguresTest, ClassifiesWaitsByWhatWasSavedWhenTheViewerActed) {
  presave_segments(1);
  add_wait(1, 0.125);
  add_wait(10, 2, {{"index", 5}, {"floor_s", 1.5}, {"best_floor_s", 1.25}});
  save_segment(11, 5);
  add_wait(11.5, 0.25, {{"index", 5}});
  add_wait(20, 3, {{"index", 6}, {"kind", "open"}});

  const Json waits = compute_summary().at("waits");
  for (const auto& [name, count, max_s] : {std::tuple("all", 3, 2.0),
                                           {"warm", 2, 0.25},
                                           {"cold", 1, 2},
                                           {"initially_unsaved", 2, 2},
                                           {"open", 1, 3},
                                           {"best_floor", 1, 1.25},
                                           {"excess", 1, 0.5}}) {
    EXPECT_EQ(waits.at(name).at("count"), count) << name;
    EXPECT_EQ(waits.at(name).at("max_s"), max_s) << name;
  }
}

TEST_F(FiguresTest, AStreamedWaitEndsAtItsFirstFragmentsAndAlsoReportsItsLastByte) {
  add_wait(1, 0.25, {{"index", 5}, {"viewer_id", "viewer"}, {"is_streamed", true}});
  save_segment(1.5, 5);
  add_event(1.75, "wait_completed", {{"viewer_id", "viewer"}});

  const Json waits = compute_summary().at("waits");
  EXPECT_EQ(waits.at("cold").at("count"), 1);
  EXPECT_EQ(waits.at("cold").at("max_s"), 0.25);
  EXPECT_EQ(waits.at("cold_streamed").at("count"), 1);
  EXPECT_EQ(waits.at("cold_last_byte").at("max_s"), 0.75);
}

TEST_F(FiguresTest, DropsWarmupAndShortInterruptedWaitsAndCountsLongOnesAsUnserved) {
  run.warmup_s = 5;
  add_wait(1, 9);
  add_wait(10, 3.9, {{"is_served", false}});
  add_wait(20, 4.5, {{"is_served", false}});

  const Json summary = compute_summary();
  EXPECT_EQ(summary["waits"]["all"]["count"], 1);
  EXPECT_EQ(summary["waits"]["all"]["max_s"], 4.5);
  EXPECT_EQ(summary["unserved_count"], 1);
}

TEST_F(FiguresTest, UsesNearestRankPercentiles) {
  for (int wait_s = 1; wait_s <= 150; ++wait_s) {
    add_wait(0, wait_s);
  }
  const Json expected = {{"count", 150}, {"p50_s", 75}, {"p95_s", 143}, {"p99_s", 149}, {"max_s", 150}};
  EXPECT_EQ(compute_summary()["waits"]["cold"], expected);
}

TEST_F(FiguresTest, SplitsAColdWaitIntoStages) {
  add_statement(10);
  add_event(11, "playhead_changed", {{"generation", 1}});
  add_worker_event(13, "segment_begun", 0);
  add_worker_event(25, "segment_encoded", 0, {{"first_read_time", 16}, {"last_read_time", 20}});
  add_event(31, "segment_verified", {{"index", 0}});
  save_segment(38, 0);
  add_wait(10, 36);

  const Wait wait = check_history(write_history()).waits.at(0);
  for (int expected_s = 1; const char* stage : wait_stage_names) {
    EXPECT_EQ(wait.stages_s.at(stage), expected_s++) << stage;
  }
}

TEST_F(FiguresTest, ADownloadBeforeTheJobIsNotPartOfThePlanStage) {
  add_statement(10);
  add_event(10, "playhead_changed", {{"generation", 1}});
  add_worker_event(15, "segment_begun", 0);
  add_worker_event(15.5, "segment_encoded", 0);
  add_event(15.5, "segment_verified", {{"index", 0}});
  save_segment(15.5, 0);
  add_wait(10, 5.5, {{"download_ms", Json::array({{{"begin", 0}, {"end", 5000}}})}});

  EXPECT_EQ(compute_summary().at("slow_wait_counts"), Json({{"last_block: download", 1}}));
}

TEST_F(FiguresTest, CountsStartsRepositionsAndDuplicates) {
  add_statement(0);
  encode_segment(1, 0);
  save_segment(1.6, 0);
  encode_segment(2, 1);
  save_segment(2.6, 1);
  add_statement(2.9, {{"generation", 2}, {"state", "waiting"}, {"position_s", 100}});
  encode_segment(3, 50);
  encode_segment(4, 1);
  save_segment(4.6, 1);

  const Json encoder = compute_summary().at("encoder");
  EXPECT_EQ(encoder["start_count"], 1);
  EXPECT_EQ(encoder["reposition_count"], 2);
  EXPECT_EQ(encoder["barren_start_count"], 1);
  EXPECT_EQ(encoder["max_starts_per_jump"], 2);
  EXPECT_EQ(encoder["duplicate_segment_ratio"], 0.5);
}

TEST_F(FiguresTest, DividesFrozenTimeByWatchTime) {
  add_event(11, "stall", {{"start_time", 10}, {"is_presaved", true}, {"is_switching", true}});
  add_event(24, "stall", {{"start_time", 20}, {"index", 0}, {"is_presaved", false}, {"is_switching", false}});
  add_event(100, "playback", {{"played_s", 95}, {"unsaved_played_s", 12}, {"fallback_played_s", 20}});

  const Json summary = compute_summary();
  EXPECT_EQ(summary["stall_ratio"], 0.05);
  EXPECT_EQ(summary["unsaved_stall_ratio"], 0.25);
  EXPECT_EQ(summary["switch_stall_s"], 1);
  EXPECT_EQ(summary["fallback_ratio"], 0.2);
}

TEST_F(FiguresTest, TimesTheFirstRefusalOfAWait) {
  add_wait(10, 5);
  for (const double time : {9.0, 10.5, 11.0}) {
    add_request(time, time, {{"status", 503}, {"error", "over_capacity"}});
  }
  const Json summary = compute_summary();
  EXPECT_EQ(summary["waits"]["until_refusal"]["max_s"], 0.5);
  EXPECT_EQ(summary["over_capacity_count"], 3);
}

TEST_F(FiguresTest, RecoveryFromOverloadEndsWhenTheViewersWaitingAtTheLastCloseAreServed) {
  add_request(10, 10, {{"status", 503}, {"error", "over_capacity"}});
  add_event(20, "close", Json::object());
  add_wait(10, 12, {{"is_served", false}});
  add_wait(22, 3);
  add_wait(30, 1);
  EXPECT_EQ(compute_summary()["overload"]["recovery_s"], 5);
}

TEST_F(FiguresTest, ADigestGivesTheSameSummaryAsItsHistory) {
  presave_segments(1);
  add_request(1, 17, {{"checksum", 0}});
  add_event(2, "worker_count", {{"count", 2}});
  add_event(3, "segment_sent", {{"index", 0}});
  add_request(4, 20, {{"status", 503}, {"error", "over_capacity"}});
  add_request(5, 6, {{"index", 7}});
  add_wait(10, 2);

  check_part(write_history(), get_path("digest.jsonl"));
  Json actual = check_history(get_path("digest.jsonl")).summary;
  Json expected = compute_summary();
  for (Json* summary : {&actual, &expected}) {
    std::ranges::sort(summary->at("violation_examples").get_ref<Json::array_t&>());
  }
  EXPECT_EQ(Json::diff(actual, expected), Json::array());
}

TEST_F(FiguresTest, RefusesAHistoryThatLacksAPart) {
  run.part_count = 2;
  EXPECT_THAT([&] { compute_summary(); }, throws_error(ErrorCode::bad_request));
}

TEST_F(FiguresTest, TheReportEscapesNamesAndLabelsAScaledRun) {
  run.name = film.name = "<script>";
  run.scale = Scale{100, 10};
  add_wait(1, 2, {{"viewer_id", "<script>"}});

  EXPECT_TRUE(check_output_directory(write_history().parent_path()));
  EXPECT_THAT(read_file(get_path("report.html")),
              testing::AllOf(HasSubstr("&#60;script&#62;, seed 0, scaled"), Not(HasSubstr("<script>"))));
}

}  // namespace
}  // namespace playhead::sim
