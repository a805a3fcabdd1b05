#pragma once

#include "cluster/etcd/topic.hpp"
#include "core/future.hpp"
#include "net/rpc/rpc.hpp"

namespace playhead {

/// Watches one topic in etcd for the hosts that poll this one, and only while some do. etcd then sends each change to
/// a few relays instead of every host.
class ChangeRelay {
 public:
  ChangeRelay(EventLoop& loop, Rpc& rpc, Etcd& etcd, Topic topic);

 private:
  Task<EncodedChangeBatch> answer_poll(ChangeCursor cursor, std::stop_token stop);
  bool needs_reset(const ChangeCursor& cursor) const;
  EncodedChangeBatch collect_changes(const ChangeCursor& cursor) const;

  Task<> follow_etcd(std::stop_token stop);
  void schedule_probe();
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
  Subscription probe_timer_;
};

}  // namespace playhead
