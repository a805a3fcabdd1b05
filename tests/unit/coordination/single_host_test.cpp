#include "coordination_test.hpp"
#include "core/metrics.hpp"
#include "planner/original_file.hpp"

namespace playhead {
namespace {

using testing::Contains;
using testing::Each;
using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;
using testing::Le;
using testing::Lt;
using testing::SizeIs;

using SingleHostTest = CoordinationTest;

TEST_F(SingleHostTest, StateChangesAndHeartbeatsKeepOneEncoderStart) {
  start_hosts(1);
  ModelViewer& viewer = open_viewing(0, 101);
  advance_time(100ms);
  const Json placement = get_host(0).coordination.describe_placement();
  for (const Duration pause_duration : {1s, 5s, 50s}) {
    advance_time(3s);
    viewer.state_playback(PlaybackState::paused);
    advance_time(pause_duration);
    viewer.state_playback(PlaybackState::playing);
  }
  advance_time(200s);
  EXPECT_THAT(viewer, is_playing_without_stalls());
  EXPECT_THAT(encoders.list_starts(), SizeIs(1));
  EXPECT_THAT(placement["runs"], SizeIs(1));
  EXPECT_EQ(get_host(0).coordination.describe_placement(), placement);
}

TEST_F(SingleHostTest, EncoderPausesAtTheRunAheadLimit) {
  start_hosts(1);
  const ModelViewer& viewer = open_viewing(0, 0);
  advance_time(60s);
  EXPECT_NEAR(2 * encoders.begun_segments.back().key.index.value,
              viewer.get_position_s() + to_seconds(options.run_ahead), 2.5);
}

TEST_F(SingleHostTest, GapGetsAnEncoderAndASwarmOnlyWhenItIsDue) {
  start_hosts(1);
  save_segments(make_segment_range(0, 150));
  const ModelViewer& viewer = open_viewing(0, 0);
  advance_time(200s);
  const Json placement = get_host(0).coordination.describe_placement();
  EXPECT_THAT(encoders.begun_segments, IsEmpty());
  EXPECT_THAT(list_swarm_hosts(), IsEmpty());
  advance_time(150s);
  EXPECT_THAT(viewer, is_playing_without_stalls());
  EXPECT_THAT(encoders.list_starts(), ElementsAre(Field(&EncoderWorld::BegunSegment::key, make_test_key(150))));
  EXPECT_EQ(get_host(0).coordination.describe_placement(), placement);
}

TEST_F(SingleHostTest, SegmentRequestsNeverSteer) {
  start_hosts(1);
  open_viewing(0, 0, "480p");
  OwnerClient& client = get_host(0).coordination.get_owner_client();
  EXPECT_THAT([&] { cluster.run_task(0, client.wait_for_segment(make_test_key(1), cluster.time.now() + 7s, {})); },
              throws_error(ErrorCode::timeout));
  EXPECT_THAT(encoders.list_starts(), SizeIs(1));
}

TEST_F(SingleHostTest, WaitingViewerGetsTheCoresAndTheSwarm) {
  start_hosts(1);
  for (const double position_s : {0, 1000, 2000}) {
    open_viewing(0, position_s);
  }
  advance_time(15s);
  const ModelViewer& viewer = open_viewing(0, 3000, "1080p");
  advance_time(100ms);
  std::vector<ByteDemand> demands = get_host(0).swarm.sources.at(FilmId("film")).lock()->demands;
  std::erase_if(demands, [](const ByteDemand& demand) { return demand.urgency != Urgency::waiting; });
  EXPECT_THAT(demands, ElementsAre(Field(&ByteDemand::range, ByteRange{1'500'000, 1'501'000})));
  EXPECT_EQ(get_host(0).swarm.sources.at(FilmId("film")).lock()->playback_bytes_per_second, 500);
  advance_time(60s);
  // The segment takes 0.875 s on idle cores and 1.575 s on an equal share of them.
  EXPECT_THAT(viewer.waits_s, ElementsAre(Lt(0.95)));
  EXPECT_THAT(viewers, Each(is_playing_without_stalls()));
}

TEST_F(SingleHostTest, SwitchEncodesFromTheTakeoverPosition) {
  start_hosts(1);
  ModelViewer& viewer = open_viewing(0, 0);
  advance_time(21s);
  viewer.switch_rendition("1080p");
  advance_time(30s);
  EXPECT_THAT(viewer, is_playing_without_stalls());
  ASSERT_THAT(encoders.list_starts(), SizeIs(2));
  EXPECT_EQ(encoders.list_starts().back().key.index, SegmentIndex(13));
}

TEST_F(SingleHostTest, RunsBeyondTheBudgetGetLongTimeSlices) {
  start_hosts(1);
  for (int index = 0; index < 8; ++index) {
    open_viewing(0, 800 * index, index % 2 == 0 ? "480p" : "360p");
    advance_time(4s);
  }
  advance_time(60s);
  const TimePoint steady_since = cluster.time.now();
  advance_time(300s);
  EXPECT_THAT(viewers, Each(is_playing_without_stalls()));
  std::map<std::size_t, TimePoint> previous_start_by_slot;
  for (const auto& start : encoders.list_starts(steady_since)) {
    EXPECT_GE(to_seconds(start.time - std::exchange(previous_start_by_slot[start.slot], start.time)), 10);
  }
  EXPECT_THAT(previous_start_by_slot, SizeIs(3));
  EXPECT_EQ(encoders.count_duplicates(), 0);
}

TEST_F(SingleHostTest, HostShortOfCpuKeepsTheLimitOfSixContextSwitchesPerMinute) {
  encoders.available_core_count = 2.5;
  start_hosts(1);
  for (int index = 0; index < 8; ++index) {
    open_viewing(0, 800 * index, index % 2 == 0 ? "480p" : "360p");
    advance_time(4s);
  }
  std::map<std::size_t, std::vector<TimePoint>> steady_switch_times;
  TimePoint last_change_at = cluster.time.now();
  for (int step = 0; step < 3000; ++step) {
    const TimePoint step_start = cluster.time.now();
    advance_time(100ms);
    for (const ModelViewer& viewer : viewers) {
      last_change_at = std::max(last_change_at, viewer.change_times.back());
    }
    for (const auto& start : encoders.list_starts(std::max(step_start + 1ns, last_change_at + 10s))) {
      std::vector<TimePoint>& times = steady_switch_times[start.slot];
      std::erase_if(times, [&](TimePoint time) { return time + 60s <= start.time; });
      times.push_back(start.time);
      ASSERT_THAT(times, SizeIs(Le(6)));
    }
  }
  EXPECT_THAT(steady_switch_times, SizeIs(3));
}

TEST_F(SingleHostTest, SixSimultaneousOpensSettleIntoLongTimeSlicesWithoutStalls) {
  start_hosts(1);
  for (int index = 0; index < 6; ++index) {
    open_viewing(0, 800 * index, index < 5 ? "720p" : "480p");
  }
  advance_time(10s);
  const TimePoint steady_since = cluster.time.now();
  advance_time(60s);
  EXPECT_THAT(encoders.list_starts(steady_since), SizeIs(Le(3 * 6)));
  advance_time(60s);
  EXPECT_THAT(viewers, Each(is_playing_without_stalls()));
  EXPECT_THAT(encoders.begun_segments, SizeIs(Le(encoders.encode_counts.size() + 6)));
}

class ScrubberTest : public CoordinationTest, public testing::WithParamInterface<std::tuple<int, Duration>> {};

TEST_P(ScrubberTest, ScrubberStallsNoOtherViewer) {
  const auto [slot_count, seek_interval] = GetParam();
  encoders.slot_count = slot_count;
  start_hosts(1);
  const ModelViewer& first = open_viewing(0, 0);
  advance_time(10s);
  const ModelViewer& second = open_viewing(0, 1000);
  advance_time(20s);
  ModelViewer& scrubber = open_viewing(0, 2000, "1080p");
  for (int count = 1; count * seek_interval < 100s; ++count) {
    scrubber.seek_to(2000 + 10 * count);
    advance_time(seek_interval);
  }
  advance_time(5s);
  EXPECT_THAT(first, is_playing_without_stalls());
  EXPECT_THAT(second, is_playing_without_stalls());
  EXPECT_THAT(scrubber.waits_s, testing::Not(IsEmpty()));
}
INSTANTIATE_TEST_SUITE_P(Budgets, ScrubberTest,
                         testing::Combine(testing::Values(1, 3), testing::Values(300ms, 1100ms)));

TEST_F(SingleHostTest, OverloadRefusesTheNewViewerAndRecovers) {
  start_hosts(1);
  for (const double position_s : {0, 1000, 2000}) {
    open_viewing(0, position_s, "1080p");
    advance_time(5s);
  }
  const ModelViewer& late_viewer = open_viewing(0, 3000, "1080p");
  advance_time(100ms);
  ASSERT_THAT(late_viewer.refusals, ElementsAre(has_error_code(ErrorCode::over_capacity)));
  EXPECT_EQ(late_viewer.refusals[0].get_details().at("available_renditions"), Json::array({"360p"}));
  advance_time(30s);
  EXPECT_FALSE(late_viewer.is_playing());
  viewers.front().seek_to(5000);
  advance_time(5s);
  EXPECT_THAT(viewers.front().refusals, IsEmpty());
  viewers.front().close_viewing();
  advance_time(2s);
  EXPECT_THAT(viewers, Each(is_playing_without_stalls()));
}

TEST_F(SingleHostTest, JobThatASeekLeavesBehindIsCancelledBeforePlaybackIsSteady) {
  start_hosts(1);
  save_segments(make_segment_range(500, 505));
  is_swarm_dead[FilmId("film")] = true;
  ModelViewer& viewer = open_viewing(0, 3000);
  advance_time(1s);
  for (const double position_s : {5000, 1000}) {
    encoders.cancellation_times.clear();
    viewer.seek_to(position_s);
    advance_time(4500ms);
    EXPECT_THAT(encoders.cancellation_times, SizeIs(1)) << position_s;
  }
}

TEST_F(SingleHostTest, JobThatAScrubLeavesInARunThatIsNotDueGetsItsBytesAndDelaysNoSeek) {
  swarm_throughput_ratio = 4;
  start_hosts(1);
  save_segments(make_segment_range(0, 300));
  open_viewing(0, 1000, "480p");
  open_viewing(0, 3000, "480p");
  open_viewing(0, 450);
  ModelViewer& scrubber = open_viewing(0, 452);
  advance_time(8s);
  scrubber.seek_to(600);
  advance_time(100ms);
  scrubber.seek_to(460);
  advance_time(18s);
  EXPECT_EQ(encoders.encode_counts[make_test_key(300)], 1);
  scrubber.seek_to(5000);
  advance_time(3s);
  EXPECT_LT(scrubber.waits_s.back(), 1.5);
  EXPECT_THAT(viewers, Each(is_playing_without_stalls()));
}

TEST_F(SingleHostTest, WaitOverFourSecondsIsCountedOnceWithItsStage) {
  const auto& counter = get_counter("playhead_slow_waits_total", "", {{"stage", "downloading"}});
  const double initial_count = counter.Value();
  swarm_throughput_ratio = 0.2;
  start_hosts(1);
  open_viewing(0, 1000);
  advance_time(3900ms);
  EXPECT_EQ(counter.Value(), initial_count);
  advance_time(5s);
  EXPECT_EQ(counter.Value(), initial_count + 1);
}

TEST_F(SingleHostTest, WaitOfAReaderOfTheOriginalFileIsExplained) {
  swarm_throughput_ratio = 0.2;
  start_hosts(1);
  OwnerClient& client = get_host(0).coordination.get_owner_client();
  client.set_playhead(FilmId("film"), ViewerKey("reader"),
                      {{.position_s = 100, .rendition = original_rendition}, get_host(0).loop.now()});
  advance_time(1s);
  const Json film = cluster.run_task(0, client.describe_film(FilmId("film")));
  EXPECT_EQ(film.at("playheads").at(0).at("wait").at("reason"), "downloading");
}

TEST_F(SingleHostTest, BlockedJobOfAnEndedViewingIsCancelledWithinThreeSeconds) {
  start_hosts(1);
  is_swarm_dead[FilmId("film")] = true;
  ModelViewer& viewer = open_viewing(0, 3000);
  advance_time(1s);
  viewer.close_viewing();
  advance_time(3s);
  EXPECT_THAT(encoders.cancellation_times, SizeIs(1));
}

TEST_F(SingleHostTest, SwarmThatDiesInSteadyPlaybackTakesNoSlotFromOtherFilms) {
  encoders.slot_count = 1;
  start_hosts(1, {"film", "other"});
  const ModelViewer& other_viewer = open_viewing(0, 0, "360p", "other");
  advance_time(20s);
  const ModelViewer& viewer = open_viewing(0, 0, "360p");
  advance_time(60s);
  // Unlike a real source, the model also loses the bytes that it had, so no job of the film may be in progress.
  for (const char* film : {"film", "other"}) {
    cluster.time.advance_until([&] { return encoders.begun_segments.back().key.track.film == FilmId(film); }, 60s);
  }
  is_swarm_dead[FilmId("film")] = true;
  const TimePoint died_at = cluster.time.now();
  advance_time(120s);
  EXPECT_THAT(other_viewer, is_playing_without_stalls());
  ASSERT_FALSE(viewer.is_playing());
  const TimePoint stalled_at = viewer.change_times.back();
  for (const TimePoint time : encoders.cancellation_times) {
    EXPECT_TRUE(time < died_at || (time >= stalled_at && time < stalled_at + 5s)) << to_seconds(time - stalled_at);
  }
}

TEST_F(SingleHostTest, HostAdmitsOnlyWhatItsAvailableCpuSustains) {
  encoders.available_core_count = 2.5;
  start_hosts(1);
  for (int index = 0; index < 4; ++index) {
    open_viewing(0, 800 * index);
    advance_time(5s);
  }
  const ModelViewer& late_viewer = open_viewing(0, 5000);
  advance_time(120s);
  EXPECT_THAT(late_viewer.refusals, Contains(has_error_code(ErrorCode::over_capacity)));
  EXPECT_THAT(viewers, Contains(is_playing_without_stalls()).Times(4));
}

TEST_F(SingleHostTest, ViewerWhoSeeksRepeatedlyKeepsTheReservedCapacity) {
  start_hosts(1);
  for (const char* rendition : {"360p", "1080p", "1080p", "1080p"}) {
    open_viewing(0, 1000 * static_cast<double>(viewers.size()), rendition);
    advance_time(10s);
  }
  ModelViewer& viewer = viewers.front();
  viewer.switch_rendition("720p");
  advance_time(10s);
  for (const double position_s : {4000, 5000, 6000}) {
    viewer.seek_to(position_s);
    advance_time(100ms);
  }
  advance_time(5s);
  EXPECT_THAT(viewer.refusals, IsEmpty());
  EXPECT_TRUE(viewer.is_playing());
}

TEST_F(SingleHostTest, DamagedSegmentFailsAloneAndOnce) {
  start_hosts(1);
  encoders.failures[make_test_key(3)] = ErrorCode::source_damaged;
  const ModelViewer& viewer = open_viewing(0, 0);
  advance_time(30s);
  EXPECT_THAT(viewer, is_playing_without_stalls());
  EXPECT_THAT(viewer.refusals, Contains(has_error_code(ErrorCode::source_damaged)));
  EXPECT_THAT(encoders.list_starts(), SizeIs(1));
}

TEST_F(SingleHostTest, FullDiskIsReportedAndRecovers) {
  start_hosts(1);
  encoders.failures[make_test_key(0)] = ErrorCode::disk_full;
  const ModelViewer& viewer = open_viewing(0, 0);
  advance_time(10s);
  EXPECT_THAT(viewer.refusals, Contains(has_error_code(ErrorCode::disk_full)));
  EXPECT_THAT(encoders.begun_segments, SizeIs(Le(5)));
  encoders.failures.clear();
  advance_time(4s);
  EXPECT_THAT(viewer, is_playing_without_stalls());
}

TEST_F(SingleHostTest, DeadSwarmIsReportedHoldsNoEncoderAndRecovers) {
  encoders.slot_count = 1;
  start_hosts(1, {"film", "other"});
  is_swarm_dead[FilmId("film")] = true;
  const ModelViewer& other_viewer = open_viewing(0, 0, "720p", "other");
  advance_time(20s);
  const ModelViewer& viewer = open_viewing(0, 0);
  advance_time(120s);
  EXPECT_THAT(viewer.refusals, Contains(has_error_code(ErrorCode::swarm_unavailable)));
  EXPECT_THAT(other_viewer, is_playing_without_stalls());
  EXPECT_THAT(encoders.list_starts(), SizeIs(Le(12)));
  is_swarm_dead[FilmId("film")] = false;
  advance_time(15s);
  EXPECT_TRUE(viewer.is_playing());
}

TEST_F(SingleHostTest, RunsOfOneDeadSwarmDoNotDisplaceEachOther) {
  start_hosts(1);
  is_swarm_dead[FilmId("film")] = true;
  for (const char* rendition : {"1080p", "720p", "480p", "360p"}) {
    open_viewing(0, 0, rendition);
  }
  advance_time(10s);
  const TimePoint settled_at = cluster.time.now();
  advance_time(90s);
  EXPECT_THAT(encoders.list_starts(settled_at), IsEmpty());
  is_swarm_dead[FilmId("film")] = false;
  advance_time(15s);
  EXPECT_THAT(viewers, Each(testing::Property(&ModelViewer::is_playing, true)));
}

TEST_F(SingleHostTest, OperatorSeesWhyAViewerWaits) {
  start_hosts(1);
  const auto describe_wait = [&] {
    const Json film = cluster.run_task(0, get_host(0).coordination.get_owner_client().describe_film(FilmId("film")));
    return film["playheads"][0].value("wait", Json());
  };
  is_swarm_dead[FilmId("film")] = true;
  open_viewing(0, 100);
  advance_time(20s);
  EXPECT_EQ(describe_wait(), Json({{"index", 50}, {"reason", "swarm_unavailable"}}));
  is_swarm_dead[FilmId("film")] = false;
  advance_time(15s);
  EXPECT_EQ(describe_wait(), Json());
}

TEST_F(SingleHostTest, FilmWithoutAHostOfItsProfileIsRefusedAsRetryable) {
  cluster.profile = ProfileId("other-profile");
  start_hosts(1);
  save_segments(make_segment_range(0, 5));
  const ModelViewer& viewer = open_viewing(0, 0);
  advance_time(30s);
  EXPECT_THAT(viewer.waits_s, SizeIs(1));
  ASSERT_THAT(viewer.refusals, testing::Not(IsEmpty()));
  EXPECT_TRUE(is_retryable(viewer.refusals[0].get_code()));
  EXPECT_THAT(viewer.refusals[0].what(), testing::HasSubstr("encoder profile profile"));
  EXPECT_THAT(encoders.begun_segments, IsEmpty());
}

TEST_F(SingleHostTest, RemovalOfAWatchedFilmEndsItsCalls) {
  start_hosts(1);
  const ModelViewer& viewer = open_viewing(0, 0);
  advance_time(5s);
  cluster.remove_film(0, "film");
  advance_time(1s);
  testing::internal::CaptureStderr();
  set_log_level("debug");
  advance_time(3s);
  set_log_level("error");
  EXPECT_THAT(testing::internal::GetCapturedStderr(), testing::Not(testing::HasSubstr("playhead_batch_failed")));
  EXPECT_TRUE(viewer.is_playing());
}

TEST_F(SingleHostTest, VideoWithoutItsAudioIsNotSaved) {
  start_hosts(1);
  save_segments(make_segment_range(0, 10), {"720p"});
  const ModelViewer& viewer = open_viewing(0, 0);
  advance_time(30s);
  EXPECT_THAT(viewer, is_playing_without_stalls());
  EXPECT_THAT(encoders.list_starts(), ElementsAre(Field(&EncoderWorld::BegunSegment::key, make_test_key(0))));
}

TEST_F(SingleHostTest, FilmWithoutDemandLeavesTheSwarm) {
  start_hosts(1);
  ModelViewer& viewer = open_viewing(0, 0);
  advance_time(5s);
  EXPECT_THAT(list_swarm_hosts(), ElementsAre(0));
  viewer.close_viewing();
  advance_time(6s);
  EXPECT_THAT(list_swarm_hosts(), IsEmpty());
  EXPECT_THAT(get_host(0).coordination.describe_placement()["runs"], IsEmpty());
  advance_time(15s);
  EXPECT_THAT(get_host(0).coordination.describe_host()["films"], IsEmpty());
}

TEST_F(SingleHostTest, RemovingTheFilmCancelsItsRuns) {
  start_hosts(1);
  open_viewing(0, 0);
  advance_time(30s);
  cluster.remove_film(0, "film");
  advance_time(1s);
  EXPECT_THAT(list_swarm_hosts(), IsEmpty());
  EXPECT_THAT(get_host(0).coordination.describe_placement()["runs"], IsEmpty());
}

TEST_F(SingleHostTest, PreparationUsesSpareCapacityOnlyAndExpires) {
  start_hosts(1);
  OwnerClient& client = get_host(0).coordination.get_owner_client();
  const auto prepare_film = [&] { return cluster.run_task(0, client.prepare_film(FilmId("film"), {})); };
  EXPECT_EQ(prepare_film(), Json({{"saved_count", 0}, {"total_count", 4 * 3600}}));
  for (const double position_s : {3000, 4000, 5000}) {
    advance_time(3s);
    const ModelViewer& viewer = open_viewing(0, position_s, "1080p");
    advance_time(2s);
    EXPECT_THAT(viewer.refusals, IsEmpty());
  }
  EXPECT_THAT(viewers.front().waits_s, ElementsAre(Lt(0.95)));
  EXPECT_GT(prepare_film().at("saved_count"), 0);
  advance_time(65s);
  EXPECT_THAT(viewers, Each(is_playing_without_stalls()));
  EXPECT_THAT(get_host(0).coordination.describe_placement()["runs"], SizeIs(3));
  EXPECT_THAT([&] { cluster.run_task(0, client.prepare_film(FilmId("film"), {RenditionId("4k")})); },
              throws_error(ErrorCode::bad_request));
}

TEST_F(SingleHostTest, PreparationCountsWhatIsStoredAndFailsIfTheFilmDoesNotFit) {
  cluster.store_options.quota_bytes = 100 * 1024;
  start_hosts(1);
  OwnerClient& client = get_host(0).coordination.get_owner_client();
  const auto prepare_film = [&] {
    for (int poll = 0; poll < 60; ++poll) {
      EXPECT_LE(cluster.run_task(0, client.prepare_film(FilmId("film"), {RenditionId("360p")})).at("saved_count"), 50);
      advance_time(1s);
    }
  };
  EXPECT_THAT(prepare_film, testing::ThrowsMessage<Error>(testing::HasSubstr("store.quota_bytes")));
  advance_time(3s);
  EXPECT_THAT(get_host(0).coordination.describe_placement()["runs"], IsEmpty());
}

TEST_F(SingleHostTest, PreparationsOnDeadSwarmsDoNotBlockAnother) {
  start_hosts(1, {"dead-1", "dead-2", "film"});
  Catalogue& catalogue = cluster.get_host(0).catalogue;
  for (const auto& [film, record] : Catalogue::Films(catalogue.get_films())) {
    is_swarm_dead[film] = film.value != "film";
    FilmRecord prepared = *record;
    prepared.preparation = {{RenditionId("360p")}};
    cluster.run_task(0, catalogue.update_film(prepared, {}));
  }
  advance_time(30s);
  EXPECT_THAT(list_swarm_hosts(), IsEmpty());
  advance_time(90s);
  EXPECT_THAT(encoders.encode_counts, SizeIs(testing::Gt(10)));
}

TEST_F(SingleHostTest, DescriptionShowsPlayheadsRunsAndSavedSegments) {
  start_hosts(1);
  const ModelViewer& viewer = open_viewing(0, 100);
  advance_time(5s);
  const Json film = cluster.run_task(0, get_host(0).coordination.get_owner_client().describe_film(FilmId("film")));
  EXPECT_NEAR(film["playheads"][0]["position_s"].get<double>(), viewer.get_position_s(), 0.01);
  EXPECT_EQ(film["runs"][0]["first_index"], 50);
  EXPECT_EQ(film["saved"]["720p"][0], Json({{"begin", 50}, {"end", film["runs"][0]["next_index"]}}));
}

}  // namespace
}  // namespace playhead
