#include "swarm/peer_link.hpp"

namespace playhead {
namespace {

constexpr Duration reject_backoff = 1s;
/// Transmission unchokes only every 10 s, even if it has free slots.
constexpr Duration maximum_uncontended_unchoke_delay = 12s;
constexpr int maximum_hash_timeout_count = 8;
constexpr Duration hash_backoff = 5s;

}  // namespace

PeerLink::PeerLink(std::shared_ptr<PeerConnection> connection, double assumed_bytes_per_second, Listener& listener)
    : connection_(std::move(connection)),
      listener_(listener),
      state_(connection_->get_info().id,
             RequestQueue(assumed_bytes_per_second, connection_->get_info().handshake_time)) {
  connection_->set_observer(*this);
}

const PeerState* PeerLink::find_state(TimePoint now) const {
  return !is_closed() && now >= accept_time_ ? &state_ : nullptr;
}

bool PeerLink::lacks_free_slots(TimePoint now) const {
  return accept_time_ == no_deadline && now - choke_time_ > maximum_uncontended_unchoke_delay;
}

bool PeerLink::serves_hashes(PieceIndex piece, TimePoint now) const {
  return connection_->get_info().has_protocol_v2 && state_.has_piece(piece) && now >= hash_backoff_end_;
}

void PeerLink::record_hash_timeout(TimePoint now) {
  if (++hash_timeout_count_ >= maximum_hash_timeout_count) {
    hash_backoff_end_ = now + hash_backoff;
  }
}

void PeerLink::send_request(const PlannedRequest& request, TimePoint now) {
  state_.queue.add_request(request.range, request.is_paced, now);
  connection_->send_request(request.range);
}

void PeerLink::cancel_request(ByteRange range) {
  state_.queue.cancel_request(range);
  connection_->send_cancel(range);
}

void PeerLink::on_choke() {
  accept_time_ = no_deadline;
  state_.queue.clear();
  choke_time_ = TimePoint::clock::now();
}

void PeerLink::on_unchoke() {
  accept_time_ = {};
  state_.request_limit = connection_->get_info().request_queue_limit;
  state_.requires_aligned_requests = connection_->get_info().requires_aligned_requests;
}

void PeerLink::on_have(PieceIndex piece, bool is_held) {
  state_.pieces.resize(std::max<std::size_t>(state_.pieces.size(), piece.value + 1));
  state_.pieces[piece.value] = is_held;
}

void PeerLink::on_reject(ByteRange range) {
  if (state_.queue.remove_request(range)) {
    accept_time_ = std::max(accept_time_, TimePoint::clock::now() + reject_backoff);
  }
}

void PeerLink::on_block_progress(ByteRange range, std::string_view received) {
  const std::int64_t received_size = std::ssize(received);
  if (state_.queue.record_progress(range, received_size, TimePoint::clock::now()) && received_size == range.size()) {
    listener_.on_fragment(*this, range.begin, received);
  }
}

void PeerLink::on_hashes(const HashesMessage& message) {
  hash_timeout_count_ = listener_.on_hashes(message) ? 0 : hash_timeout_count_;
}

}  // namespace playhead
