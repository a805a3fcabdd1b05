#pragma once

#include <variant>

#include "core/bytes.hpp"
#include "core/error.hpp"
#include "core/json.hpp"

namespace playhead {

struct RpcMessage {
  Json body;
  /// Bulk data, up to 64 MiB, which is not copied into `body`.
  Bytes payload;
};

/// Whether a call may also go through another host while its own connection is being opened; see CallForwarder.
enum class Forwarding {
  never,
  /// For a short call within a viewer's wait. It must give a right answer also when it runs twice at once.
  allowed,
};

/// The schema of one call, which its caller and its handler share. `name` is "<role>.<verb>_<noun>".
template <typename RequestType, typename ReplyType>
struct RpcMethod {
  using Request = RequestType;
  using Reply = ReplyType;

  const char* name;
  Forwarding forwarding = Forwarding::never;
};

/// A request or reply without content.
using NoMessage = std::monostate;

template <typename Body>
struct WithPayload {
  Body body;
  Bytes payload;
};

/// Converts a request or reply, by default through its JSON conversion. A type that contains a TimePoint specializes
/// it, and sends the duration from `now`.
template <typename T>
struct RpcCodec {
  static RpcMessage encode(const T& value, TimePoint /*now*/) { return {.body = Json(value)}; }
  static T decode(const RpcMessage& message, TimePoint /*now*/) { return message.body.get<T>(); }
};

template <>
struct RpcCodec<NoMessage> {
  static RpcMessage encode(NoMessage /*value*/, TimePoint /*now*/) { return {}; }
  static NoMessage decode(const RpcMessage& /*message*/, TimePoint /*now*/) { return {}; }
};

template <>
struct RpcCodec<Bytes> {
  static RpcMessage encode(Bytes bytes, TimePoint /*now*/) { return {.payload = std::move(bytes)}; }
  static Bytes decode(const RpcMessage& message, TimePoint /*now*/) { return message.payload; }
};

template <typename Body>
struct RpcCodec<WithPayload<Body>> {
  static RpcMessage encode(WithPayload<Body> value, TimePoint now) {
    return {RpcCodec<Body>::encode(std::move(value.body), now).body, std::move(value.payload)};
  }
  static WithPayload<Body> decode(const RpcMessage& message, TimePoint now) {
    return {RpcCodec<Body>::decode(message, now), message.payload};
  }
};

/// Throws ErrorCode::malformed_message if `message`, which belongs to `method`, is no T.
template <typename T>
T decode_rpc_message(const RpcMessage& message, TimePoint now, std::string_view method) {
  try {
    return RpcCodec<T>::decode(message, now);
  } catch (const Json::exception& exception) {
    throw Error(ErrorCode::malformed_message,
                fmt::format("cannot decode a message of {}: {}", method, exception.what()));
  }
}

}  // namespace playhead
