#include "library/source_status.hpp"

#include <ranges>

#include "core/format_bytes.hpp"
#include "core/metrics.hpp"
#include "library/library_protocol.hpp"

namespace playhead {
namespace {

constexpr Duration status_timeout = 3s;
constexpr auto not_indexed_reason = "it is not indexed yet";
constexpr std::array all_states{SourceState::fetching, SourceState::kept, SourceState::degraded,
                                SourceState::incomplete, SourceState::not_kept};

/// Returns why bytes that no host has do not arrive; empty if they do.
std::string describe_download(const LibraryContext& context, const LibraryFilm& film) {
  if (const auto record = context.catalogue.find_summary(film.id); record && !record->upload_digest.empty()) {
    return record->was_kept ? "it has no swarm, so add its files again or restore a backup"
                            : "its upload is unfinished";
  }
  if (!context.options.prefetch_whole_film) {
    return "owner.prefetch_whole_film is off, so only what viewers need is fetched";
  }
  if (film.download_state == DownloadState::queued && film.download_problem.empty()) {
    return "its download waits for those of other films";
  }
  return context.options.fetch_without_viewers ? film.download_problem
                                               : "source.fetch_without_viewers is off, so the film is fetched only "
                                                 "while it is watched";
}

std::optional<std::string> describe_missing_hosts(const LibraryContext& context, const LibraryFilm& film,
                                                  std::size_t copy_count) {
  if (context.hosts.rank_hosts(film.id.value, copy_count).size() < copy_count) {
    return fmt::format("fewer than {} hosts are reachable", copy_count);
  }
  return std::nullopt;
}

std::string describe_missing_copies(const LibraryContext& context, const LibraryFilm& film, std::size_t copy_count) {
  if (!context.hosts.is_fleet_size_known()) {
    return "neither etcd nor another host has told its owner the fleet's size, which determines the number of copies";
  }
  if (!context.hosts.get_silent_sites().empty() && context.hosts.count_held_copies(film.id.value, copy_count) > 0) {
    return "a site is silent, and its copy is awaited for cluster.site_repair_delay_s";
  }
  if (std::cmp_greater_equal(std::ranges::count_if(film.targets, context.make_reachability_filter()), copy_count)) {
    return "the missing copies are being made";
  }
  if (std::ranges::any_of(std::views::values(film.copies), &HostCopy::is_disk_failing)) {
    return fmt::format("fewer than {} hosts have room for it on a working disk", copy_count);
  }
  const auto is_reachable = context.make_reachability_filter();
  const bool has_silent_host =
      !std::ranges::all_of(film.targets, is_reachable) ||
      !std::ranges::all_of(context.hosts.rank_with_held_hosts(film.id.value, copy_count), is_reachable);
  return describe_missing_hosts(context, film, copy_count)
      .value_or(has_silent_host ? "a host that should have a copy does not answer"
                                : fmt::format("fewer than {} hosts have room for it in their libraries", copy_count));
}

bool is_irreplaceable_part(const LibraryFilm& film, const FilmSummary& record, SourceState state) {
  return state == SourceState::incomplete ||
         (state == SourceState::fetching && (record.was_stalled || !film.download_problem.empty()));
}

/// Adds `status` to the gauges of this host's films, or takes it out with a `count` of -1.
void add_to_gauges(const SourceStatus& status, int count) {
  get_gauge("playhead_library_films", "The films that this host owns, by the state of their source.",
            {{"state", Json(status.state)}})
      .Increment(count);
  get_gauge("playhead_library_films_at_risk",
            "The films that this host owns that are degraded or incomplete, do not fit, or whose download has stalled.")
      .Increment(status.is_at_risk ? count : 0);
}

void count_survivals(const SourceStatus& status, std::map<std::string, std::int64_t>& counts) {
  if (status.state == SourceState::kept || status.state == SourceState::degraded) {
    counts["host"] += status.copy_count > 1 ? 1 : 0;
    counts["two_hosts"] += status.copy_count > 2 ? 1 : 0;
    counts["rack"] += status.survives_rack_loss ? 1 : 0;
    counts["site"] += status.survives_site_loss ? 1 : 0;
  }
}

HostFilter make_reliability_filter(const LibraryContext& context, const LibraryFilm& film) {
  return [&context, &film, pins = context.list_required_pins(film.id)](const HostId& host) {
    return context.hosts.is_reachable(host) && !film.copies.at(host).is_disk_failing &&
           film.copies.at(host).has_pins(pins) &&
           (context.hosts.is_local(host) || !context.hosts.get_hosts().at(host).is_draining);
  };
}

/// Returns the number of values of `label` among the reliable hosts with a whole copy. An empty label may be any.
std::size_t count_domains(const LibraryContext& context, const LibraryFilm& film, const HostFilter& is_reliable,
                          std::string HostInfo::* label) {
  std::set<std::string_view> labels;
  for (const auto& [host, copy] : film.copies) {
    if (is_reliable(host) && copy.is_whole(film.files)) {
      labels.insert(context.hosts.get_hosts().at(host).*label);
    }
  }
  return labels.size() - labels.count("");
}

}  // namespace

bool should_keep(const LibraryContext& context, const FilmSummary& record) {
  return record.keep.value_or(context.options.keep || record.was_kept);
}

SourceStatus derive_status(const LibraryContext& context, const LibraryFilm& film, const FilmSummary& record,
                           std::size_t host_count) {
  const std::size_t required_count = get_copy_count(context.hosts.is_fleet_size_known() ? host_count : SIZE_MAX);
  const Coverage coverage = measure_coverage(film.copies, film.files, context.make_reachability_filter());
  const HostFilter is_reliable = make_reliability_filter(context, film);
  const Coverage reliable = measure_coverage(film.copies, film.files, is_reliable);
  const std::size_t site_count = count_domains(context, film, is_reliable, &HostInfo::site);
  const std::size_t rack_count = std::max(site_count, count_domains(context, film, is_reliable, &HostInfo::rack));
  const std::size_t reliable_count = reliable.copy_count;
  const bool lacks_copies =
      reliable.stored_bytes < coverage.stored_bytes || reliable.partial_copy_count < required_count;
  // A film that is whole only with the chunks of failing disks still plays.
  const std::size_t copy_count = std::max(reliable_count, std::min<std::size_t>(coverage.copy_count, 1));
  const auto make_status = [&](SourceState state, std::string reason, bool is_at_risk) {
    const std::int64_t size_bytes = film.source ? sum_sizes(film.files) : 0;
    return SourceStatus{state,
                        size_bytes,
                        std::min(coverage.stored_bytes, size_bytes),
                        static_cast<std::int64_t>(copy_count),
                        std::move(reason),
                        is_at_risk,
                        lacks_copies && is_irreplaceable_part(film, record, state),
                        site_count > 1,
                        rack_count > 1};
  };
  if (!should_keep(context, record)) {
    return make_status(SourceState::not_kept, record.keep ? "it has been released" : "source.keep is off", false);
  }
  if (!film.torrent_failure.empty()) {
    return make_status(SourceState::incomplete, film.torrent_failure, true);
  }
  if (reliable_count >= required_count) {
    return make_status(SourceState::kept, "", false);
  }
  if (record.was_kept && film.files.empty()) {
    return make_status(SourceState::incomplete, magnet_fallback_reason, true);
  }
  if ((record.was_kept || film.was_whole()) && coverage.copy_count == 0) {
    const std::string problem =
        film.targets.empty() ? fmt::format("{} them", SourceStatus::no_room_reason) : describe_download(context, film);
    return make_status(SourceState::incomplete,
                       fmt::format("no reachable host has some of its bytes ({}); {}",
                                   format_bytes(sum_sizes(film.files) - coverage.stored_bytes),
                                   problem.empty() ? "its swarm is being asked for them" : problem),
                       true);
  }
  if (coverage.copy_count > 0) {
    return make_status(SourceState::degraded, describe_missing_copies(context, film, required_count), true);
  }
  if (record.state == FilmState::failed) {
    return make_status(SourceState::not_kept, "it could not be indexed", false);
  }
  if (film.refusal_time) {
    const std::string cause = describe_missing_hosts(context, film, required_count)
                                  .value_or(fmt::format("too few hosts have room for {} more in their libraries",
                                                        format_bytes(sum_sizes(film.files))));
    return make_status(SourceState::not_kept, "it does not fit: " + cause, true);
  }
  if (film.source && film.targets.empty() && coverage.stored_bytes > 0) {
    return make_status(SourceState::fetching, fmt::format("{} the files beside it", SourceStatus::no_room_reason),
                       true);
  }
  if (record.state == FilmState::indexing) {
    return make_status(SourceState::fetching, not_indexed_reason, false);
  }
  return make_status(SourceState::fetching, describe_download(context, film), !film.download_problem.empty());
}

void set_status(LibraryFilm& film, std::optional<SourceStatus> status) {
  const std::optional<SourceStatus> previous = std::exchange(film.status, status);
  if (previous) {
    add_to_gauges(*previous, -1);
  }
  if (!status) {
    return;
  }
  add_to_gauges(*status, 1);
  if (status->is_at_risk && (!previous || !previous->is_at_risk || previous->state != status->state)) {
    const auto log = status->state == SourceState::incomplete ? &log_warning : &log_info;
    log("source_at_risk", {{"film", film.id}, {"state", status->state}, {"reason", status->reason}});
  } else if (status->state == SourceState::kept && previous && previous->state != SourceState::kept) {
    log_info("source_replicated",
             {{"film", film.id}, {"size_bytes", status->size_bytes}, {"copy_count", status->copy_count}});
  }
}

void publish_empty_gauges() {
  for (const SourceState state : all_states) {
    add_to_gauges({.state = state}, 0);
  }
}

LibrarySummary summarize_films(const LibraryFilms& films) {
  LibrarySummary summary;
  std::map<SourceState, std::int64_t> counts;
  std::vector<const LibraryFilm*> films_at_risk;
  for (const auto& [id, film] : films) {
    // The health report counts a film that is being indexed by itself.
    if (film->status && film->status->reason != not_indexed_reason) {
      ++counts[film->status->state];
      count_survivals(*film->status, summary.survivor_counts);
      summary.degraded_part_count += film->status->is_part_degraded ? 1 : 0;
      if (film->status->is_at_risk) {
        films_at_risk.push_back(film.get());
      }
    }
  }
  for (const SourceState state : all_states) {
    summary.film_counts[Json(state)] = counts[state];
  }
  summary.at_risk_count = std::ssize(films_at_risk);
  std::ranges::sort(films_at_risk, {}, [](const LibraryFilm* film) {
    const SourceState state = film->status->state;
    return std::tuple(state != SourceState::incomplete, state != SourceState::degraded, film->status->copy_count,
                      film->id);
  });
  for (std::map<SourceState, std::size_t> listed_counts; const LibraryFilm* film : films_at_risk) {
    if (++listed_counts[film->status->state] <= LibrarySummary::maximum_listed_count) {
      summary.films_at_risk.emplace_back(film->id, *film->status);
    }
  }
  return summary;
}

Task<std::map<FilmId, SourceStatus>> fetch_owners_statuses(const LibraryContext& context, std::vector<FilmId> films) {
  std::map<HostId, std::vector<FilmId>> films_by_owner;
  for (const FilmId& film : films) {
    if (const auto record = context.catalogue.find_summary(film)) {
      films_by_owner[find_film_owner(context.hosts, *record)].push_back(film);
    }
  }
  std::vector<Future<std::optional<std::map<FilmId, SourceStatus>>>> replies;
  replies.reserve(films_by_owner.size());
  for (const auto& [owner, owned_films] : films_by_owner) {
    replies.push_back(
        start_task(context.loop, context.hosts.try_call(owner, get_statuses_method, owned_films, {status_timeout})));
  }
  std::map<FilmId, SourceStatus> statuses;
  for (const auto& reply : replies) {
    statuses.merge((co_await reply.get()).value_or(std::map<FilmId, SourceStatus>()));
  }
  co_return statuses;
}

}  // namespace playhead
