#include "cli/roles/production.hpp"

#include "encoder/cost_model.hpp"
#include "indexing/indexing_status.hpp"
#include "indexing/scan_service.hpp"
#include "indexing/stored_film_indexes.hpp"
#include "jobs/initial_backfill.hpp"
#include "jobs/remux_service.hpp"
#include "jobs/remuxing_segments.hpp"

namespace playhead {
namespace {

const ProfileId& get_local_profile(const Rpc& rpc, const Membership& membership) {
  return membership.get_hosts().at(rpc.get_local_host()).profile;
}

}  // namespace

struct Production::Parts {
  Parts(EventLoop& loop, Rpc& rpc, Membership& membership, Catalogue& catalogue, SegmentService& segments,
        FilmSourceManager& source_manager, const std::filesystem::path& data_directory, EncoderOptions encoder_options)
      : options(std::move(encoder_options)),
        launcher(loop, options, get_local_profile(rpc, membership)),
        sources(rpc, source_manager),
        builder(loop, sources, rpc.get_local_host(), launcher),
        indexer(rpc, membership, catalogue, segments, source_manager, builder, launcher),
        move_indexer(rpc, membership, catalogue, segments, source_manager, builder, launcher),
        mover(rpc, membership, catalogue, segments),
        indexes(loop, rpc, membership, catalogue, segments, indexer, mover),
        scans(rpc, catalogue, indexes, source_manager, launcher),
        encoder_pool(loop, data_directory, launcher, ProcessPool::Kind::encoder),
        remux_pool(loop, data_directory, launcher, ProcessPool::Kind::remux),
        queue({loop, sources, indexes, segments, launcher}, encoder_pool, remux_pool, get_nominal_cost),
        jobs(rpc, catalogue, segments, source_manager, indexes, queue, launcher.get_profile()),
        remux_service(rpc, catalogue, queue, options.max_film_send_mbit_s * 1e6),
        servable_segments(rpc, membership, catalogue, source_manager, segments) {
    register_indexing_status_method(rpc, source_manager);
    // The simulated back end makes no posters, and omits no track.
    if (options.backend.name != "simulated") {
      initial_backfill = backfill_indexed_films(rpc, catalogue, source_manager);
    }
  }

  EncoderOptions options;
  WorkerLauncher launcher;
  SourceService sources;
  IndexBuilder builder;
  FilmIndexer indexer;
  MoveIndexer move_indexer;
  ProfileMover mover;
  StoredFilmIndexes indexes;
  ScanService scans;
  ProcessPool encoder_pool;
  ProcessPool remux_pool;
  SegmentJobQueue queue;
  JobService jobs;
  RemuxService remux_service;
  RemuxingSegments servable_segments;
  Subscription encoder_activity = queue.subscribe([this] { indexer.throttle(); });
  Subscription initial_backfill;
};

Production::Production(EventLoop& loop, Rpc& rpc, Membership& membership, Catalogue& catalogue,
                       SegmentService& segments, FilmSourceManager& source_manager,
                       const std::filesystem::path& data_directory, const EncoderOptions& options)
    : parts_(std::make_unique<Parts>(loop, rpc, membership, catalogue, segments, source_manager, data_directory,
                                     options)) {}

Production::~Production() = default;

JobService& Production::get_jobs() { return parts_->jobs; }

FilmIndexes& Production::get_indexes() { return parts_->indexes; }

SegmentService& Production::get_servable_segments() { return parts_->servable_segments; }

WorkerLauncher& Production::get_launcher() { return parts_->launcher; }

}  // namespace playhead
