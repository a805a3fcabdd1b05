#pragma once

#include <random>

#include "core/expiring_set.hpp"
#include "edge/viewing_table.hpp"

namespace playhead {

struct HostAssignment {
  /// The preferred host first.
  std::vector<HostId> hosts;
  /// Lets the first statement create the replicas.
  std::string restate_token;
};

/// Chooses the hosts of new viewings by probing a constant number of candidates, whatever the size of the fleet.
///
/// The ranked candidates are drawn from ever larger prefixes of the film's rendezvous order, and the sampled ones from
/// the whole fleet. The first with room is preferred. A film's viewers therefore share few hosts, and a premiere
/// spreads over all of them.
class HostAssigner {
 public:
  HostAssigner(EdgeContext& context, ViewingTable& viewings);

  /// Returns three hosts, or one if the fleet has fewer or only one answers.
  Task<HostAssignment> assign_hosts(FilmId film);

 private:
  std::vector<HostId> draw_ranked_candidates(const FilmId& film);
  std::vector<HostId> sample_candidates(const std::vector<HostId>& excluded);
  Task<RpcMessage> handle_probe(RpcMessage request, RpcContext call);

  EdgeContext& context_;
  ViewingTable& viewings_;
  std::mt19937_64 random_;
  /// The hosts that recently had no room or answered late.
  ExpiringSet<HostId> full_hosts_;
  RateCounter probe_counter_;
};

}  // namespace playhead
