#include "planner/original_file.hpp"

#include <cmath>

namespace playhead {

FilePartition::FilePartition(Timeline timeline, std::span<const ByteRange> ranges, std::int64_t file_size)
    : timeline_(std::move(timeline)), offsets_{0} {
  for (SegmentIndex next(1); next < timeline_.get_end(); ++next) {
    const ByteRange range = ranges[next.value - 1];
    const double fraction = timeline_.get_segment_start_s(next) / timeline_.get_duration_s();
    const std::int64_t offset = range.empty() ? std::llround(fraction * static_cast<double>(file_size)) : range.end;
    offsets_.push_back(std::clamp(offset, offsets_.back(), file_size));
  }
  offsets_.push_back(file_size);
  // A player probes the first frames together with the header. The last range begins at the last keyframe. Matroska's
  // index does not show where the frames after that end.
  media_range_ = {ranges.front().begin + 1,
                  ranges.back().empty() ? get_part(timeline_.get_end() - 1).begin : ranges.back().begin + 1};
}

double FilePartition::find_position_s(std::int64_t offset) const {
  const SegmentIndex index(std::upper_bound(offsets_.begin() + 1, offsets_.end() - 1, offset) - offsets_.begin() - 1);
  const ByteRange part = get_part(index);
  const double fraction = static_cast<double>(offset - part.begin) / static_cast<double>(std::max(part.size(), 1L));
  return timeline_.get_segment_start_s(index) + std::min(fraction, 1.0) * timeline_.get_segment_duration_s(index);
}

std::vector<ByteDemand> list_reader_byte_demands(std::span<const SegmentDemand> demands, const FilePartition& partition,
                                                 const ByteSet& verified, TimePoint horizon) {
  std::vector<ByteDemand> result;
  for (const SegmentDemand& demand : demands) {
    for (SegmentIndex index = demand.range.begin + 1;
         demand.urgency != Urgency::waiting && index < demand.range.end && demand.get_deadline(index) <= horizon;
         ++index) {
      if (const ByteRange part = partition.get_part(index); !verified.contains(part)) {
        result.push_back({part, demand.urgency, demand.get_deadline(index)});
      }
    }
  }
  return result;
}

std::vector<SwarmLoad> list_reader_swarm_loads(std::span<const SegmentDemand> demands, const FilePartition& partition,
                                               const ByteSet& verified, TimePoint horizon) {
  std::vector<SwarmLoad> loads;
  for (const SegmentDemand& demand : demands) {
    if (demand.urgency == Urgency::playback &&
        !list_reader_byte_demands({&demand, 1}, partition, verified, horizon).empty()) {
      loads.push_back({partition.get_timeline().get_segment_start_s(demand.range.begin),
                       {.is_established = true, .rate = demand.rate, .member = demand.member}});
    }
  }
  return loads;
}

}  // namespace playhead
