#pragma once

#include "cluster/catalogue.hpp"
#include "cluster/membership.hpp"
#include "cluster/segment_service.hpp"
#include "core/hash.hpp"
#include "edge/edge_options.hpp"
#include "net/rpc/rpc.hpp"
#include "net/secrets.hpp"
#include "owner/film_indexes.hpp"
#include "owner/owner_client.hpp"

namespace playhead {

/// The parts of a host that the edge uses.
struct EdgeContext {
  EventLoop& loop;
  Rpc& rpc;
  Membership& membership;
  Catalogue& catalogue;
  SegmentService& segments;
  FilmIndexes& indexes;
  OwnerClient& owners;
  const Secrets& secrets;
  EdgeOptions options;
  /// Returns the body of /v1/placement.
  std::function<Json()> describe_placement;
  /// Returns an object with the other roles' part of this host's entry in /v1/hosts.
  std::function<Json()> describe_host;
  /// Returns this many unpredictable bytes.
  std::function<std::string(std::size_t)> generate_bytes = &generate_random_bytes;

  const HostInfo& get_local_host() const { return membership.get_hosts().at(rpc.get_local_host()); }
};

}  // namespace playhead
