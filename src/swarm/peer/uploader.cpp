#include "swarm/peer/uploader.hpp"

#include <list>
#include <ranges>

namespace playhead {
namespace {

constexpr Duration congestion_retry_interval = 10ms;
/// The root and four integers.
constexpr std::size_t hash_request_size = 48;

PieceSet subtract_pieces(PieceSet pieces, const PieceSet& removed) {
  for (const PieceRange range : removed) {
    pieces.erase(range);
  }
  return pieces;
}

/// Returns the message that states `pieces` at the start of a connection, if one is needed (BEP 3 and 6).
std::string encode_availability(const PieceSet& pieces, PieceRange all_pieces, bool has_fast_extension) {
  if (pieces.empty()) {
    return has_fast_extension ? encode_message(MessageId::have_none) : "";
  }
  if (has_fast_extension && pieces.contains(all_pieces)) {
    return encode_message(MessageId::have_all);
  }
  std::string bits((all_pieces.size() + 7) / 8, 0);
  for (const PieceRange range : pieces) {
    for (std::int64_t index = range.begin.value; index < range.end.value; ++index) {
      bits[index / 8] = static_cast<char>(bits[index / 8] | 0x80 >> index % 8);
    }
  }
  return encode_message(MessageId::bitfield, {}, bits);
}

}  // namespace

class Uploader::Peer final : public UnchokeCandidate {
 public:
  Peer(std::shared_ptr<WireConnection> connection, Uploader& uploader)
      : connection_(std::move(connection)),
        uploader_(uploader),
        subscription_(connection_->subscribe(std::bind_front(&Peer::handle_message, this))) {}

  bool is_closed() const { return connection_->is_closed(); }
  bool is_interested() const { return is_interested_; }
  bool has_requests() const { return !is_closed() && !requests_.empty(); }
  bool is_congested() const { return connection_->get_unsent_size() > 0; }

  void announce_changes(const PieceSet& new_pieces, const PieceSet& lost_pieces) {
    for (const PieceRange pieces : new_pieces) {
      for (PieceIndex piece = pieces.begin; piece < pieces.end; ++piece) {
        connection_->defer_messages(encode_message(MessageId::have, {piece.value}));
      }
    }
    for (const PieceRange pieces : lost_pieces) {
      for (PieceIndex piece = pieces.begin; piece < pieces.end; ++piece) {
        // A peer that has the piece never requests it, and may compare this host's progress with what it has sent.
        if (!connection_->has_any_piece({piece, piece + 1})) {
          connection_->defer_dont_have(piece);
        }
      }
    }
  }

  void acknowledge_piece(PieceIndex piece) {
    if (connection_->has_any_piece({piece, piece + 1})) {
      connection_->send_messages(encode_message(MessageId::have, {piece.value}));
    }
  }

  void update_choke() {
    if (std::exchange(is_unchoked_, has_slot) != has_slot) {
      connection_->send_messages(encode_message(has_slot ? MessageId::unchoke : MessageId::choke));
    }
    while (!has_slot && has_requests()) {
      send_reply(take_request(), {});
    }
  }

  RequestMessage take_request() {
    const RequestMessage request = requests_.front();
    requests_.pop_front();
    return request;
  }

  /// Rejects `request` if `bytes` is empty. Returns the size of the payload.
  std::int64_t send_reply(const RequestMessage& request, const Bytes& bytes) {
    if (!bytes.empty() && is_unchoked_ && !is_closed()) {
      // A request may reach into the padding after a file.
      std::string content(bytes.view());
      content.resize(request.size);
      connection_->send_messages(encode_message(MessageId::piece, {request.piece.value, request.offset}, content));
      return request.size;
    }
    if (connection_->get_info().has_fast_extension) {
      connection_->send_messages(
          encode_message(MessageId::reject, {request.piece.value, request.offset, request.size}));
    }
    return 0;
  }

  TimePoint last_block_time;

 private:
  void handle_message(MessageId id, std::string_view body) {
    const std::optional<RequestMessage> request = parse_request_message(body);
    if (id == MessageId::interested || id == MessageId::not_interested) {
      is_interested_ = id == MessageId::interested;
      has_slot = has_slot && is_interested_;
    } else if (id == MessageId::hash_request) {
      connection_->send_messages(encode_message(MessageId::hash_reject, {}, body.substr(0, hash_request_size)));
    } else if (request && id == MessageId::request && is_servable(*request)) {
      requests_.push_back(*request);
      uploader_.pacing_timer_.schedule(0s);
    } else if (request && (id == MessageId::request || (id == MessageId::cancel && requests_.remove(*request) > 0))) {
      send_reply(*request, {});
    }
  }

