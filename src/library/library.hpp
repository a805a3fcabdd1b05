#pragma once

#include <map>

#include "core/event_loop.hpp"
#include "core/ids.hpp"
#include "core/json.hpp"
#include "store/source_id.hpp"

namespace playhead {

enum class SourceState {
  /// The film has space in the library or is being indexed, and has never been whole.
  fetching,
  /// The film is whole, with as many copies as the fleet's size calls for.
  kept,
  /// The film is whole, with too few copies.
  degraded,
  /// The film was kept, and no reachable host has some of its bytes.
  incomplete,
  /// The film does not fit, has been released, or has failed. It plays from its swarm.
  not_kept,
};
// NOLINTNEXTLINE(modernize-avoid-c-arrays,modernize-type-traits,modernize-use-ranges)
NLOHMANN_JSON_SERIALIZE_ENUM(SourceState, {{SourceState::fetching, "fetching"},
                                           {SourceState::kept, "kept"},
                                           {SourceState::degraded, "degraded"},
                                           {SourceState::incomplete, "incomplete"},
                                           {SourceState::not_kept, "not_kept"}})

/// What the reachable hosts hold of one film.
struct SourceStatus {
  /// A part of `reason`.
  static constexpr std::string_view no_room_reason = "no host has room for";

  SourceState state = SourceState::fetching;
  /// The size of the film's file and of the files beside it; 0 until the film is indexed.
  std::int64_t size_bytes = 0;
  /// How much of that the library has at least once.
  std::int64_t stored_bytes = 0;
  /// The number of copies of the chunk that has the fewest.
  std::int64_t copy_count = 0;
  /// For the operator: why the state is not `kept`. Empty if it is, or if a download is making progress.
  std::string reason;
  /// The operator should know: the film is degraded or incomplete, does not fit, or its download has stalled. A film
  /// that the operator has chosen not to keep is not at risk.
  bool is_at_risk = false;
  /// The film is incomplete or has stalled, and what the library has of it has too few copies. It is not serialized.
  bool is_part_degraded = false;
  /// Whether whole copies are known to be in two sites, and in two racks. Neither is serialized.
  bool survives_site_loss = false;
  bool survives_rack_loss = false;

  /// Returns whether the library has no space for the film's missing bytes, whatever the state.
  bool lacks_space() const {
    return state == SourceState::not_kept ||
           (state != SourceState::degraded && reason.find(no_room_reason) != std::string::npos);
  }
  bool operator==(const SourceStatus&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SourceStatus, state, size_bytes, stored_bytes, copy_count, reason,
                                                is_at_risk)

/// The films of one owner. The summaries of all hosts cover the catalogue.
struct LibrarySummary {
  static constexpr std::size_t maximum_listed_count = 20;

  /// By the name of the SourceState; every state is present.
  std::map<std::string, std::int64_t> film_counts;
  std::int64_t at_risk_count = 0;
  /// Up to `maximum_listed_count` of those in each state, the worst first.
  std::vector<std::pair<FilmId, SourceStatus>> films_at_risk;
  /// The number of films with SourceStatus::is_part_degraded.
  std::int64_t degraded_part_count = 0;
  /// By "host", "two_hosts", "rack" and "site": the kept and degraded films that would survive any such loss.
  std::map<std::string, std::int64_t> survivor_counts;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(LibrarySummary, film_counts, at_risk_count, degraded_part_count,
                                                films_at_risk, survivor_counts)

/// A film that Catalogue::undelete_film() can bring back.
struct RemovedFilm {
  FilmId film_id;
  std::string title;
  double removed_at_s = 0;
  /// A holder that has been down keeps its copy for longer. Absent if no operator of this fleet has removed the film's
  /// pins, so that its copies stay until one does.
  std::optional<double> expires_at_s;
  /// The size of the film's source, or 0 if that is unknown.
  std::int64_t size_bytes = 0;
  /// The number of reachable hosts that have all of it.
  std::int64_t copy_count = 0;
  SourceId source_id;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RemovedFilm, film_id, title, removed_at_s, expires_at_s, size_bytes, copy_count,
                                   source_id)

/// The operator's view of the films that the fleet keeps. FilmRecord::set_keep() keeps or releases a film.
class Library {
 public:
  virtual ~Library() = default;

  /// Asks each owner of `films` once, concurrently. Leaves out the films whose owner does not answer within 3 s.
  virtual Task<std::map<FilmId, SourceStatus>> fetch_statuses(std::vector<FilmId> films) = 0;
  /// Returns the reachable hosts with a whole copy of a film that this host owns; none unless the film is kept.
  virtual std::vector<HostId> list_whole_holders(const FilmId& /*film*/) const { return {}; }
  /// Returns the films for which list_whole_holders() is not empty.
  virtual std::vector<FilmId> list_whole_films() const { return {}; }
  /// Returns the films in the trash, the latest first, without their `copy_count`.
  virtual Task<std::vector<RemovedFilm>> list_removed_films() { co_return std::vector<RemovedFilm>(); }
  /// Returns `films` with their `copy_count`.
  virtual Task<std::vector<RemovedFilm>> count_removed_copies(std::vector<RemovedFilm> films) { co_return films; }
  /// Calls Catalogue::undelete_film(), with the torrent of one of the film's copies if the catalogue has lost it.
  virtual Task<> undelete_film(FilmId /*film*/) { co_return; }
  /// Summarizes the films that this host owns, from memory.
  virtual LibrarySummary summarize_owned_films() const = 0;
};

}  // namespace playhead
