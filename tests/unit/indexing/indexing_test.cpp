#include "cli/roles/production.hpp"
#include "fleet/cluster.hpp"
#include "indexing/index_builder.hpp"
#include "indexing/move_indexer.hpp"
#include "media/container/index/indexer.hpp"
#include "support/memory_source_reader.hpp"
#include "support/production_fakes.hpp"
#include "support/real_film.hpp"
#include "support/real_time_test.hpp"

namespace playhead {
namespace {

const HostId local_host("local");
const HostId other_host("other");

/// Two hosts, of which the test chooses the one that ranks first.
struct TwoHosts final : Membership {
  explicit TwoHosts(const ProfileId& profile)
      : hosts{{local_host, {local_host, "", profile}}, {other_host, {other_host, "", profile}}} {}

  void set_owner(const HostId& host) {
    owner = host;
    on_change.notify();
  }

  const std::map<HostId, HostInfo>& get_hosts() const override { return hosts; }
  bool is_stopped(const HostId& /*host*/) const override { return false; }
  const HostSummary& get_summary() const override {
    summary = {};
    for (const auto& [id, host] : hosts) {
      summary.add_host(host);
    }
    return summary;
  }
  std::vector<HostId> rank_hosts(std::string_view /*key*/, std::size_t /*count*/) const override { return {owner}; }
  std::vector<HostId> rank_eligible_hosts(std::string_view /*key*/, std::size_t /*count*/,
                                          const HostPredicate& is_eligible) const override {
    return is_eligible(hosts.at(owner)) ? std::vector{owner} : std::vector<HostId>();
  }
  const HostInfo& get_local_host() const override { return hosts.at(local_host); }
  std::vector<HostId> spread_hosts(std::string_view /*key*/, std::vector<HostId> ids) const override { return ids; }
  std::vector<HostId> sort_by_proximity(std::vector<HostId> ids) const override { return ids; }
  const std::set<std::string>& get_silent_sites() const override { throw std::logic_error("unexpected call"); }
  const std::set<HostId>& get_lost_hosts() const override { throw std::logic_error("unexpected call"); }
  void forget_lost_host(const HostId& /*host*/) override {}
  bool is_reachable(const HostId& /*host*/) const override { return true; }
  Subscription monitor_host(const HostId& /*host*/) override { return {}; }
  void report_failure(const HostId& /*host*/) override {}
  std::optional<TimePoint> get_minority_start_time() const override { return std::nullopt; }
  Subscription subscribe(std::function<void()> callback) override { return on_change.subscribe(std::move(callback)); }

  std::map<HostId, HostInfo> hosts;
  mutable HostSummary summary;
  HostId owner = local_host;
  CallbackList<> on_change;
};

struct IndexingTest : RealTimeTest {
  IndexingTest() { run_until_complete(loop, cluster.start()); }
  ~IndexingTest() override { loop.shut_down(); }

  void start_production() {
    options.prestart_workers = false;
    production.emplace(loop, *rpc, membership, catalogue, segments, swarm, directory.get_path(), options);
  }

  FakeFilmSource& add_film(const FilmId& id, const std::string& source_content, const std::string& magnet = "") {
    swarm.sources[id] = std::make_shared<FakeFilmSource>(loop, source_content, metainfo);
    run_until_complete(
        loop, catalogue.add_film({{.id = id, .profile = profile}}, {magnet.empty() ? metainfo : Bytes(), magnet}));
    return *swarm.sources[id];
  }

  FilmRecord wait_until_indexed() {
    wait_until([this] { return catalogue.find_film(film)->state != FilmState::indexing; });
    return *catalogue.find_film(film);
  }

  bool is_source_open() const { return swarm.sources.at(film).use_count() > 1; }

  void expect_reference_index_saved() {
    ASSERT_EQ(wait_until_indexed().state, FilmState::ready);
    MemorySourceReader reader(content);
    EXPECT_TRUE(segments.saved.at(make_media_index_key(film, profile)) ==
                serialize_media_index(build_media_index(reader)));
  }

