// Debug builds define this, and it adds members that the installed library does not have.
#undef TORRENT_USE_ASSERTS

#include <memory>

#include <libtorrent/debug.hpp>
#include <libtorrent/error_code.hpp>

// The size of a connection's handler storage depends on the compiler, and Debian builds libtorrent with GCC. The
// headers above are those that this one includes.
#pragma push_macro("__clang__")
#undef __clang__
#include <libtorrent/aux_/allocating_handler.hpp>
#pragma pop_macro("__clang__")

#include <libtorrent/bt_peer_connection.hpp>
#include <libtorrent/extensions.hpp>
#include <libtorrent/peer_list.hpp>
#include <libtorrent/torrent.hpp>

#include "core/log.hpp"
#include "swarm/libtorrent/libtorrent_internals.hpp"

namespace playhead {
namespace {

class ReceiveFilter final : public lt::crypto_plugin {
 public:
  ReceiveFilter(std::shared_ptr<lt::crypto_plugin> cipher, std::function<void(std::span<char>)> filter)
      : cipher_(std::move(cipher)), filter_(std::move(filter)) {}

  std::tuple<int, int, int> decrypt(lt::span<lt::span<char>> buffers) override {
    if (cipher_) {
      cipher_->decrypt(buffers);
    }
    int size = 0;
    for (const lt::span<char> buffer : buffers) {
      filter_({buffer.begin(), buffer.end()});
      size += static_cast<int>(buffer.size());
    }
    return {0, size, 0};
  }

  // libtorrent calls none of these on the receiving side.
  void set_incoming_key(lt::span<const char> /*key*/) override {}
  void set_outgoing_key(lt::span<const char> /*key*/) override {}
  std::tuple<int, lt::span<lt::span<const char>>> encrypt(lt::span<lt::span<char>> /*buffers*/) override { return {}; }

 private:
  std::shared_ptr<lt::crypto_plugin> cipher_;
  std::function<void(std::span<char>)> filter_;
};

/// The library does not export torrent_peer::address().
lt::address get_address(const lt::torrent_peer& peer) {
  return peer.is_v6_addr ? lt::address(lt::address_v6(static_cast<const lt::ipv6_peer&>(peer).addr))
                         : static_cast<const lt::ipv4_peer&>(peer).addr;
}

}  // namespace

void install_receive_filter(const lt::peer_connection_handle& connection, std::function<void(std::span<char>)> filter) {
  lt::bt_peer_connection_handle handle(connection);
  if (&handle.native_handle()->m_peer_id != &handle.pid()) {
    log_error("libtorrent_layout_mismatch", {{"message", "libtorrent was not built as Debian builds it"}});
    std::abort();
  }
  const auto cipher = handle.native_handle()->m_enc_handler.m_dec_handler;
  handle.switch_recv_crypto(std::make_shared<ReceiveFilter>(cipher, std::move(filter)));
}

void disable_send_delay(const lt::peer_connection_handle& connection) {
  if (auto* socket = boost::get<lt::tcp::socket>(&connection.native_handle()->get_socket())) {
    socket->set_option(lt::tcp::no_delay(true));
  }
}

bool uses_protocol_v2(const lt::peer_connection_handle& connection) {
  const lt::torrent_peer* peer = connection.native_handle()->peer_info_struct();
  return peer != nullptr && peer->protocol_v2;
}

void mark_banned(const lt::peer_connection_handle& connection) {
  if (lt::torrent_peer* peer = connection.native_handle()->peer_info_struct()) {
    peer->banned = true;
  }
}

int get_unsent_size(const lt::peer_connection_handle& connection) {
  return connection.native_handle()->send_buffer_size();
}

Transport get_transport(const lt::peer_connection_handle& connection) {
  return boost::get<lt::tcp::socket>(&connection.native_handle()->get_socket()) ? Transport::tcp : Transport::utp;
}

void set_next_transport(const lt::torrent_handle& torrent, const lt::tcp::endpoint& peer, Transport transport) {
  for (lt::torrent_peer* candidate : *torrent.native_handle()->m_peer_list) {
    if (candidate->port == peer.port() && get_address(*candidate) == peer.address()) {
      candidate->supports_utp = transport == Transport::utp;
    }
  }
}

void renew_connect_boost(const lt::torrent_handle& torrent) {
  torrent.native_handle()->m_connect_boost_counter = std::numeric_limits<std::uint8_t>::max();
}

}  // namespace playhead
