#pragma once

#include "film_owner/owner_service.hpp"
#include "planner/idle_plan.hpp"

namespace playhead {

/// What the IdlePreparer needs of the host's other parts.
struct IdleResources {
  /// Returns the kept films that this host owns.
  std::function<std::vector<FilmId>()> list_kept_films;
  /// See SpareSpace::can_store().
  std::function<Task<bool>(std::vector<SegmentKey>, std::int64_t)> can_store;
  bool makes_thumbnails = true;
};

/// Carries out the IdleTasks of this host's kept films, one at a time, while its encoders have no other work.
///
/// It stores nothing. After a restart it lists what each task has made, and knows no earlier viewings.
class IdlePreparer {
 public:
  /// `get_busy_time` returns the last time at which the host is known to have encoded for a viewer or an operator.
  IdlePreparer(OwnerDependencies host, OwnerService& owners, IdleResources resources,
               std::function<TimePoint()> get_busy_time);

 private:
  struct FilmProgress {
    /// The film's track profile, to which the others apply.
    ProfileId profile;
    /// Without the members that change.
    IdleFilm film;
    std::map<IdleTask, TimePoint> completion_times;
    TimePoint retry_at = TimePoint::min();
  };

  Task<> prepare_films();
  bool is_idle();
  /// Returns the tasks that are due, in the order of their execution.
  std::vector<std::pair<FilmId, IdleTask>> list_due_tasks();
  FilmProgress describe_film(const FilmRecord& film) const;
  Task<> run_task(FilmId film, IdleTask task);
  /// These three throw ErrorCode::cancelled once the host is not idle, and ErrorCode::disk_full without spare space.
  Task<> make_thumbnails(std::shared_ptr<const FilmRecord> film);
  Task<> make_segments(std::shared_ptr<const FilmRecord> film, IdleTask task);
  Task<> make_shard(std::shared_ptr<const FilmRecord> film, PreparationTask task);
  void require_idle(const FilmRecord& film);
  Task<> require_space(std::vector<SegmentKey> keys, std::int64_t size) const;

  OwnerDependencies host_;
  OwnerService& owners_;
  IdleResources resources_;
  std::function<TimePoint()> get_busy_time_;
  TimePoint last_busy_time_;
  std::map<FilmId, FilmProgress> films_;
};

}  // namespace playhead
