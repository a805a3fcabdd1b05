#include "members/group_mover.hpp"

#include <ranges>

namespace playhead {
namespace {

constexpr std::size_t max_concurrent_move_count = 16;
constexpr int max_awaited_attempt_count = 3;
constexpr Duration delay_per_rank = 3s;
/// A check ranks the fleet's hosts for each group, so a large fleet makes fewer.
constexpr Duration min_check_interval = 20ms;
constexpr Duration check_interval_per_host = 500us;
/// No callback reports that the roster has retired an absent host.
constexpr Duration max_check_interval = 5s;

}  // namespace

GroupMover::GroupMover(const MemberContext& context)
    : context_(context), move_permits_(context.loop, max_concurrent_move_count) {
  context.loop.supervise("members.move_groups", [this] { return check_on_demand(); });
}

void GroupMover::request_move(int group) {
  requests_[group] = context_.table.get_set(group);
  request_check();
}

bool GroupMover::has_pending_moves() const {
  return std::ranges::any_of(std::views::iota(0, context_.table.get_group_count()), [this](int group) {
    const auto need = needs_.find(group);
    const bool has_failed = need != needs_.end() && need->second.set == context_.table.get_set(group) &&
                            need->second.attempt_count >= max_awaited_attempt_count;
    return moving_groups_.contains(group) || (context_.table.is_replica(group) && needs_move(group) && !has_failed);
  });
}

bool GroupMover::needs_move(int group) const {
  const GroupState& state = context_.table.get_state(group);
  return state.set.epoch == 0 || state.accepted || (requests_.contains(group) && requests_.at(group) == state.set) ||
         context_.planner.estimate_replicas(group) != state.set.replicas;
}

std::size_t GroupMover::find_local_rank(int group) const {
  const ReplicaSet& set = context_.table.get_set(group);
  if (set.epoch == 0 && context_.table.is_restoring()) {
    return 0;
  }
  // Every host votes on a first set, so one host proposes them all, and only that one connects to the whole fleet.
  const std::vector<HostId> hosts = set.epoch == 0 ? context_.hosts.rank_hosts("member-groups", member_replica_count)
                                                   : context_.planner.list_candidates(group);
  const auto get_order = [&](const HostId& host) {
    return std::tuple(!context_.hosts.get_hosts().at(host).is_draining, set.find_replica(host) == nullptr,
                      std::ranges::find(hosts, host));
  };
  const HostId& local_host = context_.hosts.get_local_host().id;
  if (std::ranges::count(hosts, local_host) == 0) {
    return member_replica_count;
  }
  return std::ranges::count_if(hosts, [&](const HostId& host) { return get_order(host) < get_order(local_host); });
}

void GroupMover::handle_fleet_change() {
  for (Need& need : std::views::values(needs_)) {
    need.retry_time = TimePoint::min();
    need.backoff.reset();
  }
  request_check();
}

void GroupMover::request_check() {
  is_check_due_ = true;
  check_requested_.notify_all();
}

Task<> GroupMover::check_on_demand() {
  while (true) {
    is_check_due_ = false;
    const TimePoint next_time = check_groups();
    co_await context_.loop.sleep_for(min_check_interval +
                                     check_interval_per_host * std::ssize(context_.hosts.get_hosts()));
    if (!is_check_due_) {
      co_await check_requested_.wait(next_time);
    }
  }
}

TimePoint GroupMover::check_groups() {
  const TimePoint now = context_.loop.now();
  TimePoint next_time = now + max_check_interval;
  const int group_count = context_.table.get_group_count();
  // Hosts that begin at different groups rarely compete for one.
  const auto first_group = static_cast<int>(context_.table.draw_id() % group_count);
  for (int index = 0; index < group_count; ++index) {
    const int group = (first_group + index) % group_count;
    if (moving_groups_.contains(group)) {
      continue;
    }
    const std::size_t rank = find_local_rank(group);
    if (rank >= member_replica_count || !needs_move(group)) {
      needs_.erase(group);
      continue;
    }
    const GroupState& state = context_.table.get_state(group);
    if (!needs_.contains(group) || needs_.at(group).set != state.set) {
      needs_.insert_or_assign(group, Need{state.set, state.promised, now});
    }
    Need& need = needs_.at(group);
    if (std::exchange(need.promised, state.promised) != state.promised) {
      need.since = now;
    }
    const TimePoint due_time = std::max(need.since + delay_per_rank * static_cast<int>(rank), need.retry_time);
    if (due_time <= now) {
      moving_groups_.insert(group);
      context_.loop.spawn(move_group(group));
    } else {
      next_time = std::min(next_time, due_time);
    }
  }
  return next_time;
}

Task<> GroupMover::move_group(int group) {
  // The first sets of a new fleet copy nothing, so they can all share their calls and writes.
  Subscription permit;
  if (context_.table.get_set(group).epoch > 0 || context_.table.has_previous_placement()) {
    permit = co_await move_permits_.acquire();
  }
  const ScopeExit on_exit([this, group] {
    moving_groups_.erase(group);
    request_check();
  });
  GroupMove move(context_, group);
  Need& need = needs_.at(group);
  if (need.set == context_.table.get_set(group) && co_await move.run()) {
    requests_.erase(group);
  }
  ++need.attempt_count;
  need.retry_time = context_.loop.now() + need.backoff.take_delay(context_.loop);
}

}  // namespace playhead
