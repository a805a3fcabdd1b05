#pragma once

#include "owner/job_runner.hpp"

namespace playhead {

/// Accepts or declines the runs that film owners assign to this host, and is the only authority on its CPU. For each
/// film it obeys only the owner with the highest epoch, and drops the runs when their lease is not renewed.
class EncoderHost {
 public:
  explicit EncoderHost(HostContext& host);

  std::vector<Json> describe_runs() const;
  HostLoad get_load() const { return runner_.get_load(); }

 private:
  Task<RpcMessage> handle_get_load() const;
  Task<RpcMessage> handle_set_runs(RpcMessage request, RpcContext context);
  /// Returns the runs that are declined.
  std::vector<RunId> replace_runs(HostedFilm& film, std::vector<AssignedRun> runs);
  void accept_run(HostedFilm& film, AssignedRun assigned);
  /// Expires leases, offers the runs of silent owners to their successors, and lets due work begin.
  void follow_clock();
  Task<> offer_runs(std::shared_ptr<const HostedFilm> film);

  HostContext& host_;
  HostedFilms films_;
  JobRunner runner_{host_, films_};
  Subscription clock_timer_;
};

}  // namespace playhead
