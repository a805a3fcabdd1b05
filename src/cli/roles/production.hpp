#pragma once

#include "catalogue/catalogue.hpp"
#include "cluster/membership.hpp"
#include "encoder/worker_launcher.hpp"
#include "indexing/film_indexes.hpp"
#include "jobs/job_service.hpp"
#include "net/rpc/rpc.hpp"
#include "replication/segment_service.hpp"
#include "source/film_source_manager.hpp"

namespace playhead {

/// The parts of a host that turn source bytes into saved objects: encoder workers, indexing and the source RPC methods.
/// Construct it on the loop's thread, and destroy it after the loop has shut down.
class Production {
 public:
  Production(EventLoop& loop, Rpc& rpc, Membership& membership, Catalogue& catalogue, SegmentService& segments,
             FilmSourceManager& source_manager, const std::filesystem::path& data_directory,
             const EncoderOptions& options);
  ~Production();

  JobService& get_jobs();
  FilmIndexes& get_indexes();
  /// Returns the segments as the edge sees them; see RemuxingSegments.
  SegmentService& get_servable_segments();
  WorkerLauncher& get_launcher();

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace playhead
