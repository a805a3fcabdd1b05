#pragma once

#include "core/settings.hpp"
#include "store/disk.hpp"
#include "store/disk_quota.hpp"

namespace playhead {

class SegmentStore;

struct StoreOptions {
  std::int64_t quota_bytes = 100'000'000'000;
};

void declare_settings(StoreOptions& options, Settings& settings);

/// A host's segment store and the disk quota that it shares with source pieces. It is usable at once; the store's
/// index loads in the background.
class Storage {
 public:
  Storage(EventLoop& loop, const std::filesystem::path& data_directory, const StoreOptions& options,
          Disk& disk = get_system_disk());
  ~Storage();

  Disk& get_disk() { return *disk_; }
  DiskQuota& get_quota() { return *quota_; }
  SegmentStore& get_segment_store() { return *segment_store_; }

 private:
  Disk* disk_;
  std::unique_ptr<DiskQuota> quota_;
  std::unique_ptr<SegmentStore> segment_store_;
};

}  // namespace playhead
