#pragma once

#include <array>
#include <map>
#include <set>

#include "catalogue/revocations.hpp"
#include "cluster/state_files.hpp"
#include "core/semaphore.hpp"

namespace playhead {

/// This host's revocations, in memory and on disk. For a host that runs alone, that is all of them.
class StoredRevocations : public Revocations {
 public:
  /// A damaged file is an error unless `is_replica` says that the fleet can supply its content again.
  StoredRevocations(EventLoop& loop, StateFiles files, bool is_replica);

  const Revocation* find_revocation(const std::string& key) const override;
  std::vector<Revocation> list_member_revocations() const override;
  std::size_t count_revocations() const override;
  bool is_current() const override { return true; }
  Task<> wait_until_current() override { co_return; }
  Task<bool> add_revocation(Revocation revocation) override;
  /// Rewrites from memory each shard whose file is missing, unreadable or damaged.
  Task<> scrub_shards();
  /// Returns whether a shard's file was damaged or unreadable at the start.
  bool had_damaged_shard() const { return had_damaged_shard_; }

 protected:
  /// Revocations are saved and compared in shards, so that a change rewrites and transfers little.
  struct Shard {
    std::map<std::string, Revocation> revocations;
    /// Equal for equal `revocations`.
    std::uint64_t digest = 0;
    /// Expired by this host's clock, which may be ahead. They are enforced and saved, but not counted or passed on.
    std::map<std::string, Revocation> expired;
  };
  static constexpr std::size_t shard_count = 64;

  /// Returns the lowest key that has not expired.
  static std::string get_first_live_key();
  const std::array<Shard, shard_count>& get_shards() const { return shards_; }
  /// Returns whether `revocation` is new and has not expired. It reaches the disk in the background.
  bool merge_revocation(const Revocation& revocation);
  /// Returns when everything that has been merged is durable on this host.
  Task<> flush();

  EventLoop& loop_;

 private:
  bool insert_revocation(const Revocation& revocation);
  void drop_expired_revocations();
  void request_save();
  Task<> save_shards();

  StateFiles files_;
  std::array<Shard, shard_count> shards_;
  std::set<std::size_t> dirty_shards_;
  bool had_damaged_shard_ = false;
  /// The save that will include all of `dirty_shards_`, if it has not started yet.
  std::optional<Future<>> next_save_;
  Semaphore save_mutex_{loop_, 1};
  Subscription expiry_timer_;
};

}  // namespace playhead
