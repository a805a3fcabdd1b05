#pragma once

#include <random>

#include "catalogue/revocations.hpp"
#include "core/expiring_set.hpp"
#include "edge/viewing/load_shedder.hpp"
#include "edge/viewing/viewing_table.hpp"

namespace playhead {

struct HostAssignment {
  /// The preferred host first.
  std::vector<HostId> hosts;
  /// Lets the first statement create the replicas.
  std::string restate_token;
};

struct LoadProbeReply {
  /// Also set by a host that is too slow to serve viewers.
  bool is_draining = false;
  /// The number of viewers above the target if the probing open chooses the host.
  std::int64_t excess_count = 0;
  std::string restate_token;
  /// See LoadShedder::check_overload().
  bool is_overloaded = false;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(LoadProbeReply, is_draining, excess_count, restate_token, is_overloaded)

/// Chooses the hosts of new viewings by probing a constant number of candidates, whatever the size of the fleet.
///
/// The ranked candidates are drawn from ever larger prefixes of the film's rendezvous order, and the sampled ones from
/// the whole fleet. The first with room is preferred. A film's viewers therefore share few hosts, and a premiere
/// spreads over all of them. Both kinds are in the site of the host that the viewer has contacted. In a fleet with
/// labels, further candidates from other sites or racks hold the other replicas, and serve the viewer if they alone
/// have room.
class HostAssigner {
 public:
  /// A host has room while it expects at most `target_viewing_count` viewers.
  HostAssigner(Rpc& rpc, Membership& membership, const Revocations& revocations, ViewingTable& viewings,
               LoadShedder& shedder, std::int64_t target_viewing_count, std::uint64_t seed);

  /// Returns three hosts, or one if the fleet has fewer or only one answers. Once a majority of them has answered, it
  /// waits for a further reply until `timeout`, or until the sampled candidates' timeout if that is longer.
  Task<HostAssignment> assign_hosts(FilmId film, Duration timeout);

 private:
  /// Ranks the hosts of this host's site that are not slow.
  std::vector<HostId> rank_site_hosts(std::string_view key, std::size_t count) const;
  std::vector<HostId> sample_distant_candidates();
  std::vector<HostId> draw_ranked_candidates(const FilmId& film);
  std::vector<HostId> sample_candidates(const std::vector<HostId>& excluded);
  Task<LoadProbeReply> answer_probe(std::uint64_t reservation);

  Rpc& rpc_;
  Membership& membership_;
  const Revocations& revocations_;
  ViewingTable& viewings_;
  LoadShedder& shedder_;
  std::int64_t target_viewing_count_;
  std::mt19937_64 random_;
  /// The hosts that recently had no room or answered late.
  ExpiringSet<HostId> full_hosts_;
  /// The recent probes of this host, except those whose open is known to have chosen another.
  ExpiringSet<std::uint64_t> reservations_;
};

}  // namespace playhead
