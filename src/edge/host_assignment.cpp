#include "edge/host_assignment.hpp"

#include <ranges>

#include "edge/parallel_calls.hpp"

namespace playhead {
namespace {

const std::string probe_method = "edge.probe_load";
constexpr std::size_t replica_count = 3;
/// Candidate i is one of the first (host count ^ exponent i) hosts.
constexpr std::array prefix_exponents{0.0, 1.0 / 3, 2.0 / 3, 1.0, 1.0};
/// How long the remaining candidates may take if enough have answered.
constexpr Duration slow_candidate_timeout = 25ms;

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
    : context_(context), viewings_(viewings), random_(compute_checksum(context.generate_bytes(8))) {
  context.rpc.register_method(probe_method, std::bind_front(&HostAssigner::handle_probe, this));
}

Task<HostAssignment> HostAssigner::assign_hosts(FilmId film) {
  std::vector<HostId> candidates = draw_candidates(film);
  const ParallelCalls probes(context_, candidates, probe_method, Json::object());
  const std::map<HostId, Json>& replies = probes.get_replies();
  co_await probes.wait_until([&] { return replies.size() >= replica_count; });
  co_await probes.wait_for_all(slow_candidate_timeout);
  std::erase_if(candidates, [&](const HostId& host) { return !replies.contains(host); });
  if (candidates.empty()) {
    throw Error(ErrorCode::no_quorum, "no host has answered the request for a viewing");
  }

  HostAssignment assignment{{std::ranges::min(candidates, {}, [&](const HostId& host) {
    return std::pair<bool, std::int64_t>(replies.at(host).at("is_draining"), replies.at(host).at("excess_count"));
  })}};
  const auto& fleet = context_.membership.get_hosts();
  if (candidates.size() > replica_count / 2 && fleet.size() >= replica_count) {
    // The last candidates are uniformly random, so the replicas of a popular film do not gather on its first hosts.
    fill_replica_set(assignment.hosts, candidates | std::views::reverse);
    fill_replica_set(assignment.hosts, fleet | std::views::keys);
  }
  for (const HostId& host : assignment.hosts) {
    assignment.restate_token += replies.contains(host) ? replies.at(host).value("restate_token", "") : "";
  }
  co_return assignment;
}

std::vector<HostId> HostAssigner::draw_candidates(const FilmId& film) {
  std::vector<HostId> hosts = context_.membership.rank_hosts(film.value, context_.membership.get_hosts().size());
  const std::size_t count = std::min(hosts.size(), prefix_exponents.size());
  for (std::size_t index = 0; index < count; ++index) {
    const auto prefix_size = static_cast<std::size_t>(std::pow(hosts.size(), prefix_exponents.at(index)));
    std::swap(hosts[index], hosts[std::uniform_int_distribution(index, std::max(index, prefix_size - 1))(random_)]);
  }
  hosts.resize(count);
  // This host answers even if it is cut off from all others. It precedes the random candidates, or else a host through
  // which every viewer enters would hold every replica.
  if (const HostId& local = context_.rpc.get_local_host(); std::ranges::find(hosts, local) == hosts.end()) {
    hosts.insert(hosts.end() - static_cast<std::ptrdiff_t>(std::min(count, replica_count - 1)), local);
  }
  return hosts;
}

Task<RpcMessage> HostAssigner::handle_probe(RpcMessage /*request*/, RpcContext /*call*/) {
  const std::int64_t excess_count = viewings_.count_attached() + 1 - context_.options.target_viewing_count;
  co_return RpcMessage{.body = {{"is_draining", context_.get_local_host().is_draining},
                                {"excess_count", std::max(excess_count, 0L)},
                                {"restate_token", viewings_.issue_restate_token()}}};
}

}  // namespace playhead
