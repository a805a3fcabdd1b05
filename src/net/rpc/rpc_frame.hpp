#pragma once

#include "net/rpc/rpc.hpp"

namespace playhead {

/// One message between hosts: a 32-bit big-endian size, that many bytes of MessagePack, then the payload.
struct RpcFrame {
  enum class Type { request, cancel, reply, error };

  Type type = Type::request;
  std::uint64_t call_id = 0;
  /// Only in a request.
  std::string method;
  RpcMessage message;
  /// Only in a request; see TrafficClass.
  bool is_background = false;
};

/// Returns everything that precedes the payload.
std::string serialize_frame_header(RpcFrame frame);
/// Throws ErrorCode::protocol_mismatch if `serialized` is malformed.
RpcFrame parse_frame(const Bytes& serialized);

}  // namespace playhead
