#include "members/previous_release/previous_store.hpp"

#include <ranges>

#include "members/previous_release/member_hosts.hpp"

namespace playhead {
namespace {

/// A write goes to stand-ins while a replica host is away, and the fleet may have doubled since.
constexpr std::size_t read_host_count = 2 * member_replica_count;
/// Asked if none of those has an established copy. The previous hosts are among them after a sixteenfold growth.
constexpr std::size_t searched_host_count = 16 * member_replica_count;
/// A host that has refused a call is suspected only once it has refused a probe too.
constexpr Duration suspicion_timeout = 300ms;
constexpr Duration suspicion_poll_interval = 20ms;
/// For this long after its start, a host assumes that the hosts which have stopped are only slow to start again.
constexpr Duration fleet_start_duration = 5min;

bool has_established_copy(const std::map<HostId, WithPayload<bool>>& replies) {
  return std::ranges::any_of(std::views::values(replies), &WithPayload<bool>::body);
}

}  // namespace

PreviousStore::PreviousStore(Rpc& rpc, HostDirectory& hosts, MemberShards& shards, Mediator mediator)
    : loop_(rpc.get_loop()), hosts_(hosts), shards_(shards), mediator_(std::move(mediator)) {
  rpc.register_method(read_fields_method,
                      [this](FieldQuery query, const RpcContext&) { return serve_read(std::move(query)); });
  rpc.register_method(join_fields_method, [this](WithPayload<FieldUpdate> update, const RpcContext&) {
    return serve_join(std::move(update));
  });
  rpc.register_method(compare_shards_method, [this](std::map<int, std::uint64_t> digests, const RpcContext&) {
    return serve_comparison(std::move(digests));
  });
}

Task<std::optional<std::vector<Bytes>>> PreviousStore::read_texts(int shard, std::string prefix) {
  const FieldQuery query{shard, std::move(prefix)};
  std::optional<ReadReplies> first_replies = co_await read_from_first_hosts(query);
  if (!first_replies) {
    co_return std::nullopt;
  }
  ReadReplies& replies = *first_replies;
  if (!has_established_copy(replies)) {
    std::vector<HostId> others = rank_reachable_member_hosts(hosts_, query.shard, searched_host_count);
    for (const HostId& host : hosts_.get_summary().get_draining_hosts()) {
      if (others.size() < 2 * searched_host_count) {
        others.push_back(host);
      }
    }
    std::erase_if(others, [&replies](const HostId& host) { return replies.contains(host); });
    replies.merge(co_await call_hosts(loop_, hosts_, others, read_fields_method, query,
                                      get_member_call_options(query.prefix.empty())));
  }
  if (!has_established_copy(replies) && may_lack_shards()) {
    throw Error(ErrorCode::no_quorum, "the hosts that are missing may have the only copies of the member's state");
  }
  const auto texts = std::views::values(replies) | std::views::transform(&WithPayload<bool>::payload);
  co_return std::vector(texts.begin(), texts.end());
}

Task<std::optional<PreviousStore::ReadReplies>> PreviousStore::read_from_first_hosts(FieldQuery query) {
  // Two hosts have each confirmed write, so one reply may be missing. A small fleet may have had only one host.
  const auto is_sufficient = [](const ReadReplies& replies, const std::set<HostId>& /*pending_hosts*/) {
    return replies.size() + 1 >= read_host_count && has_established_copy(replies);
  };
  for (std::vector<HostId> failed_targets;;) {
    const std::vector<HostId> targets =
        co_await rank_other_targets(rank_reachable_member_hosts, query.shard, read_host_count, failed_targets);
    if (!mediator_.is_in_use(query.shard)) {
      co_return std::nullopt;
    }
    if (targets == failed_targets) {
      throw Error(ErrorCode::no_quorum, "too few of the hosts that store the member's state answer");
    }
    ReadReplies replies = co_await call_hosts(loop_, hosts_, targets, read_fields_method, query,
                                              get_member_call_options(query.prefix.empty()), is_sufficient);
    const auto hosts = std::views::keys(replies);
    if (replies.size() + 1 >= targets.size() && is_quorum(query.shard, {hosts.begin(), hosts.end()}, {})) {
      co_return replies;
    }
    failed_targets = targets;
  }
}

Task<std::vector<HostId>> PreviousStore::rank_other_targets(Ranking rank_hosts, int shard, std::size_t count,
                                                            const std::vector<HostId>& failed_targets) {
  for (const TimePoint deadline = loop_.now() + suspicion_timeout;; co_await loop_.sleep_for(suspicion_poll_interval)) {
    if (std::vector<HostId> targets = rank_hosts(hosts_, shard, count);
        targets != failed_targets || loop_.now() >= deadline) {
      co_return targets;
    }
  }
}

bool PreviousStore::may_lack_shards() const {
  const std::size_t reachable_count = hosts_.count_reachable_hosts();
  const bool is_starting = loop_.now() < started_at_ + fleet_start_duration;
  const std::size_t fleet_size = std::max(hosts_.get_fleet_size(), is_starting ? hosts_.get_peak_fleet_size() : 0);
  return fleet_size >= reachable_count + member_replica_count;
}

Task<std::optional<Timestamp>> PreviousStore::write_text(int shard, Bytes text, bool is_whole_shard) {
  const WithPayload<FieldUpdate> update{{shard, is_whole_shard}, std::move(text)};
  for (std::vector<HostId> failed_targets;;) {
    const std::vector<HostId> targets =
        co_await rank_other_targets(rank_write_hosts, shard, member_replica_count, failed_targets);
    if (!mediator_.is_in_use(shard)) {
      co_return std::nullopt;
    }
    if (targets == failed_targets) {
      throw Error(ErrorCode::no_quorum, "too few hosts have stored the change of the member's state");
    }
    const auto is_confirmed = [&](const std::map<HostId, Timestamp>& replies,
                                  const std::set<HostId>& /*pending_hosts*/) {
      const auto hosts = std::views::keys(replies);
      return is_quorum(shard, {hosts.begin(), hosts.end()}, targets);
    };
    const auto replies = co_await call_hosts(loop_, hosts_, targets, join_fields_method, update,
                                             get_member_call_options(update.body.is_established), is_confirmed);
    if (is_confirmed(replies, {})) {
      co_return std::ranges::max(std::views::values(replies));
    }
    failed_targets = targets;
  }
}

bool PreviousStore::is_quorum(int shard, const std::vector<HostId>& hosts,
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

std::size_t PreviousStore::count_sites(const std::vector<HostId>& hosts) const {
  std::set<std::string> sites;
  for (const HostId& host : hosts) {
    if (const auto info = hosts_.get_hosts().find(host); info != hosts_.get_hosts().end()) {
      sites.insert(info->second.site);
    }
  }
  return sites.size();
}

Task<WithPayload<bool>> PreviousStore::serve_read(FieldQuery query) {
  const MemberShards::Content content = co_await shards_.read_fields(query.shard, query.prefix);
  if (mediator_.is_in_use(query.shard)) {
    co_return WithPayload<bool>{content.is_established, content.text};
  }
  const std::vector<Bytes> texts = co_await mediator_.read_texts(query.shard, query.prefix);
  std::string text = co_await run_blocking(loop_, [&texts] { return encode_fields(join_texts(texts)); });
  co_return WithPayload<bool>{true, Bytes(std::move(text))};
}

Task<Timestamp> PreviousStore::serve_join(WithPayload<FieldUpdate> update) {
  const auto [shard, is_whole_shard] = update.body;
  if (mediator_.is_in_use(shard)) {
    require_staying();
    const Timestamp latest = co_await shards_.join_text(shard, update.payload, is_whole_shard);
    require_staying();
    if (mediator_.is_in_use(shard)) {
      co_return latest;
    }
  }
  co_return co_await mediator_.write_text(shard, update.payload, is_whole_shard);
}

Task<std::vector<int>> PreviousStore::serve_comparison(std::map<int, std::uint64_t> digests) {
  require_staying();
  std::vector<int> differing;
  for (const auto& [shard, digest] : digests) {
    if (co_await shards_.compute_digest(shard) != digest) {
      differing.push_back(shard);
    }
  }
  co_return differing;
}

void PreviousStore::require_staying() const {
  if (hosts_.get_local_host().is_draining && !hosts_.get_hosts().at(hosts_.rank_hosts("", 1).front()).is_draining &&
      rank_registered_member_hosts(hosts_, 0, 2).size() > 1) {
    throw Error(ErrorCode::draining, "this host is stopping, and takes no members' state");
  }
}

}  // namespace playhead
