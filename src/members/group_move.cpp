#include "members/group_move.hpp"

#include <ranges>

namespace playhead {
namespace {

template <typename Value>
std::vector<HostId> list_hosts(const std::map<HostId, Value>& by_host) {
  const auto hosts = std::views::keys(by_host);
  return {hosts.begin(), hosts.end()};
}

/// Returns the accepted proposal with the greatest ballot.
std::optional<Proposal> find_latest_proposal(const std::map<HostId, Vote>& votes) {
  std::optional<Proposal> latest;
  for (const Vote& vote : std::views::values(votes)) {
    if (vote.state.accepted && (!latest || vote.state.accepted->ballot > latest->ballot)) {
      latest = vote.state.accepted;
    }
  }
  return latest;
}

}  // namespace

Task<bool> GroupMove::run() {
  const Votes answers = co_await call_voters(context_.planner.list_candidates(group_));
  const std::optional<Votes> votes = co_await find_voters(answers);
  if (!votes || is_superseded()) {
    co_return false;
  }
  ReplicaSet successor{set_.epoch == 0 ? HybridClock().make_timestamp() : set_.created_at, set_.epoch + 1,
                       context_.table.draw_id()};
  successor.replicas = co_await prepare_replicas(*votes);
  if (successor.replicas == set_.replicas && !find_latest_proposal(*votes)) {
    co_return true;
  }
  Ballot ballot(0, context_.table.draw_id());
  for (const Vote& vote : std::views::values(*votes)) {
    ballot.first = std::max(ballot.first, vote.state.promised.first + 1);
  }
  const std::optional<Votes> promises = co_await run_phase(ballot, std::nullopt);
  if (!promises) {
    co_return false;
  }
  if (const std::optional<Proposal> proposal = find_latest_proposal(*promises)) {
    successor = proposal->successor;
  } else if (successor.replicas == set_.replicas) {
    co_return false;
  }
  const std::optional<Votes> sealed = co_await run_phase(ballot, successor);
  co_return sealed&& co_await publish_successor(successor, *sealed);
}

Task<GroupMove::Votes> GroupMove::call_voters(std::vector<HostId> hosts, std::optional<Ballot> ballot,
                                              std::optional<ReplicaSet> successor) {
  std::erase_if(hosts, [this](const HostId& host) { return !context_.hosts.is_reachable(host); });
  const VoteRequest request{group_, set_, ballot, std::move(successor)};
  Votes votes = co_await context_.replica.request_votes(hosts, request);
  for (const auto& [host, vote] : votes) {
    disks_[host] = vote.disk_id;
    if (vote.is_draining && set_.find_replica(host) == nullptr) {
      draining_hosts_.insert(host);
    }
    context_.table.learn_set(group_, vote.state.set);
  }
  std::erase_if(votes, [this](const auto& entry) { return entry.second.state.set != set_; });
  co_return votes;
}

Task<std::optional<GroupMove::Votes>> GroupMove::find_voters(Votes votes) {
  const HostDirectory& hosts = context_.hosts;
  for (const Replica& replica : set_.replicas) {
    if (!context_.planner.is_lost(replica, disks_)) {
      voters_[replica.host] = replica.disk_id;
    }
  }
  quorum_ = set_.get_write_quorum();
  may_lose_writes_ = voters_.size() < set_.get_read_quorum();
  if (voters_.size() < quorum_) {
    // A list from etcd that has this host has all that registered earlier, so two such lists share a voter.
    const auto can_vote = [&hosts](const HostInfo& host) {
      return host.has_replica_sets && hosts.is_reachable(host.id);
    };
    if (hosts.get_incarnation(hosts.get_local_host().id) <= 0 || !hosts.is_fleet_size_known() ||
        !std::ranges::all_of(std::views::values(hosts.get_hosts()), can_vote) || is_superseded() ||
        !is_fleet_complete(votes)) {
      co_return std::nullopt;
    }
    const std::vector<HostId> registered = list_hosts(hosts.get_hosts());
    votes = co_await call_voters(registered);
    for (const HostId& host : registered) {
      voters_.try_emplace(host, votes.contains(host) ? votes.at(host).disk_id : lost_disk_id);
    }
    quorum_ = voters_.size();
    if (registered.size() != hosts.get_hosts().size() || !is_fleet_complete(votes)) {
      co_return std::nullopt;
    }
  }
  std::erase_if(votes, [this](const auto& entry) { return !voters_.contains(entry.first); });
  co_return votes.size() >= quorum_ ? std::optional(votes) : std::nullopt;
}

bool GroupMove::is_fleet_complete(const Votes& votes) const {
  if (set_.epoch > 0) {
    return true;
  }
  std::size_t previous_host_count = 0;
  for (const Vote& vote : std::views::values(votes)) {
    previous_host_count = std::max(previous_host_count, vote.previous_host_count);
  }
  if (previous_host_count == 0 && context_.table.is_restoring()) {
    return true;
  }
  // The previous release has each write on two hosts, so one failure need not leave a sealed group unavailable.
  const std::size_t tolerated_count = find_latest_proposal(votes) ? 1 : 0;
  const HostDirectory& hosts = context_.hosts;
  // In a fleet that has never run that release, a lost host may be the only one that knows the group's set.
  return hosts.get_hosts().size() + tolerated_count >= std::max(previous_host_count, hosts.get_fleet_size()) &&
         (previous_host_count > 0 || hosts.get_lost_hosts().size() <= tolerated_count);
}

Task<std::vector<Replica>> GroupMove::prepare_replicas(Votes votes) {
  ReplicaPlanner::KnownDisks disks = disks_;
  std::erase_if(disks, [this](const auto& entry) { return draining_hosts_.contains(entry.first); });
  while (!is_superseded()) {
    const std::vector<Replica> replicas = context_.planner.plan_replicas(group_, disks);
    std::vector<Replica> added = replicas;
    std::erase_if(added, [this](const Replica& replica) {
      const Replica* present = set_.find_replica(replica.host);
      return present != nullptr && present->disk_id == replica.disk_id;
    });
    const std::set<HostId> copied = co_await copy_group(added, votes);
    if (copied.size() == added.size()) {
      co_return replicas;
    }
    for (const Replica& replica : added) {
      if (!copied.contains(replica.host)) {
        disks.erase(replica.host);
      }
    }
  }
  co_return set_.replicas;
}

Task<std::optional<GroupMove::Votes>> GroupMove::run_phase(Ballot ballot, std::optional<ReplicaSet> successor) {
  Votes votes = co_await call_voters(list_hosts(voters_), ballot, successor);
  std::erase_if(votes, [&](const auto& entry) {
    return entry.second.disk_id != voters_.at(entry.first) || entry.second.state.promised != ballot;
  });
  co_return votes.size() >= quorum_ ? std::optional(votes) : std::nullopt;
}

Task<std::set<HostId>> GroupMove::copy_group(std::vector<Replica> targets, Votes votes) {
  GroupCopyRequest request{.group = group_, .set = set_, .is_for_successor = true};
  for (const auto& [host, vote] : votes) {
    if (vote.has_data) {
      request.sources.push_back({host, vote.disk_id});
    }
  }
  request.required_source_count = request.sources.size() - std::min(request.sources.size(), votes.size() - quorum_);
  const CallGroup<bool> calls(context_.loop);
  for (const Replica& target : targets) {
    if (context_.hosts.is_reachable(target.host)) {
      calls.add_call(target.host, context_.replica.request_copy(target, request));
    }
  }
  co_await calls.wait_until([] { return false; });
  std::set<HostId> copied;
  for (const auto& [host, has_copied] : calls.get_replies()) {
    if (has_copied) {
      copied.insert(host);
    }
  }
  co_return copied;
}

Task<bool> GroupMove::publish_successor(ReplicaSet successor, Votes sealed) {
  const std::set<HostId> copied = co_await copy_group(successor.replicas, sealed);
  std::vector<HostId> hosts = list_hosts(voters_);
  std::ranges::transform(successor.replicas, std::back_inserter(hosts), &Replica::host);
  if (copied.size() < successor.get_write_quorum()) {
    std::ignore = co_await call_voters(hosts);
    for (Replica& replica : successor.replicas) {
      if (!copied.contains(replica.host)) {
        if (!context_.planner.is_lost(replica, disks_)) {
          co_return false;
        }
        replica.disk_id = lost_disk_id;
      }
    }
    // The chosen set can never have a quorum. This variant says so, and the next move replaces it.
    ++successor.epoch;
    successor.nonce = context_.table.draw_id();
  }
  if (may_lose_writes_) {
    log_error("member_replicas_lost", {{"group", group_}, {"replicas", set_.replicas}});
  }
  log_debug("member_group_moved", {{"group", group_}, {"set", successor}});
  context_.table.learn_set(group_, successor);
  set_ = successor;
  std::ignore = co_await call_voters(hosts);
  co_return true;
}

}  // namespace playhead
