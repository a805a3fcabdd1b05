#pragma once

#include <array>
#include <set>

#include "cluster/etcd/topic.hpp"
#include "cluster/shared_text.hpp"
#include "cluster/state_files.hpp"
#include "core/future.hpp"
#include "core/semaphore.hpp"

namespace playhead {

/// A map from keys to single-line JSON texts, in memory and on disk. It is stored in the files
/// "catalogue/<name>-<shard index>", so that a change rewrites little, and two maps are compared shard by shard.
class ShardedMap {
 public:
  struct Item {
    SharedText value;
    /// etcd has been seen to hold `value` or a later state.
    bool is_published = false;

    bool operator==(const Item&) const = default;
  };
  using Shard = std::map<std::string, Item, std::less<>>;
  static constexpr std::size_t shard_count = 64;
  /// For each shard, a digest of its keys and values; 0 if it is empty.
  using Digests = std::array<std::uint64_t, shard_count>;

  static std::size_t get_shard_index(std::string_view key);
  static std::string get_shard_name(std::string_view name, std::size_t shard_index);
  static Bytes encode_shard(const Shard& shard);
  /// Throws ErrorCode::malformed_message.
  static Shard decode_shard(std::string_view content);

  /// A damaged shard throws an Error that ends with `repair_advice`. If that is empty, the fleet can supply the shard's
  /// items again, so it counts as empty.
  ShardedMap(EventLoop& loop, StateFiles files, std::string name, std::string_view repair_advice);

  /// Returns null if the map lacks `key`. The result is valid until the next change of that key.
  const Item* find_item(std::string_view key) const;
  const std::array<Shard, shard_count>& get_shards() const { return shards_; }
  const Digests& get_digests() const { return digests_; }
  /// Returns a digest of each item of a shard, for select_other_items() on another host.
  Bytes encode_item_digests(std::size_t shard_index) const;
  /// Returns the items of a shard that are not among `item_digests`.
  Shard select_other_items(std::size_t shard_index, std::string_view item_digests) const;
  /// Returns whether a shard's file was damaged or unreadable at the start.
  bool had_damaged_shard() const { return had_damaged_shard_; }

  /// The change reaches the disk in the background, at a limited rate.
  void set_item(const std::string& key, Item item);
  void erase_item(const std::string& key);
  /// Writes the shard of `key` with `item` in it, and only then calls `on_durable`, which must store it or a later
  /// state.
  Task<> commit_item(std::string key, Item item, std::function<void()> on_durable);
  /// Returns once the disk has the current item of `key`.
  Task<> save_item(std::string_view key) { return save_shard(get_shard_index(key)); }
  /// Does that in the background. A failure is left to the next regular save.
  void save_item_soon(std::string_view key);

  /// How much of etcd's topic the map contains.
  const ChangeCursor& get_cursor() const { return cursor_; }
  /// The cursor reaches the disk after the items that precede it.
  void set_cursor(const ChangeCursor& cursor);
  /// Saves all changes without the usual pauses.
  Task<> flush();
  /// Rewrites from memory each shard whose file is missing, unreadable or damaged.
  Task<> scrub_shards();

 private:
  Task<> write_shard(std::size_t shard_index, Bytes content);
  Task<> save_shard(std::size_t shard_index);
  Task<> save_urgent_shards();
  void request_save();
  Task<> save_changes();

  EventLoop& loop_;
  StateFiles files_;
  std::string name_;
  std::string cursor_name_;
  std::array<Shard, shard_count> shards_;
  Digests digests_{};
  bool had_damaged_shard_ = false;
  ChangeCursor cursor_;
  ChangeCursor saved_cursor_;
  /// The file may cover a shard that was missing or damaged at the start. Writing that shard would hide this.
  bool is_cursor_file_invalid_ = false;
  std::set<std::size_t> dirty_shards_;
  std::set<std::size_t> urgent_shards_;
  bool is_saving_urgent_shards_ = false;
  Semaphore write_mutex_{loop_, 1};
  std::optional<Future<>> saving_;
  TimePoint next_save_time_ = TimePoint::min();
  int flush_count_ = 0;
  Condition flush_requested_{loop_};
};

}  // namespace playhead
