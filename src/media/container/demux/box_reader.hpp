#pragma once

#include <optional>

#include "media/container/demux/block_cache.hpp"

namespace playhead {

/// Finds the boxes of an MP4 file that libavformat does not expose, reading only their headers. Any input is valid.
class BoxReader {
 public:
  struct Box {
    std::string type;
    /// Both lie within the parent.
    ByteRange range;
    ByteRange content;
  };

  /// Reads the top-level boxes.
  explicit BoxReader(BlockCache& source) : BoxReader(source, {0, source.get_size()}) {}
  /// Reads the boxes that fill `range`.
  BoxReader(BlockCache& source, ByteRange range) : source_(source), remainder_(range) {}

  /// Returns the next box with `type`, if it is among the next few.
  std::optional<Box> find_box(std::string_view type);
  /// Returns the content of the first box along `path`, such as "mdia/minf", or nothing if there is none.
  std::string read_content(std::string_view path) const;

 private:
  std::optional<Box> read_box();

  BlockCache& source_;
  ByteRange remainder_;
};

/// Returns the big-endian field of 32 bits with the given index in `content`, or 0 past its end.
std::uint32_t get_box_field(std::string_view content, std::size_t index);

}  // namespace playhead
