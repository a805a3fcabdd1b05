#include "edge/viewing/host_assignment.hpp"

#include <ranges>

namespace playhead {
namespace {

/// The request of both is the id of the open's reservation.
constexpr RpcMethod<std::uint64_t, LoadProbeReply> probe_method{"edge.probe_load", Forwarding::allowed};
constexpr RpcMethod<std::uint64_t, NoMessage> release_method{"edge.release_reservation"};
constexpr Duration reservation_lifetime = 1s;
constexpr std::size_t assigned_host_count = 3;
/// Ranked candidate i is one of the film's first (host count ^ exponent i) hosts.
constexpr std::array prefix_exponents{0.0, 1.0 / 3, 2.0 / 3};
constexpr std::size_t candidate_count = prefix_exponents.size() + assigned_host_count - 1;
/// A sample of this many hosts lacks one of three equal sites once in a million.
constexpr std::size_t distant_sample_size = 36;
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
  for (auto next = choices.begin(); next != choices.end() && hosts.size() < assigned_host_count; ++next) {
    append_unique(hosts, *next);
  }
}

/// The sampled candidates are the last, and come first here, so the replicas of a popular film do not gather on its
/// first hosts.
std::vector<HostId> order_replica_choices(const HostId& serving_host, const std::vector<HostId>& candidates,
                                          const std::map<HostId, LoadProbeReply>& replies) {
  std::vector choices{serving_host};
  for (const bool accepts_overload : {false, true}) {
    for (const HostId& host : candidates | std::views::reverse) {
      if (accepts_overload || !replies.at(host).is_overloaded) {
        append_unique(choices, host);
      }
    }
  }
  return choices;
}

}  // namespace

HostAssigner::HostAssigner(Rpc& rpc, Membership& membership, const Revocations& revocations, ViewingTable& viewings,
                           LoadShedder& shedder, std::int64_t target_viewing_count, std::uint64_t seed)
    : rpc_(rpc),
      membership_(membership),
      revocations_(revocations),
      viewings_(viewings),
      shedder_(shedder),
      target_viewing_count_(target_viewing_count),
      random_(seed),
      full_hosts_(rpc.get_loop(), full_host_lifetime),
      reservations_(rpc.get_loop(), reservation_lifetime) {
  rpc.register_method(probe_method, [this](std::uint64_t reservation, const RpcContext& /*call*/) {
    return answer_probe(reservation);
  });
  rpc.register_method(release_method, [this](std::uint64_t reservation, const RpcContext& /*call*/) {
    reservations_.erase(reservation);
    return NoMessage();
  });
}

