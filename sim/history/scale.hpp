#pragma once

#include <bit>

#include "sim/workload/workload.hpp"

namespace playhead::sim {

/// The factors by which a scaled run divides bytes and peer counts.
struct Scale {
  std::int64_t byte_divisor = 1;
  int peer_divisor = 1;

  Workload apply(Workload workload) const {
    constexpr std::uint64_t minimum_piece_bytes = 16384;
    for (FilmSpec& film : workload.films) {
      film.content.size_bytes /= byte_divisor;
      const auto piece_bytes = static_cast<std::uint64_t>(film.torrent.piece_bytes / byte_divisor);
      film.torrent.piece_bytes = static_cast<std::int64_t>(std::max(minimum_piece_bytes, std::bit_floor(piece_bytes)));
      film.swarm.peer_count = (film.swarm.peer_count + peer_divisor - 1) / peer_divisor;
      // A peer's rate changes by this factor, so its overhead takes as large a share of the rate as at full size.
      film.swarm.overhead_scale = std::min(1.0, peer_divisor / static_cast<double>(byte_divisor));
    }
    if (workload.hosts.store_quota_bytes) {
      *workload.hosts.store_quota_bytes /= byte_divisor;
    }
    workload.hosts.link_mbit_s /= static_cast<double>(byte_divisor);
    return workload;
  }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Scale, byte_divisor, peer_divisor)

}  // namespace playhead::sim
