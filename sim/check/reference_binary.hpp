#pragma once

#include <filesystem>

#include "core/bytes.hpp"
#include "sim/film/synthetic_film.hpp"

namespace playhead::sim {

/// Another build of `playhead`, whose profile, timeline and simulated output may all differ from this build's. It is
/// thread-safe.
class ReferenceBinary {
 public:
  /// Runs the binary, and the playhead-worker beside it, to learn its profile and its kind of timeline.
  ReferenceBinary(std::filesystem::path path, std::int64_t byte_divisor);

  const ProfileId& get_profile() const { return profile_; }
  /// Whether it cuts every film into segments of 2 s, instead of at keyframes as this build does.
  bool has_uniform_timeline() const { return has_uniform_timeline_; }
  /// Runs `playhead reference` on a sparse copy of `film` with the index and the bytes around `position_s`. `index` may
  /// be init_segment_index.
  Bytes make_segment(SyntheticFilm& film, double position_s, const RenditionId& rendition, SegmentIndex index) const;

 private:
  std::vector<std::string> make_command(const std::filesystem::path& program, const std::string& subcommand) const;
  bool detect_uniform_timeline() const;

  std::filesystem::path path_;
  std::int64_t byte_divisor_;
  ProfileId profile_;
  bool has_uniform_timeline_ = detect_uniform_timeline();
};

}  // namespace playhead::sim
