#pragma once

#include "swarm/peer/peer_connection.hpp"
#include "swarm/scheduling/request_planner.hpp"

namespace playhead {

/// Keeps the scheduler's model of one peer up to date with the events of its connection.
class PeerLink final : PeerConnection::Observer {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;

    /// Receives the complete answer to a request.
    virtual void on_fragment(PeerLink& link, std::int64_t offset, std::string_view content) = 0;
    /// Returns whether `message` holds valid hashes.
    virtual bool on_hashes(const HashesMessage& message) = 0;
  };

  PeerLink(std::shared_ptr<PeerConnection> connection, double assumed_bytes_per_second, Listener& listener);

  PeerId get_id() const { return state_.id; }
  PeerConnection& get_connection() const { return *connection_; }
  bool is_closed() const { return connection_->is_closed(); }
  /// Returns null unless the peer accepts requests.
  const PeerState* find_state(TimePoint now) const;
  bool is_seed() const { return state_.is_seed; }
  /// Returns whether the peer has been choking for longer than one with a free upload slot would.
  bool lacks_free_slots(TimePoint now) const;
  void set_contended(bool is_contended) { state_.is_contended = is_contended; }
  /// Returns whether the peer speaks v2, holds `piece`, and has not just left many hash requests in a row unanswered.
  bool serves_hashes(PieceIndex piece, TimePoint now) const;

  // Both queue a message, which PeerConnection::flush() sends.
  void send_request(const PlannedRequest& request, TimePoint now);
  void cancel_request(ByteRange range);
  /// Returns whether the peer has just become silent.
  bool record_silence(bool is_silent) { return !std::exchange(is_silent_, is_silent) && is_silent; }
  void record_hash_timeout(TimePoint now);

 private:
  void on_choke() override;
  void on_unchoke() override;
  void on_have_all() override { state_.is_seed = true; }
  void on_have(PieceIndex piece, bool is_held) override;
  void on_allowed_fast(PieceIndex /*piece*/) override {}
  void on_reject(ByteRange range) override;
  void on_block_progress(ByteRange range, std::string_view received) override;
  void on_hashes(const HashesMessage& message) override;

  std::shared_ptr<PeerConnection> connection_;
  Listener& listener_;
  PeerState state_;
  /// When the peer accepts requests again, after a choke or a reject.
  TimePoint accept_time_ = no_deadline;
  TimePoint choke_time_ = TimePoint::clock::now();
  bool is_silent_ = false;
  int hash_timeout_count_ = 0;
  TimePoint hash_backoff_end_;
};

}  // namespace playhead
