#pragma once

#include <map>
#include <random>

#include "core/file.hpp"
#include "store/disk.hpp"

namespace playhead {

/// Operates on a real directory, which must start empty, and records what fsync has made durable. For one thread.
class PowerLossDisk : public Disk {
 public:
  using Path = std::filesystem::path;

  /// Operations after the first `operation_limit` fail with EIO and have no effect.
  PowerLossDisk(Path root, std::int64_t operation_limit) : root_(std::move(root)), remaining_count_(operation_limit) {}

  /// Counts from the next operation.
  void set_operation_limit(std::int64_t operation_limit) { remaining_count_ = operation_limit; }
  bool has_reached_limit() const { return remaining_count_ < 0; }

  /// Rewrites the directory as a restart would find it. Each unsynced directory entry survives with
  /// `survival_probability`, and unsynced content is truncated at random.
  void lose_power(std::uint64_t seed, double survival_probability) {
    std::mt19937_64 random(seed);
    std::filesystem::remove_all(root_);
    std::filesystem::create_directory(root_);
    for (const auto& [path, entry] : entries_) {
      const auto inode = std::bernoulli_distribution(survival_probability)(random) ? entry.current : entry.durable;
      if (!inode || !std::filesystem::exists(path.parent_path())) {
        continue;
      }
      if (inode->is_directory) {
        std::filesystem::create_directory(path);
      } else {
        const std::size_t size = inode->is_synced ? inode->content.size() : random() % inode->content.size();
        playhead::write_file(path, inode->content.substr(0, size));
      }
    }
  }

  void create_directories(const Path& path) override {
    count_operation();
    for (Path missing = path; !std::filesystem::exists(missing); missing = missing.parent_path()) {
      entries_[missing].current = std::make_shared<Inode>(true);
    }
    Disk::create_directories(path);
  }

  void write_file(const Path& path, Parts parts) override {
    count_operation();
    Disk::write_file(path, parts);
    auto& inode = entries_[path].current;
    inode = inode ? inode : std::make_shared<Inode>();
    *inode = {.content = playhead::read_file(path)};
  }

  void sync(const Path& path) override {
    count_operation();
    for (auto& [entry_path, entry] : entries_) {
      if (entry_path == path) {
        entry.current->is_synced = true;
      } else if (entry_path.parent_path() == path) {
        entry.durable = entry.current;
      }
    }
  }

  void rename(const Path& source, const Path& target) override {
    count_operation();
    Disk::rename(source, target);
    entries_[target].current = std::move(entries_[source].current);
  }

  void remove(const Path& path) override {
    count_operation();
    Disk::remove(path);
    for (auto& [entry_path, entry] : entries_) {
      entry.current = std::filesystem::exists(entry_path) ? entry.current : nullptr;
    }
  }

 private:
  struct Inode {
    bool is_directory = false;
    std::string content;
    bool is_synced = false;
  };

  struct DirectoryEntry {
    std::shared_ptr<Inode> current;
    std::shared_ptr<Inode> durable;
  };

  void count_operation() {
    if (--remaining_count_ < 0) {
      throw std::system_error(EIO, std::generic_category(), "the power is off");
    }
  }

  Path root_;
  std::int64_t remaining_count_;
  std::map<Path, DirectoryEntry> entries_;
};

/// While it is full, a write stores a part of the file and then gets the kernel's ENOSPC.
class FillableDisk : public Disk {
 public:
  void set_full(bool is_full) { is_full_ = is_full; }

  void write_file(const std::filesystem::path& path, Parts parts) override {
    Disk::write_file(path, {*parts.begin()});
    Disk::write_file(is_full_ ? "/dev/full" : path, parts);
  }

 private:
  bool is_full_ = false;
};

}  // namespace playhead
