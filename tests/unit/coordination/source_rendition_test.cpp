#include <gtest/gtest-spi.h>

#include "coordination/protocol.hpp"
#include "coordination_test.hpp"

namespace playhead {
namespace {

using testing::Contains;
using testing::Each;
using testing::IsEmpty;

class SourceRenditionTest : public CoordinationTest {
 protected:
  SourceRenditionTest() { has_source_rendition = true; }

  static SegmentKey make_key(const std::string& rendition, std::int64_t index) {
    SegmentKey key = make_test_key(index);
    key.track.rendition = RenditionId(rendition);
    return key;
  }

  std::vector<std::int64_t> list_remuxed_indexes(const std::string& rendition = "source") const {
    std::vector<std::int64_t> indexes;
    for (const auto& segment : encoders.remuxed_segments) {
      if (segment.key.track.rendition.value == rendition) {
        indexes.push_back(segment.key.index.value);
      }
    }
    return indexes;
  }

  std::optional<SegmentIndex> find_seek_point(int edge, const std::string& rendition, double position_s) {
    const SeekQuery query{RenditionId(rendition), position_s, position_s - 15, position_s + 15};
    return cluster.run_task(edge,
                            get_host(edge).coordination.get_owner_client().find_seek_point(FilmId("film"), query));
  }
};

TEST_F(SourceRenditionTest, ManyMoreViewersThanSlotsPlayWithoutAnEncoderAndEachSegmentIsMadeOnce) {
  start_hosts(1);
  for (int index = 0; index < 20; ++index) {
    open_viewing(0, 300 * index + 6, "source");
  }
  advance_time(120s);
  EXPECT_THAT(viewers, Each(is_playing_without_stalls()));
  EXPECT_THAT(encoders.begun_segments, IsEmpty());
  const std::vector<std::int64_t> indexes = list_remuxed_indexes();
  EXPECT_EQ(std::set(indexes.begin(), indexes.end()).size(), indexes.size());
  // The first viewer's run begins at the seek point before it, and stays 40 s ahead.
  EXPECT_THAT(indexes, testing::AllOf(Contains(0), Contains(82), testing::Not(Contains(85))));
}

// An expected failure; see the README's known issues.
TEST_F(SourceRenditionTest, RunsEndWhenTheFilmBecomesKept) {
  start_hosts(1);
  open_viewing(0, 0, "source");
  advance_time(10s);
  const auto count_runs = [this] { return get_host(0).coordination.describe_host()["films"].at(0)["run_count"]; };
  ASSERT_EQ(count_runs(), 1);

  Catalogue& catalogue = cluster.get_host(0).catalogue;
  FilmRecord record = *catalogue.find_film(FilmId("film"));
  record.was_kept = true;
  cluster.run_task(0, catalogue.update_film(record, {}));
  advance_time(3s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_runs(), 0), "count_runs");
}

TEST_F(SourceRenditionTest, PlaybackSurvivesTheOwner) {
  start_hosts(4);
  const int owner = find_owner();
  const ModelViewer& viewer = open_viewing((owner + 1) % 4, 0, "source");
  advance_time(30s);
  kill_host(owner);
  advance_time(90s);
  EXPECT_THAT(viewer, is_playing_without_stalls());
}

TEST_F(SourceRenditionTest, SeekAwayFromADeadRangeEndsItsJob) {
  start_hosts(1);
  is_swarm_dead[FilmId("film")] = true;
  ModelViewer& viewer = open_viewing(0, 0, "source");
  advance_time(2s);
  viewer.seek_to(800);
  advance_time(1s);
  is_swarm_dead[FilmId("film")] = false;
  advance_time(10s);
  EXPECT_THAT(list_remuxed_indexes(), testing::AllOf(Contains(400), Each(testing::Ge(400))));
}

TEST_F(SourceRenditionTest, HostFailureIsARetryableRefusalUntilItEnds) {
  start_hosts(1);
  encoders.failures[make_key("source", 0)] = ErrorCode::disk_full;
  const ModelViewer& viewer = open_viewing(0, 0, "source");
  advance_time(5s);
  EXPECT_THAT(viewer.refusals, testing::AllOf(testing::Not(IsEmpty()), Each(has_error_code(ErrorCode::disk_full))));
  encoders.failures.clear();
  advance_time(4s);
  EXPECT_THAT(viewer, is_playing_without_stalls());
}

TEST_F(SourceRenditionTest, FailuresOfWorkersAreARefusalFromTheSecondForOneSegment) {
  start_hosts(1);
  encoders.failures[make_key("source", 0)] = ErrorCode::encoder_failed;
  encoders.failures[make_key("source", 1)] = ErrorCode::encoder_failed;
  ModelViewer& viewer = open_viewing(0, 3, "source");
  advance_time(100ms);
  ASSERT_FALSE(viewer.is_playing());
  encoders.failures.clear();
  advance_time(3s);
  EXPECT_THAT(viewer, is_playing_without_stalls());
  EXPECT_THAT(viewer.refusals, IsEmpty());
  encoders.failures[make_key("source", 400)] = ErrorCode::encoder_failed;
  viewer.seek_to(800);
  advance_time(3s);
  EXPECT_THAT(viewer.refusals, Contains(has_error_code(ErrorCode::encoder_failed)));
}

TEST_F(SourceRenditionTest, ExactSeekMakesItsSegmentsAtOnceAndTheAudioThatIsNotAwaitedAfterwards) {
  has_second_audio_track = true;
  start_hosts(1);
  const ModelViewer& viewer = open_viewing(0, 806, "source");
  advance_time(2s);
  // One segment takes 60 ms, and the viewer needs the four from the seek point on, and the audio of the last.
  EXPECT_THAT(viewer.waits_s, testing::ElementsAre(testing::Lt(0.1)));
  EXPECT_THAT(list_remuxed_indexes("audio-0"), testing::ElementsAre(403, 400, 401, 402));
  EXPECT_THAT(list_remuxed_indexes("audio-1"), testing::UnorderedElementsAre(400, 401, 402, 403));
  EXPECT_TRUE(cluster.fetch_segment(0, make_key("audio-1", 404)));
}

TEST_F(SourceRenditionTest, WaitingViewerPrecedesTheRunAheadOfOthers) {
  start_hosts(1);
  for (int index = 0; index < 20; ++index) {
    open_viewing(0, 320 * index, "source");
  }
  advance_time(2s);
  const ModelViewer& viewer = open_viewing(0, 7000, "source");
  advance_time(1s);
  EXPECT_THAT(viewer.waits_s, testing::ElementsAre(testing::Lt(0.1)));
  EXPECT_LT(list_remuxed_indexes().size(), 20 * 20);
}

TEST_F(SourceRenditionTest, JobsThatWaitForADeadSwarmDelayNoOtherFilm) {
  start_hosts(1, {"film", "dead"});
  is_swarm_dead[FilmId("dead")] = true;
  for (int index = 0; index < 6; ++index) {
    open_viewing(0, 320 * index, "source", "dead");
  }
  advance_time(2s);
  const ModelViewer& viewer = open_viewing(0, 0, "source");
  advance_time(1s);
  EXPECT_THAT(viewer.waits_s, testing::ElementsAre(testing::Lt(0.1)));
  is_swarm_dead[FilmId("dead")] = false;
  advance_time(3s);
  EXPECT_THAT(viewers, Each(is_playing_without_stalls()));
}

TEST_F(SourceRenditionTest, RunAheadOfAKeptFilmIsMadeWhereItIsStoredAndSurvivesThatHost) {
  is_library_complete = true;
  start_hosts(5);
  const int owner = find_owner();
  std::int64_t index = 0;
  while (cluster.find_replica_hosts(make_key("source", index)).front() == owner) {
    index += 64;
  }
  const int replica = cluster.find_replica_hosts(make_key("source", index)).front();
  const ModelViewer& viewer = open_viewing(owner, 2.0 * static_cast<double>(index), "source");
  advance_time(10s);
  EXPECT_EQ(find_host_number(encoders.remuxed_segments.front().host), owner);
  EXPECT_EQ(find_host_number(encoders.remuxed_segments.back().host), replica);
  cluster.time.set_paused(get_host(replica).loop, true);
  advance_time(90s);
  EXPECT_THAT(viewer, is_playing_without_stalls());
}

TEST_F(SourceRenditionTest, EarlierCueFollowsThePictureWithinOneHoldAtTwiceTheBitrate) {
  has_subtitle_track = true;
  swarm_throughput_ratio = 2;
  // The cue's piece holds 6 s of the film.
  const SegmentKey key = make_key("subtitles-0", 400);
  encoders.separate_ranges[key] = {396 * source_bytes_per_segment, 399 * source_bytes_per_segment};
  start_hosts(1);
  const ModelViewer& viewer = open_viewing(0, 800, "source");
  const auto wait_for_segment = [this](const SegmentKey& awaited) {
    cluster.run_task(0, get_host(0).coordination.get_owner_client().wait_for_segment(awaited, no_deadline, {}));
    return get_host(0).loop.now();
  };
  advance_time(200ms);
  const TimePoint picture_time = wait_for_segment(make_key("source", 400));
  EXPECT_LT(to_seconds(wait_for_segment(key) - picture_time), 7);
  advance_time(20s);
  EXPECT_THAT(viewer, is_playing_without_stalls());
}

TEST_F(SourceRenditionTest, DamageOfOneTrackTouchesNoOther) {
  has_second_audio_track = true;
  start_hosts(1);
  const auto wait_for_segment = [this](const SegmentKey& key) {
    return cluster.run_task(0, get_host(0).coordination.get_owner_client().wait_for_segment(key, no_deadline, {}));
  };
  for (const auto& [rendition, first] : {std::pair("source", 0), std::pair("720p", 400)}) {
    const std::array damaged{make_key(rendition, first + 1), make_key("audio-0", first + 2),
                             make_key("audio-1", first + 3)};
    for (const SegmentKey& key : damaged) {
      encoders.failures[key] = ErrorCode::source_damaged;
    }
    const ModelViewer& viewer = open_viewing(0, 2 * first, rendition);
    advance_time(20s);
    EXPECT_THAT(viewer, is_playing_without_stalls());
    for (std::int64_t index = first; index < first + 5; ++index) {
      for (const SegmentKey& key :
           {make_key(rendition, index), make_key("audio-0", index), make_key("audio-1", index)}) {
        if (std::ranges::count(damaged, key) > 0) {
          EXPECT_THAT([&] { wait_for_segment(key); }, throws_error(ErrorCode::source_damaged)) << Json(key);
        } else {
          EXPECT_EQ(wait_for_segment(key), make_test_bytes(key)) << Json(key);
        }
      }
    }
  }
}

TEST_F(SourceRenditionTest, FailureOfAnAudioJobRefusesNoSegmentThatTheVideoJobsMake) {
  start_hosts(1);
  encoders.failures[make_key("audio-0", 1)] = ErrorCode::disk_full;
  ModelViewer& viewer = open_viewing(0, 0, "720p");
  advance_time(5s);
  ASSERT_THAT(viewer.refusals, Contains(has_error_code(ErrorCode::disk_full)));
  viewer.seek_to(1000);
  OwnerClient& client = get_host(0).coordination.get_owner_client();
  const SegmentKey key = make_key("audio-0", 500);
  EXPECT_EQ(cluster.run_task(0, client.wait_for_segment(key, no_deadline, {})), make_test_bytes(key));
}

TEST_F(SourceRenditionTest, AudioOfAKeptFilmDoesNotWaitForAnotherViewersRefusedTranscode) {
  is_library_complete = true;
  encoders.decoding_costs[FilmId("film")] = 2;
  start_hosts(1);
  Catalogue& catalogue = cluster.get_host(0).catalogue;
  FilmRecord record = *catalogue.find_film(FilmId("film"));
  record.was_kept = true;
  cluster.run_task(0, catalogue.update_film(record, {}));
  open_viewing(0, 0, "1080p");
  advance_time(5s);
  const ModelViewer& refused = open_viewing(0, 3000, "1080p");
  // An edge gets the video of a kept film from its holder, so the owner sees only the playhead.
  OwnerClient& client = get_host(0).coordination.get_owner_client();
  client.set_playhead(
      FilmId("film"), ViewerKey("source"),
      {{.generation = first_generation, .position_s = 3000, .rendition = source_rendition}, get_host(0).loop.now()});
  advance_time(2s);
  ASSERT_THAT(refused.refusals, Contains(has_error_code(ErrorCode::over_capacity)));
  const SegmentKey key = make_key("audio-0", 1500);
  EXPECT_EQ(cluster.run_task(0, client.wait_for_segment(key, no_deadline, {})), make_test_bytes(key));
}

TEST_F(SourceRenditionTest, AwaitedSegmentOfAKeptFilmOvertakesPolledReadAhead) {
  is_library_complete = true;
  start_hosts(1);
  Catalogue& catalogue = cluster.get_host(0).catalogue;
  FilmRecord record = *catalogue.find_film(FilmId("film"));
  record.was_kept = true;
  cluster.run_task(0, catalogue.update_film(record, {}));
  OwnerClient& client = get_host(0).coordination.get_owner_client();
  for (int index = 0; index < 12; ++index) {
    start_task(get_host(0).loop, client.wait_for_segment(make_key("source", 10 * index), no_deadline, {}));
  }
  advance_time(5ms);
  start_task(get_host(0).loop, client.wait_for_segment(make_key("source", 1500), no_deadline, {}));
  client.set_playhead(
      FilmId("film"), ViewerKey("source"),
      {{.generation = first_generation, .position_s = 3000, .rendition = source_rendition}, get_host(0).loop.now()});
  advance_time(2s);
  const std::vector<std::int64_t> indexes = list_remuxed_indexes();
  ASSERT_THAT(indexes, testing::SizeIs(13));
  EXPECT_LT(std::ranges::find(indexes, 1500) - indexes.begin(), 6);
}

TEST_F(SourceRenditionTest, HandoverCancelsNoJobThatTheNewOwnerHasBegun) {
  start_hosts(3);
  read_latency = 1s;
  const int owner = find_owner();
  open_viewing(owner, 0, "source");
  advance_time(500ms);
  const TimePoint handover_time = cluster.time.now();
  cluster.run_task(owner, cluster.get_host(owner).rpc->call(cluster.get_host_id(owner), adopt_runs_method,
                                                            {FilmId("film"), {}, true}));
  advance_time(5s);
  const auto job =
      std::ranges::find(encoders.remuxed_segments, make_key("source", 0), &EncoderWorld::BegunSegment::key);
  ASSERT_NE(job, encoders.remuxed_segments.end());
  EXPECT_LT(job->time, handover_time);
}

TEST_F(SourceRenditionTest, SeekPointQueryFindsSavedSegmentsAndSteersNothing) {
  start_hosts(3);
  save_segments(make_segment_range(496, 520));
  for (int edge = 0; edge < 3; ++edge) {
    EXPECT_EQ(find_seek_point(edge, "720p", 980), SegmentIndex(496));
  }
  EXPECT_THAT(list_swarm_hosts(), IsEmpty());
  EXPECT_EQ(find_seek_point(0, "360p", 2001), SegmentIndex(1000));
  advance_time(10s);
  EXPECT_THAT(encoders.begun_segments, IsEmpty());
  EXPECT_THAT(list_swarm_hosts(), IsEmpty());
}

TEST_F(SourceRenditionTest, ViewersWhoSeekNearEachOtherLandOnOneRun) {
  start_hosts(1);
  open_viewing(0, 992, "1080p");
  advance_time(100ms);
  EXPECT_EQ(find_seek_point(0, "1080p", 1005), SegmentIndex(496));
}

}  // namespace

}  // namespace playhead
