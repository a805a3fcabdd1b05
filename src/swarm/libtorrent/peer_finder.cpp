#include "swarm/libtorrent/peer_finder.hpp"

#include "swarm/libtorrent/libtorrent_internals.hpp"

namespace playhead {
namespace {

/// libtorrent further delays an announce until the tracker's minimum interval has passed, unless the swarm is starved.
constexpr Duration announce_interval = 5s;
/// While the swarm is starved, the interval grows with each announce up to this multiple.
constexpr int maximum_backoff_factor = 12;

}  // namespace

class PeerFinder::ConnectionObserver final : public lt::peer_plugin {
 public:
  ConnectionObserver(const lt::peer_connection_handle& connection, PeerFinder& finder)
      : endpoint_(connection.remote()), transport_(get_transport(connection)), finder_(finder) {}

  void on_connected() override { has_connected_ = true; }

  bool on_handshake(lt::span<const char> /*reserved_bits*/) override {
    finder_.reachable_peers_.insert(endpoint_);
    finder_.refusing_peers_.erase(endpoint_);
    return true;
  }

  void on_disconnect(const lt::error_code& /*error*/) override {
    if (finder_.reachable_peers_.erase(endpoint_) > 0) {
      finder_.has_lost_peer_ = true;
    } else if (finder_.refusing_peers_.erase(endpoint_) == 0 && has_connected_) {
      finder_.refusing_peers_.insert(endpoint_);
    } else if (transport_ == Transport::tcp) {
      set_next_transport(finder_.torrent_, endpoint_, Transport::utp);
    }
  }

 private:
  lt::tcp::endpoint endpoint_;
  Transport transport_;
  PeerFinder& finder_;
  bool has_connected_ = false;
};

void PeerFinder::announce_if_needed(bool is_starved, TimePoint now) {
  starved_announce_count_ = is_starved ? starved_announce_count_ : 0;
  const Duration interval = announce_interval * std::clamp(starved_announce_count_, 1, maximum_backoff_factor);
  if (now < announce_time_ + interval || (!is_starved && !has_lost_peer_)) {
    return;
  }
  announce_time_ = now;
  has_lost_peer_ = false;
  if (is_starved) {
    ++starved_announce_count_;
    torrent_.force_reannounce(0, -1, lt::torrent_handle::ignore_min_interval);
    torrent_.force_dht_announce();
  } else {
    torrent_.force_reannounce();
  }
}

std::shared_ptr<lt::peer_plugin> PeerFinder::new_connection(const lt::peer_connection_handle& connection) {
  const bool is_observed = connection.is_outgoing() && connection.type() == lt::connection_type::bittorrent;
  return is_observed ? std::make_shared<ConnectionObserver>(connection, *this) : nullptr;
}

void PeerFinder::on_add_peer(const lt::tcp::endpoint& peer, lt::peer_source_flags_t /*source*/,
                             lt::add_peer_flags_t flags) {
  if (flags & first_time) {
    // libtorrent would try uTP first, and wait 3 s for each peer that has only TCP.
    set_next_transport(torrent_, peer, Transport::tcp);
    renew_connect_boost(torrent_);
  }
}

}  // namespace playhead
