#pragma once

#include <mutex>
#include <shared_mutex>

#include "sim/swarm/swarm_network.hpp"

namespace playhead::sim {

/// The state that the peers of one swarm share.
struct SwarmState {
  std::shared_ptr<const Torrent> torrent;
  /// The sum of the peers' mean upload rates.
  double bytes_per_second = 0;
  /// The leechers with which a client shares each peer that has unchoked it.
  int competing_leecher_count = 0;
  /// See SwarmSpec::overhead_scale.
  double overhead_scale = 1;
  SwarmCounters counters;
  /// The bytes that any peer has sent intact.
  ByteSet delivered;
  /// The swarm's thread holds it for each write to this state or to the peers' profiles, and other threads for a read.
  mutable std::shared_mutex mutex;

  std::int64_t count_undelivered_bytes(ByteRange range) const {
    std::int64_t byte_count = 0;
    for (const ByteRange gap : delivered.find_gaps(range)) {
      byte_count += gap.size();
    }
    return byte_count;
  }

  void add_connections(std::int64_t count) {
    const std::unique_lock lock(mutex);
    counters.connection_count += count;
  }

  void record_upload(ByteRange range, bool is_corrupt) {
    const std::unique_lock lock(mutex);
    counters.sent_bytes += range.size();
    counters.wasted_bytes += range.size() - (is_corrupt ? 0 : count_undelivered_bytes(range));
    if (!is_corrupt) {
      delivered.insert(range);
    }
  }
};

}  // namespace playhead::sim
