#pragma once

#include <set>

#include <libtorrent/extensions.hpp>
#include <libtorrent/torrent_handle.hpp>

#include "core/time.hpp"

namespace playhead {

/// Keeps a torrent connected to as much of its swarm as possible: it connects to new peers at once, tries TCP before
/// uTP, and announces again when peers leave.
class PeerFinder final : public lt::torrent_plugin {
 public:
  explicit PeerFinder(lt::torrent_handle torrent) : torrent_(std::move(torrent)) {}

  /// Returns the peers that accepted our connection and are still connected.
  const std::set<lt::tcp::endpoint>& get_reachable_peers() const { return reachable_peers_; }
  /// Call it periodically. `is_starved` tells that bytes are needed and none arrive.
  void announce_if_needed(bool is_starved, TimePoint now);

  std::shared_ptr<lt::peer_plugin> new_connection(const lt::peer_connection_handle& connection) override;
  void on_add_peer(const lt::tcp::endpoint& peer, lt::peer_source_flags_t source, lt::add_peer_flags_t flags) override;

 private:
  class ConnectionObserver;

  lt::torrent_handle torrent_;
  std::set<lt::tcp::endpoint> reachable_peers_;
  /// The peers that refused one handshake. libtorrent next tries them with encryption, so they keep their transport.
  std::set<lt::tcp::endpoint> refusing_peers_;
  /// Since the last announce.
  bool has_lost_peer_ = false;
  int starved_announce_count_ = 0;
  TimePoint announce_time_ = TimePoint::clock::now();
};

}  // namespace playhead
