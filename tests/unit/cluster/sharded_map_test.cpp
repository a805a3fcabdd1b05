#include "cluster/sharded_map.hpp"

#include <ranges>

#include <gmock/gmock.h>

#include "support/temporary_directory.hpp"
#include "support/virtual_time.hpp"

namespace playhead {
namespace {

TEST(ShardedMapTest, PeerSelectsOnlyTheItemsThatDiffer) {
  const TemporaryDirectory directory;
  VirtualTime time;
  EventLoop& loop = time.add_loop();
  const StateFiles files(get_system_disk(), directory.get_path());
  ShardedMap local(loop, files, "local", "");
  ShardedMap peer(loop, files, "peer", "");
  for (int index = 0; index < 1000; ++index) {
    local.set_item(std::to_string(index), {SharedText("1"), true});
    peer.set_item(std::to_string(index), {SharedText("1"), false});
  }
  peer.set_item("7", {SharedText("2")});
  peer.set_item("added", {SharedText("1")});
  peer.erase_item("8");

  std::vector<std::string> keys;
  for (std::size_t index = 0; index < ShardedMap::shard_count; ++index) {
    const ShardedMap::Shard items = peer.select_other_items(index, local.encode_item_digests(index).view());
    std::ranges::copy(std::views::keys(items), std::back_inserter(keys));
  }

  EXPECT_THAT(keys, testing::UnorderedElementsAre("7", "added"));
  loop.shut_down();
}

}  // namespace
}  // namespace playhead
