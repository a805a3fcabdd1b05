#pragma once

#include "cluster/segment_service.hpp"
#include "extraction/extraction_worker.hpp"
#include "extraction/source_buffer.hpp"
#include "indexing/film_indexes.hpp"
#include "net/rpc/rpc.hpp"

namespace playhead {

/// Makes the segments of optional tracks that the video's worker omitted, because they need bytes that the picture does
/// not. It runs on the film's owner, reads only verified bytes, and neither uses nor steers an encoder.
class TrackExtractor {
 public:
  TrackExtractor(EventLoop& loop, Rpc& rpc, Catalogue& catalogue, SegmentService& segments,
                 FilmSourceManager& source_manager, FilmIndexes& indexes, WorkerLauncher& launcher);

 private:
  struct Extraction {
    Future<Bytes> result;
    /// That of the source reads.
    ByteDemand read_priority;
    /// Ends the wait for source bytes, at a change of `read_priority` or at the expiry.
    std::stop_source interruption;
    Subscription expiry;
  };

  Task<Bytes> handle_extract(SegmentKey key, RpcContext context);
  NoMessage handle_backfill(const std::vector<SegmentKey>& keys, const RpcContext& context);
  /// Starts the extraction of `key` or raises its read priority, and postpones its expiry.
  Future<Bytes> start_extraction(const SegmentKey& key, const ByteDemand& read_priority);
  Task<> run_extraction(SegmentKey key);
  Task<Bytes> make_segment(SegmentKey key, Extraction& extraction);
  static Task<> fill_buffer(SourceBuffer& buffer, const Extraction& extraction);

  EventLoop& loop_;
  Catalogue& catalogue_;
  SegmentService& segments_;
  FilmSourceManager& source_manager_;
  FilmIndexes& indexes_;
  WorkerLauncher& launcher_;
  ExtractionWorker worker_;
  std::map<SegmentKey, Extraction> extractions_;
};

}  // namespace playhead
