#pragma once

#include "planner/admission.hpp"
#include "planner/source_map.hpp"

namespace playhead {

/// The rendition in the statements of a viewer who reads the film's own file. It has no segments and gets no runs.
inline const RenditionId original_rendition{"original"};

/// Divides a film's file into consecutive parts, one for each segment, and so converts offsets to positions.
class FilePartition {
 public:
  /// `ranges` are those of SourceMap. Where they are unknown, the bitrate is assumed to be constant.
  FilePartition(Timeline timeline, std::span<const ByteRange> ranges, std::int64_t file_size);

  const Timeline& get_timeline() const { return timeline_; }
  ByteRange get_part(SegmentIndex index) const { return {offsets_.at(index.value), offsets_.at(index.value + 1)}; }
  double get_bytes_per_second() const { return static_cast<double>(offsets_.back()) / timeline_.get_duration_s(); }
  /// The result does not decrease with `offset`.
  double find_position_s(std::int64_t offset) const;
  /// Returns whether a read that starts at `offset` is for the container's header, or for the index at its end.
  bool is_header(std::int64_t offset) const { return offset < media_range_.begin; }
  bool is_trailer(std::int64_t offset) const { return offset >= media_range_.end; }

 private:
  Timeline timeline_;
  /// The start of each part, then the file's size.
  std::vector<std::int64_t> offsets_;
  /// The offsets to which a player can seek.
  ByteRange media_range_;
};

/// Returns demands for the missing bytes that the playheads of `demands` reach by `horizon`. They begin after each
/// playhead's segment: the reader's pending read is the exact demand there, and a part may begin in an earlier piece.
std::vector<ByteDemand> list_reader_byte_demands(std::span<const SegmentDemand> demands, const FilePartition& partition,
                                                 const ByteSet& verified, TimePoint horizon);

/// Returns what the moving playheads of `demands` that lack bytes by `horizon` take of the swarm.
std::vector<SwarmLoad> list_reader_swarm_loads(std::span<const SegmentDemand> demands, const FilePartition& partition,
                                               const ByteSet& verified, TimePoint horizon);

}  // namespace playhead
