#include "store/storage.hpp"

#include "store/evicting_quota.hpp"
#include "store/segment_store.hpp"

namespace playhead {

void declare_settings(StoreOptions& options, Settings& settings) {
  settings.push_back({"store.quota_bytes", &options.quota_bytes,
                      "The disk space for segments and source pieces together; 0 is unlimited. Beyond it, the least "
                      "recently used data that no playhead needs is evicted."});
}

Storage::Storage(EventLoop& loop, const std::filesystem::path& data_directory, const StoreOptions& options, Disk& disk)
    : disk_(&disk),
      quota_(std::make_unique<EvictingQuota>(loop, options.quota_bytes)),
      segment_store_(std::make_unique<SegmentStore>(loop, SegmentFiles(data_directory, disk), *quota_)) {}

Storage::~Storage() = default;

}  // namespace playhead
