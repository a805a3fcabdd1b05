#pragma once

#include "cluster/state_files.hpp"

namespace playhead {

/// Returns the inode number and birth time of a file, which no copy keeps. A snapshot of the block device keeps both.
Json read_file_identity(const StateFiles& files, const std::string& name);
/// Returns the read_file_identity() that the file will have after its next write.
Json reserve_file_identity(const StateFiles& files, const std::string& name);

/// Tells a data directory that was restored from a copy of its files from one that is as its host left it. A marker
/// file contains its own identity.
class RestoreDetector {
 public:
  /// Reads the marker. A directory without one gets one, and counts as not restored.
  explicit RestoreDetector(StateFiles files);

  bool was_restored() const { return was_restored_; }
  /// Writes a new marker, after which every earlier copy is detected, even if it overwrites the files in place. It
  /// blocks, and returns false if the write fails.
  bool replace_marker() const;

 private:
  StateFiles files_;
  bool was_restored_ = false;
};

}  // namespace playhead
