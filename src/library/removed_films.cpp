#include "library/removed_films.hpp"

#include <ranges>

#include "catalogue/entry_commands.hpp"
#include "library/library_protocol.hpp"

namespace playhead {
namespace {

constexpr Duration torrent_timeout = 10s;
/// Limits the surveys of an open operator page to 100 calls a second.
constexpr Duration survey_lifetime_per_host = 10ms;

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

/// A release clears FilmRecord::was_kept.
bool has_been_in_library(const FilmId& film, const Addition& addition) {
  const FilmRecord record = derive_record(film, addition);
  const auto is_released = [](const Pin& pin) { return pin.release.status == PinStatus::withdrawn; };
  return record.was_kept ||
         (record.source && record.keep == false && std::ranges::any_of(std::views::values(addition.pins), is_released));
}

}  // namespace

Task<> RemovedFilms::update_survey(Duration maximum_age) {
  const TimePoint earliest_time = context_.loop.now() - maximum_age;
  const Subscription lock = co_await survey_mutex_.acquire();
  if (survey_.start_time > earliest_time) {
    co_return;
  }
  Survey survey{.is_complete = context_.hosts.get_lost_hosts().empty(), .start_time = context_.loop.now()};
  const auto hosts = std::views::keys(context_.hosts.get_hosts());
  std::vector<Future<>> calls;
  for (const HostId& host : std::vector(hosts.begin(), hosts.end())) {
    calls.push_back(start_task(context_.loop, ask_host(host, survey)));
  }
  for (const Future<>& call : calls) {
    co_await call.get();
  }
  survey_ = std::move(survey);
}

Task<> RemovedFilms::ask_host(HostId host, Survey& survey) {
  const Subscription permit = co_await call_permits_.acquire();
  const auto films = co_await context_.hosts.try_call(host, list_trash_method, {}, {library_call_timeout});
  if (!films) {
    survey.is_complete = false;
    co_return;
  }
  for (const auto& [film, lifetime] : *films) {
    survey.expiry_times_s[film][host] =
        lifetime ? std::optional(get_unix_time_s() + to_seconds(*lifetime)) : std::nullopt;
  }
}

std::vector<HostId> RemovedFilms::list_possible_holders(const FilmId& film) const {
  std::vector<HostId> hosts;
  if (const auto holders = survey_.expiry_times_s.find(film); holders != survey_.expiry_times_s.end()) {
    std::ranges::copy(std::views::keys(holders->second), std::back_inserter(hosts));
  }
  for (const HostId& host : context_.hosts.rank_possible_holders(film.value, candidate_host_count)) {
    if (std::ranges::count(hosts, host) == 0) {
      hosts.push_back(host);
    }
  }
  return hosts;
}

Task<std::optional<TorrentDescription>> RemovedFilms::fetch_copy_torrent(FilmId film) {
  const std::shared_ptr<const FilmEntry> entry = context_.catalogue.find_entry(film);
  const Addition* const addition = entry ? entry->find_restorable_addition() : nullptr;
  const FilmRecord record = addition != nullptr ? derive_record(film, *addition) : FilmRecord();
  if (!record.source) {
    co_return std::nullopt;
  }
  const CopyKey copy{film, find_source_id(record).value_or(SourceId())};
  for (const HostId& host : list_possible_holders(film)) {
    const auto reply =
        co_await context_.hosts.try_call(host, read_torrent_method, copy, {torrent_timeout, {}, TrafficClass::bulk});
    if (reply && !reply->payload.empty()) {
      co_return TorrentDescription{reply->payload, "", record.source->file_index, record.source->appended_file_indexes};
    }
  }
  co_return std::nullopt;
}

Task<std::vector<RemovedFilm>> RemovedFilms::list_films() {
  if (!context_.catalogue.list_removed_films().empty()) {
    co_await update_survey(survey_lifetime_per_host * std::ssize(context_.hosts.get_hosts()));
  }
  std::vector<RemovedFilm> films;
  for (const FilmId& film : context_.catalogue.list_removed_films()) {
    const std::shared_ptr<const FilmEntry> entry = context_.catalogue.find_entry(film);
    const Addition* const addition = entry ? entry->find_restorable_addition() : nullptr;
    if (addition == nullptr || is_abandoned_upload(*entry)) {
      continue;
    }
    std::optional<double> expires_at_s = find_expiry_time_s(*addition, trash_retention_);
    if (is_expired(*addition, trash_retention_)) {
      const auto holders = survey_.expiry_times_s.find(film);
      if (holders == survey_.expiry_times_s.end()) {
        continue;
      }
      const auto times = std::views::values(holders->second);
      expires_at_s = std::ranges::min(times) ? std::ranges::max(times) : std::nullopt;
    }
    const FilmRecord record = derive_record(film, *addition);
    films.push_back({film, record.title, get_removal_time_s(*addition), expires_at_s,
                     record.source ? record.source->size : 0, 0, find_source_id(record).value_or(SourceId())});
  }
  std::ranges::sort(films, {}, [](const RemovedFilm& film) { return std::pair(-film.removed_at_s, film.film_id); });
  co_return films;
}

Task<std::vector<RemovedFilm>> RemovedFilms::count_copies(std::vector<RemovedFilm> films) {
  std::map<HostId, std::vector<CopyQuery>> queries;
  for (const RemovedFilm& film : films) {
    for (const HostId& host : list_possible_holders(film.film_id)) {
      queries[host].push_back({film.film_id, film.size_bytes, film.source_id});
    }
  }
  std::vector<Future<std::optional<std::set<FilmId>>>> replies;
  replies.reserve(queries.size());
  for (const auto& [host, host_queries] : queries) {
    replies.push_back(start_task(
        context_.loop, context_.hosts.try_call(host, find_whole_copies_method, host_queries, {library_call_timeout})));
  }
  for (const auto& reply : replies) {
    const std::set<FilmId> whole_films = (co_await reply.get()).value_or(std::set<FilmId>());
    for (RemovedFilm& film : films) {
      film.copy_count += whole_films.contains(film.film_id) ? 1 : 0;
    }
  }
  co_return films;
}

Task<> RemovedFilms::undelete_film(FilmId film) {
  std::optional<TorrentDescription> torrent = co_await fetch_copy_torrent(film);
  if (!torrent && !co_await context_.catalogue.fetch_film(film)) {
    co_await update_survey({});
    const bool is_complete = survey_.is_complete;
    const std::shared_ptr<const FilmEntry> entry = context_.catalogue.find_entry(film);
    const Addition* const addition = entry ? entry->find_restorable_addition() : nullptr;
    if (survey_.expiry_times_s.contains(film)) {
      torrent = co_await fetch_copy_torrent(film);
    } else if (addition != nullptr && is_expired(*addition, trash_retention_)) {
      throw Error(ErrorCode::not_found,
                  fmt::format("film {} has expired from the trash; add its torrent or files", film));
    } else if (addition != nullptr && is_complete && has_been_in_library(film, *addition)) {
      throw Error(ErrorCode::not_found,
                  fmt::format("no host has a copy of film {} in its trash any more; add its torrent or files", film));
    }
  }
  co_await context_.catalogue.undelete_film(film, std::move(torrent));
}

}  // namespace playhead
