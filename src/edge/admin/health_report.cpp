#include "edge/admin/health_report.hpp"

#include <array>

#include "edge/access/access_control.hpp"
#include "library/library.hpp"

namespace playhead {
namespace {

enum class Severity { critical, warning, info };

struct ProblemDescription {
  std::string_view name;
  Severity severity;
};

/// In the order of ProblemKind.
constexpr auto problem_descriptions = std::to_array<ProblemDescription>({
    {"etcd_unavailable", Severity::critical},   {"host_lost", Severity::critical},
    {"host_unreachable", Severity::critical},   {"disk_failing", Severity::critical},
    {"disk_full", Severity::critical},          {"host_sick", Severity::critical},
    {"film_starved", Severity::critical},       {"viewers_waiting", Severity::warning},
    {"host_defects", Severity::warning},        {"film_failed", Severity::warning},
    {"film_indexing", Severity::info},          {"film_incomplete", Severity::critical},
    {"film_degraded", Severity::warning},       {"film_not_kept", Severity::warning},
    {"preparation_stalled", Severity::warning}, {"preparation_failed", Severity::warning},
    {"link_shared", Severity::warning},         {"host_slow", Severity::warning},
    {"site_silent", Severity::critical},        {"host_unlabelled", Severity::warning},
});
static_assert(problem_descriptions.size() == problem_kind_count);

const ProblemDescription& get_description(ProblemKind kind) {
  return problem_descriptions.at(static_cast<std::size_t>(kind));
}

/// The causes of a wait, by the reasons of OwnerClient::explain_wait().
const std::map<std::string, std::string, std::less<>> wait_causes{
    {"downloading", "the source has not arrived from the swarm"},
    {"swarm_choked", "peers have the source, but give this host no upload slot"},
    {"queued", "no encoder has begun the segment"},
    {"over_capacity", "no host has encoder capacity"},
    {"encoding", "the encoder is slower than playback"},
    {"disk_full", "no host has disk space for the segment"},
    {"ready", "the segment is saved, and has not reached the viewer"}};

void assess_store(HealthReport& report, const HostId& host, const Json& store) {
  for (const std::string name :
       {"used_bytes", "quota_bytes", "library_bytes", "library_reserved_bytes", "library_limit_bytes", "cache_bytes"}) {
    report.counts["store_" + name] = store.value(name, 0L);
  }
  if (store.at("state") == "failing") {
    report.add_problem({ProblemKind::disk_failing, host, {}, "the disk of data_dir returns errors"});
  } else if (store.at("state") == "full") {
    report.add_problem({ProblemKind::disk_full,
                        host,
                        {},
                        fmt::format("no segment fits even after eviction; the file system has {} MB free",
                                    store.at("free_bytes").get<std::int64_t>() / 1'000'000)});
  }
}

std::string describe_starvation(const Json& swarm) {
  const std::string detail = swarm.at("detail");
  return fmt::format("{}{}{}",
                     swarm.at("peer_count") == 0 ? "no peer is connected" : "no connected peer sends the needed bytes",
                     detail.empty() ? "" : "; ", detail);
}

void assess_film(HealthReport& report, const HostId& owner, const Json& description) {
  const ActiveFilm film{description.at("film"), description.at("playhead_count"), description.at("waiting_count")};
  report.counts["viewers"] += film.playhead_count;
  report.counts["waiting_viewers"] += film.waiting_count;
  if (film.playhead_count > 0 || description.at("run_count") > 0) {
    ++report.counts["active_films"];
    report.active_films.push_back(film);
  }
  if (const Json& swarm = description.at("swarm"); swarm.at("is_unavailable").get<bool>()) {
    report.add_problem({ProblemKind::film_starved, owner, film.film, describe_starvation(swarm), film.waiting_count});
  } else if (film.waiting_count > 0) {
    const std::string reason = description.at("wait_reason");
    const std::string cause = wait_causes.contains(reason) ? wait_causes.at(reason) : "refused with " + reason;
    report.add_problem({ProblemKind::viewers_waiting, owner, film.film, cause, film.waiting_count});
  }
}

ProblemKind classify_risk(SourceState state) {
  if (state == SourceState::incomplete) {
    return ProblemKind::film_incomplete;
  }
  return state == SourceState::degraded ? ProblemKind::film_degraded : ProblemKind::film_not_kept;
}

void assess_library(HealthReport& report, const HostId& owner, const LibrarySummary& library) {
  for (const auto& [film, status] : library.films_at_risk) {
    report.problems.push_back({classify_risk(status.state), owner, film, status.reason});
  }
  for (const auto& [state, count] : library.film_counts) {
    report.counts[state + "_films"] = count;
  }
  for (const auto& [failure, count] : library.survivor_counts) {
    report.counts["films_surviving_" + failure] = count;
  }
  // The summary lists only some of the films at risk.
  const std::int64_t incomplete_count = report.counts["film_incomplete"] = report.counts["incomplete_films"];
  const std::int64_t degraded_count = report.counts["film_degraded"] = report.counts["degraded_films"];
  report.counts["film_not_kept"] = library.at_risk_count - incomplete_count - degraded_count;
  if (library.degraded_part_count > 0) {
    report.add_problem(
        {.kind = ProblemKind::film_degraded,
         .host = owner,
         .cause = fmt::format("what is stored of {} of the incomplete or stalled films has too few copies",
                              library.degraded_part_count),
         .problem_count = library.degraded_part_count});
  }
}

/// `films` are those that the preparation's host owns.
void assess_preparation(HealthReport& report, const HostId& owner, const Json& preparation, const Json& films) {
  if (!preparation.at("is_stalled").get<bool>()) {
    return;
  }
  std::string cause = preparation.at("failure");
  if (const auto film =
          std::ranges::find(films, preparation.at("film"), [](const Json& entry) { return entry.at("film"); });
      cause.empty() && film != films.end()) {
    const Json& swarm = film->at("swarm");
    cause = fmt::format("its source does not arrive or no encoder is spare; {} peers are connected{}{}",
                        swarm.at("peer_count").dump(), swarm.value("detail", "").empty() ? "" : "; ",
                        swarm.value("detail", ""));
  }
  report.add_problem({ProblemKind::preparation_stalled, owner, preparation.at("film"),
                      fmt::format("{} of {} segments, and none for a minute: {}", preparation.at("saved_count").dump(),
                                  preparation.at("total_count").dump(), cause)});
}

}  // namespace

std::string_view get_problem_name(ProblemKind kind) { return get_description(kind).name; }

std::string_view get_severity(ProblemKind kind) {
  return std::array{"critical", "warning", "info"}.at(static_cast<std::size_t>(get_description(kind).severity));
}

HealthReport HealthReport::from_host(const Json& description) {
  const HostId host = description.at("host");
  HealthReport report;
  report.counts[description.at("is_draining").get<bool>() ? "draining_hosts" : "up_hosts"] = 1;
  report.counts["etcd_connected"] = description.at("etcd") == "connected" ? 1 : 0;
  if (description.at("etcd") == "unavailable" || !description.value("etcd_failure", "").empty()) {
    report.add_problem({ProblemKind::etcd_unavailable, host, {}, description.at("etcd_failure")});
  }
  assess_store(report, host, description.at("store"));
  if (const Json failure = description.value("sickness", Json()); failure.is_string()) {
    report.add_problem({ProblemKind::host_sick, host, {}, failure});
  }
  if (const std::string slowness = description.value("slowness", ""); !slowness.empty()) {
    report.add_problem({ProblemKind::host_slow, host, {}, slowness});
  }
  if (const std::int64_t count = description.at("defect_count"); count > 0) {
    report.add_problem({ProblemKind::host_defects,
                        host,
                        {},
                        fmt::format("the log has {} events named defect since the host started", count)});
  }
  for (const Json& film : description.at("films")) {
    assess_film(report, host, film);
  }
  assess_library(report, host, description.at("library"));
  for (const Json& preparation : description.at("preparations")) {
    assess_preparation(report, host, preparation, description.at("films"));
  }
  for (const Json& film : description.value("incomplete_prepared_films", Json::array())) {
    report.add_problem(
        {ProblemKind::preparation_failed, host, film.at("film"),
         fmt::format(
             "only {} of its {} prepared segments are saved; prepare it again, or unpin it with prepare --cancel",
             film.at("saved_count").dump(), film.at("total_count").dump())});
  }
  return report;
}

void HealthReport::add_problem(Problem problem) {
  counts[std::string(get_problem_name(problem.kind))] += problem.problem_count;
  problems.push_back(std::move(problem));
}

void HealthReport::merge(const HealthReport& other) {
  for (const auto& [name, count] : other.counts) {
    counts[name] += count;
  }
  problems.insert(problems.end(), other.problems.begin(), other.problems.end());
  active_films.insert(active_films.end(), other.active_films.begin(), other.active_films.end());
  lost_hosts.insert(other.lost_hosts.begin(), other.lost_hosts.end());
  viewings.insert(viewings.end(), other.viewings.begin(), other.viewings.end());
}

void HealthReport::sort_and_truncate() {
  std::ranges::sort(problems, {}, [](const Problem& problem) {
    return std::tuple(get_description(problem.kind).severity, problem.kind != ProblemKind::site_silent, problem.kind,
                      -problem.waiting_count, std::string_view(problem.host.value),
                      std::string_view(problem.film.value));
  });
  std::map<ProblemKind, std::size_t> kept_counts;
  for (Problem& problem : std::exchange(problems, {})) {
    // Every host sees the same outage of etcd.
    const std::size_t limit = problem.kind == ProblemKind::etcd_unavailable ? 1 : max_problems_per_kind;
    if (++kept_counts[problem.kind] <= limit) {
      problems.push_back(std::move(problem));
    }
  }
  std::ranges::sort(active_films, {}, [](const ActiveFilm& film) {
    return std::tuple(-film.waiting_count, -film.playhead_count, std::string_view(film.film.value));
  });
  active_films.resize(std::min(active_films.size(), max_active_films));
  std::ranges::sort(viewings, {}, [](const ActiveViewing& viewing) {
    return std::tuple(viewing.address_count < shared_link_address_count, viewing.member.empty(),
                      std::string_view(viewing.member), std::string_view(viewing.viewing_key));
  });
  viewings.resize(std::min(viewings.size(), max_viewings));
}

}  // namespace playhead
