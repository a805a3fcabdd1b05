#pragma once

#include "library/chunk_reader.hpp"
#include "library/library_keeper.hpp"

namespace playhead {

/// Sends chunks to the `targets` of the films that this host owns: those that a swarm has supplied, and those that one
/// host has and another lacks. The film with the fewest copies is repaired first. Each of the two has its own rate.
class ChunkWriter {
 public:
  ChunkWriter(const LibraryContext& context, LibraryKeeper& keeper, ChunkReader& reader,
              std::int64_t repair_bytes_per_second);

  /// Bounds the downloaded chunks that are in memory. Hold the result from reading one until write_chunk() returns.
  Task<Subscription> acquire_download_permit() { return download_permits_.acquire(); }
  /// Waits for the limit on the rate of downloads, and returns once each target has the chunk or has failed.
  Task<> write_chunk(std::shared_ptr<LibraryFilm> film, SourceFile file, SegmentIndex chunk, Bytes bytes);
  /// The same without a limit.
  Task<> send_to_targets(LibraryFilm& film, SourceFile file, SegmentIndex chunk, ChecksummedBytes content);

 private:
  struct MissingChunk {
    SourceFile file;
    SegmentIndex chunk;
  };

  /// Returns a chunk that a target lacks and a reachable host has.
  std::optional<MissingChunk> find_missing_chunk(const LibraryFilm& film) const;
  Task<> repair_films();
  Task<> repair_chunk(std::shared_ptr<LibraryFilm> film, MissingChunk missing);
  /// Counts `chunk_count` chunks against this host's rate of repair, and returns the delay before they may be sent.
  Duration schedule_transfer(std::int64_t chunk_count);
  /// Reads a chunk from the first of `holders` that supplies it, within that host's rate of repair.
  Task<OptionalSegment> read_for_repair(SegmentKey key, std::vector<ChunkReader::Holder> holders);

  const LibraryContext& context_;
  LibraryKeeper& keeper_;
  ChunkReader& reader_;
  std::int64_t repair_bytes_per_second_;
  Semaphore download_permits_;
  TimePoint next_download_time_;
  TimePoint next_transfer_time_;
  std::map<FilmId, std::shared_ptr<LibraryFilm>> repairs_;
  Condition repair_added_;
  Subscription keeper_subscription_;
};

}  // namespace playhead
