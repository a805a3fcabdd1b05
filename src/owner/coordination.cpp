#include "owner/coordination.hpp"

#include "owner/encoder_host.hpp"
#include "owner/owner_service.hpp"
#include "owner/rpc_owner_client.hpp"

namespace playhead {
namespace {

constexpr Duration drain_poll_interval = 50ms;

}  // namespace

struct Coordination::Roles {
  HostContext host;
  EncoderHost encoder_host{host};
  OwnerService owner_service{host};
  RpcOwnerClient owner_client{host};
};

Coordination::Coordination(EventLoop& loop, Rpc& rpc, Membership& membership, Catalogue& catalogue,
                           SegmentService& segments, Swarm& swarm, FilmIndexes& indexes, SegmentProducer& producer,
                           const CoordinationOptions& options, std::uint64_t seed)
    : roles_(std::make_unique<Roles>(HostContext{loop, rpc, membership, catalogue, segments, swarm, indexes, producer,
                                                 options, std::mt19937_64(seed)})) {}

Coordination::~Coordination() = default;

OwnerClient& Coordination::get_owner_client() { return roles_->owner_client; }

Json Coordination::describe_placement() const {
  // A run that is not due yet is listed at its owner, so the body of a single host does not change when it becomes due.
  std::set<Json> runs;
  std::ranges::copy(roles_->owner_service.describe_local_runs(), std::inserter(runs, runs.end()));
  std::ranges::copy(roles_->encoder_host.describe_runs(), std::inserter(runs, runs.end()));
  return {{"encoder_budget", roles_->host.producer.get_slot_count()}, {"runs", runs}};
}

Json Coordination::describe_host() const {
  return {{"load", roles_->encoder_host.get_load()}, {"films", roles_->owner_service.describe_films()}};
}

Task<> Coordination::drain() {
  const HostContext& host = roles_->host;
  const TimePoint deadline = host.loop.now() + run_lease;
  while (host.is_leaving(host.rpc.get_local_host()) && host.loop.now() < deadline &&
         (!roles_->owner_service.empty() || !roles_->encoder_host.describe_runs().empty())) {
    co_await host.loop.sleep_for(drain_poll_interval);
  }
}

}  // namespace playhead
