// The data that earlier releases have written, converted by hosts that are killed at each disk operation.

#include <ranges>

#include <gmock/gmock.h>

#include "core/base64.hpp"
#include "core/file.hpp"
#include "history_fleets.hpp"
#include "store/source_files.hpp"
#include "support/uniform_film.hpp"

namespace playhead {
namespace {

namespace fs = std::filesystem;

/// The hosts of one archive of tests/system/data, with dead swarms.
class UpgradedDeployment : public HistoryFleets {
 public:
  UpgradedDeployment(const std::string& release, const std::string& kind)
      : HistoryFleets(1), archive_(fs::path(RELEASE_DATA_DIRECTORY) / ("release-" + release) / kind) {
    set_log_level("off");
    before_removal = [](int, const fs::path&) {};
    after_change = [](Host&, const FilmId&) {};
    uses_etcd = kind == "fleet";
    fleet_indexes.resize(uses_etcd ? 3 : 1);
    for (int machine = 0; machine < std::ssize(fleet_indexes); ++machine) {
      fs::copy(get_archived_directory(machine), get_data_directory(machine), fs::copy_options::recursive);
      if (uses_etcd) {
        // The hosts have other addresses than in the archive, so most writes would be those of the segments' repair.
        fs::remove_all(get_data_directory(machine) / "segments");
      }
    }
    fill_etcd();
  }
  ~UpgradedDeployment() { hosts.clear(); }

  /// Runs each host until its disk has done `operation_limit` operations. Returns whether any has reached that limit.
  bool run_until_killed(std::int64_t operation_limit) {
    disk_operation_limit = operation_limit;
    std::size_t kill_count = 0;
    for (int machine = 0; machine < std::ssize(fleet_indexes); ++machine) {
      try {
        start_host(machine);
      } catch (const std::system_error&) {
        ++kill_count;
      }
    }
    const auto is_killed = [](const auto& entry) { return entry.second.disk.remaining_operation_count < 0; };
    for (const TimePoint end = time.now() + conversion_duration; !hosts.empty() && time.now() < end;) {
      time.advance_until([&] { return std::ranges::any_of(hosts, is_killed); }, end - time.now());
      kill_count += std::erase_if(hosts, is_killed);
    }
    hosts.clear();
    return kill_count > 0;
  }

  void start_hosts() {
    disk_operation_limit = INT64_MAX;
    for (int machine = 0; machine < std::ssize(fleet_indexes); ++machine) {
      start_host(machine);
    }
    time.advance(conversion_duration);
  }

  void expect_archived_state() {
    for (auto& [machine, host] : hosts) {
      EXPECT_EQ(host.catalogue.get_films().size(), descriptions.size());
      for (const auto& [name, description] : descriptions.items()) {
        SCOPED_TRACE(name);
        expect_film(host, name, description);
      }
      EXPECT_EQ(host.cluster.get_revocations().count_revocations(), descriptions.contains("dubbed") ? 1 : 0);
    }
    EXPECT_EQ(fleets[0]->etcd.count_keys("films/"), 0);
    if (!uses_etcd) {
      expect_segments();
    }
  }

  /// Returns the bytes of the film's source, of which the archive has whole copies.
  std::string read_source(const std::string& name) const {
    const fs::path path = archive_.parent_path() / name;
    return read_file(fs::path(path).concat(".mkv")) +
           (name == "dubbed" ? read_file(fs::path(path).concat(".ac3")) : "");
  }

  std::string read_stored(Host& host, const FilmId& film) {
    return std::string(time.run_task(host.loop, host.manager.read_stored(film, {0, INT32_MAX}, {})).view());
  }

  Json find_exported_film(const FilmId& film) const {
    std::istringstream lines(read_file(archive_ / "export.jsonl"));
    Json exported;
    while (lines >> exported && exported.at("film") != Json(film)) {
    }
    return exported;
  }

 private:
  static constexpr Duration conversion_duration = 15s;

  fs::path get_archived_directory(int machine) const { return archive_ / fmt::format("host-{}", machine); }

  /// etcd's values had the form of the entries on the disks.
  void fill_etcd() {
    EventLoop& loop = time.add_loop();
    const std::unique_ptr<Etcd> etcd = fleets[0]->etcd.connect_client(loop);
    const StateFiles files(get_system_disk(), get_archived_directory(0));
    for (std::size_t index = 0; index < ShardedMap::shard_count && uses_etcd; ++index) {
      for (const Json& item : files.read_json(ShardedMap::get_shard_name("films", index)).value_or(Json::array())) {
        time.run_task(loop,
                      etcd->write_key({film_topic.get_key(item.at(0).get<std::string>()), dump_json(item.at(1))}));
        time.run_task(loop, etcd->write_key({"epoch", files.read_json("catalogue/cursor")->at("epoch")}));
      }
    }
  }

