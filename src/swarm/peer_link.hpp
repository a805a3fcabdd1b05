#pragma once

#include <libtorrent/extensions.hpp>
#include <libtorrent/peer_connection_handle.hpp>

#include "swarm/scheduling/request_planner.hpp"
#include "swarm/wire.hpp"

namespace playhead {

/// The downloading half of one connection. It hides unchokes from libtorrent, whose picker therefore stays idle, and
/// exchanges requests and their answers with the peer itself.
class PeerLink final : public lt::peer_plugin {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;

    virtual double get_assumed_peer_rate() const = 0;
    /// Receives the complete answer to a request.
    virtual void on_fragment(PeerLink& link, std::int64_t offset, std::string_view content) = 0;
    /// Returns whether `message` holds valid hashes.
    virtual bool on_hashes(const HashesMessage& message) = 0;
  };

  PeerLink(lt::peer_connection_handle connection, Listener& listener);

  PeerId get_id() const { return id_; }
  const lt::tcp::endpoint& get_endpoint() const { return endpoint_; }
  bool is_closed() const { return is_closed_; }
  /// Returns null unless the peer accepts requests.
  const Supplier* find_supplier(TimePoint now) const;
  /// Returns whether the peer speaks v2, holds `piece`, and has not just left many hash requests in a row unanswered.
  bool serves_hashes(PieceIndex piece, TimePoint now) const;

  /// Queues a request, which flush() sends.
  void request_range(ByteRange range, const TorrentLayout& layout, TimePoint now);
  void request_leaves(const LeafRequest& request);
  void record_hash_timeout(TimePoint now);
  void flush();
  void close(lt::errors::error_code_enum reason);
  void ban();

  void on_connected() override { connect_time_ = TimePoint::clock::now(); }
  void on_disconnect(const lt::error_code& /*error*/) override { is_closed_ = true; }
  bool on_handshake(lt::span<const char> reserved_bits) override;
  bool on_choke() override;
  bool on_unchoke() override;
  bool on_bitfield(const lt::bitfield& bits) override;
  bool on_have_all() override;
  bool on_have(lt::piece_index_t piece) override;
  bool on_dont_have(lt::piece_index_t piece) override;
  bool on_allowed_fast(lt::piece_index_t /*piece*/) override { return true; }
  bool on_reject(const lt::peer_request& request) override;
  bool on_unknown_message(int length, int id, lt::span<const char> body) override;

 private:
  void set_piece(int index, bool is_held);
  ByteRange make_range(PieceIndex piece, std::int64_t offset, std::int64_t size) const;
  void receive_piece(std::string_view body, std::int64_t outstanding_size);

  lt::peer_connection_handle connection_;
  Listener& listener_;
  lt::tcp::endpoint endpoint_;
  PeerId id_;
  TimePoint connect_time_ = TimePoint::clock::now();
  /// Set by the handshake.
  std::optional<Supplier> supplier_;
  /// When the peer accepts requests again, after a choke or a reject.
  TimePoint accept_time_ = no_deadline;
  std::int64_t piece_size_ = 0;
  std::string output_;
  bool is_v2_ = false;
  int hash_timeout_count_ = 0;
  TimePoint hash_backoff_end_;
  bool is_closed_ = false;
};

}  // namespace playhead
