#pragma once

#include "core/json.hpp"
#include "core/settings.hpp"
#include "store/disk.hpp"
#include "store/evicting_quota.hpp"

namespace playhead {

class LibrarySpace;
class SegmentStore;
class SourceStore;

struct StoreOptions {
  std::int64_t quota_bytes = 100'000'000'000;
  double library_fraction = 0.7;
  Duration trash_retention = std::chrono::days(7);
  std::int64_t block_size = disk_block_size;
};

void declare_settings(StoreOptions& options, Settings& settings);

/// A host's two stores and the disk quota that they share with source pieces. It is usable at once; the stores'
/// indexes load in the background.
class Storage {
 public:
  Storage(EventLoop& loop, const std::filesystem::path& data_directory, const StoreOptions& options,
          Disk& disk = get_system_disk());
  ~Storage();

  Disk& get_disk() { return *disk_; }
  EvictingQuota& get_quota() { return *quota_; }
  LibrarySpace& get_library_space() { return *library_space_; }
  SegmentStore& get_segment_store() { return *segment_store_; }
  SourceStore& get_source_store() { return *source_store_; }

  /// Writes, syncs, reads and removes a file of a segment's size, checks the store's directories, and updates the
  /// state. Throws ErrorCode::disk_full or std::system_error, also if the disk hangs. Calls must not overlap.
  Task<> check_disk();
  /// Writes a small file every `interval`, so that an idle disk's failure shows too. It never returns.
  Task<> probe_periodically(Duration interval, std::function<void()> on_failure);
  /// Calls `on_space` when space has returned for which the store had to evict.
  Subscription subscribe_regained_space(std::function<void()> on_space) {
    return space_callbacks_.subscribe(std::move(on_space));
  }

  /// Returns {"segment_count", "used_bytes", "source_chunk_bytes", "library_bytes", "library_reserved_bytes",
  /// "library_limit_bytes", "trash_bytes", "cache_bytes", "quota_bytes", "free_bytes", "state": "ok", "full" or
  /// "failing"}.
  Json describe_store() const;

 private:
  Task<> check_writes();
  Task<> probe_disk(std::size_t size);
  void set_state(const std::string& state);
  Task<> measure_periodically();

  EventLoop& loop_;
  std::filesystem::path data_directory_;
  Disk* disk_;
  std::string state_;
  /// Since when check_writes() has been failing for another cause than a full disk.
  TimePoint failure_start_time_ = no_deadline;
  Semaphore probe_mutex_{loop_, 1};
  CallbackList<> space_callbacks_;
  std::unique_ptr<EvictingQuota> quota_;
  std::unique_ptr<SegmentStore> segment_store_;
  std::unique_ptr<SourceStore> source_store_;
  std::unique_ptr<LibrarySpace> library_space_;
};

}  // namespace playhead
