#include "swarm/lingering_swarm.hpp"

#include <map>

#include <gtest/gtest.h>

#include "support/virtual_time.hpp"

namespace playhead {
namespace {

struct IdleSource final : FilmSource {
  Task<SourceMetadata> wait_for_metadata(std::stop_token /*stop*/) override { co_return SourceMetadata{}; }
  void set_demands(std::vector<ByteDemand> new_demands, double /*playback_bytes_per_second*/) override {
    demands = std::move(new_demands);
  }
  Task<SourceChunk> read(ByteDemand /*demand*/, bool /*allow_unverified*/, std::stop_token /*stop*/) override {
    co_return SourceChunk{};
  }
  Task<bool> verify(std::vector<ReadChecksum> /*read_checksums*/, Urgency /*urgency*/, TimePoint /*deadline*/,
                    std::stop_token /*stop*/) override {
    co_return false;
  }
  SwarmStatus get_status() const override { return status; }

  std::vector<ByteDemand> demands;
  SwarmStatus status;
};

/// Every film but "empty" has verified bytes.
struct MembershipSwarm final : Swarm {
  std::shared_ptr<FilmSource> open_source(const FilmId& film, const TorrentDescription& /*torrent*/) override {
    std::shared_ptr<IdleSource> source = sources[film].lock();
    if (!source) {
      sources[film] = source = std::make_shared<IdleSource>();
      source->status.verified.insert({0, film == FilmId("empty") ? 0 : 1});
      ++join_count;
    }
    return source;
  }
  std::shared_ptr<FilmSource> find_source(const FilmId& film) override { return sources[film].lock(); }
  std::shared_ptr<FilmSource> open_file(const FilmId& /*film*/, const TorrentDescription& /*torrent*/,
                                        int /*file_index*/) override {
    return nullptr;
  }
  void update_torrent(const FilmId& /*film*/, const TorrentDescription& /*torrent*/) override {}
  void set_fleet_addresses(std::vector<std::string> /*addresses*/) override {}
  void remove_film(const FilmId& film) override { sources.erase(film); }

  std::map<FilmId, std::weak_ptr<IdleSource>> sources;
  int join_count = 0;
};

class LingeringSwarmTest : public testing::Test {
 protected:
  bool is_member(const FilmId& id) { return inner->find_source(id) != nullptr; }
  std::int64_t count_demanded_bytes(const FilmId& id) {
    std::int64_t size = 0;
    for (const ByteDemand& demand : inner->sources[id].lock()->demands) {
      size += demand.range.size();
    }
    return size;
  }

  const FilmId film{"film"};
  std::int64_t fetch_limit_bytes = 1 << 30;
  VirtualTime time;
  MembershipSwarm* inner = new MembershipSwarm();
  std::unique_ptr<Swarm> swarm =
      make_lingering_swarm(time.add_loop(), std::unique_ptr<Swarm>(inner), 60s, [this] { return fetch_limit_bytes; });
};

TEST_F(LingeringSwarmTest, KeepsAnUnusedSourceOnTheFilmsStartUntilTheLingerTime) {
  swarm->open_source(film, {})->set_demands({{{100, 200}}}, 1);

  time.advance(59s);
  ASSERT_TRUE(is_member(film));
  const std::vector<ByteDemand> demands = inner->sources[film].lock()->demands;
  ASSERT_EQ(demands.size(), 1U);
  EXPECT_EQ(demands[0].range.begin, 0);
  EXPECT_EQ(demands[0].urgency, Urgency::speculative);
  EXPECT_EQ(swarm->find_source(film), nullptr);

  time.advance(2s);
  EXPECT_FALSE(is_member(film));
}

TEST_F(LingeringSwarmTest, StaysConnectedWithoutDemandsAtAFetchLimitOfZero) {
  fetch_limit_bytes = 0;

  swarm->open_source(film, {})->set_demands({{{100, 200}}}, 1);

  ASSERT_TRUE(is_member(film));
  EXPECT_TRUE(inner->sources[film].lock()->demands.empty());
}

TEST_F(LingeringSwarmTest, StopsAndResumesFetchingAsTheFetchLimitChanges) {
  swarm->open_source(film, {});

  for (const std::int64_t limit_bytes : {0, 1 << 30}) {
    fetch_limit_bytes = limit_bytes;
    time.advance(2s);

    ASSERT_TRUE(is_member(film));
    EXPECT_EQ(count_demanded_bytes(film), limit_bytes == 0 ? 0 : 32 << 20);
  }
}

TEST_F(LingeringSwarmTest, DividesTheFetchLimitAmongTheSources) {
  fetch_limit_bytes = 4'000'000;

  for (const char* name : {"1", "2", "3", "4"}) {
    swarm->open_source(FilmId(name), {});

    EXPECT_EQ(count_demanded_bytes(FilmId(name)), 1'000'000);
  }
}

TEST_F(LingeringSwarmTest, DoesNotReplaceTheDemandsOfAReopenedSource) {
  swarm->open_source(film, {});
  const auto source = swarm->open_source(film, {});
  source->set_demands({{{100, 200}}}, 1);

  fetch_limit_bytes = 0;
  time.advance(2s);

  EXPECT_EQ(count_demanded_bytes(film), 100);
}

TEST_F(LingeringSwarmTest, ReopensALingeringSourceAndCountsFromItsLastUse) {
  swarm->open_source(film, {});
  time.advance(50s);
  auto source = swarm->open_source(film, {});
  time.advance(100s);
  source.reset();
  time.advance(50s);

  EXPECT_TRUE(is_member(film));
  EXPECT_EQ(inner->join_count, 1);
}

TEST_F(LingeringSwarmTest, KeepsOnlyTheLatestSourcesThatHaveBytes) {
  for (const char* name : {"1", "2", "3", "4", "5", "empty"}) {
    swarm->open_source(FilmId(name), {});
  }

  EXPECT_FALSE(is_member(FilmId("1")));
  EXPECT_TRUE(is_member(FilmId("2")));
  EXPECT_FALSE(is_member(FilmId("empty")));
}

TEST_F(LingeringSwarmTest, DropsTheSourceOfARemovedFilm) {
  for (const bool is_in_use : {false, true}) {
    auto handle = swarm->open_source(film, {});
    const std::weak_ptr<IdleSource> source = inner->sources[film];
    handle = is_in_use ? handle : nullptr;

    swarm->remove_film(film);
    handle.reset();

    EXPECT_TRUE(source.expired());
  }
}

}  // namespace
}  // namespace playhead
