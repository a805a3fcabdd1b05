#pragma once

#include "catalogue/catalogue_snapshot.hpp"
#include "cluster/membership/host_directory.hpp"
#include "core/semaphore.hpp"

namespace playhead {

/// Copies from other hosts' snapshots the entries that etcd cannot supply, because it is down or has lost them.
class PeerCatalogues {
 public:
  using EntryHandler = std::function<void(const FilmId&, CatalogueEntry)>;

  /// `on_later_entry` gets each entry that `snapshot` lacks or has in an earlier version. While `is_shareable` returns
  /// false, peers get no entries from this host.
  PeerCatalogues(EventLoop& loop, Rpc& rpc, HostDirectory& hosts, const CatalogueSnapshot& snapshot,
                 EntryHandler on_later_entry, std::function<bool()> is_shareable);

  /// Returns whether a peer has answered.
  Task<bool> copy_entries();
  TimePoint get_last_answer_time() const { return last_answer_at_; }
  /// Repeats copy_entries() whenever the fleet's hosts have changed, and while `is_following_etcd` returns false. It
  /// never returns.
  Task<> follow_peers(std::function<bool()> is_following_etcd);

 private:
  /// Returns whether `peer` has answered every call.
  Task<bool> copy_entries_of(HostId peer);
  void receive_entry(const FilmId& film, CatalogueEntry entry) const;

  EventLoop& loop_;
  HostDirectory& hosts_;
  const CatalogueSnapshot& snapshot_;
  EntryHandler on_later_entry_;
  std::function<bool()> is_shareable_;
  /// Shards are read from one peer at a time, so what several peers have is transferred once.
  Semaphore transfer_mutex_;
  /// The version of the fleet's hosts for which every selected peer has answered.
  std::optional<std::int64_t> copied_hosts_version_;
  TimePoint last_answer_at_ = TimePoint::min();
};

}  // namespace playhead
