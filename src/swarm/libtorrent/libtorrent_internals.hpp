#pragma once

#include <functional>
#include <span>

#include <libtorrent/peer_connection_handle.hpp>

#include "swarm/peer/peer_connection.hpp"

// Every use of libtorrent beyond its plugin interface. These functions depend on the layout of its classes, so the
// library must have the version of the headers. Call them only on its thread.
namespace playhead {

/// Passes every later byte from the peer through `filter`, after decryption. Call it in peer_plugin::on_handshake().
void install_receive_filter(const lt::peer_connection_handle& connection, std::function<void(std::span<char>)> filter);
/// Turns Nagle's algorithm off, which would hold a request back until the previous one is acknowledged.
void disable_send_delay(const lt::peer_connection_handle& connection);
bool uses_protocol_v2(const lt::peer_connection_handle& connection);
/// Keeps libtorrent from connecting to the peer again.
void mark_banned(const lt::peer_connection_handle& connection);
int get_unsent_size(const lt::peer_connection_handle& connection);

Transport get_transport(const lt::peer_connection_handle& connection);
/// Chooses the transport of the next connection to a known peer. libtorrent itself falls back from uTP to TCP.
void set_next_transport(const lt::torrent_handle& torrent, const lt::tcp::endpoint& peer, Transport transport);
/// Makes the next reply of a tracker, the DHT or peer exchange connect at once, as libtorrent does only for the first.
void renew_connect_boost(const lt::torrent_handle& torrent);

}  // namespace playhead
