#pragma once

#include "planner/preparation_plan.hpp"

// What a host prepares by itself while it has no viewer.
namespace playhead {

/// The recent viewings of one film. Each counts half after a week.
struct FilmDemandHistory {
  /// By rendition, as of `last_viewing_time`.
  std::map<RenditionId, double> viewing_counts;
  TimePoint last_viewing_time = TimePoint::min();

  void record_viewing(const RenditionId& rendition, TimePoint now);
  std::map<RenditionId, double> get_viewing_counts(TimePoint now) const;
};

/// In the order of their execution, over all films of a host.
enum class IdleTaskKind { thumbnails, starts, fallback_ladder, seek_points, popular_renditions };
// NOLINTNEXTLINE(modernize-avoid-c-arrays,modernize-type-traits,modernize-use-ranges)
NLOHMANN_JSON_SERIALIZE_ENUM(IdleTaskKind, {{IdleTaskKind::thumbnails, "thumbnails"},
                                            {IdleTaskKind::starts, "starts"},
                                            {IdleTaskKind::fallback_ladder, "fallback_ladder"},
                                            {IdleTaskKind::seek_points, "seek_points"},
                                            {IdleTaskKind::popular_renditions, "popular_renditions"}})

struct IdleTask {
  IdleTaskKind kind = IdleTaskKind::thumbnails;
  /// The highest quality first. Empty for thumbnails.
  std::vector<RenditionId> renditions;

  auto operator<=>(const IdleTask&) const = default;
};

struct IdleFilm {
  /// The highest quality first.
  std::vector<RenditionId> transcodes;
  /// Whether one encoder cannot make the first of them in real time.
  bool is_costly = false;
  /// Since the film was added.
  Duration age{};
  std::map<RenditionId, double> viewing_counts;
};

/// Returns how many viewings `film` can expect. A new film counts as one.
double estimate_likelihood(const IdleFilm& film);
/// Returns the tasks for a kept film, in order.
std::vector<IdleTask> list_idle_tasks(const IdleFilm& film);
/// Returns the segments of a task that is not for thumbnails.
SegmentSet list_idle_segments(IdleTaskKind kind, const Timeline& timeline, std::span<const double> chapter_starts_s);

}  // namespace playhead
