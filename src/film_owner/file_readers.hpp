#pragma once

#include "film_owner/film_demand.hpp"
#include "planner/original_file.hpp"

namespace playhead {

/// The viewers of one film who read its own file. They need its swarm, but no run.
class FileReaders {
 public:
  /// `source` is the owner's, which it keeps up to date.
  FileReaders(const FilmContext& film, const PlayheadTable& playheads, const SourceMap& source)
      : film_(film), playheads_(playheads), source_(source) {}

  bool empty() const { return list_demands().empty(); }
  /// Both are empty until the media index has been loaded.
  std::vector<ByteDemand> list_byte_demands();
  std::vector<SwarmLoad> list_swarm_loads();
  /// Gives the readers of `loads`, which are from list_swarm_loads(), only the swarm's spare throughput.
  void set_yielding_loads(std::vector<SwarmLoad> loads) { yielding_loads_ = std::move(loads); }
  /// Returns whether the reader that is nearest before `offset` yields the swarm.
  bool is_read_yielding(std::int64_t offset);

 private:
  bool is_demand_yielding(const SegmentDemand& demand) const;
  std::vector<SegmentDemand> list_demands() const { return playheads_.list_demands(original_rendition, {}); }
  /// Returns null if there is no reader, or the media index has not been loaded.
  const FilePartition* find_partition();

  const FilmContext& film_;
  const PlayheadTable& playheads_;
  const SourceMap& source_;
  std::optional<FilePartition> partition_;
  std::vector<SwarmLoad> yielding_loads_;
};

}  // namespace playhead
