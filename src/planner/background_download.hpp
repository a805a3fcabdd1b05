#pragma once

#include <optional>

#include "core/byte_demand.hpp"
#include "planner/source_map.hpp"

namespace playhead {

/// Orders and paces the download of a source that nobody is watching: the start, the chapters, seek points from coarse
/// to fine, then the rest. A token bucket holds its mean rate to `bytes_per_second`.
class BackgroundDownload {
 public:
  /// Demands cover whole multiples of `chunk_size`, the unit in which source is replicated.
  BackgroundDownload(std::vector<double> chapters_s, double bytes_per_second, std::int64_t chunk_size);

  /// Returns speculative demands for the next missing bytes. Call it several times a second.
  std::vector<ByteDemand> list_demands(const SourceMap& source, TimePoint now);

 private:
  /// With the film's start first.
  std::vector<double> chapters_s_;
  double bytes_per_second_;
  std::int64_t chunk_size_;
  std::vector<ByteRange> plan_;
  std::vector<ByteRange> previous_ranges_;
  double token_count_ = 0;
  std::int64_t verified_size_ = 0;
  std::optional<TimePoint> update_time_;
};

}  // namespace playhead
