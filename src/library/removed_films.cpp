#include "library/removed_films.hpp"

#include <ranges>

#include "catalogue/entry_commands.hpp"
#include "library/library_protocol.hpp"

namespace playhead {
namespace {

constexpr Duration torrent_timeout = 10s;

double get_removal_time_s(const Addition& addition) { return static_cast<double>(addition.removed_at) / 1000; }

/// See RemovedFilm::expires_at_s.
std::optional<double> find_expiry_time_s(const Addition& addition, Duration trash_retention) {
  return addition.get_status() <= PinStatus::suspended
             ? std::nullopt
             : std::optional(get_removal_time_s(addition) + to_seconds(trash_retention));
}

bool is_expired(const Addition& addition, Duration trash_retention) {
  const std::optional<double> expires_at_s = find_expiry_time_s(addition, trash_retention);
  return expires_at_s && *expires_at_s <= get_unix_time_s();
}

/// The ranking of a film's hosts omits these, but their trash stays on them.
std::vector<HostId> list_draining_hosts(const HostDirectory& directory) {
  std::vector<HostId> hosts;
  std::ranges::copy_if(directory.get_summary().get_draining_hosts(), std::back_inserter(hosts),
                       std::bind_front(&HostDirectory::is_reachable, &directory));
  return hosts;
}

std::vector<HostId> list_possible_holders(const HostDirectory& directory, const FilmId& film,
                                          const std::vector<HostId>& draining_hosts) {
  std::vector<HostId> hosts = directory.rank_reachable_storage_hosts(film.value, candidate_host_count);
  for (const HostId& host : draining_hosts) {
    if (std::ranges::count(hosts, host) == 0) {
      hosts.push_back(host);
    }
  }
  return hosts;
}

/// Returns the torrent that a copy of the film's restorable addition has.
Task<std::optional<TorrentDescription>> fetch_copy_torrent(const LibraryContext& context, FilmId film) {
  const std::shared_ptr<const FilmEntry> entry = context.catalogue.find_entry(film);
  const Addition* const addition = entry ? entry->find_restorable_addition() : nullptr;
  const FilmRecord record = addition != nullptr ? derive_record(film, *addition) : FilmRecord();
  if (!record.source) {
    co_return std::nullopt;
  }
  const CopyKey copy{film, find_source_id(record).value_or(SourceId())};
  for (const HostId& host : list_possible_holders(context.hosts, film, list_draining_hosts(context.hosts))) {
    const auto reply =
        co_await context.hosts.try_call(host, read_torrent_method, copy, {torrent_timeout, {}, TrafficClass::bulk});
    if (reply && !reply->payload.empty()) {
      co_return TorrentDescription{reply->payload, "", record.source->file_index, record.source->appended_file_indexes};
    }
  }
  co_return std::nullopt;
}

/// Returns whether the library has had the whole source of `record`, and every host that may hold it denies having any.
Task<bool> is_source_reclaimed(const LibraryContext& context, FilmRecord record) {
  if (!record.was_kept || !context.hosts.get_lost_hosts().empty()) {
    co_return false;
  }
  std::vector<HostId> hosts = context.hosts.rank_storage_hosts(record.id.value, candidate_host_count);
  std::ranges::copy(list_draining_hosts(context.hosts), std::back_inserter(hosts));
  const std::vector<CopyQuery> queries{{record.id, 1, find_source_id(record).value_or(SourceId())}};
  for (const HostId& host : hosts) {
    const auto films = co_await context.hosts.try_call(host, find_whole_copies_method, queries, {library_call_timeout});
    if (!films || !films->empty()) {
      co_return false;
    }
  }
  co_return true;
}

}  // namespace

std::vector<RemovedFilm> list_removed_films(const Catalogue& catalogue, Duration trash_retention) {
  std::vector<RemovedFilm> films;
  for (const FilmId& film : catalogue.list_removed_films()) {
    const std::shared_ptr<const FilmEntry> entry = catalogue.find_entry(film);
    const Addition* const addition = entry ? entry->find_restorable_addition() : nullptr;
    if (addition != nullptr && !is_expired(*addition, trash_retention) && !is_abandoned_upload(*entry)) {
      const FilmRecord record = derive_record(film, *addition);
      films.push_back({film, record.title, get_removal_time_s(*addition),
                       find_expiry_time_s(*addition, trash_retention), record.source ? record.source->size : 0, 0,
                       find_source_id(record).value_or(SourceId())});
    }
  }
  std::ranges::sort(films, {}, [](const RemovedFilm& film) { return std::pair(-film.removed_at_s, film.film_id); });
  return films;
}

Task<std::vector<RemovedFilm>> count_removed_copies(const LibraryContext& context, std::vector<RemovedFilm> films) {
  std::map<HostId, std::vector<CopyQuery>> queries;
  const std::vector<HostId> draining_hosts = list_draining_hosts(context.hosts);
  for (const RemovedFilm& film : films) {
    for (const HostId& host : list_possible_holders(context.hosts, film.film_id, draining_hosts)) {
      queries[host].push_back({film.film_id, film.size_bytes, film.source_id});
    }
  }
  std::vector<Future<std::optional<std::set<FilmId>>>> replies;
  replies.reserve(queries.size());
  for (const auto& [host, host_queries] : queries) {
    replies.push_back(start_task(
        context.loop, context.hosts.try_call(host, find_whole_copies_method, host_queries, {library_call_timeout})));
  }
  for (const auto& reply : replies) {
    const std::set<FilmId> whole_films = (co_await reply.get()).value_or(std::set<FilmId>());
    for (RemovedFilm& film : films) {
      film.copy_count += whole_films.contains(film.film_id) ? 1 : 0;
    }
  }
  co_return films;
}

Task<> undelete_film(const LibraryContext& context, FilmId film, Duration trash_retention) {
  std::optional<TorrentDescription> torrent = co_await fetch_copy_torrent(context, film);
  // A holder that has been down keeps its copy after the listed expiry.
  if (!torrent && !co_await context.catalogue.fetch_film(film)) {
    const std::shared_ptr<const FilmEntry> entry = context.catalogue.find_entry(film);
    const Addition* const addition = entry ? entry->find_restorable_addition() : nullptr;
    if (addition != nullptr && is_expired(*addition, trash_retention)) {
      throw Error(ErrorCode::not_found,
                  fmt::format("film {} has expired from the trash; add its torrent or files", film));
    }
    if (addition != nullptr && co_await is_source_reclaimed(context, derive_record(film, *addition))) {
      throw Error(ErrorCode::not_found,
                  fmt::format("no host has a copy of film {} in its trash any more; add its torrent or files", film));
    }
  }
  co_await context.catalogue.undelete_film(film, std::move(torrent));
}

}  // namespace playhead
