#include "members/member_store.hpp"

#include <ranges>

#include "cluster/call_group.hpp"
#include "members/member_hosts.hpp"

namespace playhead {
namespace {

/// A write goes to stand-ins while a replica host is away, and the fleet may have doubled since.
constexpr std::size_t read_host_count = 2 * member_replica_count;
/// Asked if none of those has an established copy. The previous hosts are among them after a sixteenfold growth.
constexpr std::size_t searched_host_count = 16 * member_replica_count;
constexpr Duration call_timeout = 3s;
constexpr Duration shard_call_timeout = 20s;
/// More than a member's write has. Only a repair has further keys, and ignores the reply.
constexpr std::size_t max_checked_key_count = 8;
/// A host that has refused a call is suspected only once it has refused a probe too.
constexpr Duration suspicion_timeout = 300ms;
constexpr Duration suspicion_poll_interval = 20ms;
/// An import refuses a timestamp that is further ahead, so that later writes can always be raised above it.
constexpr std::chrono::milliseconds max_clock_offset = std::chrono::years(100);
constexpr Duration drain_retry_interval = 200ms;
/// For this long after its start, a host assumes that the hosts which have stopped are only slow to start again.
constexpr Duration fleet_start_duration = 5min;

/// Calls all `targets`, and returns the replies once they are sufficient or every call has ended.
template <typename Request, typename Reply>
Task<std::map<HostId, Reply>> call_hosts(
    EventLoop& loop, HostDirectory& hosts, std::vector<HostId> targets, RpcMethod<Request, Reply> method,
    Request request, RpcCallOptions options,
    std::type_identity_t<std::function<bool(const std::map<HostId, Reply>&)>> is_sufficient = {}) {
  const CallGroup<std::optional<Reply>> calls(loop);
  for (const HostId& host : targets) {
    calls.add_call(host, hosts.try_call(host, method, request, options));
  }
  const auto list_replies = [&calls] {
    std::map<HostId, Reply> replies;
    for (const auto& [host, reply] : calls.get_replies()) {
      if (reply) {
        replies.emplace(host, *reply);
      }
    }
    return replies;
  };
  co_await calls.wait_until([&] { return is_sufficient && is_sufficient(list_replies()); });
  co_return list_replies();
}

bool has_established_copy(const std::map<HostId, WithPayload<bool>>& replies) {
  return std::ranges::any_of(std::views::values(replies), &WithPayload<bool>::body);
}

RpcCallOptions get_call_options(bool is_whole_shard) {
  return is_whole_shard ? RpcCallOptions{.timeout = shard_call_timeout, .traffic = TrafficClass::bulk}
                        : RpcCallOptions{call_timeout};
}

}  // namespace

MemberStore::MemberStore(Rpc& rpc, HostDirectory& hosts, StateFiles files)
    : loop_(rpc.get_loop()), hosts_(hosts), shards_(loop_, std::move(files)) {
  rpc.register_method(read_fields_method,
                      [this](FieldQuery query, const RpcContext&) { return serve_read(std::move(query)); });
  rpc.register_method(join_fields_method, [this](WithPayload<FieldUpdate> update, const RpcContext&) {
    return serve_join(std::move(update));
  });
  rpc.register_method(compare_shards_method, [this](std::map<int, std::uint64_t> digests, const RpcContext&) {
    return serve_comparison(std::move(digests));
  });
}

Task<Fields> MemberStore::read_record(const std::string& record) {
  const FieldQuery query{get_member_shard(record), record + "/"};
  return read_fields(query);
}

Task<> MemberStore::write_record(std::string record, std::map<std::string, Json> values, Timestamp written_at,
                                 std::optional<std::stop_token> client_disconnected) {
  const auto make_update = [&](Timestamp timestamp) {
    Fields fields;
    for (const auto& [name, value] : values) {
      fields[fmt::format("{}/{}", record, name)] = {timestamp, dump_json(value)};
    }
    return WithPayload<FieldUpdate>{{get_member_shard(record)}, Bytes(encode_fields(fields))};
  };
  const Timestamp latest = co_await replicate_update(make_update(written_at));
  const Timestamp now = clock_.make_timestamp();
  const bool is_awaited = client_disconnected && !client_disconnected->stop_requested();
  // The age of an event that is itself dated in the future is unknown.
  const bool is_hidden_by_clock_offset = written_at <= now && latest - now > now - written_at;
  if (written_at != earliest_timestamp && latest > written_at && (is_awaited || is_hidden_by_clock_offset)) {
    co_await replicate_update(make_update(latest + 1));
  }
}

Task<std::string> MemberStore::export_shard(int shard) {
  const FieldQuery query{shard};
  const Fields fields = co_await read_fields(query);
  co_return co_await run_blocking(loop_, [&fields] { return encode_fields(fields); });
}

Task<> MemberStore::import_fields(std::string text,
                                  std::function<bool(std::string_view key, const Json& value)> is_valid) {
  const Timestamp max_timestamp = clock_.make_timestamp() + max_clock_offset.count();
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
  for (const auto& [shard, shard_text] : texts) {
    const WithPayload<FieldUpdate> update{{shard, true}, shard_text};
    co_await replicate_update(update);
  }
}

Task<> MemberStore::drain(Duration timeout) {
  const TimePoint deadline = loop_.now() + timeout;
  try {
    while (co_await start_task(loop_, repair_.hand_over_shards()).get(deadline) > 0) {
      co_await loop_.sleep_for(drain_retry_interval);
    }
  } catch (const std::runtime_error& exception) {
    log_warning("member_state_not_handed_over", {{"reason", exception.what()}});
  }
}

Task<Fields> MemberStore::read_fields(FieldQuery query) {
  ReadReplies replies = co_await read_from_first_hosts(query);
  if (!has_established_copy(replies)) {
    std::vector<HostId> others = rank_reachable_member_hosts(hosts_, query.shard, searched_host_count);
    for (const HostId& host : hosts_.get_summary().get_draining_hosts()) {
      if (others.size() < 2 * searched_host_count) {
        others.push_back(host);
      }
    }
    std::erase_if(others, [&replies](const HostId& host) { return replies.contains(host); });
    replies.merge(
        co_await call_hosts(loop_, hosts_, others, read_fields_method, query, get_call_options(query.prefix.empty())));
  }
  std::set<std::string_view> texts;
  for (const WithPayload<bool>& reply : std::views::values(replies)) {
    texts.insert(reply.payload.view());
  }
  if (!has_established_copy(replies) && texts.rbegin()->empty() && may_lack_shards()) {
    throw Error(ErrorCode::no_quorum, "the hosts that are missing may have the only copies of the member's state");
  }
  co_return co_await run_blocking(loop_, [&] {
    Fields joined;
    for (const std::string_view text : texts) {
      Fields fields = decode_fields(text, query.prefix.size());
      if (joined.empty()) {
        joined.swap(fields);
      }
      join_maps(joined, fields);
    }
    return joined;
  });
}

Task<MemberStore::ReadReplies> MemberStore::read_from_first_hosts(FieldQuery query) {
  // Two hosts have each confirmed write, so one reply may be missing. A small fleet may have had only one host.
  const auto is_sufficient = [](const ReadReplies& replies) {
    return replies.size() + 1 >= read_host_count && has_established_copy(replies);
  };
  for (std::vector<HostId> failed_targets;;) {
    const std::vector<HostId> targets =
        co_await rank_other_targets(rank_reachable_member_hosts, query.shard, read_host_count, failed_targets);
    if (targets == failed_targets) {
      throw Error(ErrorCode::no_quorum, "too few of the hosts that store the member's state answer");
    }
    ReadReplies replies = co_await call_hosts(loop_, hosts_, targets, read_fields_method, query,
                                              get_call_options(query.prefix.empty()), is_sufficient);
    const auto hosts = std::views::keys(replies);
    if (replies.size() + 1 >= targets.size() && is_quorum(query.shard, {hosts.begin(), hosts.end()}, {})) {
      co_return replies;
    }
    failed_targets = targets;
  }
}

Task<std::vector<HostId>> MemberStore::rank_other_targets(Ranking rank_hosts, int shard, std::size_t count,
                                                          const std::vector<HostId>& failed_targets) {
  for (const TimePoint deadline = loop_.now() + suspicion_timeout;; co_await loop_.sleep_for(suspicion_poll_interval)) {
    if (std::vector<HostId> targets = rank_hosts(hosts_, shard, count);
        targets != failed_targets || loop_.now() >= deadline) {
      co_return targets;
    }
  }
}

bool MemberStore::may_lack_shards() const {
  const std::size_t reachable_count = hosts_.count_reachable_hosts();
  const bool is_starting = loop_.now() < started_at_ + fleet_start_duration;
  const std::size_t fleet_size = std::max(hosts_.get_fleet_size(), is_starting ? hosts_.get_peak_fleet_size() : 0);
  // A silent site has at most one copy.
  return fleet_size >= reachable_count + hosts_.get_held_hosts().size() + member_replica_count;
}

Task<Timestamp> MemberStore::replicate_update(WithPayload<FieldUpdate> update) {
  const int shard = update.body.shard;
  for (std::vector<HostId> failed_targets;;) {
    const std::vector<HostId> targets =
        co_await rank_other_targets(rank_write_hosts, shard, member_replica_count, failed_targets);
    if (targets == failed_targets) {
      throw Error(ErrorCode::no_quorum, "too few hosts have stored the change of the member's state");
    }
    const auto is_confirmed = [&](const std::map<HostId, Timestamp>& replies) {
      const auto hosts = std::views::keys(replies);
      return is_quorum(shard, {hosts.begin(), hosts.end()}, targets);
    };
    const auto replies = co_await call_hosts(loop_, hosts_, targets, join_fields_method, update,
                                             get_call_options(update.body.is_established), is_confirmed);
    if (is_confirmed(replies)) {
      co_return std::ranges::max(std::views::values(replies));
    }
    failed_targets = targets;
  }
}

bool MemberStore::is_quorum(int shard, const std::vector<HostId>& hosts,
                            const std::vector<HostId>& write_targets) const {
  const std::vector<HostId> replicas = rank_registered_member_hosts(hosts_, shard, member_replica_count);
  // Draining hosts only add a copy to that of the one host that stays.
  if (!write_targets.empty() && replicas.size() == 1 && std::ranges::count(hosts, replicas.front()) == 0) {
    return false;
  }
  // Of two sites, either carries on alone. Of three, one that is alone may only be cut off from the others.
  const bool has_three_sites = hosts_.are_labels_applied() && count_sites(replicas) == member_replica_count;
  return hosts.size() >= std::min(std::max(replicas.size(), write_targets.size()), 2UL) &&
         count_sites(hosts) >= (has_three_sites ? 2 : std::min(count_sites(write_targets), 2UL));
}

std::size_t MemberStore::count_sites(const std::vector<HostId>& hosts) const {
  std::set<std::string> sites;
  for (const HostId& host : hosts) {
    if (const auto info = hosts_.get_hosts().find(host); info != hosts_.get_hosts().end()) {
      sites.insert(info->second.site);
    }
  }
  return sites.size();
}

Task<WithPayload<bool>> MemberStore::serve_read(FieldQuery query) {
  const MemberShards::Content content = co_await shards_.read_fields(query.shard, query.prefix);
  co_return WithPayload<bool>{content.is_established, content.text};
}

Task<Timestamp> MemberStore::serve_join(WithPayload<FieldUpdate> update) {
  require_staying();
  Timestamp latest = 0;
  if (update.body.is_established) {
    co_await shards_.join_into_file(update.body.shard, update.payload);
  } else if (const Fields fields = decode_fields(update.payload.view()); !fields.empty()) {
    co_await shards_.join_fields(update.body.shard, fields);
    for (const std::string& key : std::views::keys(fields) | std::views::take(max_checked_key_count)) {
      const MemberShards::Content stored = co_await shards_.read_fields(update.body.shard, key);
      latest = std::max(latest, decode_fields(stored.text.view())[key].written_at);
    }
  }
  require_staying();
  co_return latest;
}

Task<std::vector<int>> MemberStore::serve_comparison(std::map<int, std::uint64_t> digests) {
  require_staying();
  std::vector<int> differing;
  for (const auto& [shard, digest] : digests) {
    if (co_await shards_.compute_digest(shard) != digest) {
      differing.push_back(shard);
    }
  }
  co_return differing;
}

void MemberStore::require_staying() const {
  if (hosts_.get_local_host().is_draining && !hosts_.get_hosts().at(hosts_.rank_hosts("", 1).front()).is_draining &&
      rank_registered_member_hosts(hosts_, 0, 2).size() > 1) {
    throw Error(ErrorCode::draining, "this host is stopping, and takes no members' state");
  }
}

}  // namespace playhead
