#pragma once

#include <map>
#include <set>

#include "core/ids.hpp"
#include "core/json.hpp"

namespace playhead {

/// From the worst to the mildest. Each has an alert in packaging/alerts.yml, except those about a film's indexing.
enum class ProblemKind {
  etcd_unavailable,
  host_lost,
  host_unreachable,
  disk_failing,
  disk_full,
  host_sick,
  film_starved,
  viewers_waiting,
  host_defects,
  film_failed,
  film_indexing,
};

std::string_view get_problem_name(ProblemKind kind);
/// Returns "critical", "warning" or "info".
std::string_view get_severity(ProblemKind kind);

struct Problem {
  ProblemKind kind{};
  /// Either may be empty.
  HostId host;
  FilmId film;
  std::string cause;
  std::int64_t waiting_count = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Problem, kind, host, film, cause, waiting_count)

struct ActiveFilm {
  FilmId film;
  std::int64_t playhead_count = 0;
  /// Counts only the viewers who have waited for longer than promised.
  std::int64_t waiting_count = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ActiveFilm, film, playhead_count, waiting_count)

/// The health of any set of hosts. Reports merge in any order, and only `lost_hosts` grows with the number of hosts.
struct HealthReport {
  static constexpr std::size_t max_problems_per_kind = 20;
  static constexpr std::size_t max_active_films = 48;

  /// Returns the report of the one host that `description`, an entry of /v1/hosts, describes.
  static HealthReport from_host(const Json& description);

  void add_problem(Problem problem);
  void merge(const HealthReport& other);
  /// Orders `problems` and `active_films`, worst first, and drops those beyond the limits.
  void sort_and_truncate();

  /// Sums over the hosts, and the number of problems under each kind's name.
  std::map<std::string, std::int64_t> counts;
  std::vector<Problem> problems;
  std::vector<ActiveFilm> active_films;
  std::set<HostId> lost_hosts;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HealthReport, counts, problems, active_films, lost_hosts)

}  // namespace playhead
