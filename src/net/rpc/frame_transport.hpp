#pragma once

#include "core/bytes.hpp"
#include "core/event_loop.hpp"

namespace playhead {

/// Carries serialized RpcFrames over an authenticated connection. One send and one receive may be in progress at once.
/// Each throws once the socket, which must outlive this object, has been closed.
class FrameTransport {
 public:
  static constexpr std::size_t max_frame_size = 80 * 1024 * 1024;

  virtual ~FrameTransport() = default;

  /// Returns once the kernel has taken the frame that consists of `header` and `payload`. With `has_successor`,
  /// the caller sends another frame at once, and the end of this one may wait for that.
  virtual Task<> send_frame(std::string_view header, std::string_view payload, bool has_successor) = 0;
  virtual Task<Bytes> receive_frame() = 0;
};

}  // namespace playhead
