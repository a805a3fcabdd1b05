#pragma once

#include <set>

#include "cluster/state_files.hpp"
#include "core/semaphore.hpp"
#include "members/fields.hpp"

namespace playhead {

/// This host's copies of shards: a checksummed file for each, and one journal with the fields of the last minute. All
/// writes that arrive together share one write of the journal. Only the journal's fields stay in memory.
class MemberShards {
 public:
  struct Content {
    /// A result of encode_fields().
    Bytes text;
    /// The shard has an intact file. Only the calls of the previous release use this.
    bool is_established = false;
  };

  /// Gets the shard, or nullopt for the journal.
  using DamageHandler = std::function<Task<>(std::optional<int>)>;

  /// A file that is damaged or has vanished counts as empty only once `on_damage` has returned.
  MemberShards(EventLoop& loop, StateFiles files, DamageHandler on_damage);

  /// Returns the fields whose keys begin with `prefix`.
  Task<Content> read_fields(int shard, std::string prefix);
  /// Returns once `text` is durable: in the shard's file if `is_whole_shard`, and otherwise in the journal. In that
  /// case, the result is greater than the timestamps of `text` if and only if stored fields hide some of it, and then
  /// at least as great as theirs.
  Task<Timestamp> join_text(int shard, Bytes text, bool is_whole_shard);
  Task<> join_into_file(int shard, Bytes text);
  /// Returns once all fields that a read has returned are durable.
  Task<> save_journal();

  /// `range` is the first shard, and the one after the last.
  Task<std::set<int>> list_shards(std::pair<int, int> range = {0, member_shard_count});
  /// Returns the checksum of the shard's whole text.
  Task<std::uint64_t> compute_digest(int shard);
  /// Deletes the shard if its digest is `digest`, it has no fields in the journal, and `is_unneeded` still holds.
  Task<> remove_shard(int shard, std::uint64_t digest, std::function<bool()> is_unneeded);

 private:
  struct JournalEntry {
    Fields fields;
    TimePoint oldest_write_time;
  };

  Task<> load_once();
  void add_to_journal(int shard, const Fields& fields);
  Task<> write_back_periodically();
  /// Calls `on_damage_`, and renames the file, because it may be the only copy.
  Task<> discard_file(std::optional<int> shard);
  /// Returns the shard's file, which is discarded if it is damaged. The caller must hold `file_lock_`.
  Task<std::optional<Bytes>> read_or_discard_file(int shard);

  EventLoop& loop_;
  StateFiles files_;
  DamageHandler on_damage_;
  bool is_loaded_ = false;
  std::set<int> stored_shards_;
  std::map<int, JournalEntry> journal_;
  std::int64_t journal_version_ = 0;
  std::int64_t saved_journal_version_ = 0;
  TimePoint next_journal_save_time_;
  /// An entry is erased when its shard changes, which also discards a digest that is being computed.
  std::map<int, std::shared_ptr<std::optional<std::uint64_t>>> digests_;
  Semaphore journal_lock_{loop_, 1};
  Semaphore file_lock_{loop_, 1};
};

}  // namespace playhead
