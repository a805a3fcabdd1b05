#pragma once

#include "cluster/state_files.hpp"

namespace playhead {

/// Tells a data directory that was restored from a copy of its files from one that is as its host left it. A marker
/// file contains its own inode number and birth time, which no copy keeps. A snapshot of the block device keeps both.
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