  void expect_film(Host& host, const std::string& name, const Json& description) {
    const FilmId film = description.at("film_id");
    const std::shared_ptr<const FilmRecord> record = host.catalogue.find_film(film);
    ASSERT_NE(record, nullptr);
    EXPECT_EQ(Json(record->title), description.at("title"));
    EXPECT_EQ(record->state, FilmState::ready);
    EXPECT_EQ(Json(record->profile), description.at("profile"));
    EXPECT_EQ(Json(encode_base64(time.run_task(host.loop, host.catalogue.load_torrent(film)).metainfo.view())),
              find_exported_film(film).at("metainfo_base64"));
    if (name == "unwatched" || name == "dubbed") {
      EXPECT_TRUE(read_stored(host, film) == read_source(name));
    }
  }

  void expect_segments() const {
    const fs::path root = get_archived_directory(0);
    for (const fs::directory_entry& file : fs::recursive_directory_iterator(root / "segments")) {
      const fs::path path = get_data_directory(0) / file.path().lexically_relative(root);
      EXPECT_TRUE(file.is_directory() || (fs::exists(path) && read_file(path) == read_file(file.path()))) << path;
    }
  }

  fs::path archive_;

 public:
  /// By name, what the earlier release has reported of each film.
  const Json descriptions = Json::parse(read_file(archive_ / "films.json"));
};

/// The parameters are the release and the kind of deployment.
using ReleaseDataTest = testing::TestWithParam<std::tuple<std::string, std::string>>;
INSTANTIATE_TEST_SUITE_P(Releases, ReleaseDataTest,
                         testing::Combine(testing::Values("0.1.0", "0.2.0", "0.3.0", "fd916d25"),
                                          testing::Values("single", "fleet")));

TEST_P(ReleaseDataTest, OpensWholeAfterAKillAtAnyDiskOperation) {
  std::int64_t operation_limit = 0;
  for (bool is_killed = true; is_killed && !HasFailure(); ++operation_limit) {
    SCOPED_TRACE(operation_limit);
    UpgradedDeployment deployment(std::get<0>(GetParam()), std::get<1>(GetParam()));
    is_killed = deployment.run_until_killed(operation_limit);
    deployment.start_hosts();
    deployment.expect_archived_state();
  }
  EXPECT_GT(operation_limit, 4);
  fmt::print("{} kills\n", operation_limit - 1);
}

TEST(UnidentifiedCopyTest, ChunksOfSeveralFilesAreServedAlthoughTheirDiskHasLostItsCatalogue) {
  for (const char* release : {"0.3.0", "fd916d25"}) {
    UpgradedDeployment deployment(release, "fleet");
    for (int machine = 0; machine < 3; ++machine) {
      fs::remove_all(deployment.get_data_directory(machine) / "catalogue");
    }

    deployment.start_hosts();

    const FilmId film = deployment.descriptions.at("dubbed").at("film_id");
    EXPECT_TRUE(deployment.read_stored(deployment.hosts.at(0), film) == deployment.read_source("dubbed")) << release;
  }
}

TEST(UnidentifiedCopyTest, ChunksAreNotServedIfAnotherChoiceOfFilesHasTheirSize) {
  const HistoryTorrent& torrent = get_history_torrents().front();
  const FilmId& film = torrent.main_film;
  const std::vector<SourceChoice>& sources = torrent.sources.at(film);
  set_log_level("off");
  HistoryFleets fleets(1);
  fleets.before_removal = [](int, const fs::path&) {};
  fleets.after_change = [](HistoryFleets::Host&, const FilmId&) {};
  fleets.fleet_indexes = {0};
  const SegmentKey key{make_source_track({film}, 0, sources[0].size), SegmentIndex(0)};
  fs::create_directories(fleets.get_data_directory(0));
  presave_segment(fleets.get_data_directory(0), key, make_source_bytes(film, 0, sources[1].appended_file_indexes));
  fleets.start_host(0);
  HistoryFleets::Host& host = fleets.hosts.at(0);
  FilmRecord record{{film, "Title", FilmState::ready, ProfileId("profile")}, UniformFilm(1).media.info};
  record.source = sources[0];

  fleets.time.run_task(host.loop,
                       host.catalogue.add_film(record, {torrent.metainfo, "", 0, sources[0].appended_file_indexes}));
  fleets.time.advance(1min);

  EXPECT_TRUE(fleets.time.run_task(host.loop, host.manager.read_stored(film, {0, INT32_MAX}, {})).empty());
  EXPECT_TRUE(SegmentFiles(fleets.get_data_directory(0)).read_segment(key));
}

}  // namespace
}  // namespace playhead
