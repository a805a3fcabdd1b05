#pragma once

#include "cluster/segment_service.hpp"
#include "encoder/worker_launcher.hpp"
#include "encoder_host/segment_producer.hpp"
#include "indexing/film_indexes.hpp"
#include "source/source_service.hpp"

namespace playhead {

/// Returns a producer that runs its jobs in worker processes. It encodes ahead of verification, and neither publishes
/// an output nor blames the source until every byte that can have influenced the job is verified.
///
/// The components must outlive the result.
std::unique_ptr<SegmentProducer> make_segment_producer(EventLoop& loop, Rpc& rpc, SourceService& sources,
                                                       FilmIndexes& indexes, SegmentService& segments,
                                                       const std::filesystem::path& data_directory,
                                                       WorkerLauncher& launcher);

}  // namespace playhead
