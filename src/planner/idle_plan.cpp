#include "planner/idle_plan.hpp"

#include <cmath>

namespace playhead {
namespace {

constexpr Duration half_life = std::chrono::days(7);
/// One viewing, or the film's addition, two weeks ago.
constexpr double likely_viewing_count = 0.25;
constexpr double popular_viewing_count = 2.5;
/// These cover the time in which a run starts and builds up a lead, also if it needs pre-roll.
constexpr Duration film_start_duration = 16s;
constexpr Duration chapter_start_duration = 4s;
/// A skip of 10 s has a tolerance of 5 s to either side.
constexpr double seek_point_distance_s = 8;

double get_decay(Duration age) { return std::exp2(-to_seconds(age) / to_seconds(half_life)); }

}  // namespace

void FilmDemandHistory::record_viewing(const RenditionId& rendition, TimePoint now) {
  viewing_counts = get_viewing_counts(now);
  ++viewing_counts[rendition];
  last_viewing_time = now;
}

std::map<RenditionId, double> FilmDemandHistory::get_viewing_counts(TimePoint now) const {
  std::map<RenditionId, double> counts = viewing_counts;
  for (auto& [rendition, count] : counts) {
    count *= get_decay(now - last_viewing_time);
  }
  return counts;
}

double estimate_likelihood(const IdleFilm& film) {
  double likelihood = get_decay(film.age);
  for (const auto& [rendition, count] : film.viewing_counts) {
    likelihood += count;
  }
  return likelihood;
}

std::vector<IdleTask> list_idle_tasks(const IdleFilm& film) {
  if (film.transcodes.empty()) {
    return {};
  }
  std::vector<IdleTask> tasks{{IdleTaskKind::thumbnails}};
  if (estimate_likelihood(film) >= likely_viewing_count) {
    tasks.push_back({IdleTaskKind::starts, film.transcodes});
  }
  if (film.is_costly) {
    tasks.push_back({IdleTaskKind::fallback_ladder, film.transcodes});
    return tasks;
  }
  for (const auto& [kind, minimum_count] : {std::pair(IdleTaskKind::seek_points, likely_viewing_count),
                                            std::pair(IdleTaskKind::popular_renditions, popular_viewing_count)}) {
    IdleTask task{kind};
    for (const RenditionId& rendition : film.transcodes) {
      if (film.viewing_counts.contains(rendition) && film.viewing_counts.at(rendition) >= minimum_count) {
        task.renditions.push_back(rendition);
      }
    }
    if (!task.renditions.empty()) {
      tasks.push_back(std::move(task));
    }
  }
  return tasks;
}

SegmentSet list_idle_segments(IdleTaskKind kind, const Timeline& timeline, std::span<const double> chapter_starts_s) {
  SegmentSet segments;
  if (kind == IdleTaskKind::starts) {
    segments.insert({SegmentIndex(0), timeline.find_end_after(SegmentIndex(0), film_start_duration)});
    for (const double start_s : chapter_starts_s) {
      const SegmentIndex first = timeline.find_segment(start_s);
      segments.insert({first, timeline.find_end_after(first + 1, chapter_start_duration)});
    }
  } else if (kind == IdleTaskKind::seek_points) {
    double next_s = 0;
    for (const SegmentIndex point : timeline.get_seek_points()) {
      if (const double start_s = timeline.get_segment_start_s(point); start_s >= next_s) {
        segments.insert(point);
        next_s = start_s + seek_point_distance_s;
      }
    }
  } else {
    segments.insert({SegmentIndex(0), timeline.get_end()});
  }
  return segments;
}

}  // namespace playhead
