#include "library_fleet.hpp"

#include <fstream>
#include <ranges>

#include "support/uniform_film.hpp"

namespace playhead {
namespace {

const ProfileId profile("profile");

Bytes make_content(std::int64_t size, std::uint64_t seed) {
  std::mt19937_64 random(seed);
  std::vector<std::uint64_t> words(size / 8 + 1);
  std::ranges::generate(words, std::ref(random));
  return Bytes(std::string(reinterpret_cast<const char*>(words.data()), size));
}

Task<bool> read_and_compare(std::shared_ptr<FilmSource> source, Bytes expected, std::stop_token stop) {
  EXPECT_EQ((co_await source->wait_for_metadata(stop)).size, std::ssize(expected));
  for (std::int64_t offset = 0; offset < std::ssize(expected);) {
    const Bytes bytes = (co_await source->read({{offset, std::ssize(expected)}}, false, stop)).bytes;
    if (bytes.empty() || bytes != expected.slice(offset, bytes.size())) {
      ADD_FAILURE() << "wrong bytes at offset " << offset;
      co_return false;
    }
    offset += std::ssize(bytes);
  }
  co_return true;
}

}  // namespace

void SharedCatalogue::change_entry(const FilmId& film, const std::function<void(FilmEntry&, const CommandId&)>& apply) {
  FilmEntry entry = entries_.contains(film) ? *entries_.at(film) : FilmEntry{"fleet"};
  ++last_timestamp_;
  apply(entry, {std::to_string(last_timestamp_), last_timestamp_});
  films_.erase(film);
  if (const auto record = derive_record(film, entry)) {
    films_[film] = record;
  }
  entries_[film] = std::make_shared<const FilmEntry>(std::move(entry));
  callbacks_.notify(film);
}

void SharedCatalogue::put_film(const FilmRecord& record) {
  change_entry(record.id, [&](FilmEntry& entry, const CommandId& command) {
    if (films_.contains(record.id)) {
      apply_modification(entry, record, command);
    } else {
      apply_addition(entry, record, command);
    }
  });
}

void SharedCatalogue::erase_film(const FilmId& film, PinStatus status) {
  change_entry(film, [status](FilmEntry& entry, const CommandId& command) { apply_removal(entry, status, command); });
}

std::vector<FilmId> SharedCatalogue::list_removed_films() const {
  std::vector<FilmId> films;
  std::ranges::set_difference(std::views::keys(entries_), std::views::keys(films_), std::back_inserter(films));
  return films;
}

void SharedCatalogue::require_availability() const {
  if (is_unavailable) {
    throw Error(ErrorCode::catalogue_unavailable, "is_unavailable is set");
  }
}

Task<std::shared_ptr<const FilmRecord>> SharedCatalogue::fetch_film(FilmId film) {
  if (!find_film(film) && !has_stale_peer) {
    require_availability();
  }
  co_return find_film(film);
}

Task<> SharedCatalogue::modify_film(FilmId film, std::function<bool(FilmRecord&)> modify,
                                    std::optional<TorrentDescription> /*torrent*/) {
  require_availability();
  if (!films_.contains(film)) {
    throw make_missing_film_error(film);
  }
  if (FilmRecord record = *find_film(film); modify(record)) {
    put_film(record);
  }
  co_return;
}

LibraryFleet::Host::Host(LibraryFleet& fleet, int number)
    : time(fleet.time),
      loop(time.add_loop()),
      rpc(fleet.network.add_host(loop, get_host_id(number))),
      hosts(loop, *rpc,
            {.id = get_host_id(number),
             .profile = profile,
             .site = fleet.site_count == 0 ? "" : std::to_string(number % fleet.site_count)},
            24h),
      quota(loop, fleet.quota_bytes,
            [this] {
              if (is_space_query_failing) {
                throw std::system_error(std::make_error_code(std::errc::io_error), "statvfs");
              }
              return std::max<std::int64_t>(file_system_bytes - quota.get_used_bytes(), 0);
            }),
      store(loop, SegmentFiles(fleet.get_data_directory(number), disk), quota),
      sources(loop, SourceFiles(fleet.get_data_directory(number), disk), quota, store.get_disk_monitor()),
      swarm(loop, fleet.torrents),
      removal_subscription(fleet.catalogue.subscribe([this, &fleet](const FilmId& film) {
        if (!fleet.catalogue.find_film(film)) {
          loop.spawn(store.remove_film(film));
        }
      })),
      manager({{loop, *rpc, hosts, fleet.catalogue, fleet.options,
                [&fleet] { return fleet.is_fleet_known ? std::optional<std::string>("fleet") : std::nullopt; }},
               swarm,
               store,
               sources,
               quota,
               space,
               [&fleet](const FilmId& film, const ProfileId&) { return fleet.load_media_index(film); },
               fleet.repair_bytes_per_second,
               StateFiles(state_disk, fleet.get_data_directory(number)),
               fleet.trash_retention}) {}

void LibraryFleet::Host::fail_reads() const {
  rpc->register_method(read_chunk_method, [](const SegmentKey&, const RpcContext&) -> SegmentReply {
    throw Error(ErrorCode::timeout, "the read has timed out");
  });
}

LibraryFleet::LibraryFleet(std::uint64_t seed) : seed_(seed), network(seed) { set_log_level("error"); }

void LibraryFleet::start_host(int number) {
  std::filesystem::create_directories(get_data_directory(number));
  Host& started = hosts.try_emplace(number, *this, number).first->second;
  ++last_incarnation_;
  std::vector<HostDirectory::Registration> others;
  for (auto& [other_number, other] : hosts) {
    other.hosts.update_hosts({{started.hosts.get_local_host(), last_incarnation_}}, {});
    others.push_back({other.hosts.get_local_host(), last_incarnation_});
  }
  started.hosts.update_hosts(others, {});
  for (const FilmId& film : std::views::keys(torrents)) {
    if (removed_films.contains(film)) {
      started.loop.spawn(started.store.remove_film(film));
    }
  }
  started.manager.start();
}

void LibraryFleet::start_hosts(int count) {
  for (int number = 0; number < count; ++number) {
    if (!hosts.contains(number)) {
      start_host(number);
    }
  }
}

void LibraryFleet::kill_host(int number) {
  hosts.erase(number);
  time.advance(9s);
  for (Host& host : std::views::values(hosts)) {
    host.hosts.update_hosts({}, {get_host_id(number)});
    time.advance(50ms);
  }
}

void LibraryFleet::restart_host(int number, const std::function<void()>& change_disk) {
  hosts.erase(number);
  if (change_disk) {
    change_disk();
  }
  time.advance(1s);
  start_host(number);
}

void LibraryFleet::drain_host(int number, bool is_retiring) {
  HostDirectory& directory = get_host(number).hosts;
  is_retiring ? directory.mark_retiring() : directory.mark_draining();
  ++last_incarnation_;
  for (Host& host : std::views::values(hosts)) {
    host.hosts.update_hosts({{directory.get_local_host(), last_incarnation_}}, {});
  }
}

std::pair<std::int64_t, std::int64_t> LibraryFleet::count_uncopied(int number) {
  Host& host = get_host(number);
  const std::int64_t film_count = time.run_task(host.loop, host.manager.get_copy_handover().hand_over_films());
  return {film_count, time.run_task(host.loop, host.manager.get_copy_handover().hand_over_trash())};
}

void LibraryFleet::set_isolated(int number, bool is_isolated) {
  for (const int other : std::views::keys(hosts)) {
    network.set_link_blocked(get_host_id(number), get_host_id(other), is_isolated && other != number);
    network.set_link_blocked(get_host_id(other), get_host_id(number), is_isolated && other != number);
  }
}

FilmId LibraryFleet::make_torrent(std::int64_t size, const std::vector<std::int64_t>& sidecar_sizes, bool has_poster) {
  const std::uint64_t hash = compute_checksum(std::to_string(torrents.size()), seed_);
  const FilmId film(fmt::format("{:016x}", hash));
  ModelTorrent& torrent = torrents[film];
  std::string files;
  std::int64_t total_size = 0;
  const auto add_file = [&](const std::string& name, std::int64_t file_size) {
    files += fmt::format("d6:lengthi{}e4:pathl{}:{}ee", file_size, name.size(), name);
    torrent.files.push_back(make_content(file_size, hash + torrent.files.size()));
    total_size += file_size;
  };
  add_file("Film.mkv", size);
  for (const std::int64_t sidecar_size : sidecar_sizes) {
    add_file(fmt::format("Film.{}.srt", torrent.files.size()), sidecar_size);
  }
  if (has_poster) {
    add_file("poster.jpg", 1000);
  }
  const std::size_t piece_count = (total_size + ModelSwarmSource::piece_size - 1) / ModelSwarmSource::piece_size;
  torrent.description.metainfo =
      Bytes(fmt::format("d4:infod5:filesl{}e4:name4:Film12:piece lengthi{}e6:pieces{}:{}ee", files,
                        ModelSwarmSource::piece_size, 20 * piece_count, std::string(20 * piece_count, 'x')));
  return film;
}

FilmId LibraryFleet::add_film(const FilmId& film) {
  FilmRecord record{{film, "Title", FilmState::ready, profile}};
  record.info = UniformFilm(1).media.info;
  record.source = {.size = std::ssize(torrents.at(film).files.front())};
  catalogue.put_film(record);
  return film;
}

void LibraryFleet::remove_film(const FilmId& film, PinStatus status) {
  removed_films.insert(film);
  catalogue.erase_film(film, status);
}

void LibraryFleet::set_keep(const FilmId& film, bool should_keep) {
  FilmRecord record = *catalogue.find_film(film);
  record.set_keep(should_keep);
  catalogue.put_film(record);
}

void LibraryFleet::save_segments(int number, std::int64_t size) {
  static const Bytes content = make_content(200'000, 0);
  Host& host = get_host(number);
  try {
    for (; size > 0; size -= std::ssize(content)) {
      const SegmentKey key{{FilmId("watched"), profile, RenditionId("720p")}, SegmentIndex(++last_segment_index_)};
      time.run_task(host.loop,
                    host.store.save_segment(key, attach_checksum(key, content), SegmentStore::Origin::encoded));
    }
  } catch (const std::exception& exception) {
    EXPECT_THAT(exception.what(), testing::Not(testing::HasSubstr(directory_.get_path().string())));
  }
}

Task<std::shared_ptr<const MediaIndex>> LibraryFleet::load_media_index(FilmId film) {
  constexpr std::int64_t segment_count = 10;
  const std::int64_t size = std::ssize(torrents.at(film).files.front());
  MediaIndex index{.source_size = size};
  index.info.timeline.frame_count = segment_count * index.info.timeline.get_nominal_frame_count();
  for (std::int64_t segment = 0; segment < segment_count; ++segment) {
    index.segments.push_back({{size * segment / segment_count, size * (segment + 1) / segment_count}});
  }
  co_return std::make_shared<const MediaIndex>(std::move(index));
}

std::vector<int> LibraryFleet::rank_hosts(const FilmId& film) const {
  std::map<HostId, int> numbers;
  std::vector<HostId> ids;
  for (const int number : std::views::keys(hosts)) {
    numbers[ids.emplace_back(get_host_id(number))] = number;
  }
  std::vector<int> ranking;
  for (const HostId& id : RendezvousHash(ids).rank_hosts(film.value, ids.size())) {
    ranking.push_back(numbers.at(id));
  }
  return ranking;
}

std::optional<SourceStatus> LibraryFleet::fetch_status(const FilmId& film) {
  Host& host = hosts.begin()->second;
  const auto statuses = time.run_task(host.loop, host.manager.get_library().fetch_statuses({film}));
  return statuses.contains(film) ? std::optional(statuses.at(film)) : std::nullopt;
}

bool LibraryFleet::wait_for_state(const FilmId& film, SourceState state, Duration timeout) {
  for (const TimePoint deadline = time.now() + timeout; time.now() < deadline; time.advance(250ms)) {
    if (const auto status = fetch_status(film); status && status->state == state) {
      return true;
    }
  }
  return false;
}

bool LibraryFleet::read_film(int number, const FilmId& film, Duration timeout) {
  Host& host = get_host(number);
  const ModelTorrent& torrent = torrents.at(film);
  for (int index = 0; index < std::ssize(torrent.files); ++index) {
    const std::stop_source stop;
    const Subscription timer = host.loop.schedule(time.now() + timeout, [&stop] { stop.request_stop(); });
    auto source = index == 0 ? host.manager.open_source(film, torrent.description)
                             : host.manager.open_file(film, torrent.description, index);
    try {
      if (!time.run_task(host.loop, read_and_compare(std::move(source), torrent.files[index], stop.get_token()))) {
        return false;
      }
    } catch (const Error&) {
      return false;
    }
  }
  return true;
}

std::vector<SegmentKey> LibraryFleet::list_chunk_keys(const FilmId& film) const {
  std::vector<SegmentKey> keys;
  for (int index = 0; const Bytes& content : torrents.at(film).files) {
    const SourceFile file{index > 0 ? std::optional(index) : std::nullopt, std::ssize(content)};
    for (SegmentIndex chunk; chunk < file.get_chunks().end; ++chunk) {
      keys.emplace_back(file.make_track(get_copy_key(film)), chunk);
    }
    ++index;
  }
  return keys;
}

std::filesystem::path LibraryFleet::get_chunk_path(int number, const SegmentKey& key) const {
  return SegmentFiles(get_data_directory(number)).get_path(key);
}

Bytes LibraryFleet::get_chunk(const SegmentKey& key) const {
  const std::string& name = key.track.rendition.value;
  const int index = name.starts_with("file-default") ? 0 : std::stoi(name.substr(5));
  return torrents.at(key.track.film).files.at(index).slice(key.index.value * source_chunk_size, source_chunk_size);
}

std::vector<int> LibraryFleet::find_copies(const SegmentKey& key) const {
  std::vector<int> holders;
  for (const int number : std::views::keys(hosts)) {
    if (std::filesystem::exists(get_chunk_path(number, key))) {
      if (const auto chunk = SegmentFiles(get_data_directory(number)).read_segment(key)) {
        EXPECT_TRUE(chunk->bytes == get_chunk(key));
        holders.push_back(number);
      }
    }
  }
  return holders;
}

std::pair<std::size_t, std::size_t> LibraryFleet::count_copies(const FilmId& film) const {
  std::vector<std::size_t> counts;
  for (const SegmentKey& key : list_chunk_keys(film)) {
    counts.push_back(find_copies(key).size());
  }
  return {std::ranges::min(counts), std::ranges::max(counts)};
}

void LibraryFleet::damage_chunk(int number, const SegmentKey& key) const {
  std::fstream file(get_chunk_path(number, key), std::ios::in | std::ios::out | std::ios::binary);
  const char last_byte = static_cast<char>(file.seekg(-1, std::ios::end).get());
  file.seekp(-1, std::ios::end).put(static_cast<char>(last_byte ^ 1));
}

}  // namespace playhead
