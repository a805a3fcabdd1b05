#include "indexing/source_prefetcher.hpp"

#include <gmock/gmock.h>

#include "cluster/cluster.hpp"
#include "support/production_fakes.hpp"
#include "support/temporary_directory.hpp"
#include "support/uniform_film.hpp"
#include "support/virtual_network.hpp"
#include "support/virtual_time.hpp"

namespace playhead {
namespace {

struct SourcePrefetcherTest : testing::Test {
  SourcePrefetcherTest() {
    indexes.media = std::make_shared<MediaIndex>(film.media);
    time.run_task(loop, cluster.start());
  }
  ~SourcePrefetcherTest() override { loop.shut_down(); }

  FakeFilmSource& add_ready_film(const FilmId& id) {
    swarm.sources[id] = std::make_shared<FakeFilmSource>(loop, film.content);
    time.run_task(loop, cluster.get_catalogue().add_film(
                            {.id = id, .state = FilmState::ready, .profile = host.profile, .info = film.media.info},
                            {Bytes(), "magnet:?xt=urn:btih:" + std::string(40, id.value.front())}));
    return *swarm.sources[id];
  }

  bool is_open(const FilmId& id) const { return swarm.sources.at(id).use_count() > 1; }

  const UniformFilm film;
  const FilmId first_film{"a"};
  const FilmId second_film{"b"};
  const HostInfo host{HostId("local"), "", ProfileId("profile")};
  const TemporaryDirectory directory;
  VirtualTime time;
  EventLoop& loop = time.add_loop();
  VirtualNetwork network;
  std::unique_ptr<Rpc> rpc = network.add_host(loop, host.id);
  Storage storage{loop, directory.get_path(), {}};
  Cluster cluster{loop, *rpc, storage, host, directory.get_path(), {}};
  FakeSwarm swarm;
  FakeSegments segments;
  FakeIndexes indexes;
  SpareQuota quota;
  ReplicatingSwarm replicating_swarm{loop, swarm, segments, quota, {}};
  SourcePrefetcher prefetcher{loop,     host.id, cluster.get_membership(), cluster.get_catalogue(),
                              segments, indexes, replicating_swarm,        {}};
};

TEST_F(SourcePrefetcherTest, ContinuesAfterItsTaskHasThrown) {
  time.inject_task_failure("source.prefetch_films");
  FakeFilmSource& source = add_ready_film(first_film);
  source.verify_range(source.get_whole_range());
  time.advance(5min);

  EXPECT_FALSE(time.has_pending_task_failures());
  ASSERT_THAT(segments.saved, testing::SizeIs(1));
  EXPECT_TRUE(segments.saved.begin()->second.view() == film.content);
  EXPECT_FALSE(is_open(first_film));
}

TEST_F(SourcePrefetcherTest, JoinsNoSwarmWithoutSpareSpaceAndThenOneAtATime) {
  quota.is_spare = false;
  add_ready_film(first_film);
  time.advance(1s);
  add_ready_film(second_film);
  time.advance(1min);
  EXPECT_FALSE(is_open(first_film) || is_open(second_film));

  quota.is_spare = true;
  time.advance(30s);
  EXPECT_FALSE(is_open(first_film));
  EXPECT_TRUE(is_open(second_film));

  time.advance(1min);
  EXPECT_TRUE(is_open(first_film));
  EXPECT_FALSE(is_open(second_film));
}

}  // namespace
}  // namespace playhead
