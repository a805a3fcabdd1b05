#include "coordination_test.hpp"
#include "core/metrics.hpp"
#include "store/segment_store.hpp"

namespace playhead {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Lt;
using testing::SizeIs;

using PreparationTest = CoordinationTest;

TEST_F(PreparationTest, PreparationUsesSpareCapacityOnlyAndExpires) {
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

TEST_F(PreparationTest, PreparationCountsWhatIsStoredAndFailsIfTheFilmDoesNotFit) {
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

TEST_F(PreparationTest, SegmentsThatAreLostWithoutAnEvictionAreMadeAgain) {
  start_hosts(1);
  OwnerClient& client = get_host(0).coordination.get_owner_client();
  const SegmentKey key{{FilmId("film"), ProfileId("profile"), RenditionId("360p")}, SegmentIndex(3)};
  for (int poll = 1; poll <= 70; ++poll) {
    cluster.run_task(0, client.prepare_film(FilmId("film"), {RenditionId("360p")}));
    advance_time(1s);
    if (poll == 15 || poll == 45) {
      cluster.run_task(0,
                       cluster.get_host(0).storage.get_segment_store().remove_surplus_copy(key, [] { return true; }));
    }
  }
  EXPECT_EQ(encoders.encode_counts[key], 3);
}

TEST_F(PreparationTest, PreparationsOnDeadSwarmsDoNotBlockAnother) {
  start_hosts(1, {"dead-1", "dead-2", "film"});
  Catalogue& catalogue = cluster.get_host(0).catalogue;
  for (const auto& [film, record] : Catalogue::Films(catalogue.get_films())) {
    is_swarm_dead[film] = film.value != "film";
    FilmRecord prepared = *catalogue.find_film(film);
    prepared.preparation = {{RenditionId("360p")}};
    cluster.run_task(0, catalogue.update_film(prepared, {}));
  }
  advance_time(30s);
  EXPECT_THAT(list_swarm_hosts(), IsEmpty());
  advance_time(90s);
  EXPECT_THAT(encoders.encode_counts, SizeIs(testing::Gt(10)));
}

class LadderPreparationTest : public CoordinationTest {
 protected:
  LadderPreparationTest() { segment_count = 200; }

  void expect_complete_preparation() {
    OwnerClient& client = get_host(0).coordination.get_owner_client();
    Json progress;
    for (int poll = 0; poll < 400 && progress["saved_count"] != 4 * segment_count; ++poll, advance_time(2s)) {
      progress = cluster.run_task(0, client.prepare_film(FilmId("film"), {}));
    }
    EXPECT_EQ(progress["saved_count"], 4 * segment_count);
  }
};

TEST_F(LadderPreparationTest, OneJobMakesEveryRenditionOfASegment) {
  start_hosts(3);
  expect_complete_preparation();
  EXPECT_EQ(encoders.begun_segments.size(), segment_count);
  EXPECT_THAT(encoders.list_starts(), SizeIs(3));
}

TEST_F(LadderPreparationTest, SavedSegmentsOfOneRenditionLeaveNoGapInTheOthers) {
  start_hosts(1);
  save_segments(make_segment_range(10, 30), {"1080p", "audio-0"});
  save_segments(make_segment_range(20, 40), {"720p", "audio-0"});
  expect_complete_preparation();
  EXPECT_EQ(encoders.begun_segments.size(), segment_count);
}

TEST_F(LadderPreparationTest, FailureOfASharedJobMarksNoSegmentAsDamaged) {
  segment_count = 10;
  encoders.maximum_transcode_count = 1;
  start_hosts(1);
  expect_complete_preparation();
}

class ManyPreparationsTest : public CoordinationTest {
 protected:
  /// Prepares "film", and 34 films with dead swarms whose ids precede it.
  void prepare_films(bool is_film_kept) {
    std::vector<std::string> films{"film"};
    for (int index = 0; index < 34; ++index) {
      films.push_back(fmt::format("dead-{}", index));
    }
    segment_count = 4;
    start_hosts(1, films);
    Catalogue& catalogue = cluster.get_host(0).catalogue;
    for (const auto& [film, record] : Catalogue::Films(catalogue.get_films())) {
      is_swarm_dead[film] = film.value != "film";
      FilmRecord prepared = *catalogue.find_film(film);
      prepared.preparation = {{RenditionId("360p")}};
      prepared.was_kept = is_film_kept && film.value == "film";
      cluster.run_task(0, catalogue.update_film(prepared, {}));
    }
  }
};

TEST_F(ManyPreparationsTest, KeptFilmPrecedesThoseThatNeedASwarm) {
  prepare_films(true);
  advance_time(10s);
  EXPECT_THAT(encoders.encode_counts, SizeIs(4));
}

TEST_F(ManyPreparationsTest, StalledPreparationsBlockNoneForEverAndAreAllCounted) {
  prepare_films(false);
  advance_time(19min);
  EXPECT_THAT(encoders.encode_counts, SizeIs(4));
  EXPECT_EQ(
      get_gauge("playhead_stalled_preparations", "Preparations on this host that have saved no segment for a minute.")
          .Value(),
      34);
  is_swarm_dead[FilmId("dead-0")] = is_swarm_dead[FilmId("dead-9")] = false;
  advance_time(3min);
  EXPECT_THAT(encoders.encode_counts, SizeIs(12));
}

class DamagedPreparationTest : public CoordinationTest, public testing::WithParamInterface<const char*> {};

TEST_P(DamagedPreparationTest, FailsOnceOnlyDamagedSegmentsAreMissing) {
  segment_count = 40;
  has_source_rendition = true;
  start_hosts(1);
  const SegmentKey damaged{{FilmId("film"), ProfileId("profile"), RenditionId(GetParam())}, SegmentIndex(3)};
  encoders.failures[damaged] = ErrorCode::source_damaged;
  OwnerClient& client = get_host(0).coordination.get_owner_client();
  const auto prepare_film = [&] {
    for (int poll = 0; poll < 120; ++poll) {
      EXPECT_LT(cluster.run_task(0, client.prepare_film(FilmId("film"), {source_rendition, RenditionId("1080p")}))
                    .at("saved_count"),
                80);
      advance_time(1s);
    }
  };
  EXPECT_THAT(prepare_film, throws_error(ErrorCode::source_damaged));
  EXPECT_EQ(encoders.encode_counts.size(), 40);
}

INSTANTIATE_TEST_SUITE_P(Tracks, DamagedPreparationTest, testing::Values("source", "audio-0"));

TEST_F(PreparationTest, PreparationOfTheSourceRenditionFailsOnAFullDisk) {
  has_source_rendition = true;
  start_hosts(1);
  encoders.failures[{{FilmId("film"), ProfileId("profile"), source_rendition}, SegmentIndex(0)}] = ErrorCode::disk_full;
  OwnerClient& client = get_host(0).coordination.get_owner_client();
  const auto prepare_film = [&] {
    return cluster.run_task(0, client.prepare_film(FilmId("film"), {source_rendition}));
  };
  // The viewer keeps the film's owner, and its record of the failure, alive.
  open_viewing(0, 1000);
  prepare_film();
  advance_time(3s);
  EXPECT_THAT(prepare_film, throws_error(ErrorCode::disk_full));
  encoders.failures.clear();
  advance_time(10s);
  prepare_film();
  advance_time(10s);
  EXPECT_GT(prepare_film().at("saved_count"), 0);
}

TEST_F(PreparationTest, PreparationInAFleetFailsOnlyIfTheDisksStayFull) {
  has_source_rendition = true;
  start_hosts(3);
  OwnerClient& client = get_host(0).coordination.get_owner_client();
  for (const RenditionId& rendition : {RenditionId("360p"), source_rendition}) {
    const auto prepare_film = [&](int duration_s) {
      for (int second = 0; second < duration_s; ++second, advance_time(1s)) {
        cluster.run_task(0, client.prepare_film(FilmId("film"), {rendition}));
      }
    };
    for (SegmentIndex index(0); index < SegmentIndex(3600); ++index) {
      encoders.failures[{{FilmId("film"), ProfileId("profile"), rendition}, index}] = ErrorCode::disk_full;
    }
    EXPECT_NO_THROW(prepare_film(8)) << rendition.value;
    EXPECT_THAT([&] { prepare_film(12); }, throws_error(ErrorCode::disk_full)) << rendition.value;
    advance_time(10s);
  }
}

}  // namespace
}  // namespace playhead
