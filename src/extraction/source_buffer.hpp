#pragma once

#include <map>

#include "cluster/catalogue.hpp"
#include "encoder/worker_process.hpp"
#include "source/film_source_manager.hpp"

namespace playhead {

/// Feeds a worker with verified bytes that have been fetched before, so that the worker never waits for a swarm. Any
/// other read ends the job. The caller then fetches what was missing, and runs the job again.
class SourceBuffer final : public SourceFeed {
 public:
  /// `source` is that of `film`.
  SourceBuffer(FilmSourceManager& source_manager, Catalogue& catalogue, FilmId film, std::shared_ptr<FilmSource> source)
      : source_manager_(source_manager), catalogue_(catalogue), film_(std::move(film)), source_(std::move(source)) {}

  Task<Bytes> read(ByteRange range, std::stop_token stop) override;
  void prefetch(ByteRange range) override;
  /// For WorkerJob::load_file.
  Bytes get_file(int file_index);

  /// Whether a job has ended for lack of bytes since the last fetch_missing_bytes() that returned.
  bool is_missing_bytes() const { return missing_range_ || missing_file_index_; }
  /// Waits for all of `demand.range`.
  Task<> fetch_range(ByteDemand demand, std::stop_token stop) {
    while (!demand.range.empty()) {
      missing_range_ = demand.range;
      co_await fetch_missing_bytes(demand, stop);
      demand.range.begin += std::ssize(chunks_.at(demand.range.begin));
    }
  }
  /// Waits for at least the first of the missing bytes. The range of `read_priority` is ignored.
  Task<> fetch_missing_bytes(ByteDemand read_priority, std::stop_token stop);

 private:
  Task<Bytes> fetch_file(int file_index, ByteDemand read_priority, std::stop_token stop);

  FilmSourceManager& source_manager_;
  Catalogue& catalogue_;
  FilmId film_;
  std::shared_ptr<FilmSource> source_;
  /// By offset.
  std::map<std::int64_t, Bytes> chunks_;
  std::map<int, Bytes> files_;
  std::int64_t buffered_size_ = 0;
  ByteSet prefetched_;
  std::optional<ByteRange> missing_range_;
  std::optional<int> missing_file_index_;
};

}  // namespace playhead
