#include "catalogue/readiness_gate.hpp"

#include <ranges>

#include "cluster/membership/peer_selection.hpp"
#include "core/scope_exit.hpp"

namespace playhead {
namespace {

struct Readiness {
  /// The callee has caught up since it started or resumed.
  bool is_current = false;
  /// False if the callee started on an empty or restored disk and has not reached etcd, so that its answer proves
  /// nothing.
  bool knows_fleet = false;
  ShardedMap::Digests revocation_digests{};
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Readiness, is_current, knows_fleet, revocation_digests)

constexpr RpcMethod<NoMessage, Readiness> readiness_method{"cluster.get_readiness"};
constexpr Duration tick_interval = 500ms;
/// A process that has not run for this long may have missed a revocation for longer than is promised.
constexpr Duration pause_threshold = 3s;
constexpr Duration catch_up_timeout = 2s;
/// Longer than a poll and a probe of the topic, and short enough to ask the peers within the promised 5 s.
constexpr Duration max_confirmation_age = 2500ms;
/// Shorter than `catch_up_timeout`, so that a silent peer only delays the first requests of a host that has etcd.
constexpr Duration peer_timeout = 1800ms;
/// How long after a pause a silent peer's catalogue may delay requests. It is shorter than `catch_up_timeout`.
constexpr Duration catalogue_copy_timeout = 1s;

}  // namespace

ReadinessGate::ReadinessGate(const ReplicationContext& context, EtcdMembership& membership, ReplicatedMap& revocations)
    : loop_(context.loop),
      rpc_(context.rpc),
      hosts_(context.hosts),
      membership_(membership),
      revocations_(revocations),
      restore_detector_(context.files),
      stored_peers_(select_peers(hosts_)) {
  rpc_.register_method(readiness_method, [this](NoMessage, const RpcContext& call) {
    handle_caller(call.caller);
    return Readiness{is_current(), knows_fleet(), revocations_.get_copy().get_digests()};
  });
}

void ReadinessGate::start(bool has_stored_films, std::function<Task<>()> copy_catalogue) {
  copy_catalogue_ = std::move(copy_catalogue);
  // Without its snapshot of the hosts, a disk does not show that this host is alone.
  has_stored_films_ = has_stored_films && hosts_.is_fleet_size_known();
  last_tick_at_ = loop_.now();
  loop_.supervise("cluster.check_readiness", [this] { return check_periodically(); });
  loop_.supervise("cluster.mark_disk", [this] { return mark_disk_periodically(); });
}

Task<> ReadinessGate::wait_until_current() {
  for (const TimePoint deadline = loop_.now() + catch_up_timeout; !is_current();) {
    if (!co_await caught_up_.wait(deadline)) {
      throw Error(ErrorCode::no_quorum,
                  "this host has started or resumed, and has not got the revocations from etcd or another host yet");
    }
  }
}

bool ReadinessGate::is_alone() const {
  return knows_fleet() && hosts_.get_hosts().size() == 1 && membership_.get_former_hosts().empty();
}

bool ReadinessGate::is_current() const { return has_caught_up_ && loop_.now() < last_tick_at_ + pause_threshold; }

bool ReadinessGate::has_recent_confirmation() const {
  return loop_.now() < revocations_.get_confirmation_time() + max_confirmation_age;
}

bool ReadinessGate::knows_fleet() const {
  const bool has_own_disk = (has_stored_films_ || !stored_peers_.empty()) && !restore_detector_.was_restored();
  return has_own_disk || has_caught_up_ || revocations_.get_confirmation_time() != TimePoint::min();
}

void ReadinessGate::mark_caught_up(TimePoint asked_at) {
  has_caught_up_ = has_caught_up_ || (asked_at >= resumed_at_ && catalogue_copy_count_ == 0);
  caught_up_.notify_all();
}

void ReadinessGate::handle_caller(const HostId& caller) {
  if (!learning_hosts_.contains(caller)) {
    loop_.spawn(learn_fleet(caller));
  }
}

Task<> ReadinessGate::learn_fleet(HostId peer) {
  if (!copy_catalogue_ || has_caught_up_ || hosts_.get_hosts().contains(peer)) {
    co_return;
  }
  const ScopeExit on_exit([this, entry = learning_hosts_.insert(peer)] { learning_hosts_.erase(entry); });
  if (co_await membership_.copy_hosts_from(peer)) {
    ++catalogue_copy_count_;
    const ScopeExit on_copied([this] { --catalogue_copy_count_; });
    co_await copy_catalogue_();
  }
}

Task<> ReadinessGate::wait_for_resumption_copy() const {
  try {
    if (resumption_copy_ && !resumption_copy_->is_ready()) {
      co_await resumption_copy_->get(resumed_at_ + catalogue_copy_timeout);
    }
  } catch (const Error& error) {
    // The entries of the peers that have answered are in the snapshot.
    log_debug("peer_lookup_incomplete", {{"reason", error.what()}});
  }
}

Task<> ReadinessGate::check_periodically() {
  for (std::optional<Future<>> catching_up;; co_await loop_.sleep_for(tick_interval)) {
    const TimePoint now = loop_.now();
    if (now >= std::exchange(last_tick_at_, now) + pause_threshold) {
      has_caught_up_ = false;
      resumed_at_ = now;
      catching_up.reset();
      queries_.clear();
      resumption_copy_ = start_task(loop_, copy_catalogue_());
    }
    std::erase_if(queries_, [](const auto& entry) { return entry.second.is_ready(); });
    if (!has_caught_up_) {
      for (const HostId& peer : select_peers_and_substitutes(hosts_)) {
        start_query(peer);
      }
    }
    if (!has_caught_up_ && (!catching_up || catching_up->is_ready())) {
      catching_up = start_task(loop_, catch_up());
    }
  }
}

Task<> ReadinessGate::mark_disk_periodically() {
  for (std::optional<ShardedMap::Digests> marked_digests;;) {
    if (const ShardedMap::Digests digests = revocations_.get_copy().get_digests();
        has_caught_up_ && digests != marked_digests) {
      if (co_await run_blocking(loop_, [this] { return restore_detector_.replace_marker(); })) {
        marked_digests = digests;
      }
    }
    co_await loop_.sleep_for(tick_interval);
  }
}

/// Waits for every peer, because etcd and all other hosts may lack a revocation that one of them has.
Task<> ReadinessGate::catch_up() {
  const TimePoint started_at = loop_.now();
  std::vector<HostId> peers = select_peers(hosts_);
  // In a large fleet only the first host asks all others, which then catch up from it or from each other.
  if (const auto hosts = std::views::keys(hosts_.get_hosts());
      hosts_.is_local(hosts.front()) && !has_recent_confirmation()) {
    peers.assign(std::next(hosts.begin()), hosts.end());
  }
  const bool asks_all_hosts = peers.size() + 1 == hosts_.get_hosts().size();
  const std::vector<HostId> former_hosts =
      has_recent_confirmation() ? std::vector<HostId>() : membership_.get_former_hosts();
  const std::int64_t hosts_version = hosts_.get_version();
  std::map<HostId, Future<PeerAnswer>> answers;
  for (const std::vector<HostId>& hosts : {peers, stored_peers_, former_hosts}) {
    for (const HostId& peer : hosts) {
      answers.emplace(peer, start_query(peer));
    }
  }
  for (const auto& [peer, answer] : answers) {
    co_await answer.get();
  }
  const auto count_answers = [&](const std::vector<HostId>& hosts, PeerAnswer kind) {
    return std::ranges::count(hosts, kind, [&](const HostId& peer) { return answers.at(peer).get_result(); });
  };
  const bool have_all_answered =
      asks_all_hosts && hosts_version == hosts_.get_version() && former_hosts == membership_.get_former_hosts() &&
      count_answers(peers, PeerAnswer::none) + count_answers(former_hosts, PeerAnswer::none) == 0;
  const std::int64_t disk_count = count_answers(peers, PeerAnswer::knows_fleet) + (knows_fleet() ? 1 : 0);
  if (has_recent_confirmation() || (have_all_answered && disk_count == std::ssize(peers) + 1)) {
    mark_caught_up(started_at);
  }
}

Future<ReadinessGate::PeerAnswer> ReadinessGate::start_query(const HostId& peer) {
  if (!queries_.contains(peer)) {
    queries_.emplace(peer, start_task(loop_, query_peer(peer)));
  }
  return queries_.at(peer);
}

Task<ReadinessGate::PeerAnswer> ReadinessGate::query_peer(HostId peer) {
  const TimePoint started_at = loop_.now();
  Readiness readiness;
  try {
    readiness = co_await rpc_.call(peer, readiness_method, {}, {peer_timeout});
    co_await revocations_.copy_shards(peer, readiness.revocation_digests);
  } catch (const Error& error) {
    hosts_.report_call_error(peer, error);
    co_return PeerAnswer::none;
  }
  co_await learn_fleet(peer);
  co_await wait_for_resumption_copy();
  if (readiness.is_current) {
    mark_caught_up(started_at);
  }
  co_return readiness.knows_fleet ? PeerAnswer::knows_fleet : PeerAnswer::has_replaced_disk;
}

}  // namespace playhead
