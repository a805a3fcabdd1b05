#pragma once

#include <libtorrent/extensions.hpp>
#include <libtorrent/peer_connection_handle.hpp>

#include "swarm/peer/peer_connection.hpp"

namespace playhead {

/// A PeerConnection on a connection of libtorrent. It hides unchokes from libtorrent, whose picker therefore stays
/// idle, and exchanges requests and their answers with the peer itself.
class PluginConnection final : public PeerConnection, public lt::peer_plugin {
 public:
  /// `layout` must be set before set_observer() is called.
  PluginConnection(lt::peer_connection_handle connection, const std::optional<TorrentLayout>& layout,
                   std::function<void()> on_handshake);

  bool has_handshake() const { return has_handshake_; }
  const lt::tcp::endpoint& get_endpoint() const { return endpoint_; }

  const PeerInfo& get_info() const override { return info_; }
  bool is_closed() const override { return is_closed_; }
  void set_observer(Observer& observer) override;
  void send_request(ByteRange range) override { queue_message(MessageId::request, range); }
  void send_cancel(ByteRange range) override { queue_message(MessageId::cancel, range); }
  void send_hash_request(const LeafRequest& request) override { output_ += encode_hash_request(request); }
  void set_interested(bool is_interested) override;
  void flush() override;
  void close() override;
  void ban() override;

  void on_connected() override { connect_time_ = TimePoint::clock::now(); }
  void on_disconnect(const lt::error_code& /*error*/) override { is_closed_ = true; }
  bool on_handshake(lt::span<const char> reserved_bits) override;
  bool on_extension_handshake(const lt::bdecode_node& handshake) override;
  bool on_choke() override;
  bool on_unchoke() override;
  bool on_bitfield(const lt::bitfield& bits) override;
  bool on_have_all() override;
  bool on_have(lt::piece_index_t piece) override;
  bool on_dont_have(lt::piece_index_t piece) override;
  bool on_allowed_fast(lt::piece_index_t piece) override;
  bool on_reject(const lt::peer_request& request) override;
  bool on_unknown_message(int length, int id, lt::span<const char> body) override;

 private:
  void report(std::function<void(Observer&)> event);
  void report_piece(int index, bool is_held);
  void queue_message(MessageId id, ByteRange range);
  ByteRange make_range(PieceIndex piece, std::int64_t offset, std::int64_t size) const;

  lt::peer_connection_handle connection_;
  const std::optional<TorrentLayout>& layout_;
  std::function<void()> on_handshake_;
  lt::tcp::endpoint endpoint_;
  PeerInfo info_;
  Observer* observer_ = nullptr;
  /// The events from before set_observer().
  std::vector<std::function<void(Observer&)>> early_events_;
  TimePoint connect_time_ = TimePoint::clock::now();
  std::string output_;
  bool has_handshake_ = false;
  bool is_closed_ = false;
};

}  // namespace playhead
