#include "sim/workload/workload.hpp"

#include "core/file.hpp"
#include "support/error_matchers.hpp"
#include "support/temporary_directory.hpp"

namespace playhead::sim {
namespace {

const Json valid_document = Json::parse(R"({
  "name": "example", "seed": 7, "duration_s": 60, "hosts": {"count": 3},
  "films": [
    {"id": "a", "seed": 1, "swarm": {"peer_count": 50, "throughput_ratio": 2}},
    {"id": "b", "seed": 2, "duration_s": 600, "container": "mp4-tail", "keyframe_interval_s": [1, 10],
     "torrent": {"version": "hybrid", "piece_bytes": 262144}, "swarm": {"peer_count": 5, "throughput_ratio": 4},
     "presaved": [{"rendition": "720p", "from_s": 10, "to_s": 80}]}],
  "viewers": [{"id": "v", "film": "b", "entry_host": 2, "actions": [
    {"at_s": 1, "type": "open", "position_s": 5, "rendition": "480p"},
    {"at_s": 2, "type": "skip", "offset_s": -10},
    {"at_s": 2, "type": "probe", "renditions": ["360p"], "depth": "init"}]}],
  "faults": [
    {"at_s": 9, "type": "kill_host", "host": "busiest", "restart_after_s": 5, "disk": "old"},
    {"at_s": 3, "type": "partition", "hosts": [0, 2], "for_s": 4},
    {"at_s": 9, "type": "swarm_exodus", "film": "b", "fraction": 0.5}]})");

auto throws_for_path(const std::string& path) {
  return testing::ThrowsMessage<Error>(testing::StartsWith(path + ": "));
}

TEST(Workload, AppliesTheDefaultsOfTheFormat) {
  const Workload workload = parse_workload(valid_document);
  EXPECT_EQ(workload.hosts.encoder_budget, 3);
  EXPECT_EQ(workload.hosts.store_quota_bytes, std::nullopt);
  EXPECT_EQ(workload.films[0].content.size_bytes, 3'000'000'000);
  EXPECT_EQ(workload.films[0].torrent.piece_bytes, 1048576);
  EXPECT_EQ(workload.films[0].swarm.rtt_ms.maximum, 150);
  EXPECT_EQ(workload.viewers[0].buffer_s, 30);
}

TEST(Workload, ReadsFilmsAndActions) {
  const Workload workload = parse_workload(valid_document);
  const ViewerSpec& viewer = workload.viewers.at(0);
  const FilmSpec& film = workload.films.at(viewer.film_index);
  EXPECT_EQ(film.content.container, Container::mp4_tail);
  EXPECT_EQ(film.torrent.version, TorrentVersion::hybrid);
  EXPECT_EQ(film.presaved.at(0).to_s, 80);
  EXPECT_EQ(viewer.entry_host, 2);
  EXPECT_EQ(viewer.actions.at(0).rendition.value, "480p");
  EXPECT_EQ(viewer.actions.at(1).offset_s, -10);
  EXPECT_EQ(viewer.actions.at(2).depth, ProbeDepth::init);
}

TEST(Workload, AllowsTheSourceRenditionWhereTheFilmHasIt) {
  Json document = valid_document;
  document["films"][1]["has_source_rendition"] = true;
  document["viewers"][0]["actions"][0].update({{"rendition", "source"}, {"tolerance_s", 15}});
  const Action open = parse_workload(document).viewers.at(0).actions.at(0);
  EXPECT_EQ(open.rendition.value, "source");
  EXPECT_EQ(open.tolerance_s, 15);
}

TEST(Workload, SortsFaultsByTimeAndKeepsTheOrderOfTies) {
  const std::vector<Fault> faults = parse_workload(valid_document).faults;
  EXPECT_EQ(faults.at(0).hosts, (std::vector{0, 2}));
  EXPECT_EQ(faults.at(1).host, std::nullopt);
  EXPECT_EQ(faults.at(1).disk, DiskState::old);
  EXPECT_EQ(faults.at(2).type, FaultType::swarm_exodus);
}

TEST(Workload, AFaultOfASiteOrOfSeveralHostsBecomesOneForEachHost) {
  Json document = valid_document;
  document["hosts"] = {{"count", 5}, {"site_count", 2}};
  document["faults"] = Json::parse(R"([{"at_s": 1, "type": "stop_site", "site": 1, "for_s": 5},
                                       {"at_s": 2, "type": "restart_hosts", "hosts": [4, 0], "interval_s": 3},
                                       {"at_s": 3, "type": "slow_host", "host": 2, "cause": "disk"}])");
  std::vector<std::tuple<double, std::string_view, int>> faults;
  for (const Fault& fault : parse_workload(document).faults) {
    faults.emplace_back(fault.at_s, get_name(fault.type), fault.host.value());
  }
  const decltype(faults) expected{
      {1, "stop_site", 1}, {1, "stop_site", 3}, {2, "restart_hosts", 4}, {3, "slow_host", 2}, {5, "restart_hosts", 0}};
  EXPECT_EQ(faults, expected);
  document["faults"][0]["site"] = 2;
  EXPECT_THAT([&] { parse_workload(document); }, throws_for_path("$.faults[0].site"));
}

TEST(Workload, NamesThePathOfAnUnknownKeyOrAnInvalidValue) {
  const std::vector<std::tuple<std::string, Json, std::string>> cases{
      {"/sead", 1, "$.sead"},
      {"/warmup_s", 61, "$.warmup_s"},
      {"/hosts", 3, "$.hosts"},
      {"/hosts/count", 1.5, "$.hosts.count"},
      {"/hosts/site_count", 4, "$.hosts.site_count"},
      {"/viewers/0/player", "vlc", "$.viewers[0].player"},
      {"/films/1/id", "a", "$.films[1].id"},
      {"/films/0/seed", "1", "$.films[0].seed"},
      {"/films/0/container", "avi", "$.films[0].container"},
      {"/films/0/swarm/peers", 1, "$.films[0].swarm.peers"},
      {"/films/0/swarm/corrupt_fraction", 1.1, "$.films[0].swarm.corrupt_fraction"},
      {"/films/1/keyframe_interval_s/0", 11, "$.films[1].keyframe_interval_s"},
      {"/films/1/torrent/piece_bytes", 100000, "$.films[1].torrent.piece_bytes"},
      {"/films/1/presaved/0/to_s", 9, "$.films[1].presaved[0].to_s"},
      {"/viewers/0/film", "c", "$.viewers[0].film"},
      {"/viewers/0/actions/0/position_s", 601, "$.viewers[0].actions[0].position_s"},
      {"/viewers/0/actions/1/at_s", 0.5, "$.viewers[0].actions[1].at_s"},
      {"/viewers/0/actions/1/position_s", 1, "$.viewers[0].actions[1].position_s"},
      {"/viewers/0/actions/2/renditions/0", "4k", "$.viewers[0].actions[2].renditions[0]"},
      {"/viewers/0/actions/0/rendition", "source", "$.viewers[0].actions[0].rendition"},
      {"/viewers/0/actions/2/tolerance_s", 1, "$.viewers[0].actions[2].tolerance_s"},
      {"/films/0/swarm/upload_slots", 0, "$.films[0].swarm.upload_slots"},
      {"/has_presaved_source", 1, "$.has_presaved_source"},
      {"/faults/1/hosts/1", 3, "$.faults[1].hosts[1]"},
  };
  for (const auto& [pointer, value, expected_path] : cases) {
    Json document = valid_document;
    document[Json::json_pointer(pointer)] = value;
    EXPECT_THAT([&] { parse_workload(document); }, throws_for_path(expected_path));
  }
}

TEST(Workload, NamesThePathOfAMissingKey) {
  Json document = valid_document;
  document["faults"][1].erase("for_s");
  EXPECT_THAT([&] { parse_workload(document); }, throws_for_path("$.faults[1].for_s"));
}

TEST(Workload, LoadsAFileWithAByteOrderMarkAndRejectsMalformedJson) {
  const TemporaryDirectory directory;
  const auto path = directory.get_path() / "workload.json";
  write_file(path, "\xef\xbb\xbf" + valid_document.dump() + "\r\n");
  EXPECT_EQ(load_workload(path).name, "example");
  write_file(path, "{");
  EXPECT_THAT([&] { load_workload(path); }, throws_error(ErrorCode::bad_request));
}

}  // namespace
}  // namespace playhead::sim
