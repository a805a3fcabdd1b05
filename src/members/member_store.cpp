#include "members/member_store.hpp"

#include <ranges>

#include "cluster/membership/etcd_membership.hpp"
#include "fleet/cluster.hpp"
#include "members/lost_shards.hpp"
#include "members/member_quorum.hpp"
#include "members/member_repair.hpp"

namespace playhead {
namespace {

/// An import refuses a timestamp that is further ahead, so that later writes can always be raised above it.
constexpr std::chrono::milliseconds max_clock_offset = std::chrono::years(100);
constexpr Duration drain_poll_interval = 50ms;

/// The parts that only a host with etcd has.
struct FleetParts {
  FleetParts(Rpc& rpc, HostDirectory& hosts, GroupTable& table, MemberShards& shards,
             ReplicaPlanner::RetirementCheck is_retired)
      : replica(rpc, hosts, table, shards),
        planner(hosts, table, std::move(is_retired)),
        context{rpc.get_loop(), hosts, table, replica, planner},
        repair(context, shards, mover),
        quorum(rpc, context, shards) {}

  MemberReplica replica;
  ReplicaPlanner planner;
  MemberContext context;
  GroupMover mover{context};
  MemberRepair repair;
  MemberQuorum quorum;
};

}  // namespace

struct MemberStore::Parts {
  Parts(Rpc& rpc, HostDirectory& hosts, const StateFiles& files, const Options& options)
      : directory(hosts),
        lost_shards(rpc.get_loop(), files),
        table(rpc, hosts, files, options.group_count, options.has_fleet_history),
        shards(rpc.get_loop(), files, std::bind_front(&Parts::handle_damage, this)) {
    if (options.uses_etcd) {
      fleet.emplace(rpc, hosts, table, shards, options.is_retired);
    }
  }

  Task<> handle_damage(std::optional<int> shard) {
    if (shard &&
        (!fleet || (directory.get_fleet_size() == 1 && table.get_set(table.get_group(*shard)).replicas.size() <= 1))) {
      co_await lost_shards.set_lost(*shard, true);
    }
    co_await table.replace_disk_id();
  }

