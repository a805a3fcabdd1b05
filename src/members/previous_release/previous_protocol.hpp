#pragma once

#include "members/member_protocol.hpp"

// The calls of release 0.4.0. Each payload is a result of encode_fields().
namespace playhead {

struct FieldQuery {
  int shard = 0;
  std::string prefix;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FieldQuery, shard, prefix)

struct FieldUpdate {
  int shard = 0;
  /// The payload is a whole shard, for its file; see MemberShards::Content.
  bool is_established = false;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FieldUpdate, shard, is_established)

/// The reply's body is MemberShards::Content::is_established.
inline constexpr RpcMethod<FieldQuery, WithPayload<bool>> read_fields_method{"members.read_fields"};
/// Replies when the fields are durable. Unless `is_established`, the reply is the latest timestamp of their keys.
inline constexpr RpcMethod<WithPayload<FieldUpdate>, Timestamp> join_fields_method{"members.join_fields"};
/// Takes digests by shard, and returns the shards whose digests differ.
inline constexpr RpcMethod<std::map<int, std::uint64_t>, std::vector<int>> compare_shards_method{
    "members.compare_shards"};

}  // namespace playhead
