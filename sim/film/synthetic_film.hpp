#pragma once

#include <memory>

#include "core/interval_set.hpp"
#include "media/media_index.hpp"
#include "media/source_reader.hpp"
#include "sim/film/film_layout.hpp"
#include "sim/workload/workload.hpp"

namespace playhead::sim {

class ContainerFormat;

/// A valid container of exactly `size_bytes` with one 24 fps video track of pseudo-random frames. Its bytes
/// are a pure function of the ContentSpec, generated on demand at any offset. All methods are thread-safe.
class SyntheticFilm final : public SourceReader {
 public:
  /// Throws ErrorCode::bad_request if `size_bytes` cannot hold the frames and the index.
  explicit SyntheticFilm(const ContentSpec& spec);

  std::int64_t get_size() const override { return layout_.file_size; }
  /// Fills `buffer` completely unless the file ends.
  std::size_t read(std::int64_t offset, std::span<char> buffer) override;

  const Timeline& get_timeline() const { return layout_.timeline; }
  /// Returns the exact range and pre-roll of a segment of the timeline.
  SegmentSource get_segment_source(SegmentIndex index) const;
  /// Returns the bytes from the keyframe at or before the first of `frames` to the end of the last, and the pre-roll.
  SegmentSource get_frame_source(Interval<std::int64_t> frames) const;
  bool is_keyframe(std::int64_t frame_index) const { return find_interval(frame_index).first_frame == frame_index; }
  /// Returns a hexadecimal digest that differs between films with different bytes, without generating them all.
  std::string compute_fingerprint() const;

 private:
  std::int64_t get_frame_offset(const KeyframeInterval& interval, std::int64_t index_in_interval) const;
  const KeyframeInterval& find_interval(std::int64_t frame_index) const;
  void assign_frame_sizes(const std::vector<double>& weights);
  void write_headers(const KeyframeInterval& interval, std::int64_t offset, std::span<char> buffer) const;

  std::shared_ptr<const ContainerFormat> format_;
  std::uint64_t payload_seed_;
  FilmLayout layout_;
  std::int64_t interval_header_size_;
  std::int64_t frame_header_size_;
  std::string head_;
  std::string tail_;
};

}  // namespace playhead::sim
