#include "swarm/peer_link.hpp"

#include <libtorrent/bitfield.hpp>

#include "core/hash.hpp"
#include "swarm/libtorrent_internals.hpp"

namespace playhead {
namespace {

constexpr Duration reject_backoff = 1s;
constexpr int maximum_hash_timeout_count = 8;
constexpr Duration hash_backoff = 5s;
/// libtorrent's limit. Messages can arrive before the metadata tells the real count.
constexpr int maximum_piece_count = 1 << 21;

/// The port of an incoming connection is arbitrary, so it does not count.
PeerId identify_peer(const lt::peer_connection_handle& connection) {
  const lt::tcp::endpoint& endpoint = connection.remote();
  return PeerId(compute_checksum(endpoint.address().to_string(), connection.is_outgoing() ? endpoint.port() : 0));
}

}  // namespace

PeerLink::PeerLink(lt::peer_connection_handle connection, Listener& listener)
    : connection_(std::move(connection)),
      listener_(listener),
      endpoint_(connection_.remote()),
      id_(identify_peer(connection_)) {}

const Supplier* PeerLink::find_supplier(TimePoint now) const {
  return !is_closed_ && now >= accept_time_ ? &*supplier_ : nullptr;
}

bool PeerLink::serves_hashes(PieceIndex piece, TimePoint now) const {
  return is_v2_ && supplier_->has_piece(piece) && now >= hash_backoff_end_;
}

void PeerLink::record_hash_timeout(TimePoint now) {
  if (++hash_timeout_count_ >= maximum_hash_timeout_count) {
    hash_backoff_end_ = now + hash_backoff;
  }
}

void PeerLink::request_range(ByteRange range, const TorrentLayout& layout, TimePoint now) {
  piece_size_ = layout.piece_size;
  supplier_->queue.add_request(range, now);
  output_ += encode_message(MessageId::request, {range.begin / piece_size_, range.begin % piece_size_, range.size()});
}

void PeerLink::request_leaves(const LeafRequest& request) { output_ += encode_hash_request(request); }

void PeerLink::flush() {
  if (!output_.empty() && !is_closed_) {
    connection_.send_buffer(output_.data(), static_cast<int>(output_.size()));
    output_.clear();
  }
}

void PeerLink::close(lt::errors::error_code_enum reason) {
  if (!std::exchange(is_closed_, true)) {
    connection_.disconnect(reason, lt::operation_t::bittorrent, lt::peer_connection_interface::failure);
  }
}

void PeerLink::ban() {
  mark_banned(connection_);
  close(lt::errors::too_many_corrupt_pieces);
}

bool PeerLink::on_handshake(lt::span<const char> /*reserved_bits*/) {
  supplier_.emplace(id_, RequestQueue(listener_.get_assumed_peer_rate(), TimePoint::clock::now() - connect_time_));
  is_v2_ = uses_protocol_v2(connection_);
  disable_send_delay(connection_);
  install_receive_filter(connection_, std::bind_front(&MessageRenamer::rename_messages, MessageRenamer()));
  return true;
}

bool PeerLink::on_choke() {
  accept_time_ = no_deadline;
  supplier_->queue.clear();
  return true;
}

bool PeerLink::on_unchoke() {
  accept_time_ = {};
  return true;
}

bool PeerLink::on_bitfield(const lt::bitfield& bits) {
  supplier_->pieces.assign(bits.begin(), bits.end());
  return false;
}

bool PeerLink::on_have_all() {
  supplier_->is_seed = true;
  return false;
}

bool PeerLink::on_have(lt::piece_index_t piece) {
  set_piece(piece, true);
  return false;
}

bool PeerLink::on_dont_have(lt::piece_index_t piece) {
  set_piece(piece, false);
  return false;
}

void PeerLink::set_piece(int index, bool is_held) {
  if (std::vector<bool>& pieces = supplier_->pieces; index >= 0 && index < maximum_piece_count) {
    pieces.resize(std::max<std::size_t>(pieces.size(), index + 1));
    pieces[index] = is_held;
  }
}

bool PeerLink::on_reject(const lt::peer_request& request) {
  supplier_->queue.remove_request(make_range(PieceIndex(request.piece), request.start, request.length));
  accept_time_ = std::max(accept_time_, TimePoint::clock::now() + reject_backoff);
  return true;
}

/// libtorrent calls this each time the body grows.
bool PeerLink::on_unknown_message(int length, int id, lt::span<const char> body) {
  if (id < renamed_id_offset) {
    return false;
  }
  const std::string_view received(body.begin(), body.end());
  const std::int64_t outstanding_size = length - 1 - body.size();
  if (id - renamed_id_offset == static_cast<int>(MessageId::piece)) {
    receive_piece(received, outstanding_size);
  } else if (const auto message = outstanding_size == 0 ? parse_hashes_message(received) : std::nullopt) {
    hash_timeout_count_ = listener_.on_hashes(*message) ? 0 : hash_timeout_count_;
  }
  return true;
}

ByteRange PeerLink::make_range(PieceIndex piece, std::int64_t offset, std::int64_t size) const {
  const std::int64_t begin = piece.value * piece_size_ + offset;
  return {begin, begin + size};
}

void PeerLink::receive_piece(std::string_view body, std::int64_t outstanding_size) {
  const auto message = parse_piece_message(body);
  if (!message) {
    return;
  }
  const std::int64_t received_size = std::ssize(message->content);
  const ByteRange range = make_range(message->piece, message->offset, received_size + outstanding_size);
  if (supplier_->queue.record_progress(range, received_size, TimePoint::clock::now()) && outstanding_size == 0) {
    listener_.on_fragment(*this, range.begin, message->content);
  }
}

}  // namespace playhead
