#include "swarm/libtorrent/plugin_connection.hpp"

#include <libtorrent/bdecode.hpp>
#include <libtorrent/bitfield.hpp>

#include "core/hash.hpp"
#include "swarm/libtorrent/libtorrent_internals.hpp"

namespace playhead {
namespace {

/// libtorrent's limit. Messages can arrive before the metadata tells the real count.
constexpr int maximum_piece_count = 1 << 21;

}  // namespace

PluginConnection::PluginConnection(lt::peer_connection_handle connection, const std::optional<TorrentLayout>& layout,
                                   std::function<void()> on_handshake)
    : connection_(std::move(connection)),
      layout_(layout),
      on_handshake_(std::move(on_handshake)),
      endpoint_(connection_.remote()) {
  const std::string address = endpoint_.address().to_string();
  // The port of an incoming connection is arbitrary, so it does not count.
  info_.id = PeerId(compute_checksum(address, connection_.is_outgoing() ? endpoint_.port() : 0));
  info_.address = fmt::format("{}:{}", address, endpoint_.port());
  info_.transport = get_transport(connection_);
}

void PluginConnection::set_observer(Observer& observer) {
  observer_ = &observer;
  for (const auto& event : std::exchange(early_events_, {})) {
    event(observer);
  }
}

void PluginConnection::report(std::function<void(Observer&)> event) {
  if (observer_) {
    event(*observer_);
  } else {
    early_events_.push_back(std::move(event));
  }
}

void PluginConnection::queue_message(MessageId id, ByteRange range) {
  output_ += encode_message(id, {range.begin / layout_->piece_size, range.begin % layout_->piece_size, range.size()});
}

void PluginConnection::set_interested(bool is_interested) {
  output_ += encode_message(is_interested ? MessageId::interested : MessageId::not_interested);
}

void PluginConnection::flush() {
  if (!output_.empty() && !is_closed_) {
    connection_.send_buffer(output_.data(), static_cast<int>(output_.size()));
    output_.clear();
  }
}

void PluginConnection::close() {
  if (!std::exchange(is_closed_, true)) {
    connection_.disconnect(lt::errors::timed_out_inactivity, lt::operation_t::bittorrent,
                           lt::peer_connection_interface::failure);
  }
}

void PluginConnection::ban() {
  mark_banned(connection_);
  close();
}

bool PluginConnection::on_handshake(lt::span<const char> reserved_bits) {
  has_handshake_ = true;
  info_.handshake_time = TimePoint::clock::now() - connect_time_;
  info_.has_fast_extension = (reserved_bits[7] & 0x04) != 0;
  info_.has_protocol_v2 = uses_protocol_v2(connection_);
  disable_send_delay(connection_);
  install_receive_filter(connection_, std::bind_front(&MessageRenamer::rename_messages, MessageRenamer()));
  on_handshake_();
  return true;
}

bool PluginConnection::on_extension_handshake(const lt::bdecode_node& handshake) {
  info_.client_name = std::string(handshake.dict_find_string_value("v"));
  info_.request_queue_limit = handshake.dict_find_int_value("reqq", info_.request_queue_limit);
  return true;
}

bool PluginConnection::on_choke() {
  report(&Observer::on_choke);
  return true;
}

bool PluginConnection::on_unchoke() {
  report(&Observer::on_unchoke);
  return true;
}

bool PluginConnection::on_bitfield(const lt::bitfield& bits) {
  report([bits](Observer& observer) {
    for (int index = 0; index < bits.size(); ++index) {
      observer.on_have(PieceIndex(index), bits[index]);
    }
  });
  return false;
}

bool PluginConnection::on_have_all() {
  report(&Observer::on_have_all);
  return false;
}

bool PluginConnection::on_have(lt::piece_index_t piece) {
  report_piece(piece, true);
  return false;
}

bool PluginConnection::on_dont_have(lt::piece_index_t piece) {
  report_piece(piece, false);
  return false;
}

void PluginConnection::report_piece(int index, bool is_held) {
  if (index >= 0 && index < maximum_piece_count) {
    report([index, is_held](Observer& observer) { observer.on_have(PieceIndex(index), is_held); });
  }
}

bool PluginConnection::on_allowed_fast(lt::piece_index_t piece) {
  report([piece](Observer& observer) { observer.on_allowed_fast(PieceIndex(piece)); });
  return true;
}

bool PluginConnection::on_reject(const lt::peer_request& request) {
  if (observer_) {
    observer_->on_reject(make_range(PieceIndex(request.piece), request.start, request.length));
  }
  return true;
}

/// libtorrent calls this each time the body grows.
bool PluginConnection::on_unknown_message(int length, int id, lt::span<const char> body) {
  if (id < renamed_id_offset || !observer_) {
    return id >= renamed_id_offset;
  }
  const std::string_view received(body.begin(), body.end());
  const std::int64_t outstanding_size = length - 1 - body.size();
  if (id - renamed_id_offset != static_cast<int>(MessageId::piece)) {
    if (const auto message = outstanding_size == 0 ? parse_hashes_message(received) : std::nullopt) {
      observer_->on_hashes(*message);
    }
  } else if (const auto message = parse_piece_message(received)) {
    const std::int64_t size = std::ssize(message->content) + outstanding_size;
    observer_->on_block_progress(make_range(message->piece, message->offset, size), message->content);
  }
  return true;
}

ByteRange PluginConnection::make_range(PieceIndex piece, std::int64_t offset, std::int64_t size) const {
  const std::int64_t begin = piece.value * layout_->piece_size + offset;
  return {begin, begin + size};
}

}  // namespace playhead
