#include "sim/swarm/peer_session.hpp"

#include <numeric>

#include <libtorrent/bitfield.hpp>

#include "sim/swarm/wire.hpp"

namespace playhead::sim {
namespace {

constexpr Duration delayed_unchoke_time = 5s;
constexpr double skip_probability = 0.05;
constexpr std::size_t have_size = 4;
constexpr std::size_t request_size = 12;
constexpr std::size_t hash_request_size = sha256_size + 16;
constexpr char extension_handshake_id = 0;
constexpr char local_metadata_id = 2;

// The `msg_type` values of ut_metadata (BEP 9).
constexpr int metadata_request = 0;
constexpr int metadata_data = 1;
constexpr int metadata_reject = 2;

bool has_valid_size(MessageType type, std::string_view payload) {
  switch (type) {
    case MessageType::have:
      return payload.size() == have_size;
    case MessageType::request:
    case MessageType::cancel:
      return payload.size() == request_size;
    case MessageType::hash_request:
      return payload.size() == hash_request_size;
    case MessageType::extended:
      return !payload.empty();
    default:
      return true;
  }
}

std::string make_extended_message(std::int64_t id, const lt::entry& dictionary, std::string_view data = {}) {
  return make_message(MessageType::extended, (encode_big_endian<1>(id) + encode_entry(dictionary)).append(data));
}

}  // namespace

PeerSession::PeerSession(PeerContext& peer, Tcp::socket socket)
    : peer_(peer),
      socket_(std::make_shared<PeerSocket>(peer.loop, std::move(socket), peer.profile.get_latency())),
      candidate_{.on_choke_changed = [this](bool is_choked) { set_choking(is_choked); },
                 .get_sent_size = [this] { return socket_->get_sent_size(); }} {
  peer_.swarm.add_connections(1);
  socket_->start(*this);
}

PeerSession::~PeerSession() {
  peer_.swarm.add_connections(-1);
  // A departure sends nothing.
  candidate_.on_choke_changed = [](bool) {};
  peer_.choker.set_interested(candidate_, false);
  peer_.uplink.remove_socket(*socket_);
  socket_->detach();
}

void PeerSession::initiate_handshake(const std::string& info_hash) {
  is_initiator_ = true;
  send_handshake(info_hash, 0);
}

void PeerSession::on_closed() { peer_.remove_session(*this); }

void PeerSession::on_message(std::string_view message) {
  if (!has_handshake_) {
    handle_handshake(message);
    return;
  }
  if (profile_.is_stalling) {
    return;
  }
  const auto type = static_cast<MessageType>(message.front());
  const std::string_view payload = message.substr(1);
  if (!has_valid_size(type, payload)) {
    close();
  } else if (type == MessageType::interested || type == MessageType::not_interested) {
    is_interested_ = type == MessageType::interested;
    update_slot_request();
  } else if (type == MessageType::request) {
    handle_request(payload);
  } else if (type == MessageType::have) {
    handle_have(read_word(payload, 0));
  } else if (type == MessageType::cancel) {
    handle_cancel(payload);
  } else if (type == MessageType::hash_request) {
    handle_hash_request(payload);
  } else if (type == MessageType::extended) {
    handle_extended(payload);
  }
}

void PeerSession::handle_handshake(std::string_view message) {
  const Handshake request = Handshake::parse(message);
  if (std::ranges::count(torrent_.get_info_hashes(), request.info_hash) == 0 || peer_.is_duplicate(*this)) {
    close();
    return;
  }
  has_handshake_ = true;
  if (!is_initiator_) {
    const bool upgrades_to_v2 = torrent_.get_merkle_tree() && (request.flags & Handshake::v2_upgrade_flag) != 0;
    send_handshake(upgrades_to_v2 ? torrent_.get_info_hashes().back() : request.info_hash,
                   upgrades_to_v2 ? Handshake::v2_upgrade_flag : 0);
  }

  has_fast_extension_ = (request.flags & Handshake::fast_extension_flag) != 0;
  send_piece_availability();
  if ((request.flags & Handshake::extension_protocol_flag) != 0) {
    send_extension_handshake();
  }
  const auto allow_unchoke = [this] {
    may_unchoke_ = true;
    update_slot_request();
  };
  if (profile_.is_delayed) {
    unchoke_timer_ = peer_.loop.schedule(peer_.loop.now() + delayed_unchoke_time, allow_unchoke);
  } else {
    allow_unchoke();
  }
}

void PeerSession::send_handshake(const std::string& info_hash, std::uint32_t extra_flags) {
  send_message(Handshake{.flags = Handshake::extension_protocol_flag | Handshake::fast_extension_flag | extra_flags,
                         .info_hash = info_hash,
                         .peer_id = fmt::format("-PS0001-{:012x}", profile_.seed >> 16)}
                   .serialize());
}

void PeerSession::offer_piece() {
  if (!unoffered_pieces_.empty()) {
    offered_pieces_.insert(unoffered_pieces_.back());
    send_message(make_message(MessageType::have, encode_big_endian<4>(unoffered_pieces_.back())));
    unoffered_pieces_.pop_back();
  }
}

void PeerSession::handle_have(std::int64_t piece_index) {
  std::erase(unoffered_pieces_, piece_index);
  if (offered_pieces_.erase(piece_index) > 0) {
    offer_piece();
  }
}

void PeerSession::send_piece_availability() {
  if (profile_.is_super_seeding) {
    unoffered_pieces_.resize(torrent_.get_piece_count());
    std::iota(unoffered_pieces_.begin(), unoffered_pieces_.end(), 0);
    std::ranges::shuffle(unoffered_pieces_, generator_);
    send_message(
        make_message(MessageType::bitfield, std::string(count_units(torrent_.get_piece_count(), CHAR_BIT), 0)));
    offer_piece();
    offer_piece();
    return;
  }
  if (profile_.is_seeder && has_fast_extension_) {
    send_message(make_message(MessageType::have_all));
    return;
  }
  lt::bitfield pieces(static_cast<int>(torrent_.get_piece_count()), false);
  for (int index = 0; index < pieces.size(); ++index) {
    if (profile_.has_piece(index)) {
      pieces.set_bit(index);
    }
  }
  send_message(
      make_message(MessageType::bitfield, std::string_view(pieces.data(), count_units(pieces.size(), CHAR_BIT))));
}

void PeerSession::send_extension_handshake() {
  lt::entry handshake;
  handshake["m"]["ut_metadata"] = local_metadata_id;
  handshake["metadata_size"] = std::ssize(torrent_.get_info_dictionary());
  send_message(make_extended_message(extension_handshake_id, handshake));
}

void PeerSession::update_slot_request() {
  if (peer_.choker.has_slot_limit() && !profile_.is_stalling) {
    peer_.choker.set_interested(candidate_, is_interested_ && may_unchoke_);
  } else if (may_unchoke_ && is_choking_) {
    set_choking(false);
  }
}

void PeerSession::set_choking(bool is_choking) {
  is_choking_ = is_choking;
  send_message(make_message(is_choking ? MessageType::choke : MessageType::unchoke));
  if (is_choking) {
    cancel_requests(std::nullopt);
  }
}

std::optional<ByteRange> PeerSession::find_requested_range(std::string_view payload) const {
  const std::int64_t piece_index = read_word(payload, 0);
  const ByteRange piece = torrent_.get_piece_range(piece_index);
  const std::int64_t offset = piece.begin + read_word(payload, 1);
  const ByteRange range{offset, offset + read_word(payload, 2)};
  // libtorrent 2.0 pads a v2 file to whole pieces, so it requests all of the last block and expects zeros past the end.
  const std::int64_t max_end = torrent_.get_merkle_tree() ? piece.begin + torrent_.get_piece_size() : piece.end;
  if (range.empty() || range.size() > block_size || !piece.contains(offset) || range.end > max_end ||
      !(profile_.is_super_seeding ? offered_pieces_.contains(piece_index) : profile_.has_piece(piece_index))) {
    return std::nullopt;
  }
  return range;
}

void PeerSession::handle_request(std::string_view payload) {
  if (profile_.skips_requests && std::bernoulli_distribution(skip_probability)(generator_)) {
    return;
  }
  const auto range = find_requested_range(payload);
  const auto is_whole_block = [this](ByteRange block) {
    return block.begin % block_size == 0 && (block.size() == block_size || block.end == torrent_.get_size());
  };
  if (range && profile_.requires_whole_blocks && !is_whole_block(*range)) {
    close();
  } else if (range && !is_choking_) {
    const std::string_view piece_and_offset = payload.substr(0, 8);
    peer_.uplink.push(*socket_, make_message(MessageType::piece, piece_and_offset, range->size()), *range);
  } else {
    reject_request(payload);
  }
}

void PeerSession::handle_cancel(std::string_view payload) {
  if (const auto range = find_requested_range(payload); range && !profile_.is_delayed) {
    cancel_requests(range);
  }
}

void PeerSession::cancel_requests(std::optional<ByteRange> range) {
  const std::int64_t piece_size = torrent_.get_piece_size();
  for (const ByteRange cancelled : peer_.uplink.cancel(*socket_, range)) {
    reject_request(encode_big_endian<4>(cancelled.begin / piece_size, cancelled.begin % piece_size, cancelled.size()));
  }
}

void PeerSession::reject_request(std::string_view payload) {
  if (has_fast_extension_) {
    send_message(make_message(MessageType::reject_request, payload));
  }
}

void PeerSession::handle_hash_request(std::string_view payload) {
  std::optional<std::string> hashes;
  if (const auto& tree = torrent_.get_merkle_tree(); tree && payload.starts_with(tree->get_root())) {
    const std::string_view fields = payload.substr(sha256_size);
    hashes =
        tree->answer_request({read_word(fields, 0), read_word(fields, 1), read_word(fields, 2), read_word(fields, 3)});
  }
  if (hashes) {
    peer_.uplink.push(*socket_, make_message(MessageType::hashes, std::string(payload) + *hashes), {});
  } else {
    send_message(make_message(MessageType::hash_reject, payload));
  }
}

void PeerSession::handle_extended(std::string_view payload) {
  const char id = payload.front();
  lt::error_code error;
  const lt::bdecode_node dictionary = lt::bdecode(payload.substr(1), error);
  if (error || dictionary.type() != lt::bdecode_node::dict_t) {
    close();
  } else if (const auto ids = dictionary.dict_find_dict("m"); id == extension_handshake_id && ids) {
    client_metadata_id_ = ids.dict_find_int_value("ut_metadata", client_metadata_id_);
  } else if (id == local_metadata_id && client_metadata_id_ != 0 &&
             dictionary.dict_find_int_value("msg_type", -1) == metadata_request) {
    send_metadata(dictionary.dict_find_int_value("piece", -1));
  }
}

void PeerSession::send_metadata(std::int64_t block_index) {
  const std::string_view metadata = torrent_.get_info_dictionary();
  const bool exists = block_index >= 0 && block_index < count_units(std::ssize(metadata), block_size);
  lt::entry reply;
  reply["msg_type"] = exists ? metadata_data : metadata_reject;
  reply["piece"] = block_index;
  reply["total_size"] = std::ssize(metadata);
  const std::string_view block = exists ? metadata.substr(block_index * block_size, block_size) : "";
  peer_.uplink.push(*socket_, make_extended_message(client_metadata_id_, reply, block), {});
}

}  // namespace playhead::sim
