#include "film_owner/file_readers.hpp"

namespace playhead {

std::vector<ByteDemand> FileReaders::list_byte_demands() {
  const FilePartition* partition = find_partition();
  return partition
             ? list_reader_byte_demands(list_demands(), *partition, source_.verified, film_.get_encoding_horizon())
             : std::vector<ByteDemand>();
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
