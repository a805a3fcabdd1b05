#pragma once

#include "media/container/demux/demuxer.hpp"

namespace playhead {

/// Collects font files, each after its size as a big-endian integer of 32 bits. It leaves out files that are no fonts,
/// and those that would make it exceed `maximum_sidecar_size`.
class FontBundle {
 public:
  void add_file(std::string_view file);
  /// Adds the attachments of a Matroska file.
  void add_attachments(const Demuxer& demuxer);
  /// Without any font, the result is one file of size 0.
  Bytes finish();

 private:
  std::string content_;
};

/// Reads nothing but the header.
bool has_attachments(const Demuxer& demuxer);

}  // namespace playhead
