#pragma once

#include <memory>

#include "core/bytes.hpp"
#include "core/file.hpp"

namespace playhead {

/// Memory that a host shares with one worker, with room for one payload in each direction. A payload that passes
/// through it costs two copies and no wake-up, where a socket needs one for every 200 kB.
///
/// The receiver copies a payload before anything looks at it, so a worker that changes the memory at any time can spoil
/// only its own input and output.
class SharedPayloads {
 public:
  enum class Side { host, worker };

  /// Each direction has this much memory, which takes pages only when they are used.
  static constexpr std::size_t region_size = 16 << 20;
  /// A region begins with a byte that is not zero while it holds a payload.
  static constexpr std::size_t payload_offset = 64;

  /// Returns the memory for a new worker. Its size cannot be changed.
  static FileDescriptor create_memory();
  SharedPayloads(const FileDescriptor& memory, Side side);

  /// Returns false if `payload` is too large, or the other side has yet to take the previous one.
  bool try_store(std::string_view payload);
  /// Throws std::length_error if no payload can have `size` bytes.
  Bytes take_payload(std::size_t size);

 private:
  std::shared_ptr<char> mapping_;
  char* outgoing_;
  char* incoming_;
};

}  // namespace playhead
