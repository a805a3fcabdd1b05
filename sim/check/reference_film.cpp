#include "sim/check/reference_film.hpp"

#include "core/segment_key.hpp"
#include "encoder/cost_model.hpp"
#include "media/container/index/indexer.hpp"

namespace playhead::sim {
namespace {

/// Adds the bytes that it reads to `read_bytes`.
MediaIndex index_film(SourceReader& film, ByteSet& read_bytes) {
  struct Reader final : SourceReader {
    Reader(SourceReader& source, ByteSet& bytes) : source(source), bytes(bytes) {}

    std::int64_t get_size() const override { return source.get_size(); }
    std::size_t read(std::int64_t offset, std::span<char> buffer) override {
      const std::size_t size = source.read(offset, buffer);
      bytes.insert({offset, offset + static_cast<std::int64_t>(size)});
      return size;
    }

    SourceReader& source;
    ByteSet& bytes;
  } reader(film, read_bytes);
  return build_media_index(reader);
}

std::vector<double> list_segment_starts_s(const MediaIndex& media) {
  const Timeline& timeline = media.info.timeline;
  std::vector<double> starts_s;
  for (SegmentIndex index; index.value <= timeline.get_segment_count(); ++index) {
    starts_s.push_back(timeline.get_segment_start_s(index));
  }
  return starts_s;
}

std::vector<double> list_uniform_starts_s(double duration_s) {
  constexpr double segment_duration_s = 2;
  std::vector<double> starts_s{0};
  while (starts_s.back() < duration_s) {
    starts_s.push_back(std::min(starts_s.back() + segment_duration_s, duration_s));
  }
  return starts_s;
}

}  // namespace

ReferenceFilm::ReferenceFilm(const ContentSpec& content, const ReferenceOptions& options)
    : backend_options_{.name = "simulated", .simulated_byte_divisor = options.byte_divisor, .simulated_cost = "skip"},
      binary_(options.binary),
      source_(std::make_shared<SyntheticFilm>(content)),
      index_(index_film(*source_, indexed_bytes_)),
      own_timeline_(*source_, list_segment_starts_s(index_)),
      timeline_(binary_ && binary_->has_uniform_timeline()
                    ? SegmentTimeline(*source_, list_uniform_starts_s(own_timeline_.get_duration_s()))
                    : own_timeline_) {}

ProfileId ReferenceFilm::get_profile() const {
  return binary_ ? binary_->get_profile() : make_simulated_backend(backend_options_)->get_profile();
}

ByteRange ReferenceFilm::get_source_range(SegmentRange segments) const {
  return source_->get_frame_source({timeline_.get_first_frame(segments.begin), timeline_.get_first_frame(segments.end)})
      .range;
}

ByteRange ReferenceFilm::get_read_range(SegmentRange segments) const {
  const auto find_range = [this](SegmentIndex index) {
    return index_.segments.at(own_timeline_.find_segment(timeline_.get_segment_start_s(index)).value).range;
  };
  return {find_range(segments.begin).begin, find_range(segments.end - 1).end};
}

Bytes ReferenceFilm::make_segment(const RenditionId& rendition, SegmentIndex index) const {
  if (binary_) {
    const double position_s = index == init_segment_index ? 0 : timeline_.get_segment_start_s(index);
    return binary_->make_segment(*source_, position_s, rendition, index);
  }
  const auto backend = make_simulated_backend(backend_options_);
  if (index == init_segment_index) {
    return backend->make_init_segments(index_).at(rendition);
  }
  EncodeMonitor monitor;
  return backend->open_film(index_, *source_)->encode_segment(index, {rendition}, monitor).at(rendition);
}

double ReferenceFilm::compute_encode_floor_s(const RenditionId& rendition, SegmentIndex index) const {
  const SegmentIndex own_index = own_timeline_.find_segment(timeline_.get_segment_start_s(index));
  return compute_segment_cost(index_, {&rendition, 1}, own_index, backend_options_.simulated_byte_divisor)
      .get_cold_duration_s();
}

}  // namespace playhead::sim
