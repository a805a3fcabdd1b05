#include "film_owner/file_readers.hpp"

namespace playhead {

std::vector<ByteDemand> FileReaders::list_byte_demands() {
  const FilePartition* partition = find_partition();
  if (partition == nullptr) {
    return {};
  }
  std::vector<SegmentDemand> demands = list_demands();
  for (SegmentDemand& demand : demands) {
    if (demand.urgency == Urgency::playback && is_demand_yielding(demand)) {
      demand.urgency = Urgency::speculative;
    }
  }
  return list_reader_byte_demands(demands, *partition, source_.verified, film_.get_encoding_horizon());
}

bool FileReaders::is_read_yielding(std::int64_t offset) {
  const FilePartition* partition = yielding_loads_.empty() ? nullptr : find_partition();
  if (partition == nullptr) {
    return false;
  }
  const SegmentIndex index = film_.timeline.find_segment(partition->find_position_s(offset));
  std::optional<std::pair<SegmentIndex, bool>> nearest;
  for (const SegmentDemand& demand : list_demands()) {
    // A reader has the bytes between its playhead and its read. Any other read follows a seek that is not stated yet.
    const ByteRange passed{partition->get_part(demand.range.begin).end, offset};
    if (demand.range.begin <= index && (passed.end <= passed.begin || source_.verified.contains(passed))) {
      nearest = std::max(nearest, {{demand.range.begin, !is_demand_yielding(demand)}});
    }
  }
  return nearest && !nearest->second;
}

bool FileReaders::is_demand_yielding(const SegmentDemand& demand) const {
  const double position_s = film_.timeline.get_segment_start_s(demand.range.begin);
  return std::ranges::any_of(yielding_loads_, [&](const SwarmLoad& load) {
    return load.run.member == demand.member && std::abs(load.position_s - position_s) < shared_source_distance_s;
  });
}

std::vector<SwarmLoad> FileReaders::list_swarm_loads() {
  const FilePartition* partition = find_partition();
  return partition ? list_reader_swarm_loads(list_demands(), *partition, source_.verified, film_.get_encoding_horizon())
                   : std::vector<SwarmLoad>();
}

const FilePartition* FileReaders::find_partition() {
  if (source_.ranges.empty() || empty()) {
    return nullptr;
  }
  return partition_ ? &*partition_ : &partition_.emplace(source_.timeline, source_.ranges, source_.file_size);
}

}  // namespace playhead
