#pragma once

#include "encoder/backend.hpp"
#include "sim/film/synthetic_film.hpp"

namespace playhead::sim {

/// A synthetic film with the segments that `playhead reference` computes from it. It is thread-safe.
class ReferenceFilm {
 public:
  ReferenceFilm(const ContentSpec& content, std::int64_t byte_divisor);

  const std::shared_ptr<SyntheticFilm>& get_source() const { return source_; }
  ProfileId get_profile() const { return make_simulated_backend(backend_options_)->get_profile(); }
  /// `index` may be init_segment_index.
  Bytes make_segment(const RenditionId& rendition, SegmentIndex index) const;
  /// Returns the time of start, pre-roll and encoding on four idle cores.
  double compute_encode_floor_s(const RenditionId& rendition, SegmentIndex index) const;

 private:
  BackendOptions backend_options_;
  std::shared_ptr<SyntheticFilm> source_;
  MediaIndex index_;
};

}  // namespace playhead::sim
