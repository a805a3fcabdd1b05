#include "members/lost_shards.hpp"

namespace playhead {
namespace {

constexpr auto file_name = "members/lost-shards";

}  // namespace

LostShards::LostShards(EventLoop& loop, StateFiles files)
    : loop_(loop),
      files_(std::move(files)),
      shards_(files_.read_json(file_name).value_or(Json::array()).get<std::set<int>>()) {}

void LostShards::require_intact(int shard) const {
  if (shards_.contains(shard)) {
    throw Error(ErrorCode::no_quorum,
                fmt::format("the only copy of shard {} of the members' state was damaged; restore a backup, or delete "
                            "the file {} and restart the host to go on without it",
                            shard, file_name));
  }
}

Task<> LostShards::set_lost(int shard, bool is_lost) {
  const Subscription lock = co_await save_lock_.acquire();
  if (shards_.contains(shard) == is_lost) {
    co_return;
  }
  std::set<int> shards = shards_;
  if (is_lost) {
    shards.insert(shard);
  } else {
    shards.erase(shard);
  }
  co_await run_blocking(loop_, [&] { files_.write_json(file_name, shards); });
  shards_ = std::move(shards);
}

}  // namespace playhead
