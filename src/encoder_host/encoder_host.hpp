#pragma once

#include "coordination/ownership.hpp"
#include "encoder_host/admission_controller.hpp"
#include "encoder_host/owner_fence.hpp"
#include "indexing/film_indexes.hpp"

namespace playhead {

/// Accepts or declines the runs that film owners assign to this host, and is the only authority on its CPU. For each
/// film it obeys only the owner with the highest epoch, and drops the runs when their lease is not renewed.
class EncoderHost {
 public:
  /// Runs encode `run_ahead` ahead of their playheads.
  EncoderHost(EventLoop& loop, Rpc& rpc, Membership& membership, Catalogue& catalogue, FilmIndexes& indexes,
              SegmentJobQueue& queue, FragmentExchange& fragments, Duration run_ahead);

  std::vector<Json> describe_runs() const;
  HostLoad get_load() const;
  /// Returns the load for the operator, which also counts the runs that get only spare capacity.
  HostLoad describe_load() const;
  std::int64_t count_blocked_runs() const { return runner_.count_blocked_runs(); }
  TimePoint get_last_viewer_job_time() const { return runner_.get_last_viewer_job_time(); }

 private:
  Task<AssignmentReply> handle_set_runs(RunAssignments assignments, RpcContext context);
  AssignmentReply apply_assignments(RunAssignments assignments, const HostId& caller);
  /// Returns the runs that are declined.
  std::vector<RunId> replace_runs(HostedFilm& film, RunAssignments assignments);
  void accept_run(HostedFilm& film, Run run, std::optional<SegmentIndex> trial_index);
  Task<> run_periodic_update();
  /// Expires leases, offers the runs of silent owners to their successors, and lets due work begin.
  void update_films();
  void offer_runs(const HostedFilm& film);
  Task<> send_handover(HostId successor, OwnerRequest<RunHandover> request);

  EventLoop& loop_;
  Rpc& rpc_;
  Membership& membership_;
  Catalogue& catalogue_;
  FilmIndexes& indexes_;
  Duration run_ahead_;
  HostedFilms films_;
  OwnerFence fence_;
  Condition films_changed_{loop_};
  JobRunner runner_;
  AdmissionController admission_;
};

}  // namespace playhead
