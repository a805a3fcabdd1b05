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
    /// The shard has an intact file. It gets one from another host's file, or a minute after its first write, by when
    /// its previous hosts have sent theirs. Until then the copy may lack old fields.
    bool is_established = false;
  };

  MemberShards(EventLoop& loop, StateFiles files);

  /// Returns the fields whose keys begin with `prefix`.
  Task<Content> read_fields(int shard, std::string prefix);
  /// Both return once `fields` is durable. The second writes the shard's file.
  Task<> join_fields(int shard, Fields fields);
  Task<> join_into_file(int shard, Bytes text);

  Task<std::set<int>> list_shards();
  /// Returns the checksum of the shard's whole text.
  Task<std::uint64_t> compute_digest(int shard);
  /// Deletes the shard, unless its digest differs from `digest` or it has fields in the journal.
  Task<> remove_shard(int shard, std::uint64_t digest);

 private:
  struct JournalEntry {
    Fields fields;
    TimePoint oldest_write_time;
  };

  Task<> load_once();
  void add_to_journal(int shard, const Fields& fields);
  Task<> save_journal();
  Task<> write_back_periodically();
  /// Blocks. Returns nullopt if the file is missing or damaged.
  std::optional<Bytes> read_file(const std::string& name) const;
  /// Blocks. A damaged file is renamed, because it may be the only copy.
  std::optional<Bytes> read_file_for_update(const std::string& name) const;

  EventLoop& loop_;
  StateFiles files_;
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
