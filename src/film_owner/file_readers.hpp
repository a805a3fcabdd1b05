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

 private:
  std::vector<SegmentDemand> list_demands() const { return playheads_.list_demands(original_rendition, {}); }
  /// Returns null if there is no reader, or the media index has not been loaded.
  const FilePartition* find_partition();

  const FilmContext& film_;
  const PlayheadTable& playheads_;
  const SourceMap& source_;
  std::optional<FilePartition> partition_;
};

}  // namespace playhead