Task<HostAssignment> HostAssigner::assign_hosts(FilmId film, Duration timeout) {
  const std::vector<HostId> ranked = draw_ranked_candidates(film);
  std::vector<HostId> sampled = sample_candidates(ranked);
  std::vector<HostId> candidates = ranked;
  // This host answers even if it is cut off from all others. It precedes the sampled candidates, or else a host through
  // which every viewer enters would hold every replica.
  if (std::ranges::count(sampled, rpc_.get_local_host()) == 0) {
    append_unique(candidates, rpc_.get_local_host());
  }
  std::ranges::copy(sampled, std::back_inserter(candidates));
  for (const HostId& host : sample_distant_candidates()) {
    append_unique(sampled, host);
    append_unique(candidates, host);
  }
  const std::uint64_t reservation = random_();
  const ParallelCalls<LoadProbeReply> probes(rpc_, membership_);
  probes.start_calls(candidates, probe_method, reservation);
  const std::map<HostId, LoadProbeReply>& replies = probes.get_replies();
  co_await probes.wait_until([&] { return replies.size() > assigned_host_count / 2; });
  co_await probes.wait_until([&] { return replies.size() >= assigned_host_count; },
                             std::max(timeout, sampled_candidate_timeout));
  co_await probes.wait_for_hosts(sampled, sampled_candidate_timeout);
  co_await probes.wait_for_hosts(candidates, ranked_candidate_timeout);
  for (const HostId& host : candidates) {
    if (!replies.contains(host) || replies.at(host).excess_count > 0) {
      full_hosts_.insert(host);
    }
  }
  const std::set probed_hosts(candidates.begin(), candidates.end());
  std::erase_if(candidates, [&](const HostId& host) { return !replies.contains(host); });
  if (candidates.empty()) {
    throw Error(ErrorCode::no_quorum, "no host has answered the request for a viewing");
  }

  HostAssignment assignment{{std::ranges::min(candidates, {}, [&](const HostId& host) {
    const LoadProbeReply& reply = replies.at(host);
    return std::tuple(reply.is_draining, reply.is_overloaded, reply.excess_count);
  })}};
  // Every open of the film probes the ranked candidates, so unused reservations would make them appear full.
  for (const HostId& host : ranked) {
    if (host != assignment.hosts.front() && replies.contains(host) && replies.at(host).excess_count == 0) {
      start_task(rpc_.get_loop(), rpc_.call(host, release_method, reservation));
    }
  }
  const auto& fleet = membership_.get_hosts();
  if (candidates.size() > assigned_host_count / 2 && fleet.size() >= assigned_host_count) {
    std::vector<HostId> choices = order_replica_choices(assignment.hosts.front(), candidates, replies);
    const std::string key = std::to_string(reservation);
    fill_replica_set(assignment.hosts, membership_.spread_hosts(key, choices));
    if (assignment.hosts.size() < assigned_host_count) {
      const auto is_unprobed = [&](const HostInfo& host) { return !probed_hosts.contains(host.id); };
      std::ranges::copy(membership_.rank_eligible_hosts(key, distant_sample_size, is_unprobed),
                        std::back_inserter(choices));
      fill_replica_set(assignment.hosts, membership_.spread_hosts(key, std::move(choices)));
    }
    fill_replica_set(assignment.hosts, fleet | std::views::keys);
  }
  for (const HostId& host : assignment.hosts) {
    assignment.restate_token += replies.contains(host) ? replies.at(host).restate_token : "";
  }
  co_return assignment;
}

std::vector<HostId> HostAssigner::rank_site_hosts(std::string_view key, std::size_t count) const {
  return membership_.rank_eligible_hosts(key, count, [&site = membership_.get_local_host().site](const HostInfo& host) {
    return host.site == site && host.slow_resource.empty();
  });
}

std::vector<HostId> HostAssigner::sample_distant_candidates() {
  const HostInfo& local = membership_.get_local_host();
  if (!local.is_labelled()) {
    return {};
  }
  const std::string key = std::to_string(random_());
  std::vector<HostId> hosts = membership_.rank_eligible_hosts(key, distant_sample_size, [&local](const HostInfo& host) {
    return host.id != local.id && host.slow_resource.empty();
  });
  hosts.insert(hosts.begin(), local.id);
  hosts = membership_.spread_hosts(key, std::move(hosts));
  return {hosts.begin() + 1, std::ranges::next(hosts.begin(), assigned_host_count, hosts.end())};
}

std::vector<HostId> HostAssigner::draw_ranked_candidates(const FilmId& film) {
  const std::size_t host_count = membership_.get_hosts().size();
  std::vector<HostId> hosts = rank_site_hosts(film.value, compute_prefix_size(host_count, prefix_exponents.size() - 1));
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
  std::vector<HostId> hosts = rank_site_hosts(std::to_string(random_()), candidate_count);
  std::erase_if(hosts, [&](const HostId& host) { return std::ranges::count(excluded, host) > 0; });
  hosts.resize(std::min({hosts.size(), candidate_count - excluded.size(), assigned_host_count}));
  return hosts;
}

Task<LoadProbeReply> HostAssigner::answer_probe(std::uint64_t reservation) {
  if (!revocations_.is_current()) {
    throw Error(ErrorCode::no_quorum, "this host refuses viewers until it has the revocations");
  }
  // Without reservations, all viewers who open before the first of them have attached would be told there is room.
  reservations_.insert(reservation);
  const std::int64_t expected_count = std::max(viewings_.count_attached() + 1, std::ssize(reservations_));
  const bool is_overloaded = co_await shedder_.check_overload();
  const HostInfo& local = membership_.get_local_host();
  co_return LoadProbeReply{local.is_draining || !local.slow_resource.empty(),
                           std::max(expected_count - target_viewing_count_, 0L), viewings_.issue_restate_token(),
                           is_overloaded};
}

}  // namespace playhead
