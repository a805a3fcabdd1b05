#pragma once

#include "coordination/coordination_options.hpp"
#include "coordination/ownership.hpp"
#include "coordination/run_costs.hpp"
#include "indexing/film_indexes.hpp"
#include "jobs/job_service.hpp"
#include "net/rpc/rpc.hpp"
#include "replication/segment_service.hpp"
#include "source/film_source_manager.hpp"

namespace playhead {

/// The parts of a host that the owner of a film uses.
struct OwnerDependencies {
  EventLoop& loop;
  Rpc& rpc;
  Membership& membership;
  Catalogue& catalogue;
  SegmentService& segments;
  FilmSourceManager& source_manager;
  FilmIndexes& indexes;
  JobService& jobs;
  RunCosts costs;
  CoordinationOptions options;
  /// Called when a viewing first plays a rendition. The OwnerService sets it.
  std::function<void(const FilmId&, const RenditionId&)> record_viewing;

  /// Segments whose deadline is after this time are not encoded yet.
  TimePoint get_encoding_horizon() const { return loop.now() + options.run_ahead; }
};

}  // namespace playhead
