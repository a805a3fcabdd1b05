#pragma once

#include <map>
#include <set>

#include "core/ids.hpp"
#include "core/json.hpp"
#include "core/statement.hpp"

namespace playhead {

/// Hosts exchange these as numbers, so new kinds go at the end. docs/monitoring.md names the alert of each.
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
  film_incomplete,
  film_degraded,
  film_not_kept,
  preparation_stalled,
  preparation_failed,
  link_shared,
  host_slow,
  site_silent,
  host_unlabelled,
};

inline constexpr std::size_t problem_kind_count = static_cast<std::size_t>(ProblemKind::host_unlabelled) + 1;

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
  /// What this entry adds to the count of its kind. It exceeds 1 if the entry stands for several films.
  std::int64_t problem_count = 1;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Problem, kind, host, film, cause, waiting_count, problem_count)

struct ActiveFilm {
  FilmId film;
  std::int64_t playhead_count = 0;
  /// Counts only the viewers who have waited for longer than promised.
  std::int64_t waiting_count = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ActiveFilm, film, playhead_count, waiting_count)

/// A viewing whose statements or requests arrive at `host`.
struct ActiveViewing {
  /// The member's name, or empty if the token has none.
  std::string member;
  /// The Revocation::key of the member, and that of the viewing.
  std::string member_key;
  std::string viewing_key;
  FilmId film;
  HostId host;
  bool is_link = false;
  PlaybackState state{};
  RenditionId rendition;
  double position_s = 0;
  std::int64_t address_count = 0;
  /// That of the latest request.
  std::string client_address;
  std::int64_t expires_at_s = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ActiveViewing, member, member_key, viewing_key, film, host, is_link,
                                                state, rendition, position_s, address_count, client_address,
                                                expires_at_s)

/// The health of any set of hosts. Reports merge in any order, and only `lost_hosts` grows with the number of hosts.
struct HealthReport {
  static constexpr std::size_t max_problems_per_kind = 20;
  static constexpr std::size_t max_active_films = 48;
  static constexpr std::size_t max_viewings = 100;

  /// Returns the report of the one host that `description`, an entry of /v1/hosts, describes.
  static HealthReport from_host(const Json& description);

  void add_problem(Problem problem);
  void merge(const HealthReport& other);
  /// Orders `problems`, `active_films` and `viewings`, worst first, and drops those beyond the limits.
  void sort_and_truncate();

  /// Sums over the hosts, and the number of problems under each kind's name.
  std::map<std::string, std::int64_t> counts;
  std::vector<Problem> problems;
  std::vector<ActiveFilm> active_films;
  std::set<HostId> lost_hosts;
  /// Only for a request with a `viewing_query`; counts["viewings"] has the number that match.
  std::vector<ActiveViewing> viewings;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(HealthReport, counts, problems, active_films, lost_hosts, viewings)

}  // namespace playhead
