#include "members/group_table.hpp"

#include <ranges>

#include "catalogue/restore_detector.hpp"
#include "members/member_protocol.hpp"

namespace playhead {
namespace {

constexpr auto groups_file_name = "members/groups";
/// Takes the caller's digest. The reply is null if the callee has the same.
constexpr RpcMethod<std::uint64_t, std::optional<std::pair<std::vector<ReplicaSet>, bool>>> list_sets_method{
    "members.list_sets"};
constexpr Duration min_identity_refresh_interval = 5s;
constexpr Duration copy_interval = 2s;
constexpr Duration table_copy_timeout = 1s;
constexpr std::size_t table_peer_count = 8;
/// A change of the fleet moves many groups, whose sets then share one write.
constexpr Duration save_delay = 200ms;
/// The calls of concurrent moves arrive within this time, and then share one write too.
constexpr Duration group_commit_delay = 5ms;

}  // namespace

GroupTable::GroupTable(Rpc& rpc, HostDirectory& hosts, StateFiles files, int group_count, bool has_fleet_history)
    : loop_(rpc.get_loop()), hosts_(hosts), files_(std::move(files)), groups_(group_count) {
  if (!has_fleet_history) {
    files_.remove_file(groups_file_name);
  } else if (const std::optional<Json> saved = files_.read_json(groups_file_name)) {
    if (saved->value("identity", Json()) == read_file_identity(files_, groups_file_name)) {
      disk_id_ = saved->at("disk_id");
    } else {
      log_warning("member_state_restored");
      request_save();
    }
    groups_ = saved->at("groups");
    has_previous_placement_ = saved->at("has_previous_placement");
  } else if (files_.has_file(groups_file_name)) {
    log_error("member_state_damaged", {{"file", groups_file_name}});
  } else {
    update_previous_placement(files_.has_file("members"));
  }
  const auto inspect_hosts = [this](const auto& changed_hosts) {
    const auto& registered = hosts_.get_hosts();
    update_previous_placement(std::ranges::any_of(changed_hosts, [&registered](const HostId& host) {
      return registered.contains(host) && !registered.at(host).has_replica_sets;
    }));
  };
  inspect_hosts(std::views::keys(hosts.get_hosts()));
  host_changes_ = hosts.subscribe_hosts(inspect_hosts);
  rpc.register_method(list_sets_method, [this](std::uint64_t digest, const RpcContext&) -> std::optional<Summary> {
    if (digest == compute_digest()) {
      return std::nullopt;
    }
    const auto sets = std::views::transform(groups_, &GroupState::set);
    return Summary({sets.begin(), sets.end()}, has_previous_placement_);
  });
  loop_.supervise("members.copy_sets", [this] { return copy_periodically(); });
}

std::pair<int, int> GroupTable::get_shard_range(int group) const {
  const int shard_count = member_shard_count / get_group_count();
  return {group * shard_count, (group + 1) * shard_count};
}

std::vector<HostId> GroupTable::rank_hosts(int group, std::size_t count) const {
  return hosts_.rank_with_held_hosts(fmt::format("member-group-{}", group), count);
}

bool GroupTable::is_replica(int group) const {
  const Replica* replica = get_set(group).find_replica(hosts_.get_local_host().id);
  return replica != nullptr && replica->disk_id == disk_id_;
}

bool GroupTable::is_serving(int group, const ReplicaSet& set) const {
  return get_set(group) == set && is_replica(group) && !get_state(group).accepted;
}

bool GroupTable::is_readable(int group, const ReplicaSet& set) const {
  const std::optional<Proposal>& accepted = get_state(group).accepted;
  if (!accepted || get_set(group) != set || !is_replica(group)) {
    return is_serving(group, set);
  }
  // If `set` needs this host's vote, no other successor can be chosen without it.
  const auto needs_local_host = [this](const ReplicaSet& checked) {
    const Replica* replica = checked.find_replica(hosts_.get_local_host().id);
    return replica != nullptr && replica->disk_id == disk_id_ && checked.get_write_quorum() == checked.replicas.size();
  };
  return needs_local_host(set) && needs_local_host(accepted->successor);
}

void GroupTable::mark_restoring() {
  if (!std::exchange(is_restoring_, true)) {
    callbacks_.notify();
  }
}

bool GroupTable::supersedes(const ReplicaSet& set, const ReplicaSet& other) const {
  if (set.created_at == other.created_at || set.epoch == 0 || other.epoch == 0) {
    return std::pair(set.epoch, set.nonce) > std::pair(other.epoch, other.nonce);
  }
  // Two fleets have met. The hosts of the set that loses hand their shards over to the other.
  const auto get_rank = [this](const ReplicaSet& ranked) {
    const auto is_registered = [this](const Replica& replica) { return hosts_.get_hosts().contains(replica.host); };
    return std::pair(std::ranges::count_if(ranked.replicas, is_registered), -ranked.created_at);
  };
  return get_rank(set) > get_rank(other);
}

void GroupTable::learn_set(int group, const ReplicaSet& set) {
  if (supersedes(set, get_set(group))) {
    groups_.at(group) = {set};
    update_previous_placement(false);
    request_save();
    callbacks_.notify();
  }
}

Task<> GroupTable::copy_from_peers(std::vector<HostId> peers) {
  std::erase_if(peers, [this](const HostId& host) {
    return hosts_.is_local(host) || !hosts_.is_reachable(host) || !hosts_.get_hosts().at(host).has_replica_sets;
  });
  const auto replies =
      co_await call_hosts(loop_, hosts_, peers, list_sets_method, compute_digest(), {table_copy_timeout});
  for (const std::optional<Summary>& summary : std::views::values(replies)) {
    has_copied_from_peer_ = true;
    if (summary) {
      for (int group = 0; group < get_group_count(); ++group) {
        learn_set(group, summary->first.at(group));
      }
      update_previous_placement(summary->second);
    }
  }
}

void GroupTable::update_state(int group, GroupState state) {
  groups_.at(group) = std::move(state);
  ++version_;
  callbacks_.notify();
}

Task<> GroupTable::replace_disk_id() {
  disk_id_ = draw_id();
  ++version_;
  callbacks_.notify();
  return save();
}

void GroupTable::refresh_identity() {
  if (identity_refresh_time_ <= loop_.now()) {
    identity_refresh_time_ = std::max(loop_.now() + save_delay, identity_refresh_time_ + min_identity_refresh_interval);
    identity_refresh_timer_ = loop_.schedule(identity_refresh_time_, [this] { request_save(); });
  }
}

std::int64_t GroupTable::draw_id() { return 1 + static_cast<std::int64_t>(loop_.draw_uniform() * 0x1p52); }

std::uint64_t GroupTable::compute_digest() const {
  std::uint64_t digest = has_previous_placement_ ? 1 : 0;
  for (const GroupState& state : groups_) {
    digest += static_cast<std::uint64_t>(state.set.nonce);
  }
  return digest;
}

void GroupTable::update_previous_placement(bool has_evidence) {
  const bool is_needed = (has_previous_placement_ || has_evidence) &&
                         std::ranges::any_of(groups_, [](const GroupState& state) { return state.set.epoch == 0; });
  if (std::exchange(has_previous_placement_, is_needed) != is_needed) {
    request_save();
  }
}

void GroupTable::request_save() {
  ++version_;
  if (!std::exchange(is_save_requested_, true)) {
    loop_.spawn([](GroupTable& table) -> Task<> {
      co_await table.loop_.sleep_for(save_delay);
      table.is_save_requested_ = false;
      try {
        co_await table.save();
      } catch (const std::runtime_error& exception) {
        log_warning("member_groups_not_saved", {{"reason", exception.what()}});
      }
    }(*this));
  }
}

Task<> GroupTable::save() {
  const std::int64_t required_version = version_;
  const Subscription lock = co_await save_lock_.acquire();
  if (saved_version_ >= required_version) {
    co_return;
  }
  co_await loop_.sleep_for(group_commit_delay);
  const std::int64_t version = version_;
  const std::tuple snapshot(disk_id_, groups_, has_previous_placement_);
  co_await run_blocking(loop_, [&] {
    const auto& [disk_id, groups, has_previous_placement] = snapshot;
    files_.create_directory("members");
    files_.write_json(groups_file_name, {{"disk_id", disk_id},
                                         {"groups", groups},
                                         {"has_previous_placement", has_previous_placement},
                                         {"identity", reserve_file_identity(files_, groups_file_name)}});
  });
  saved_version_ = version;
}

Task<> GroupTable::copy_periodically() {
  while (true) {
    co_await loop_.sleep_for(copy_interval);
    if (const std::vector<HostId> peers = hosts_.sample_peers(table_peer_count); !peers.empty()) {
      const std::vector<HostId> chosen{peers.at(static_cast<std::size_t>(draw_id()) % peers.size())};
      co_await copy_from_peers(chosen);
    }
  }
}

}  // namespace playhead
