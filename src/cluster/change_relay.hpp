#pragma once

#include "cluster/etcd.hpp"
#include "core/future.hpp"
#include "net/rpc/rpc.hpp"

namespace playhead {

/// The keys "<name>/..." in etcd, which every host follows.
struct Topic {
  std::string_view name;
  /// If false, the deletion of a key means nothing to followers, and they can resume from any revision.
  bool has_deletions;

  std::string get_key(std::string_view suffix) const { return fmt::format("{}/{}", name, suffix); }
  Etcd::KeyRange get_range() const { return Etcd::KeyRange::from_prefix(get_key("")); }
  std::string get_method() const { return fmt::format("cluster.poll_{}", name); }
};

inline constexpr Topic host_topic{"hosts", true};
inline constexpr Topic film_topic{"films", false};

/// How much of a topic a follower has seen.
struct ChangeCursor {
  /// Identifies etcd's history. An etcd that has lost its data gets a new epoch.
  std::string epoch;
  std::int64_t revision = 0;

  bool operator==(const ChangeCursor&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ChangeCursor, epoch, revision)

struct ChangeBatch {
  /// The latest state of each key that has changed.
  std::vector<EtcdEntry> entries;
  ChangeCursor cursor;
  /// The follower's cursor was unusable, so `entries` starts from an empty topic.
  bool is_reset = false;
  bool has_more = false;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ChangeBatch, cursor, is_reset, has_more)

/// Decodes the reply to a poll.
ChangeBatch decode_change_batch(const RpcMessage& reply);

/// Watches one topic in etcd for the hosts that poll this one, and only while some do. etcd then sends each change to
/// a few relays instead of every host.
class ChangeRelay {
 public:
  /// A poll without news is answered after this time.
  static constexpr Duration poll_duration = 10s;

  ChangeRelay(EventLoop& loop, Rpc& rpc, Etcd& etcd, Topic topic);

 private:
  Task<RpcMessage> answer_poll(ChangeCursor cursor, std::stop_token stop);
  bool needs_reset(const ChangeCursor& cursor) const;
  RpcMessage collect_changes(const ChangeCursor& cursor) const;

  Task<> follow_etcd(std::stop_token stop);
  Task<std::string> establish_epoch();
  Task<> load_entries(std::string epoch);
  void apply_changes(const std::vector<EtcdEntry>& changes);
  void clear_entries();

  EventLoop& loop_;
  Etcd& etcd_;
  Topic topic_;
  ChangeCursor cursor_;
  /// Deletions up to this revision are unknown.
  std::int64_t load_revision_ = 0;
  /// Each entry is encoded once, because hundreds of followers may ask for thousands of them at the same time.
  std::multimap<std::int64_t, std::string> entries_by_revision_;
  std::map<std::string, decltype(entries_by_revision_)::iterator> entries_by_key_;
  bool is_following_ = false;
  bool is_watching_ = false;
  std::string last_failure_;
  Condition changed_;
  std::stop_source idle_stop_;
  Subscription idle_timer_;
};

}  // namespace playhead
