#include "store/storage.hpp"

#include <sys/statvfs.h>

#include "core/metrics.hpp"
#include "store/library_space.hpp"
#include "store/segment_store.hpp"

namespace playhead {
namespace {

constexpr auto disk_check_file_name = "disk-check";
constexpr std::size_t check_file_size = 1 << 20;
constexpr Duration measurement_interval = 10s;
/// A shorter failure starts no repair of the disk's films.
constexpr Duration failure_grace_period = 10s;
/// A tenth of the inodes stays free, up to this many.
constexpr std::int64_t maximum_inode_reserve = 10'000;

/// Returns the number of free inodes less the reserve, or 0 if that is more. A file system that has no fixed number of
/// them reports 0 of 0.
std::int64_t count_spare_inodes(const std::filesystem::path& directory) {
  struct statvfs status{};
  if (::statvfs(directory.c_str(), &status) != 0) {
    // The query of the free bytes reports the failure.
    return 0;
  }
  const auto reserve = std::min<fsfilcnt_t>(status.f_files / 10, maximum_inode_reserve);
  return static_cast<std::int64_t>(std::min(status.f_favail, reserve)) - static_cast<std::int64_t>(reserve);
}

}  // namespace

void declare_settings(StoreOptions& options, Settings& settings) {
  settings.push_back({"store.quota_bytes", &options.quota_bytes,
                      "The disk space for segments and source together; 0 is unlimited. The file system's free "
                      "space, less a reserve, limits it too. Beyond it, data that can be made or fetched again is "
                      "evicted."});
  settings.push_back({"store.library_fraction", &options.library_fraction,
                      "The part of the quota that kept films may take. The rest, and what they leave, is the cache.", 0,
                      0.95});
  settings.push_back({"store.trash_retention_s", &options.trash_retention,
                      "How long a host keeps the source of a removed or released film, counted while it runs. Until "
                      "then `playhead undelete` or `playhead keep` brings the film back without its swarm.",
                      0});
}

Storage::Storage(EventLoop& loop, const std::filesystem::path& data_directory, const StoreOptions& options, Disk& disk)
    : loop_(loop),
      data_directory_(data_directory),
      disk_(&disk),
      quota_(std::make_unique<EvictingQuota>(
          loop, options.quota_bytes, [this] { return disk_->get_available_bytes(data_directory_); },
          [this] { return count_spare_inodes(data_directory_); })),
      segment_store_(
          std::make_unique<SegmentStore>(loop, SegmentFiles(data_directory, disk), *quota_, options.block_size)),
      source_store_(std::make_unique<SourceStore>(loop, SourceFiles(data_directory, disk), *quota_,
                                                  segment_store_->get_disk_monitor())),
      library_space_(std::make_unique<LibrarySpace>(*source_store_, *quota_, options.library_fraction)) {
  segment_store_->set_library_query([this](const FilmId& film) {
    return !source_store_->is_loaded() || std::ranges::any_of(source_store_->get_copies(film), [](const auto& entry) {
      return entry.second.retention == Retention::pinned && entry.second.size_bytes > 0;
    });
  });
  set_state("ok");
  loop.supervise("store.measure_space", [this] { return measure_periodically(); });
}

Storage::~Storage() = default;

Task<> Storage::check_disk() {
  HangDetector& hang_detector = segment_store_->get_disk_monitor().get_operations();
  bool is_writable = false;
  std::exception_ptr failure;
  try {
    co_await hang_detector.abandon_if_hung(check_writes());
    is_writable = true;
    co_await hang_detector.abandon_if_hung(segment_store_->check_directories());
    set_state("ok");
  } catch (const std::exception& exception) {
    set_state(Error::from_exception(exception).get_code() == ErrorCode::disk_full ? "full" : "failing");
    failure = std::current_exception();
  }
  failure_start_time_ = is_writable || state_ == "full" ? no_deadline : std::min(failure_start_time_, loop_.now());
  if (failure_start_time_ <= loop_.now() - failure_grace_period) {
    segment_store_->get_disk_monitor().set_state(DiskState::failed);
  } else {
    segment_store_->get_disk_monitor().set_state(is_writable ? DiskState::writable : DiskState::unwritable);
  }
  if (failure) {
    std::rethrow_exception(failure);
  }
}

Task<> Storage::check_writes() {
  // The first probe needs no eviction, which a read-only disk would fail as if it were full.
  co_await probe_disk(0);
  const Subscription reservation = co_await quota_->reserve(check_file_size);
  co_await probe_disk(check_file_size);
}

Task<> Storage::probe_disk(std::size_t size) {
  const Subscription lock = co_await probe_mutex_.acquire();
  co_await segment_store_->get_disk_monitor().get_operations().run_watched([this, size] {
    const std::filesystem::path path = data_directory_ / disk_check_file_name;
    const Bytes content(std::string(size, 'x'));
    write_checksummed_file(*disk_, data_directory_, path, attach_checksum(disk_check_file_name, content));
    const bool is_intact = read_checksummed_file(*disk_, path, disk_check_file_name).has_value();
    disk_->remove(path);
    if (!is_intact) {
      throw std::system_error(std::make_error_code(std::errc::io_error), "cannot read back " + path.string());
    }
  });
}

Task<> Storage::probe_periodically(Duration interval, std::function<void()> on_failure) {
  while (true) {
    co_await loop_.sleep_for(interval);
    try {
      co_await probe_disk(0);
      co_await segment_store_->check_directories();
    } catch (const std::runtime_error&) {
      on_failure();
    }
  }
}

Json Storage::describe_store() const {
  const std::int64_t library_bytes = quota_->get_used_bytes(Content::library_chunks);
  return {{"segment_count", segment_store_->get_table().get_segment_count()},
          {"used_bytes", quota_->get_used_bytes()},
          {"source_chunk_bytes", library_bytes + quota_->get_used_bytes(Content::cached_chunks)},
          {"library_bytes", library_bytes},
          {"library_reserved_bytes", library_space_->get_projected_bytes()},
          {"library_limit_bytes", library_space_->get_limit_bytes()},
          {"trash_bytes", source_store_->get_used_bytes(Retention::trash) +
                              source_store_->get_used_bytes(Retention::reclaimable_trash)},
          {"cache_bytes", quota_->get_used_bytes() - library_bytes},
          {"quota_bytes", quota_->get_limit_bytes()},
          {"free_bytes", std::max<std::int64_t>(quota_->get_free_bytes(), 0)},
          {"state", state_}};
}

void Storage::set_state(const std::string& state) {
  state_ = state;
  get_gauge("playhead_store_full", "1 while the store has no room for a segment, even by eviction.")
      .Set(state == "full" ? 1 : 0);
  get_gauge("playhead_store_failing", "1 while the disk returns errors.").Set(state == "failing" ? 1 : 0);
}

Task<> Storage::measure_periodically() {
  co_await segment_store_->wait_until_loaded();
  co_await source_store_->wait_until_loaded();
  while (true) {
    co_await quota_->refresh_limit();
    get_gauge("playhead_store_quota_bytes",
              "The space for segments and source: the lower of the configured quota and what the file system leaves.")
        .Set(static_cast<double>(quota_->get_limit_bytes()));
    const std::int64_t library_bytes = quota_->get_used_bytes(Content::library_chunks);
    get_gauge("playhead_store_library_bytes", "The size of the kept films' source on this host's disk.")
        .Set(static_cast<double>(library_bytes));
    get_gauge("playhead_store_library_limit_bytes", "The space that kept films may take on this host.")
        .Set(static_cast<double>(library_space_->get_limit_bytes()));
    get_gauge("playhead_store_cache_bytes", "The size of the segments and source that this host may evict.")
        .Set(static_cast<double>(quota_->get_used_bytes() - library_bytes));
    co_await loop_.sleep_for(measurement_interval);
    // Not at the start, when owners have yet to say what playheads need and which films are released.
    co_await quota_->enforce_limit();
    if (quota_->take_regained_space()) {
      space_callbacks_.notify();
    }
  }
}

}  // namespace playhead
