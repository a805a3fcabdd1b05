#include "cluster/sharded_map.hpp"
#include "core/file.hpp"
#include "fuzzer.hpp"
#include "support/temporary_directory.hpp"
#include "support/virtual_time.hpp"

/// Reads `input` as a checksummed file, and then as the content of a replicated map's shard with a valid checksum.
void playhead::fuzz_input(const std::string& input) {
  static const TemporaryDirectory directory;
  const StateFiles files(get_system_disk(), directory.get_path());
  const std::string name = "catalogue/revocations-0";
  std::filesystem::remove_all(files.get_path("catalogue"));
  files.create_directory("catalogue");
  write_file(files.get_path(name), input);
  const std::optional<Bytes> content = files.read_file(name);
  require_property(!content || input.ends_with(content->view()));

  files.write_file(name, Bytes(input));
  VirtualTime time;
  const ShardedMap map(time.add_loop(), files, "revocations", "");
  const ShardedMap::Shard& shard = map.get_shards().front();
  require_property(ShardedMap::decode_shard(ShardedMap::encode_shard(shard).view()) == shard);
}
