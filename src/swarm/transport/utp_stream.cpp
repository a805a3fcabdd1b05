#include "swarm/transport/utp_stream.hpp"

namespace playhead {
namespace {

using Type = UtpPacket::Type;

/// Bytes are delivered as soon as they are in order, so the window limits only reordering.
constexpr std::uint32_t receive_window_size = 1 << 20;
/// In packets; it applies to both directions.
constexpr int maximum_sequence_distance = 1024;
constexpr std::size_t selective_ack_size = 32;
/// A packet is lost once this many later ones have been acknowledged.
constexpr int reordering_threshold = 3;
constexpr int maximum_timeout_count = 5;

int subtract_sequences(std::uint16_t left, std::uint16_t right) { return static_cast<std::int16_t>(left - right); }

std::uint16_t draw_number(EventLoop& loop) { return static_cast<std::uint16_t>(loop.draw_uniform() * 0x10000); }

std::uint32_t get_timestamp_us(EventLoop& loop) {
  return static_cast<std::uint32_t>(loop.now().time_since_epoch() / 1us);
}

bool acknowledges(const UtpPacket& packet, std::uint16_t sequence) {
  const int distance = subtract_sequences(sequence, packet.acknowledged);
  const int bit = distance - 2;
  return distance <= 0 || (bit >= 0 && bit / 8 < std::ssize(packet.selective_ack) &&
                           (packet.selective_ack[bit / 8] >> bit % 8 & 1) != 0);
}

}  // namespace

UtpStream::UtpStream(EventLoop& loop, DatagramSocket& socket, Endpoint peer, std::uint16_t send_id,
                     Subscription registration)
    : loop_(loop),
      socket_(socket),
      peer_(std::move(peer)),
      send_id_(send_id),
      registration_(std::move(registration)),
      next_sequence_(draw_number(loop)) {}

void UtpStream::start_connect() {
  transmit(unacknowledged_.emplace_back(Type::syn, next_sequence_++));
  restart_timer();
}

void UtpStream::send(std::string_view bytes) {
  output_ += bytes;
  fill_window();
}

void UtpStream::close() {
  if (is_open() && is_connected_) {
    // After a FIN, libtorrent refuses a new connection from this address for about 2 s. If the reset is lost, the
    // peer's next data is answered with another.
    send_packet(Type::reset, next_sequence_);
  }
  clear_observer();
  timer_ = {};
  registration_ = {};
}

void UtpStream::receive_packet(const UtpPacket& packet) {
  delay_us_ = get_timestamp_us(loop_) - packet.timestamp_us;
  if (packet.type == Type::reset) {
    is_connected_ = false;
    fail();
    return;
  }
  if (packet.type == Type::syn) {
    // The reply must repeat this stream's first sequence number, which holds because the initiator sends first.
    received_sequence_ = std::exchange(is_connected_, true) ? received_sequence_ : packet.sequence;
    send_packet(Type::state, next_sequence_);
    return;
  }
  const int unacknowledged_count = subtract_sequences(next_sequence_ - 1, packet.acknowledged);
  if (unacknowledged_count < 0 || unacknowledged_count > maximum_sequence_distance ||
      (!is_connected_ && packet.type != Type::state)) {
    return;
  }
  peer_window_size_ = packet.window_size;
  process_acknowledgements(packet);
  if (!std::exchange(is_connected_, true)) {
    received_sequence_ = packet.sequence - 1;
    get_observer().on_connect();
  } else if (packet.type != Type::state) {
    process_content(packet);
  }
  fill_window();
}

void UtpStream::process_acknowledgements(const UtpPacket& packet) {
  const std::size_t flight_size = get_flight_size();
  std::size_t acknowledged_size = 0;
  std::uint64_t latest_transmission = 0;
  const std::size_t acknowledged_count = std::erase_if(unacknowledged_, [&](const SentPacket& sent) {
    const bool is_acknowledged = acknowledges(packet, sent.sequence);
    if (is_acknowledged) {
      acknowledged_size += sent.payload.size();
      latest_transmission = std::max(latest_transmission, sent.transmission_index);
      if (!sent.is_retransmitted) {
        congestion_.record_round_trip(loop_.now() - sent.send_time);
      }
    }
    return is_acknowledged;
  });
  if (acknowledged_count > 0) {
    duplicate_ack_count_ = 0;
    congestion_.record_acknowledgement(acknowledged_size, flight_size, packet.delay_us, loop_.now());
    restart_timer();
  } else if (packet.type == Type::state && !unacknowledged_.empty() && !unacknowledged_.front().is_retransmitted &&
             ++duplicate_ack_count_ == reordering_threshold) {
    latest_transmission = unacknowledged_.front().transmission_index + reordering_threshold;
  }
  for (SentPacket& sent : unacknowledged_) {
    if (!sent.is_lost && sent.transmission_index + reordering_threshold <= latest_transmission) {
      sent.is_lost = true;
      congestion_.record_loss(loop_.now());
    }
  }
}

void UtpStream::process_content(const UtpPacket& packet) {
  const int distance = subtract_sequences(packet.sequence, received_sequence_);
  const bool has_room = distance == 1 || reordered_size_ + packet.payload.size() <= receive_window_size;
  if (distance > 0 && distance <= maximum_sequence_distance && has_room && !reordered_.contains(packet.sequence)) {
    reordered_size_ += packet.type == Type::fin ? 0 : packet.payload.size();
    reordered_.try_emplace(packet.sequence,
                           packet.type == Type::fin ? std::nullopt : std::optional(std::string(packet.payload)));
  }
  std::string content;
  bool is_finished = false;
  while (auto next = reordered_.extract(received_sequence_ + 1)) {
    ++received_sequence_;
    reordered_size_ -= next.mapped() ? next.mapped()->size() : 0;
    is_finished = is_finished || !next.mapped();
    content += is_finished ? "" : *next.mapped();
  }
  send_packet(Type::state, next_sequence_);
  if (!content.empty()) {
    get_observer().on_data(content);
  }
  if (is_finished) {
    fail();
  }
}

void UtpStream::fill_window() {
  if (!is_open()) {
    return;
  }
  const std::size_t window_size = std::min(congestion_.get_window_size(), peer_window_size_);
  std::size_t flight_size = get_flight_size();
  // One packet is always allowed, which also probes a closed window.
  const auto reserve_window = [&](std::size_t size) {
    const bool has_room = flight_size == 0 || flight_size + size <= window_size;
    flight_size += has_room ? size : 0;
    return has_room;
  };
  for (SentPacket& sent : unacknowledged_) {
    if (sent.is_lost && (reserve_window(sent.payload.size()) || &sent == &unacknowledged_.front())) {
      transmit(sent);
    }
  }
  while (!output_.empty() && reserve_window(std::min(output_.size(), Ledbat::maximum_payload_size))) {
    const bool was_idle = unacknowledged_.empty();
    if (!was_idle &&
        subtract_sequences(next_sequence_, unacknowledged_.front().sequence) >= maximum_sequence_distance) {
      break;
    }
    transmit(
        unacknowledged_.emplace_back(Type::data, next_sequence_++, output_.substr(0, Ledbat::maximum_payload_size)));
    output_.erase(0, Ledbat::maximum_payload_size);
    if (was_idle) {
      restart_timer();
    }
  }
}

void UtpStream::transmit(SentPacket& packet) {
  packet.is_retransmitted = std::exchange(packet.is_lost, false);
  packet.send_time = loop_.now();
  packet.transmission_index = ++transmission_count_;
  send_packet(packet.type, packet.sequence, packet.payload);
}

void UtpStream::send_packet(Type type, std::uint16_t sequence, std::string_view payload) {
  std::string selective_ack(reordered_.empty() ? 0 : selective_ack_size, 0);
  for (const auto& [later_sequence, content] : reordered_) {
    if (const int bit = subtract_sequences(later_sequence, received_sequence_) - 2;
        bit / 8 < std::ssize(selective_ack)) {
      selective_ack[bit / 8] = static_cast<char>(selective_ack[bit / 8] | 1 << bit % 8);
    }
  }
  // A SYN carries the id with which the initiator receives.
  const auto id = static_cast<std::uint16_t>(type == Type::syn ? send_id_ - 1 : send_id_);
  const UtpPacket packet{
      type,          id,     get_timestamp_us(loop_), delay_us_, receive_window_size, sequence, received_sequence_,
      selective_ack, payload};
  socket_.send_datagram(peer_, packet.encode());
}

std::size_t UtpStream::get_flight_size() const {
  std::size_t size = 0;
  for (const SentPacket& sent : unacknowledged_) {
    size += sent.is_lost ? 0 : sent.payload.size();
  }
  return size;
}

void UtpStream::restart_timer() {
  timer_ = unacknowledged_.empty() ? Subscription() : loop_.schedule(loop_.now() + congestion_.get_timeout(), [this] {
    shared_from_this()->handle_timeout();
  });
}

void UtpStream::handle_timeout() {
  if (congestion_.get_timeout_count() >= maximum_timeout_count) {
    fail();
    return;
  }
  congestion_.record_timeout();
  for (SentPacket& sent : unacknowledged_) {
    sent.is_lost = true;
  }
  fill_window();
  restart_timer();
}

UtpMultiplexer::UtpMultiplexer(EventLoop& loop, DatagramSocket& socket, Acceptor accept_stream)
    : loop_(loop),
      socket_(socket),
      accept_stream_(std::move(accept_stream)),
      reception_(socket.receive_datagrams(std::bind_front(&UtpMultiplexer::receive_datagram, this))) {}

std::shared_ptr<ByteStream> UtpMultiplexer::connect(const Endpoint& peer) {
  std::uint16_t receive_id = draw_number(loop_);
  while (streams_.contains({peer, receive_id})) {
    ++receive_id;
  }
  const std::shared_ptr<UtpStream> stream = add_stream(peer, receive_id, receive_id + 1);
  stream->start_connect();
  return stream;
}

void UtpMultiplexer::receive_datagram(const Endpoint& sender, std::string_view datagram) {
  const std::optional<UtpPacket> packet = UtpPacket::parse(datagram);
  if (!packet) {
    return;
  }
  const std::uint16_t id = packet->connection_id;
  std::shared_ptr<UtpStream> stream = find_stream(sender, packet->type == Type::syn ? id + 1 : id);
  if (!stream && packet->type == Type::reset) {
    // A peer that does not know a connection can only repeat the id with which this host sends.
    stream = find_stream(sender, id - 1) ? find_stream(sender, id - 1) : find_stream(sender, id + 1);
  } else if (!stream && packet->type == Type::syn) {
    accept_stream_(add_stream(sender, id + 1, id), sender);
    stream = find_stream(sender, id + 1);
  } else if (!stream && packet->type == Type::data) {
    socket_.send_datagram(
        sender, UtpPacket{.type = Type::reset, .connection_id = id, .acknowledged = packet->sequence}.encode());
  }
  if (stream) {
    stream->receive_packet(*packet);
  }
}

std::shared_ptr<UtpStream> UtpMultiplexer::add_stream(const Endpoint& peer, std::uint16_t receive_id,
                                                      std::uint16_t send_id) {
  const std::pair key(peer, receive_id);
  auto stream =
      std::make_shared<UtpStream>(loop_, socket_, peer, send_id, Subscription([this, key] { streams_.erase(key); }));
  streams_[key] = stream;
  return stream;
}

std::shared_ptr<UtpStream> UtpMultiplexer::find_stream(const Endpoint& peer, std::uint16_t receive_id) const {
  const auto found = streams_.find({peer, receive_id});
  return found == streams_.end() ? nullptr : found->second.lock();
}

}  // namespace playhead
