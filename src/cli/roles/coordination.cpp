#include "cli/roles/coordination.hpp"

#include "cluster/monitored_rpc.hpp"
#include "coordination/preparation_runner.hpp"
#include "coordination/prepared_film_checker.hpp"
#include "coordination/rpc_owner_client.hpp"
#include "encoder_host/encoder_host.hpp"
#include "film_owner/idle_preparer.hpp"
#include "film_owner/owner_service.hpp"

namespace playhead {
namespace {

constexpr Duration drain_poll_interval = 50ms;

}  // namespace

struct Coordination::Roles {
  Roles(EventLoop& loop, Rpc& transport, Membership& fleet, Catalogue& catalogue, SegmentService& segments,
        FilmSourceManager& source_manager, FilmIndexes& indexes, JobService& jobs, const CoordinationOptions& options)
      : membership(fleet),
        encoder_budget(jobs.get_queue().get_slot_count()),
        rpc(transport, fleet),
        fragments(rpc),
        encoder_host(loop, rpc, fleet, catalogue, indexes, jobs.get_queue(), fragments, options.run_ahead),
        dependencies({loop,
                      rpc,
                      fleet,
                      catalogue,
                      segments,
                      source_manager,
                      indexes,
                      jobs,
                      {std::bind_front(&SegmentJobQueue::estimate_cost, &jobs.get_queue())},
                      options}),
        owner_service(dependencies),
        owner_client(loop, rpc, fleet, catalogue, segments, fragments),
        preparations(loop, rpc.get_local_host(), fleet, catalogue, owner_client),
        prepared_films(loop, rpc.get_local_host(), fleet, catalogue, segments) {}

  Membership& membership;
  std::size_t encoder_budget;
  MonitoredRpc rpc;
  FragmentExchange fragments;
  EncoderHost encoder_host;
  OwnerDependencies dependencies;
  OwnerService owner_service;
  RpcOwnerClient owner_client;
  PreparationRunner preparations;
  PreparedFilmChecker prepared_films;
  std::optional<IdlePreparer> idle_preparer;
};

Coordination::Coordination(EventLoop& loop, Rpc& rpc, Membership& membership, Catalogue& catalogue,
                           SegmentService& segments, FilmSourceManager& source_manager, FilmIndexes& indexes,
                           JobService& jobs, const CoordinationOptions& options)
    : roles_(std::make_unique<Roles>(loop, rpc, membership, catalogue, segments, source_manager, indexes, jobs,
                                     options)) {}

Coordination::~Coordination() = default;

OwnerClient& Coordination::get_owner_client() { return roles_->owner_client; }

Json Coordination::describe_placement() const {
  // A run that is not due yet is listed at its owner, so the body of a single host does not change when it becomes due.
  std::set<Json> runs;
  std::ranges::copy(roles_->owner_service.describe_local_runs(), std::inserter(runs, runs.end()));
  std::ranges::copy(roles_->encoder_host.describe_runs(), std::inserter(runs, runs.end()));
  return {{"encoder_budget", roles_->encoder_budget}, {"runs", runs}};
}

Json Coordination::describe_host() const {
  return {{"load", roles_->encoder_host.describe_load()},
          {"blocked_run_count", roles_->encoder_host.count_blocked_runs()},
          {"films", roles_->owner_service.describe_films()},
          {"preparations", roles_->preparations.describe_preparations()},
          {"incomplete_prepared_films", roles_->prepared_films.describe_incomplete_films()}};
}

bool Coordination::has_viewers(const FilmId& film) const { return roles_->owner_service.has_viewers(film); }

void Coordination::start_idle_preparation(IdleResources resources) {
  if (roles_->dependencies.options.prepare_when_idle) {
    roles_->idle_preparer.emplace(roles_->dependencies, roles_->owner_service, std::move(resources), [this] {
      const bool is_busy =
          roles_->encoder_host.get_load().run_count > 0 || !roles_->preparations.describe_preparations().empty();
      return is_busy ? roles_->rpc.get_loop().now() : roles_->encoder_host.get_last_viewer_job_time();
    });
  }
}

Task<> Coordination::drain() {
  EventLoop& loop = roles_->rpc.get_loop();
  const TimePoint deadline = loop.now() + run_lease;
  while (is_host_leaving(roles_->membership, roles_->rpc.get_local_host()) && loop.now() < deadline &&
         (!roles_->owner_service.empty() || !roles_->encoder_host.describe_runs().empty())) {
    co_await loop.sleep_for(drain_poll_interval);
  }
}

}  // namespace playhead
