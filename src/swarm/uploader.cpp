#include "swarm/uploader.hpp"

#include <list>
#include <ranges>

#include "core/metrics.hpp"
#include "swarm/libtorrent/libtorrent_internals.hpp"
#include "swarm/peer/wire.hpp"

namespace playhead {
namespace {

/// The queue length that libtorrent announces to peers.
constexpr std::size_t maximum_request_count = 2000;
/// Our own requests queue behind unsent blocks.
constexpr int maximum_unsent_size = 2 * block_size;
constexpr Duration congestion_retry_interval = 20ms;

}  // namespace

class Uploader::Peer final : public lt::peer_plugin, public UnchokeCandidate {
 public:
  Peer(lt::peer_connection_handle connection, Uploader& uploader)
      : connection_(std::move(connection)), uploader_(uploader) {}

  bool is_closed() const { return is_closed_; }
  bool is_interested() const { return is_interested_; }
  bool has_requests() const { return !is_closed_ && !requests_.empty(); }
  bool is_congested() const { return get_unsent_size(connection_) > maximum_unsent_size; }

  /// Announces every stored piece the first time, and `new_pieces` afterwards.
  void announce_pieces(const PieceSet& new_pieces) {
    if (connection_.in_handshake() || connection_.is_seed()) {
      return;
    }
    std::string messages;
    for (const PieceRange pieces : std::exchange(has_announced_, true) ? new_pieces : uploader_.stored_pieces_) {
      for (PieceIndex piece = pieces.begin; piece < pieces.end; ++piece) {
        messages += encode_message(MessageId::have, {piece.value});
      }
    }
    send_messages(messages);
  }

  void update_choke() {
    if (std::exchange(is_unchoked_, has_slot) != has_slot) {
      send_messages(encode_message(has_slot ? MessageId::unchoke : MessageId::choke));
    }
    while (!has_slot && has_requests()) {
      send_reply(take_request(), {});
    }
  }

  lt::peer_request take_request() {
    const lt::peer_request request = requests_.front();
    requests_.pop_front();
    return request;
  }

  /// Rejects `request` if `bytes` is empty.
  void send_reply(const lt::peer_request& request, const Bytes& bytes) {
    if (!bytes.empty()) {
      send_messages(encode_message(MessageId::piece, {request.piece, request.start}, bytes.view()));
    } else if (has_fast_extension_) {
      send_messages(encode_message(MessageId::reject, {request.piece, request.start, request.length}));
    }
  }

  bool on_handshake(lt::span<const char> reserved_bits) override {
    has_fast_extension_ = (reserved_bits[7] & 0x04) != 0;
    return true;
  }

  void on_disconnect(const lt::error_code& /*error*/) override { is_closed_ = true; }

  bool on_interested() override {
    is_interested_ = true;
    return true;
  }

  bool on_not_interested() override {
    is_interested_ = false;
    has_slot = false;
    return true;
  }

  bool on_request(const lt::peer_request& request) override {
    if (is_unchoked_ && requests_.size() < maximum_request_count && is_servable(request)) {
      requests_.push_back(request);
      uploader_.pacing_timer_.schedule(0s);
    } else {
      send_reply(request, {});
    }
    return true;
  }

  bool on_cancel(const lt::peer_request& request) override {
    if (requests_.remove(request) > 0) {
      send_reply(request, {});
    }
    return true;
  }

  TimePoint last_block_time;

 private:
  bool is_servable(const lt::peer_request& request) const {
    const PieceIndex piece(request.piece);
    return uploader_.stored_pieces_.contains(piece) && request.start >= 0 && request.length > 0 &&
           request.length <= std::min(block_size, uploader_.layout_->get_range(piece).size() - request.start);
  }

  void send_messages(std::string_view messages) {
    if (!is_closed_) {
      connection_.send_buffer(messages.data(), static_cast<int>(messages.size()));
    }
  }

  lt::peer_connection_handle connection_;
  Uploader& uploader_;
  std::list<lt::peer_request> requests_;
  bool has_fast_extension_ = false;
  bool has_announced_ = false;
  bool is_interested_ = false;
  bool is_unchoked_ = false;
  bool is_closed_ = false;
};

Uploader::Uploader(Session& session, const PieceSet& stored_pieces, BlockReader read_block)
    : session_(session),
      stored_pieces_(stored_pieces),
      read_block_(std::move(read_block)),
      pacing_timer_(session.get_context(), [this] { serve_next_request(); }) {}

void Uploader::credit_peer(const lt::tcp::endpoint& endpoint, std::int64_t received_size) {
  if (const auto found = peers_.find(endpoint); found != peers_.end()) {
    found->second->credit += received_size;
  }
}

std::shared_ptr<lt::peer_plugin> Uploader::new_connection(const lt::peer_connection_handle& connection) {
  if (connection.type() != lt::connection_type::bittorrent) {
    return nullptr;
  }
  return peers_[connection.remote()] = std::make_shared<Peer>(connection, *this);
}

void Uploader::tick() {
  std::erase_if(peers_, [](const auto& entry) { return entry.second->is_closed(); });
  const PieceSet new_pieces = std::exchange(new_pieces_, {});
  if (layout_ && session_.allows_uploads()) {
    for (const auto& peer : peers_ | std::views::values) {
      peer->announce_pieces(new_pieces);
    }
    choose_unchoked_peers();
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
  const lt::peer_request request = peer->take_request();
  peer->last_block_time = now;
  next_block_time_ = session_.charge_upload(request.length, now);
  pending_reply_ = std::bind_front(&Peer::send_reply, peer, request);
  const std::int64_t offset = layout_->get_range(PieceIndex(request.piece)).begin + request.start;
  read_block_({offset, offset + request.length});
}

void Uploader::send_block(const Bytes& bytes) {
  get_counter("playhead_swarm_uploaded_bytes_total", "Payload sent to peers.")
      .Increment(static_cast<double>(bytes.size()));
  std::exchange(pending_reply_, nullptr)(bytes);
  serve_next_request();
}

}  // namespace playhead
