#include "migration/data_directory.hpp"

#include "catalogue/catalogue_replica.hpp"
#include "catalogue/replicated_revocations.hpp"
#include "catalogue/torrent_store.hpp"
#include "migration/legacy_entry.hpp"
#include "store/source_files.hpp"
#include "swarm/torrent_contents.hpp"

namespace playhead {
namespace {

constexpr auto legacy_cursor_name = "catalogue/cursor";
constexpr auto legacy_retirements_name = "retired-hosts";

/// Rewrites each shard of `map_name` that an earlier release has written: a JSON array. Returns the number of items.
/// `convert_item` returns the key and the value of one.
std::size_t convert_shards(const StateFiles& files, std::string_view map_name,
                           const std::function<std::pair<std::string, Json>(const Json&)>& convert_item) {
  std::size_t item_count = 0;
  for (std::size_t shard_index = 0; shard_index < ShardedMap::shard_count; ++shard_index) {
    const std::string name = ShardedMap::get_shard_name(map_name, shard_index);
    if (const std::optional<Bytes> content = files.read_file(name); content && content->view().starts_with('[')) {
      ShardedMap::Shard shard;
      for (const Json& item : Json::parse(content->view())) {
        const auto [key, value] = convert_item(item);
        shard[key].value = SharedText(dump_json(value));
      }
      files.write_file(name, ShardedMap::encode_shard(shard));
      item_count += shard.size();
    }
  }
  return item_count;
}

/// Returns the files of a film that has several, or nullopt. Release 0.3.0 names them only in the film's torrent.
std::optional<SourceChoice> find_joined_source(const StateFiles& files, const Json& legacy_entry) {
  if (legacy_entry.at("record").is_null()) {
    return std::nullopt;
  }
  std::optional<SourceChoice> source = legacy_entry.at("record").get<FilmRecord>().source;
  if (const auto stored =
          source ? std::nullopt : files.read_file("torrents/" + legacy_entry.at("torrent_digest").get<std::string>())) {
    if (const TorrentDescription torrent = EncodedTorrent(*stored).decode(); !torrent.appended_file_indexes.empty()) {
      source = {torrent.file_index, torrent.appended_file_indexes, inspect_torrent(torrent).source_size};
    }
  }
  return source && !source->appended_file_indexes.empty() ? source : std::nullopt;
}

/// Gives the chunks of `film` the id of `source` in one durable rename, if they include a file of its name and size.
/// `source` must be from this disk's own catalogue: the names of the chunks do not show which files are appended. A
/// copy that stays unidentified is kept, and CopyHolder identifies it if its size fits only one choice of files.
void identify_source_chunks(const SourceFiles& files, const FilmId& film, const SourceChoice& source) {
  const TrackKey track = make_source_track({film}, source.file_index, source.size);
  if (std::filesystem::exists(files.get_path({film}) / track.rendition.value) &&
      files.identify_copy({film, make_source_id(film, source.file_index, source.appended_file_indexes)})) {
    log_debug("source_chunks_converted", {{"film", film}});
  }
}

void convert_film_shards(Disk& disk, const std::filesystem::path& data_directory) {
  const StateFiles files(disk, data_directory);
  // The epoch of the etcd that the disk has followed becomes that fleet's id; see LegacyCatalogue::fetch_fleet_id().
  const std::string epoch = files.read_json(legacy_cursor_name).value_or(Json::object()).value("epoch", "");
  const std::string single_host_id = generate_single_host_fleet_id();
  const std::size_t entry_count = convert_shards(files, film_map_name, [&](const Json& item) {
    if (const std::optional<SourceChoice> source = find_joined_source(files, item.at(1))) {
      identify_source_chunks(SourceFiles(data_directory, disk), item.at(0), *source);
    }
    const bool is_local = epoch.empty() || item.at(1).at("is_local");
    return std::pair(item.at(0).get<std::string>(),
                     Json(convert_legacy_entry(item.at(1), is_local ? single_host_id : epoch)));
  });
  files.remove_file("catalogue/fleet-change");
  files.remove_file(legacy_cursor_name);
  if (entry_count > 0) {
    log_info("catalogue_converted", {{"entry_count", entry_count}});
  }
}

void convert_roster(const StateFiles& files) {
  Json snapshot = files.read_json("hosts").value_or(Json::object());
  std::map<std::size_t, ShardedMap::Shard> shards;
  const auto add_entries = [&](const Json& entries, HostState state) {
    for (const Json& item : entries) {
      const std::string host = item.at(0);
      const Register<HostState> entry{std::lround(item.at(1).value("time_s", 0.0) * 1000), state};
      shards[ShardedMap::get_shard_index(host)][host].value = SharedText(dump_json(entry));
    }
  };
  if (snapshot.contains("members")) {
    add_entries(files.read_json(legacy_retirements_name).value_or(Json::array()), HostState::retired);
    add_entries(snapshot.at("members"), HostState::member);
    for (const auto& [shard_index, shard] : shards) {
      files.write_file(ShardedMap::get_shard_name(roster_map_name, shard_index), ShardedMap::encode_shard(shard));
    }
    snapshot.erase("members");
    files.write_json("hosts", snapshot);
  }
  files.remove_file(legacy_retirements_name);
}

}  // namespace

std::filesystem::path convert_data_directory(Disk& disk, const std::filesystem::path& data_directory) {
  convert_film_shards(disk, data_directory);
  convert_shards(StateFiles(disk, data_directory), revocation_map_name, [](const Json& item) {
    return std::pair(item.at("key").get<std::string>(), Json(item.get<Revocation>()));
  });
  convert_roster(StateFiles(disk, data_directory));
  return data_directory;
}

}  // namespace playhead