  const HostDirectory& directory;
  LostShards lost_shards;
  GroupTable table;
  MemberShards shards;
  std::optional<FleetParts> fleet;
};

MemberStore::MemberStore(Rpc& rpc, HostDirectory& hosts, const StateFiles& files, const Options& options)
    : loop_(rpc.get_loop()),
      read_clock_(options.read_clock),
      parts_(std::make_unique<Parts>(rpc, hosts, files, options)) {}

MemberStore::MemberStore(Rpc& rpc, Cluster& cluster, const StateFiles& files)
    : MemberStore(rpc, cluster.get_host_directory(), files, make_options(cluster, files)) {}

MemberStore::Options MemberStore::make_options(Cluster& cluster, const StateFiles& files) {
  return {.uses_etcd = cluster.uses_etcd(),
          .has_fleet_history = files.has_file(hosts_snapshot_name),
          .is_retired = std::bind_front(&Cluster::is_retired, &cluster)};
}

MemberStore::~MemberStore() = default;

Task<Fields> MemberStore::read_record(const std::string& record) {
  return read_fields(get_member_shard(record), record + "/");
}

Task<> MemberStore::write_record(std::string record, std::map<std::string, Json> values, Timestamp written_at,
                                 std::optional<std::stop_token> client_disconnected) {
  const auto write_at = [&](Timestamp timestamp) {
    Fields fields;
    for (const auto& [name, value] : values) {
      fields[fmt::format("{}/{}", record, name)] = {timestamp, dump_json(value)};
    }
    return write_text(get_member_shard(record), Bytes(encode_fields(fields)), false);
  };
  const Timestamp latest = co_await write_at(written_at);
  const Timestamp now = make_timestamp();
  const bool is_awaited = client_disconnected && !client_disconnected->stop_requested();
  // The age of an event that is itself dated in the future is unknown.
  const bool is_hidden_by_clock_offset = written_at <= now && latest - now > now - written_at;
  if (written_at != earliest_timestamp && latest > written_at && (is_awaited || is_hidden_by_clock_offset)) {
    co_await write_at(latest + 1);
  }
}

Task<std::string> MemberStore::export_shard(int shard) {
  const Fields fields = co_await read_fields(shard, "");
  co_return co_await run_blocking(loop_, [&fields] { return encode_fields(fields); });
}

Task<> MemberStore::import_fields(std::string text,
                                  std::function<bool(std::string_view key, const Json& value)> is_valid) {
  const Timestamp max_timestamp = make_timestamp() + max_clock_offset.count();
  const std::map<int, Bytes> texts = co_await run_blocking(loop_, [&] {
    std::map<int, Fields> shards;
    for (auto& [key, field] : decode_fields(text)) {
      if (!Json::accept(field.value) || !is_valid(key, Json::parse(field.value))) {
        throw Error(ErrorCode::bad_request,
                    fmt::format("the value of '{:.100}' is no JSON text of that field's type", key));
      }
      if (field.written_at < 0 || field.written_at > max_timestamp) {
        throw Error(ErrorCode::bad_request, fmt::format("the timestamp {} of '{:.100}' is no Unix time in milliseconds",
                                                        field.written_at, key));
      }
      shards[get_member_shard(key)].emplace(key, std::move(field));
    }
    std::map<int, Bytes> encoded;
    for (const auto& [shard, fields] : shards) {
      encoded.emplace(shard, encode_fields(fields));
    }
    return encoded;
  });
  parts_->table.mark_restoring();
  for (const auto& [shard, shard_text] : texts) {
    co_await write_text(shard, shard_text, true);
    co_await parts_->lost_shards.set_lost(shard, false);
  }
}

Task<std::int64_t> MemberStore::count_shards_awaiting_copies() {
  if (!parts_->fleet) {
    co_return std::ssize(co_await parts_->shards.list_shards());
  }
  const GroupTable& table = parts_->table;
  std::int64_t count = co_await parts_->fleet->quorum.get_previous_store().hand_over_shards();
  for (int group = 0; group < table.get_group_count(); ++group) {
    const std::int64_t shard_count = std::ssize(co_await parts_->shards.list_shards(table.get_shard_range(group)));
    if (table.is_replica(group)) {
      count += std::max<std::int64_t>(shard_count, 1);
    } else if (!table.uses_previous_placement(group) && !parts_->fleet->repair.is_handed_over(group)) {
      count += shard_count;
    }
  }
  co_return count;
}

Task<> MemberStore::drain(Duration timeout) {
  try {
    if (parts_->fleet) {
      co_await start_task(loop_, hand_over_groups()).get(loop_.now() + timeout);
    }
  } catch (const std::runtime_error& exception) {
    log_warning("member_state_not_handed_over", {{"reason", exception.what()}});
  }
}

bool MemberStore::is_settled() const {
  return !parts_->fleet || std::ranges::none_of(std::views::iota(0, parts_->table.get_group_count()),
                                                std::bind_front(&GroupMover::needs_move, &parts_->fleet->mover));
}

Task<> MemberStore::hand_over_groups() {
  FleetParts& fleet = *parts_->fleet;
  while (fleet.mover.has_pending_moves() || co_await fleet.quorum.get_previous_store().hand_over_shards() > 0) {
    co_await loop_.sleep_for(drain_poll_interval);
  }
  for (int group = 0; group < parts_->table.get_group_count(); ++group) {
    if (!(co_await parts_->shards.list_shards(parts_->table.get_shard_range(group))).empty()) {
      std::ignore = co_await fleet.repair.push_group(group);
    }
  }
}

Task<Fields> MemberStore::read_fields(int shard, std::string prefix) {
  std::vector<Bytes> texts;
  if (parts_->fleet) {
    texts = co_await parts_->fleet->quorum.read_texts(shard, prefix);
  } else {
    texts.push_back((co_await parts_->shards.read_fields(shard, prefix)).text);
  }
  parts_->lost_shards.require_intact(shard);
  co_return co_await run_blocking(loop_, [&] { return join_texts(texts, prefix.size()); });
}

Task<Timestamp> MemberStore::write_text(int shard, Bytes text, bool is_whole_shard) {
  if (parts_->fleet) {
    co_return co_await parts_->fleet->quorum.write_text(shard, text, is_whole_shard);
  }
  try {
    co_return co_await parts_->shards.join_text(shard, text, is_whole_shard);
  } catch (const std::runtime_error& exception) {
    throw Error(ErrorCode::no_quorum,
                fmt::format("the change of the member's state was not stored: {}", exception.what()));
  }
}

}  // namespace playhead
