#pragma once

#include "sim/swarm/torrent.hpp"

namespace playhead::sim {

inline constexpr std::int64_t test_piece_size = 4 * block_size;
inline constexpr double test_duration_s = 40;

/// Returns a film whose mean bitrate is 100,000 bytes per second.
inline std::shared_ptr<SyntheticFilm> make_test_film(std::uint64_t seed = 1) {
  return std::make_shared<SyntheticFilm>(
      ContentSpec{.seed = seed, .duration_s = test_duration_s, .size_bytes = 4'000'000});
}

inline std::shared_ptr<const Torrent> make_test_torrent(TorrentVersion version, std::uint64_t seed = 1) {
  const auto film = make_test_film(seed);
  const TorrentSpec spec{version, test_piece_size};
  return std::make_shared<Torrent>("film.mkv", film, spec, compute_content_hashes(*film, spec));
}

}  // namespace playhead::sim
