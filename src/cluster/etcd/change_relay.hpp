#pragma once

#include <set>

#include "cluster/etcd/topic.hpp"
#include "cluster/shared_text.hpp"
#include "core/future.hpp"
#include "net/rpc/rpc.hpp"

namespace playhead {

/// Watches one topic in etcd for the hosts that poll this one, and only while some do. etcd then sends each change to
/// a few relays instead of every host.
///
/// An open watch proves nothing, so the relay also reads from etcd, and replaces a watch that has missed a change.
class ChangeRelay {
 public:
  using EntryHandler = std::function<void(const EtcdEntry&)>;

  /// `on_entry`, if set, gets what a follower's cursor may skip: each entry of a load, because a restored etcd reuses
  /// revisions, and each key that disappears from etcd while this relay is in use.
  ChangeRelay(EventLoop& loop, Rpc& rpc, Etcd& etcd, Topic topic, EntryHandler on_entry = {});

 private:
  Task<EncodedChangeBatch> answer_poll(ChangeCursor cursor, std::stop_token stop);
  bool needs_reset(const ChangeCursor& cursor, TimePoint received_at) const;
  bool has_write(const std::string& key, std::int64_t revision) const;
  EncodedChangeBatch collect_changes(const ChangeCursor& cursor, bool is_reset) const;

  Task<> follow_etcd(std::stop_token stop);
  /// Returns when the watch must be replaced.
  Task<> watch_and_verify(std::stop_token stop);
  /// Returns when etcd has a change that the watch has not delivered, or another history.
  Task<> verify_periodically(std::stop_token stop);
  /// Returns whether the watch delivers, within a short timeout, all changes that `summary` includes.
  Task<bool> wait_for_changes(Etcd::RangeSummary summary, std::stop_token stop);
  Task<std::string> establish_epoch();
  /// Returns whether etcd has a write up to `cursor_` that the entries lack, which only a restore can cause.
  Task<bool> has_diverged();
  Task<> load_entries(std::string epoch);
  void apply_changes(const std::vector<EtcdEntry>& changes);
  void clear_entries();

  EventLoop& loop_;
  Etcd& etcd_;
  Topic topic_;
  EntryHandler on_entry_;
  ChangeCursor cursor_;
  /// No watch from `cursor_` can deliver the missing changes, so the entries must be loaded again.
  bool needs_load_ = false;
  /// The revision at which the previous watch has stalled.
  std::optional<std::int64_t> stalled_revision_;
  /// An epoch in which etcd has lost writes, and which must be replaced.
  std::string reverted_epoch_;
  /// The entries include every change that etcd had at this time.
  std::optional<TimePoint> confirmed_at_;
  /// Deletions up to this revision are unknown.
  std::int64_t load_revision_ = 0;
  /// Each key with its value.
  std::multimap<std::int64_t, std::pair<std::string, SharedText>> entries_by_revision_;
  /// The keys refer to those of `entries_by_revision_`.
  std::map<std::string_view, decltype(entries_by_revision_)::iterator> entries_by_key_;
  /// The keys of `entries_by_key_` whose entry is a deletion.
  std::set<std::string> deleted_keys_;
  /// Keys that have changed between the pages of the load, and that the watch has yet to deliver.
  std::set<std::string> pending_keys_;
  bool is_following_ = false;
  bool is_watching_ = false;
  std::string last_failure_;
  Condition changed_;
  std::stop_source idle_stop_;
  Subscription idle_timer_;
};

}  // namespace playhead
