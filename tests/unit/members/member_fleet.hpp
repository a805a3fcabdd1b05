#pragma once

#include "members/member_store.hpp"
#include "unit/cluster/test_fleet.hpp"

namespace playhead {

/// Longer than the delay before a shard gets its file.
inline constexpr Duration write_back_time = 75s;

/// A MemberStore on each host of a TestFleet.
class MemberFleet : public TestFleet {
 public:
  explicit MemberFleet(std::uint64_t seed = 1) : TestFleet(seed) {}
  ~MemberFleet();

  /// Returns at once. The result is ready when the host would take requests.
  Future<> launch(int number, bool uses_etcd = true);
  void start(int number, bool uses_etcd = true);
  /// Starts the hosts below `count` that are not running, and waits until they know each other.
  void grow_to(int count);
  void kill(int number);
  /// What a host does between SIGTERM and its exit.
  Future<> begin_stop(int number);
  /// Stops the hosts at the same time.
  void stop(const std::vector<int>& numbers);
  /// The result is ready when `playhead retire` would end.
  Future<> begin_retirement(int number);
  /// Returns whether the groups come to have the replicas that every running host expects.
  bool wait_until_settled(Duration timeout = 1min);

  /// Copies the host's directory of members' state. A block device's snapshot keeps the files' inodes, as hard links
  /// do.
  void save_state(int number, bool is_block_snapshot);
  /// Replaces that directory by the copy. The host must not run.
  void restore_state(int number);

  void write(int number, const std::string& record, int value, std::optional<Timestamp> written_at = {});
  void write_records(int number, int count, int value);
  std::string read(int number, const std::string& record);
  /// Returns the records whose values are not those of their last write(). Throws if a read is refused.
  std::vector<std::string> list_wrong_records(int number);
  /// Returns how many records are refused. A wrong value fails the test.
  std::size_t count_refused_records(int number);
  std::filesystem::path get_shard_path(int number, const std::string& record) const;
  /// Returns the running hosts that have a file of the record's shard.
  std::vector<int> list_holders(const std::string& record) const;
  std::vector<std::vector<int>> list_all_holders() const;

  Timestamp timestamp = 100;
  std::map<std::string, std::string> expected;
  std::map<int, MemberStore> stores;
  /// These apply to the hosts that start later. Without an offset, a host has the system's clock.
  int group_count = MemberStore::Options().group_count;
  std::map<int, Duration> clock_offsets;

  /// Returns how often all hosts together have written "members/groups".
  int get_table_write_count() const { return disk_.table_write_count; }

 private:
  struct CountingDisk : UnsyncedDisk {
    void rename(const std::filesystem::path& source, const std::filesystem::path& target) override {
      table_write_count += target.filename() == "groups" ? 1 : 0;
      UnsyncedDisk::rename(source, target);
    }

    int table_write_count = 0;
  };

  CountingDisk disk_;
};

}  // namespace playhead
