#pragma once

#include "sim/history/scale.hpp"

namespace playhead::sim {

/// The members of the `run` event, which is the first of a history.
struct RunDescription {
  static constexpr int current_version = 2;

  int version = current_version;
  std::string name;
  std::uint64_t seed = 0;
  double duration_s = 0;
  double warmup_s = 0;
  int host_count = 1;
  int site_count = 1;
  int encoder_budget = 0;
  bool has_store_quota = false;
  bool is_isolated = false;
  std::optional<Scale> scale;
  std::vector<std::string> settings;
  int part_count = 1;
  /// The proxy that computes the reference segments; empty for this build.
  std::string reference_binary;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RunDescription, version, name, seed, duration_s, warmup_s, host_count,
                                                site_count, encoder_budget, has_store_quota, is_isolated, scale,
                                                settings, part_count, reference_binary)

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(UniformRange, minimum, maximum)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(VideoSpec, codec, height, is_hdr)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ContentSpec, seed, duration_s, size_bytes, container,
                                                keyframe_interval_s, bitrate_variation, chapters_s, video)

/// The members of a `film` event.
struct FilmDescription {
  FilmId film;
  /// The film's id in the workload.
  std::string name;
  ContentSpec content;
  bool has_corrupt_peers = false;
  bool is_kept = false;
  /// The swarm's throughput over the bitrate if all of it is available to the fleet, or else 0.
  double assured_throughput_ratio = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(FilmDescription, film, name, content, has_corrupt_peers, is_kept,
                                                assured_throughput_ratio)

}  // namespace playhead::sim
