#pragma once

#include "sim/swarm/upload_queue.hpp"

namespace playhead::sim {

/// The uploading side of the BitTorrent protocol on one connection. A malformed message closes the connection.
/// Destroying the session without close() leaves the connection open and silent.
class PeerSession final : public PeerSocket::Listener {
 public:
  /// `remove_session` is called once the connection has closed.
  PeerSession(EventLoop& loop, SwarmState& swarm, const PeerProfile& profile, UploadQueue& uploads, Tcp::socket socket,
              std::function<void(const PeerSession&)> remove_session);
  PeerSession(const PeerSession&) = delete;
  PeerSession& operator=(const PeerSession&) = delete;
  ~PeerSession() override;

  void close() { socket_->close(); }

  void on_message(std::string_view message) override;
  void on_closed() override;

 private:
  void handle_handshake(std::string_view message);
  void handle_request(std::string_view payload);
  void handle_cancel(std::string_view payload);
  void handle_hash_request(std::string_view payload);
  void handle_extended(std::string_view payload);

  void send_piece_availability();
  void send_extension_handshake();
  void send_metadata(std::int64_t block_index);
  void unchoke_client();
  void reject_request(std::string_view payload);
  /// Returns the range that a request or a cancel names, if this peer can serve it.
  std::optional<ByteRange> find_requested_range(std::string_view payload) const;

  EventLoop& loop_;
  SwarmState& swarm_;
  const Torrent& torrent_;
  const PeerProfile& profile_;
  UploadQueue& uploads_;
  std::shared_ptr<PeerSocket> socket_;
  std::function<void(const PeerSession&)> remove_session_;

  bool has_handshake_ = false;
  bool has_fast_extension_ = false;
  bool is_choking_ = true;
  /// The client's extended message id for ut_metadata; 0 if it has none.
  std::int64_t client_metadata_id_ = 0;
  Subscription unchoke_timer_;
};

}  // namespace playhead::sim
