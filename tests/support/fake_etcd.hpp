#pragma once

#include <map>
#include <set>

#include "cluster/etcd/etcd.hpp"

namespace playhead {

/// An etcd in memory, for hosts whose loops share one VirtualTime.
class FakeEtcd {
 public:
  /// `loop` runs the expiry of leases and belongs to no host.
  explicit FakeEtcd(EventLoop& loop) : loop_(loop) {}

  std::unique_ptr<Etcd> connect_client(EventLoop& client_loop);

  /// Leases go on expiring while etcd is unavailable, which is the worst that a real one does.
  void set_available(bool is_available);
  void erase_data();
  /// Like `etcdctl snapshot save`. The result restores the keys, the revision and the leases.
  std::function<void()> save_snapshot();
  /// Like the options `--bump-revision` and `--mark-compacted` of a restore.
  void bump_revision(std::int64_t amount);
  /// Like `etcdctl del --prefix`.
  void delete_prefix(const std::string& prefix);
  /// Revokes the lease of `key` although it is being renewed, as a former leader of etcd 3.4 does after a pause.
  void revoke_key_lease(const std::string& key) { revoke_lease(entries_.at(key).lease); }
  /// Adds `delay` to each read of a range by the client on `client_loop`.
  void set_read_delay(const EventLoop& client_loop, Duration delay) { read_delays_[&client_loop] = delay; }
  /// A full etcd refuses only writes.
  void set_full(bool is_full) { is_full_ = is_full; }
  /// Like `etcdctl auth enable` for clients without a user: reads and writes fail, but leases are still renewed.
  void set_keys_forbidden(bool are_keys_forbidden) { are_keys_forbidden_ = are_keys_forbidden; }
  /// The present watches of the client on `client_loop` report nothing more, and do not end.
  void drop_watches(const EventLoop& client_loop) { ++watch_drop_counts_[&client_loop]; }
  /// The requests of a client that is cut off time out, and its watches are dropped.
  void set_cut_off(const EventLoop& client_loop, bool is_cut_off);
  void compact_history() { compacted_revision_ = revision_; }
  std::int64_t get_revision() const { return revision_; }

  /// Returns an empty string for a missing key.
  std::string get_value(const std::string& key) const {
    return entries_.contains(key) ? entries_.at(key).entry.value : "";
  }
  std::size_t count_keys(const std::string& prefix) const;
  std::size_t get_watch_count() const { return watch_count_; }
  /// The number of entries that reads and watches have returned.
  std::size_t get_sent_entry_count() const { return sent_entry_count_; }

 private:
  class Client;

  struct StoredEntry {
    EtcdEntry entry;
    Etcd::LeaseId lease = 0;
  };

  std::optional<std::int64_t> write_key(const Etcd::Write& write);
  void delete_keys(const std::function<bool(const StoredEntry&)>& matches);
  void restart_lease(Etcd::LeaseId lease);
  void revoke_lease(Etcd::LeaseId lease);

  EventLoop& loop_;
  bool is_available_ = true;
  bool is_full_ = false;
  bool are_keys_forbidden_ = false;
  std::set<const EventLoop*> cut_off_clients_;
  std::map<const EventLoop*, std::int64_t> watch_drop_counts_;
  std::map<const EventLoop*, Duration> read_delays_;
  /// Increases when all connections break.
  std::int64_t outage_count_ = 0;
  std::int64_t revision_ = 1;
  std::int64_t compacted_revision_ = 0;
  std::map<std::string, StoredEntry> entries_;
  std::vector<EtcdEntry> history_;
  Etcd::LeaseId last_lease_ = 0;
  std::map<Etcd::LeaseId, std::pair<Duration, Subscription>> leases_;
  CallbackList<> watchers_;
  std::size_t watch_count_ = 0;
  std::size_t sent_entry_count_ = 0;
};

}  // namespace playhead
