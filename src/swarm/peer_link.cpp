#include "swarm/peer_link.hpp"

namespace playhead {
namespace {

constexpr Duration reject_backoff = 1s;
constexpr int maximum_hash_timeout_count = 8;
constexpr Duration hash_backoff = 5s;

}  // namespace

PeerLink::PeerLink(std::shared_ptr<PeerConnection> connection, double assumed_bytes_per_second, Listener& listener)
    : connection_(std::move(connection)),
      listener_(listener),
      supplier_(connection_->get_info().id,
                RequestQueue(assumed_bytes_per_second, connection_->get_info().handshake_time)) {
  connection_->set_observer(*this);
}

const Supplier* PeerLink::find_supplier(TimePoint now) const {
  return !is_closed() && now >= accept_time_ ? &supplier_ : nullptr;
}

bool PeerLink::serves_hashes(PieceIndex piece, TimePoint now) const {
  return connection_->get_info().has_protocol_v2 && supplier_.has_piece(piece) && now >= hash_backoff_end_;
}

void PeerLink::record_hash_timeout(TimePoint now) {
  if (++hash_timeout_count_ >= maximum_hash_timeout_count) {
    hash_backoff_end_ = now + hash_backoff;
  }
}

void PeerLink::request_range(ByteRange range, TimePoint now) {
  supplier_.queue.add_request(range, now);
  connection_->send_request(range);
}

void PeerLink::on_choke() {
  accept_time_ = no_deadline;
  supplier_.queue.clear();
}

void PeerLink::on_have(PieceIndex piece, bool is_held) {
  supplier_.pieces.resize(std::max<std::size_t>(supplier_.pieces.size(), piece.value + 1));
  supplier_.pieces[piece.value] = is_held;
}

void PeerLink::on_reject(ByteRange range) {
  supplier_.queue.remove_request(range);
  accept_time_ = std::max(accept_time_, TimePoint::clock::now() + reject_backoff);
}

void PeerLink::on_block_progress(ByteRange range, std::string_view received) {
  const std::int64_t received_size = std::ssize(received);
  if (supplier_.queue.record_progress(range, received_size, TimePoint::clock::now()) && received_size == range.size()) {
    listener_.on_fragment(*this, range.begin, received);
  }
}

void PeerLink::on_hashes(const HashesMessage& message) {
  hash_timeout_count_ = listener_.on_hashes(message) ? 0 : hash_timeout_count_;
}

}  // namespace playhead
