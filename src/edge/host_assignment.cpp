#include "edge/host_assignment.hpp"

#include <ranges>

#include "edge/parallel_calls.hpp"

namespace playhead {
namespace {

const std::string probe_method = "edge.probe_load";
constexpr std::size_t replica_count = 3;
/// Ranked candidate i is one of the film's first (host count ^ exponent i) hosts.
constexpr std::array prefix_exponents{0.0, 1.0 / 3, 2.0 / 3};
constexpr std::size_t candidate_count = prefix_exponents.size() + replica_count - 1;
/// How long the sampled candidates may take if enough others have answered. They usually need a new connection.
constexpr Duration sampled_candidate_timeout = 300ms;
constexpr Duration ranked_candidate_timeout = 25ms;
constexpr Duration full_host_lifetime = 10s;
/// In a smaller fleet, the opens cannot overload a film's first hosts with probes.
constexpr std::size_t min_fleet_size_for_skipping = 64;

std::size_t compute_prefix_size(std::size_t host_count, std::size_t index) {
  return std::max(index + 1, static_cast<std::size_t>(std::pow(host_count, prefix_exponents.at(index))));
}

void append_unique(std::vector<HostId>& hosts, const HostId& host) {
  if (std::ranges::find(hosts, host) == hosts.end()) {
    hosts.push_back(host);
  }
}

void fill_replica_set(std::vector<HostId>& hosts, std::ranges::range auto&& choices) {
  for (auto next = choices.begin(); next != choices.end() && hosts.size() < replica_count; ++next) {
    append_unique(hosts, *next);
  }
}

}  // namespace

HostAssigner::HostAssigner(EdgeContext& context, ViewingTable& viewings)
    : context_(context),
      viewings_(viewings),
      random_(compute_checksum(context.generate_bytes(8))),
      full_hosts_(context.loop, full_host_lifetime) {
  context.rpc.register_untyped_method(probe_method, std::bind_front(&HostAssigner::handle_probe, this));
}

Task<HostAssignment> HostAssigner::assign_hosts(FilmId film) {
  std::vector<HostId> candidates = draw_ranked_candidates(film);
  const std::vector<HostId> sampled = sample_candidates(candidates);
  // This host answers even if it is cut off from all others. It precedes the sampled candidates, or else a host through
  // which every viewer enters would hold every replica.
  if (std::ranges::count(sampled, context_.rpc.get_local_host()) == 0) {
    append_unique(candidates, context_.rpc.get_local_host());
  }
  std::ranges::copy(sampled, std::back_inserter(candidates));
  const ParallelCalls probes(context_, candidates, probe_method, Json::object());
  const std::map<HostId, Json>& replies = probes.get_replies();
  co_await probes.wait_until([&] { return replies.size() >= replica_count; });
  co_await probes.wait_for_hosts(sampled, sampled_candidate_timeout);
  co_await probes.wait_for_hosts(candidates, ranked_candidate_timeout);
  for (const HostId& host : candidates) {
    if (!replies.contains(host) || replies.at(host).at("excess_count") > 0) {
      full_hosts_.insert(host);
    }
  }
  std::erase_if(candidates, [&](const HostId& host) { return !replies.contains(host); });
  if (candidates.empty()) {
    throw Error(ErrorCode::no_quorum, "no host has answered the request for a viewing");
  }

  HostAssignment assignment{{std::ranges::min(candidates, {}, [&](const HostId& host) {
    return std::pair<bool, std::int64_t>(replies.at(host).at("is_draining"), replies.at(host).at("excess_count"));
  })}};
  const auto& fleet = context_.membership.get_hosts();
  if (candidates.size() > replica_count / 2 && fleet.size() >= replica_count) {
    // The sampled candidates come last, so the replicas of a popular film do not gather on its first hosts.
    fill_replica_set(assignment.hosts, candidates | std::views::reverse);
    fill_replica_set(assignment.hosts, fleet | std::views::keys);
  }
  for (const HostId& host : assignment.hosts) {
    assignment.restate_token += replies.contains(host) ? replies.at(host).value("restate_token", "") : "";
  }
  co_return assignment;
}

std::vector<HostId> HostAssigner::draw_ranked_candidates(const FilmId& film) {
  const std::size_t host_count = context_.membership.get_hosts().size();
  std::vector<HostId> hosts =
      context_.membership.rank_hosts(film.value, compute_prefix_size(host_count, prefix_exponents.size() - 1));
  const std::size_t count = std::min(hosts.size(), prefix_exponents.size());
  for (std::size_t index = 0; index < count; ++index) {
    const std::size_t prefix_size = std::min(hosts.size(), compute_prefix_size(host_count, index));
    std::swap(hosts[index], hosts[std::uniform_int_distribution(index, prefix_size - 1)(random_)]);
  }
  hosts.resize(count);
  if (host_count >= min_fleet_size_for_skipping) {
    std::erase_if(hosts, [this](const HostId& host) { return full_hosts_.contains(host); });
  }
  return hosts;
}

std::vector<HostId> HostAssigner::sample_candidates(const std::vector<HostId>& excluded) {
  std::vector<HostId> hosts = context_.membership.rank_hosts(std::to_string(random_()), candidate_count);
  std::erase_if(hosts, [&](const HostId& host) { return std::ranges::count(excluded, host) > 0; });
  hosts.resize(std::min({hosts.size(), candidate_count - excluded.size(), replica_count}));
  return hosts;
}

Task<RpcMessage> HostAssigner::handle_probe(RpcMessage /*request*/, RpcContext /*call*/) {
  // Without the probe count, all viewers who open before the first of them have attached would be told there is room.
  const std::int64_t expected_count =
      std::max(viewings_.count_attached() + 1, probe_counter_.count_event(context_.loop.now()));
  const std::int64_t excess_count = expected_count - context_.options.target_viewing_count;
  co_return RpcMessage{.body = {{"is_draining", context_.get_local_host().is_draining},
                                {"excess_count", std::max(excess_count, 0L)},
                                {"restate_token", viewings_.issue_restate_token()}}};
}

}  // namespace playhead
