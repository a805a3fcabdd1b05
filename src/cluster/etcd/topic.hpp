#pragma once

#include "cluster/etcd/etcd.hpp"
#include "net/rpc/rpc_method.hpp"

namespace playhead {

/// How much of a topic a follower has seen.
struct ChangeCursor {
  /// Identifies etcd's history. An etcd that has lost its data gets a new epoch.
  std::string epoch;
  std::int64_t revision = 0;
  /// The latest write that the follower has received. An etcd that lacks it has been restored from a snapshot.
  std::string last_key;
  std::int64_t last_key_revision = 0;

  bool operator==(const ChangeCursor&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ChangeCursor, epoch, revision, last_key, last_key_revision)

struct ChangeBatch {
  /// The latest state of each key that has changed.
  std::vector<EtcdEntry> entries;
  ChangeCursor cursor;
  /// The follower's cursor was unusable, so `entries` starts from an empty topic.
  bool is_reset = false;
  bool has_more = false;
  /// The seconds from the poll's arrival to the start of the latest read by which the relay verified that it lacks no
  /// change. It may be negative.
  std::optional<double> confirmation_offset_s;
  /// Set by the follower: with this batch, it has every change that etcd had at this time.
  TimePoint confirmed_at = TimePoint::min();
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ChangeBatch, cursor, is_reset, has_more, confirmation_offset_s)

/// The payload holds the entries, each as append_change() writes it.
using EncodedChangeBatch = WithPayload<ChangeBatch>;

void append_change(std::string& payload, const std::string& key, const std::string& value, std::int64_t revision);
/// Throws ErrorCode::malformed_message.
ChangeBatch decode_change_batch(EncodedChangeBatch encoded);

/// The keys "<name>/..." in etcd, which every host follows.
struct Topic {
  /// Contains no slash.
  std::string_view name;
  /// If false, the deletion of a key means nothing to followers, and they can resume from any revision.
  bool has_deletions;
  RpcMethod<ChangeCursor, EncodedChangeBatch> poll_method;
  /// A poll without news is answered after this time, so a follower notices a hung relay a little later.
  Duration poll_duration = 10s;
  /// A relay compares its entries with etcd this often, because a watch that has failed may merely be silent.
  Duration probe_interval = 1s;

  std::string get_key(std::string_view suffix) const { return fmt::format("{}/{}", name, suffix); }
  Etcd::KeyRange get_range() const { return Etcd::KeyRange::from_prefix(get_key("")); }
};

inline constexpr Topic host_topic{"hosts", true, {"cluster.poll_hosts"}};
inline constexpr Topic film_topic{"films", false, {"cluster.poll_films"}};
inline constexpr Topic revocation_topic{"revocations", false, {"cluster.poll_revocations"}, 1s, 500ms};

}  // namespace playhead
