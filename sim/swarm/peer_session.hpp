#pragma once

#include <set>

#include "sim/swarm/peer_context.hpp"

namespace playhead::sim {

/// The uploading side of the BitTorrent protocol on one connection. A malformed message closes the connection.
/// Destroying the session without close() leaves the connection open and silent.
class PeerSession final : public PeerSocket::Listener {
 public:
  PeerSession(PeerContext& peer, Tcp::socket socket);
  PeerSession(const PeerSession&) = delete;
  PeerSession& operator=(const PeerSession&) = delete;
  ~PeerSession() override;

  /// For a connection that this peer opened.
  void initiate_handshake(const std::string& info_hash);
  bool has_handshake() const { return has_handshake_; }
  const boost::asio::ip::address& get_address() const { return socket_->get_remote_address(); }
  void close() { socket_->close(); }

  void on_message(std::string_view message) override;
  void on_closed() override;

 private:
  void handle_handshake(std::string_view message);
  void handle_request(std::string_view payload);
  void handle_have(std::int64_t piece_index);
  void handle_cancel(std::string_view payload);
  void handle_hash_request(std::string_view payload);
  void handle_extended(std::string_view payload);

  void send_piece_availability();
  /// Announces a random piece that the client lacks, if there is one.
  void offer_piece();
  void send_extension_handshake();
  void send_metadata(std::int64_t block_index);
  void send_handshake(const std::string& info_hash, std::uint32_t extra_flags);
  void send_message(std::string message) { peer_.uplink.send_control_message(*socket_, std::move(message)); }
  /// Applies `is_interested_` and `may_unchoke_`.
  void update_slot_request();
  void set_choking(bool is_choking);
  /// Rejects the requests that the uplink can still cancel: all of them, or those for `range`.
  void cancel_requests(std::optional<ByteRange> range);
  void reject_request(std::string_view payload);
  /// Returns the range that a request or a cancel names, if this peer can serve it.
  std::optional<ByteRange> find_requested_range(std::string_view payload) const;

  PeerContext& peer_;
  const Torrent& torrent_ = *peer_.swarm.torrent;
  const PeerProfile& profile_ = peer_.profile;
  std::shared_ptr<PeerSocket> socket_;

  bool has_handshake_ = false;
  bool has_fast_extension_ = false;
  bool is_initiator_ = false;
  bool is_interested_ = false;
  /// False until a delayed peer's unchoke time has passed.
  bool may_unchoke_ = false;
  bool is_choking_ = true;
  Choker::Candidate candidate_;
  /// The client's extended message id for ut_metadata; 0 if it has none.
  std::int64_t client_metadata_id_ = 0;
  Subscription unchoke_timer_;
  std::minstd_rand generator_{static_cast<std::uint32_t>(profile_.seed)};
  /// For a super-seeder: the pieces that it serves, and those that it could offer next.
  std::set<std::int64_t> offered_pieces_;
  std::vector<std::int64_t> unoffered_pieces_;
};

}  // namespace playhead::sim