  const FilmId film{"0f"};
  const std::string content = generate_real_film();
  const ByteRange whole_file{0, std::ssize(content)};
  const Bytes metainfo{"d4:infod6:lengthi9e4:name9:Title.mkv12:piece lengthi16384e6:pieces20:01234567890123456789ee"};
  const ProfileId profile = query_encoder_profile(options);
  std::unique_ptr<Rpc> rpc = network.add_host(loop, local_host);
  TwoHosts membership{profile};
  Storage storage{loop, directory.get_path(), {}};
  Cluster cluster{loop, *rpc, storage, membership.hosts[local_host], directory.get_path(), {}};
  Catalogue& catalogue = cluster.get_catalogue();
  FakeSegments segments;
  FakeSwarm swarm;
  std::optional<Production> production;
};

TEST_F(IndexingTest, IndexesAFilmThatWasAddedBeforeTheStartAndThenLeavesItsSwarm) {
  add_film(film, content).verify_range(whole_file);
  start_production();

  expect_reference_index_saved();
  EXPECT_THAT(segments.publication_order, testing::ElementsAre("360p", "audio-0", "audio-0-source", "source", "index"));
  wait_until([this] { return !is_source_open(); });
  EXPECT_THAT(list_children(), testing::IsEmpty());
}

TEST_F(IndexingTest, IndexOnASlowReplicaIsNotRebuilt) {
  start_production();
  const Bytes index = serialize_media_index([this] {
    MemorySourceReader reader(content);
    return build_media_index(reader);
  }());
  segments.saved[make_media_index_key(film, profile)] = index;
  segments.has_slow_replica = true;

  // A rebuild would fail, because the catalogue lacks the film.
  EXPECT_TRUE(serialize_media_index(
                  *run_until_complete(loop, production->get_indexes().load_media_index(film, profile, {}))) == index);
}

TEST_F(IndexingTest, IndexesAFilmAfterItsTaskHasThrown) {
  failing_task = "owner.index_film";
  start_production();
  add_film(film, content).verify_range(whole_file);

  expect_reference_index_saved();
  EXPECT_EQ(failing_task, "");
}

TEST_F(IndexingTest, IndexingForAMoveOutlastsItsReadTimeoutWhileBytesArrive) {
  FakeFilmSource& source = add_film(film, content);
  source.download_bytes_per_second = 200'000;
  MemorySourceReader reader(content);
  FilmRecord record = *catalogue.find_film(film);
  record.state = FilmState::ready;
  record.profile = ProfileId("earlier");
  record.info = build_media_index(reader).info;
  run_until_complete(loop, catalogue.update_film(record, std::nullopt));
  start_production();
  const Subscription arrival = loop.schedule(loop.now() + 33s, [&] { source.verify_range(whole_file); });

  const auto target = run_until_complete(loop, poll_move_target(*rpc, membership, {record}, profile, 55s, {}));

  EXPECT_EQ(target.value_or(record).profile, profile);
}

TEST_F(IndexingTest, StoresTheMetainfoAndTitleOfAMagnetLink) {
  start_production();
  add_film(film, content, "magnet:?xt=urn:btih:" + std::string(40, 'a')).verify_range(whole_file);

  EXPECT_EQ(wait_until_indexed().title, "Title");
  EXPECT_EQ(run_until_complete(loop, catalogue.load_torrent(film)).metainfo, metainfo);
}

TEST_F(IndexingTest, AFileThatIsNoFilmFailsWithTheCause) {
  start_production();
  add_film(film, std::string(content.size(), 'x')).verify_range(whole_file);

  EXPECT_EQ(wait_until_indexed().failure.at("error"), "unsupported_media");
  EXPECT_THAT([this] { run_until_complete(loop, production->get_indexes().load_media_index(film, profile, {})); },
              throws_error(ErrorCode::unsupported_media));
}

TEST_F(IndexingTest, CorruptBytesNeitherFailTheFilmNorReachItsIndex) {
  start_production();
  for (const ByteRange corrupt_range : {whole_file, ByteRange{2000, 2001}}) {
    FakeFilmSource& source = add_film(film, content);
    source.corrupt_range(corrupt_range);
    source.receive_range(whole_file);
    wait_until([&] { return !source.demands.empty() && source.demands.back().range.empty(); });
    EXPECT_EQ(catalogue.find_film(film)->state, FilmState::indexing);

    source.verify_range(whole_file);
    expect_reference_index_saved();
    run_until_complete(loop, catalogue.remove_film(film));
  }
}

TEST_F(IndexingTest, StartsAgainAfterACorruptReadWithoutWaitingForLaterBytes) {
  start_production();
  FakeFilmSource& source = add_film(film, content);
  const auto count_first_reads = [&source] {
    return std::ranges::count_if(source.demands, [](const ByteDemand& demand) { return demand.range.contains(0); });
  };
  const ByteRange first_bytes{0, 3000};
  source.corrupt_range({2000, 2001});
  source.receive_range(first_bytes);
  wait_until([&] { return source.demands.size() > 1; });
  ASSERT_EQ(count_first_reads(), 1);

  source.verify_range(first_bytes);

  wait_until([&] { return count_first_reads() == 2; });
  source.verify_range(whole_file);
  expect_reference_index_saved();
}

TEST_F(IndexingTest, KeepsItsSourceHoweverLongAPieceTakes) {
  clock_offset = -5min;
  start_production();
  FakeFilmSource& source = add_film(film, content);
  source.receive_range(whole_file);
  wait_until([&] { return !source.demands.empty() && source.demands.back().range.empty() && list_children().empty(); });

  for (int minute = 1; minute <= 5; ++minute) {
    clock_offset = (minute - 5) * 1min;
    run_for(20ms);
    ASSERT_TRUE(is_source_open());
  }

  source.verify_range(whole_file);
  expect_reference_index_saved();
  EXPECT_EQ(std::ranges::count_if(source.demands, [](const ByteDemand& demand) { return demand.range.contains(0); }),
            1);
}

TEST_F(IndexingTest, StalledSwarmsDoNotBlockOtherFilmsAndResumeLater) {
  start_production();
  for (int number = 0; number <= IndexBuilder::maximum_process_count; ++number) {
    add_film(FilmId(std::to_string(number)), content).verify_range({0, 100});
  }
  wait_until([] { return !list_children().empty(); });
  add_film(film, content).verify_range(whole_file);
  EXPECT_LE(list_children().size(), IndexBuilder::maximum_process_count);
  expect_reference_index_saved();

  swarm.sources[FilmId("0")]->verify_range(whole_file);
  EXPECT_NO_THROW(wait_until([this] { return catalogue.find_film(FilmId("0"))->state == FilmState::ready; }));
}

TEST_F(IndexingTest, FollowsTheOwnershipOfTheFilm) {
  start_production();
  FakeFilmSource& source = add_film(film, content);
  wait_until([this] { return is_source_open(); });
  membership.set_owner(other_host);
  wait_until([this] { return !is_source_open(); });
  source.verify_range(whole_file);

  membership.set_owner(local_host);
  expect_reference_index_saved();
}

TEST_F(IndexingTest, MakesLostObjectsAgain) {
  start_production();
  add_film(film, content).verify_range(whole_file);
  wait_until_indexed();
  wait_until([this] { return !is_source_open(); });
  const auto originals = std::exchange(segments.saved, {});
  FilmIndexes& indexes = production->get_indexes();
  const TrackKey track{film, profile, RenditionId("360p")};

  EXPECT_EQ(run_until_complete(loop, indexes.load_init_segment(track, {})), originals.at({track, init_segment_index}));
  EXPECT_TRUE(segments.saved == originals);
  EXPECT_EQ(run_until_complete(loop, indexes.load_media_index(film, profile, {}))->segments.size(), 6);
  EXPECT_THAT([&] { run_until_complete(loop, indexes.load_init_segment({film, profile, RenditionId("9p")}, {})); },
              throws_error(ErrorCode::not_found));
}

}  // namespace
}  // namespace playhead
