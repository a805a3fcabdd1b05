#include "edge/health_report.hpp"

#include <array>

namespace playhead {
namespace {

constexpr std::array problem_names{"etcd_unavailable", "host_lost",   "host_unreachable", "disk_failing",
                                   "disk_full",        "host_sick",   "film_starved",     "viewers_waiting",
                                   "host_defects",     "film_failed", "film_indexing"};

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
  report.counts["store_used_bytes"] = store.at("used_bytes");
  report.counts["store_quota_bytes"] = store.at("quota_bytes");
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

}  // namespace

std::string_view get_problem_name(ProblemKind kind) { return problem_names.at(static_cast<std::size_t>(kind)); }

std::string_view get_severity(ProblemKind kind) {
  if (kind == ProblemKind::film_indexing) {
    return "info";
  }
  return kind <= ProblemKind::film_starved ? "critical" : "warning";
}

HealthReport HealthReport::from_host(const Json& description) {
  const HostId host = description.at("host");
  HealthReport report;
  report.counts[description.at("is_draining").get<bool>() ? "draining_hosts" : "up_hosts"] = 1;
  report.counts["etcd_connected"] = description.at("etcd") == "connected" ? 1 : 0;
  if (description.at("etcd") == "unavailable") {
    report.add_problem({ProblemKind::etcd_unavailable, host, {}, description.at("etcd_failure")});
  }
  assess_store(report, host, description.at("store"));
  if (const Json failure = description.value("sickness", Json()); failure.is_string()) {
    report.add_problem({ProblemKind::host_sick, host, {}, failure});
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
  return report;
}

void HealthReport::add_problem(Problem problem) {
  ++counts[std::string(get_problem_name(problem.kind))];
  problems.push_back(std::move(problem));
}

void HealthReport::merge(const HealthReport& other) {
  for (const auto& [name, count] : other.counts) {
    counts[name] += count;
  }
  problems.insert(problems.end(), other.problems.begin(), other.problems.end());
  active_films.insert(active_films.end(), other.active_films.begin(), other.active_films.end());
  lost_hosts.insert(other.lost_hosts.begin(), other.lost_hosts.end());
}

void HealthReport::sort_and_truncate() {
  std::ranges::sort(problems, {}, [](const Problem& problem) {
    return std::tuple(problem.kind, -problem.waiting_count, std::string_view(problem.host.value),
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
}

}  // namespace playhead
