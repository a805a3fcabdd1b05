#include "history_fleets.hpp"

#include <ranges>

#include "indexing/film_importer.hpp"
#include "migration/data_directory.hpp"
#include "support/uniform_film.hpp"

namespace playhead {
namespace {

const ProfileId profile("profile");
constexpr Duration indexing_interval = 1s;
constexpr Duration indexing_timeout = 5s;

const MediaIndex& get_media_index() {
  static const MediaIndex index = [] {
    MediaIndex media = UniformFilm(1).media;
    media.info.renditions.resize(1);
    media.source_size = 3500;
    media.segments = {{{0, media.source_size}}};
    return media;
  }();
  return index;
}

Task<std::shared_ptr<const MediaIndex>> load_media_index(FilmId /*film*/, ProfileId /*profile*/) {
  co_return std::make_shared<const MediaIndex>(get_media_index());
}

/// These fleets have no members.
Task<std::int64_t> count_member_shards() { co_return 0; }

}  // namespace

void ObservedDisk::count_operation() {
  if (--remaining_operation_count < 0) {
    throw std::system_error(std::make_error_code(std::errc::io_error), "the host has crashed");
  }
}

void ObservedDisk::write_file(const Path& path, Parts parts) {
  count_operation();
  before_removal_(path);
  Disk::write_file(path, parts);
}

void ObservedDisk::rename(const Path& source, const Path& target) {
  count_operation();
  before_removal_(source);
  before_removal_(target);
  Disk::rename(source, target);
}

void ObservedDisk::remove(const Path& path) {
  count_operation();
  before_removal_(path);
  Disk::remove(path);
}

HistoryFleets::Host::Host(HistoryFleets& history_fleets, int machine)
    : fleets(history_fleets),
      fleet_index(fleets.fleet_indexes.at(machine)),
      rpc(fleet.network.add_host(loop, get_host_id(machine))),
      disk(std::bind_front(fleets.before_removal, machine), fleets.disk_operation_limit),
      storage(loop, convert_data_directory(disk, fleets.get_data_directory(machine)), fleets.store_options, disk),
      cluster(loop, *rpc, storage,
              {.id = get_host_id(machine), .profile = profile, .fleet_version = current_fleet_version},
              fleets.get_data_directory(machine),
              {.etcd = {.endpoints = fleet.etcd_endpoints},
               .fleet_id = fleet.configured_id,
               .trash_retention = history_trash_retention},
              fleets.uses_etcd ? fleet.etcd.connect_client(loop) : nullptr),
      manager({{loop,
                *rpc,
                cluster.get_host_directory(),
                catalogue,
                {.check_interval = history_check_interval},
                std::bind_front(&Cluster::find_fleet_id, &cluster)},
               swarm,
               storage.get_segment_store(),
               storage.get_source_store(),
               storage.get_quota(),
               storage.get_library_space(),
               load_media_index,
               20'000'000,
               StateFiles(disk, fleets.get_data_directory(machine)),
               history_trash_retention}),
      handover(*rpc, cluster, manager.get_copy_handover(), manager.get_posters(), count_member_shards,
               fleets.get_data_directory(machine)) {
  loop.spawn(start());
}

HistoryFleets::Host::~Host() {
  loop.shut_down();
  fleets.time.set_paused(loop, true);
}

Task<> HistoryFleets::Host::start() {
  co_await cluster.start();
  manager.start();
  is_started = true;
  co_await index_films();
}

Task<> HistoryFleets::Host::index_films() {
  while (true) {
    for (const auto& [film, record] : catalogue.get_films()) {
      if (record->state == FilmState::indexing &&
          find_film_owner(cluster.get_membership(), *record) == rpc->get_local_host() &&
          indexed_films.insert(film).second) {
        loop.spawn(index_film(catalogue.find_film(film)));
      }
    }
    co_await loop.sleep_for(indexing_interval);
  }
}

Task<> HistoryFleets::Host::index_film(std::shared_ptr<const FilmRecord> record) {
  const FilmId& film = record->id;
  const ScopeExit on_exit([&] { indexed_films.erase(film); });
  const std::stop_source timeout;
  const Subscription timer = loop.schedule(loop.now() + indexing_timeout, [&timeout] { timeout.request_stop(); });
  try {
    TorrentDescription torrent = co_await catalogue.load_torrent(film);
    if (torrent.metainfo.empty() && !fleets.swarms.is_alive(film)) {
      co_return;
    }
    torrent.metainfo = find_torrent(film).metainfo;
    if (record->has_pending_episodes) {
      FilmImporter importer(loop, catalogue, cluster.get_segments(), profile);
      co_await importer.add_other_episodes(torrent, record->addition_version);
    }
    const SourceChoice source = record->source.value_or(fleets.pick(find_torrent(film).sources.at(film)));
    torrent.file_index = source.file_index;
    torrent.appended_file_indexes = source.appended_file_indexes;
    const std::shared_ptr<FilmSource> file = manager.open_source(film, torrent);
    fleets.after_read(film, source, (co_await file->read({{0, source.size}}, false, timeout.get_token())).bytes);
    const auto finish_indexing = [&](FilmRecord& current) {
      if (current.addition_version != record->addition_version || current.state != FilmState::indexing ||
          current.source != record->source) {
        return false;
      }
      current.state = FilmState::ready;
      current.info = get_media_index().info;
      current.source = source;
      current.is_file_undecided = current.is_source_undecided = current.has_pending_episodes = false;
      current.pending_selections.clear();
      return true;
    };
    co_await catalogue.modify_film(film, finish_indexing, torrent);
  } catch (const std::runtime_error& error) {
    log_debug("indexing_failed", {{"film", film}, {"reason", error.what()}});
  }
}

HistoryFleets::HistoryFleets(std::uint64_t seed)
    : random_(seed),
      system(time, ~seed),
      fleets{std::make_unique<Fleet>(time, seed), std::make_unique<Fleet>(time, seed)} {}

void HistoryFleets::start_host(int machine) {
  std::filesystem::create_directories(get_data_directory(machine));
  hosts.try_emplace(machine, *this, machine);
}

std::vector<HistoryFleets::Host*> HistoryFleets::list_hosts(int fleet_index) {
  std::vector<Host*> started_hosts;
  for (Host& host : std::views::values(hosts)) {
    if (host.fleet_index == fleet_index && host.is_started) {
      started_hosts.push_back(&host);
    }
  }
  return started_hosts;
}

}  // namespace playhead
