#pragma once

#include "encoder/backend.hpp"
#include "sim/check/reference_binary.hpp"
#include "sim/film/segment_timeline.hpp"

namespace playhead::sim {

/// Determines the segments of synthetic films.
struct ReferenceOptions {
  ReferenceOptions() = default;
  /// With an empty `binary_path`, the reference is this build's.
  ReferenceOptions(std::int64_t divisor, const std::filesystem::path& binary_path)
      : byte_divisor(divisor),
        binary(binary_path.empty() ? nullptr : std::make_shared<ReferenceBinary>(binary_path, divisor)) {}

  std::int64_t byte_divisor = 1;
  std::shared_ptr<const ReferenceBinary> binary;
};

/// A synthetic film with the segments that `playhead reference` computes from it. It is thread-safe.
class ReferenceFilm {
 public:
  ReferenceFilm(const ContentSpec& content, const ReferenceOptions& options);

  const std::shared_ptr<SyntheticFilm>& get_source() const { return source_; }
  const SegmentTimeline& get_timeline() const { return timeline_; }
  ProfileId get_profile() const;
  /// `index` may be init_segment_index.
  Bytes make_segment(const RenditionId& rendition, SegmentIndex index) const;
  /// Returns the bytes from the keyframe at or before the first of `segments` to the end of the last.
  ByteRange get_source_range(SegmentRange segments) const;
  /// Returns the bytes that this build reads for `segments`.
  ByteRange get_read_range(SegmentRange segments) const;
  /// Returns the bytes that this build reads to index the film.
  const ByteSet& get_indexed_bytes() const { return indexed_bytes_; }
  /// Returns the time of start, pre-roll and encoding on four idle cores. For another build's timeline, it is that of
  /// this build's segment at the same position.
  double compute_encode_floor_s(const RenditionId& rendition, SegmentIndex index) const;

 private:
  BackendOptions backend_options_;
  std::shared_ptr<const ReferenceBinary> binary_;
  std::shared_ptr<SyntheticFilm> source_;
  ByteSet indexed_bytes_;
  MediaIndex index_;
  /// The timeline of `index_`.
  SegmentTimeline own_timeline_;
  SegmentTimeline timeline_;
};

}  // namespace playhead::sim
