#pragma once

#include "catalogue/catalogue.hpp"
#include "cluster/membership.hpp"
#include "coordination/coordination_options.hpp"
#include "coordination/owner_client.hpp"
#include "indexing/film_indexes.hpp"
#include "jobs/job_service.hpp"
#include "net/rpc/rpc.hpp"
#include "replication/segment_service.hpp"
#include "source/film_source_manager.hpp"

namespace playhead {

struct IdleResources;

/// One host's part in turning playheads into segments: the edge's client of film owners, the owner of the films that
/// rank this host first, and the encoder host. The constructor registers their RPC methods.
class Coordination {
 public:
  Coordination(EventLoop& loop, Rpc& rpc, Membership& membership, Catalogue& catalogue, SegmentService& segments,
               FilmSourceManager& source_manager, FilmIndexes& indexes, JobService& jobs,
               const CoordinationOptions& options);
  Coordination(const Coordination&) = delete;
  Coordination& operator=(const Coordination&) = delete;
  ~Coordination();

  OwnerClient& get_owner_client();

  /// Returns the body of /v1/placement: the encoder budget and this host's runs, without progress.
  Json describe_placement() const;
  /// Returns this host's encoder load and the films that it owns.
  Json describe_host() const;

  /// Returns whether this host owns `film` and knows a playhead of it.
  bool has_viewers(const FilmId& film) const;

  /// Lets this host prepare its kept films while it is idle, if the options allow it.
  void start_idle_preparation(IdleResources resources);

  /// Moves this host's films and runs to other hosts. Call it once the membership shows this host as draining.
  Task<> drain();

 private:
  struct Roles;
  std::unique_ptr<Roles> roles_;
};

}  // namespace playhead
