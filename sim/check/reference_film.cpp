#include "sim/check/reference_film.hpp"

#include "core/segment_key.hpp"
#include "encoder/cost_model.hpp"
#include "media/container/indexer.hpp"

namespace playhead::sim {

ReferenceFilm::ReferenceFilm(const ContentSpec& content, std::int64_t byte_divisor)
    : backend_options_{.name = "simulated", .simulated_byte_divisor = byte_divisor, .simulated_cost = "skip"},
      source_(std::make_shared<SyntheticFilm>(content)),
      index_(build_media_index(*source_)) {}

Bytes ReferenceFilm::make_segment(const RenditionId& rendition, SegmentIndex index) const {
  const auto backend = make_simulated_backend(backend_options_);
  if (index == init_segment_index) {
    return backend->make_init_segments(index_).at(rendition);
  }
  EncodeMonitor monitor;
  return backend->open_film(index_, *source_)->encode_segment(index, {rendition}, monitor).at(rendition);
}

double ReferenceFilm::compute_encode_floor_s(const RenditionId& rendition, SegmentIndex index) const {
  return compute_segment_cost(index_, rendition, index).get_cold_duration_s();
}

}  // namespace playhead::sim
