#pragma once

#include "cluster/segment_service.hpp"
#include "extraction/extraction_worker.hpp"
#include "extraction/remuxer.hpp"
#include "indexing/film_indexes.hpp"
#include "net/rpc/rpc.hpp"

namespace playhead {

/// Remuxes verified bytes in two sandboxed processes. One takes the segments that are due within seconds, so that these
/// never queue behind other viewers' run-ahead.
class WorkerRemuxer final : public Remuxer {
 public:
  WorkerRemuxer(Rpc& rpc, Catalogue& catalogue, SegmentService& segments, FilmSourceManager& source_manager,
                FilmIndexes& indexes, WorkerLauncher& launcher)
      : rpc_(rpc),
        catalogue_(catalogue),
        segments_(segments),
        source_manager_(source_manager),
        indexes_(indexes),
        launcher_(launcher) {}

  Task<> remux_segment(SegmentKey key, Urgency urgency, TimePoint deadline, std::stop_token stop) override;

 private:
  Rpc& rpc_;
  Catalogue& catalogue_;
  SegmentService& segments_;
  FilmSourceManager& source_manager_;
  FilmIndexes& indexes_;
  WorkerLauncher& launcher_;
  EventLoop& loop_ = rpc_.get_loop();
  ExtractionWorker urgent_worker_{loop_, launcher_, "remux"};
  ExtractionWorker background_worker_{loop_, launcher_, "remux"};
};

}  // namespace playhead