  bool is_servable(const RequestMessage& request) const {
    const PieceIndex piece = request.piece;
    return is_unchoked_ && requests_.size() < ExtensionOffer::request_queue_limit &&
           uploader_.stored_pieces_.contains(piece) && request.size > 0 && request.size <= block_size &&
           request.offset < uploader_.layout_->get_range(piece).size() &&
           request.offset + request.size <= uploader_.layout_->get_range({piece, piece + 1}).size();
  }

  std::shared_ptr<WireConnection> connection_;
  Uploader& uploader_;
  Subscription subscription_;
  std::list<RequestMessage> requests_;
  bool is_interested_ = false;
  bool is_unchoked_ = false;
};

Uploader::Uploader(EventLoop& loop, UploadLimiter& limiter, const PieceSet& stored_pieces, BlockReader read_block)
    : limiter_(limiter),
      stored_pieces_(stored_pieces),
      read_block_(std::move(read_block)),
      pacing_timer_(loop.get_io_context(), [this] { serve_next_request(); }) {}

void Uploader::add_peer(const std::shared_ptr<WireConnection>& connection) {
  announce_changes();
  const PieceRange all_pieces = layout_ ? layout_->find_pieces(layout_->file) : PieceRange();
  connection->defer_messages(
      encode_availability(announced_pieces_, all_pieces, connection->get_info().has_fast_extension));
  peers_.emplace(connection->get_info().id, std::make_shared<Peer>(connection, *this));
}

void Uploader::credit_peer(PeerId peer, std::int64_t received_size) {
  if (const auto found = peers_.find(peer); found != peers_.end()) {
    found->second->credit += received_size;
  }
}

void Uploader::update() {
  std::erase_if(peers_, [](const auto& entry) { return entry.second->is_closed(); });
  announce_changes();
  if (layout_ && limiter_.allows_uploads()) {
    choose_unchoked_peers();
  }
}

void Uploader::announce_changes() {
  if (!layout_ || announced_pieces_ == stored_pieces_) {
    return;
  }
  const PieceSet new_pieces = subtract_pieces(stored_pieces_, announced_pieces_);
  const PieceSet lost_pieces = subtract_pieces(announced_pieces_, stored_pieces_);
  announced_pieces_ = stored_pieces_;
  for (const auto& peer : peers_ | std::views::values) {
    peer->announce_changes(new_pieces, lost_pieces);
  }
}

void Uploader::acknowledge_piece(PieceIndex piece) {
  for (const auto& peer : peers_ | std::views::values) {
    peer->acknowledge_piece(piece);
  }
}

void Uploader::choose_unchoked_peers() {
  std::vector<UnchokeCandidate*> candidates;
  for (const auto& peer : peers_ | std::views::values | std::views::filter(&Peer::is_interested)) {
    candidates.push_back(peer.get());
  }
  unchoke_policy_.assign_slots(candidates, TimePoint::clock::now());
  std::ranges::for_each(peers_ | std::views::values, &Peer::update_choke);
}

void Uploader::serve_next_request() {
  auto requesters = peers_ | std::views::values | std::views::filter(&Peer::has_requests);
  if (pending_reply_ || requesters.empty()) {
    return;
  }
  const TimePoint now = TimePoint::clock::now();
  const std::shared_ptr<Peer> peer = std::ranges::min(
      requesters, {}, [](const auto& other) { return std::pair(other->is_congested(), other->last_block_time); });
  if (now < next_block_time_ || peer->is_congested()) {
    pacing_timer_.schedule(now < next_block_time_ ? next_block_time_ - now : congestion_retry_interval);
    return;
  }
  const RequestMessage request = peer->take_request();
  peer->last_block_time = now;
  next_block_time_ = limiter_.charge_upload(request.size, now);
  pending_reply_ = std::bind_front(&Peer::send_reply, peer, request);
  const ByteRange piece = layout_->get_range(request.piece);
  read_block_(piece.intersect({piece.begin + request.offset, piece.begin + request.offset + request.size}));
}

std::int64_t Uploader::send_block(const Bytes& bytes) {
  pacing_timer_.schedule(0s);
  return std::exchange(pending_reply_, nullptr)(bytes);
}

}  // namespace playhead
