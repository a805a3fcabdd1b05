#include "sim/swarm/bursty_uplink.hpp"

namespace playhead::sim {
namespace {

// The defaults of libtorrent 2.0.8.
constexpr Duration tick_interval = 500ms;
constexpr double max_credit_s = 3;
/// A request is granted without waiting for a tick if this much credit remains after it.
constexpr double reserved_credit_s = 1;
/// An incomplete request is granted as it is after this many ticks.
constexpr int max_tick_count = 20;
constexpr std::int64_t min_send_buffer_size = 10 << 10;
constexpr std::int64_t max_send_buffer_size = 500 << 10;
/// The limit also pays for the TCP/IP header of each packet, and for that of acknowledging each batch of requests.
constexpr double header_size = 40;
constexpr double max_packet_size = 1460;

}  // namespace

void BurstyUplink::RateMeter::advance_to(TimePoint now) {
  for (; second_start + 1s <= now; second_start += 1s) {
    previous_size = std::exchange(current_size, 0);
    moving_average = (4 * moving_average + previous_size) / 5;
  }
}

BurstyUplink::BurstyUplink(EventLoop& loop, SwarmState& swarm, const PeerProfile& profile)
    : Uplink(loop, swarm, profile), tick_origin_(loop.now() - std::chrono::milliseconds(profile.seed % 1000)) {}

void BurstyUplink::push(PeerSocket& socket, std::string header, ByteRange content) {
  Connection& connection = get_connection(socket);
  const TimePoint now = get_loop().now();
  credit_ -= now - std::exchange(connection.request_time, now) > 1ms ? header_size : 0;
  connection.queued_uploads.push_back({&socket, std::move(header), content});
  flush_connection(connection);
}

void BurstyUplink::send_control_message(PeerSocket& socket, std::string message) {
  Connection& connection = get_connection(socket);
  connection.buffered_size += std::ssize(message);
  connection.send_buffer.push_back({&socket, std::move(message)});
  flush_connection(connection);
}

std::vector<ByteRange> BurstyUplink::cancel(const PeerSocket& socket, std::optional<ByteRange> content) {
  std::vector<ByteRange> cancelled;
  std::deque<Upload>& uploads = get_connection(socket).queued_uploads;
  for (const Upload& upload : uploads) {
    if (upload.matches_cancel(content)) {
      cancelled.push_back(upload.content);
    }
  }
  std::erase_if(uploads, [&](const Upload& upload) { return upload.matches_cancel(content); });
  return cancelled;
}

void BurstyUplink::remove_socket(const PeerSocket& socket) {
  connections_.remove_if([&](const Connection& connection) { return connection.socket == &socket; });
}

BurstyUplink::Connection& BurstyUplink::get_connection(const PeerSocket& socket) {
  const auto found = std::ranges::find(connections_, &socket, &Connection::socket);
  return found == connections_.end() ? add_connection(&socket) : *found;
}

BurstyUplink::Connection& BurstyUplink::add_connection(const PeerSocket* socket) {
  const TimePoint now = get_loop().now();
  return connections_.emplace_back(socket, RateMeter{.second_start = now - (now - tick_origin_) % 1s});
}

void BurstyUplink::flush_connection(Connection& connection) {
  connection.meter.advance_to(get_loop().now());
  for (fill_send_buffer(connection); connection.buffered_size > 0; fill_send_buffer(connection)) {
    request_quota(connection);
    std::int64_t unsent_size = std::min(connection.quota, connection.buffered_size);
    if (unsent_size == 0) {
      return;
    }
    credit_ -= header_size * std::ceil(static_cast<double>(unsent_size) / max_packet_size);
    connection.quota -= unsent_size;
    connection.buffered_size -= unsent_size;
    connection.meter.current_size += unsent_size;
    while (connection.socket && unsent_size > 0) {
      Upload& upload = connection.send_buffer.front();
      const std::int64_t size = std::min(unsent_size, upload.get_unsent_size());
      send_bytes(upload, size);
      unsent_size -= size;
      if (upload.get_unsent_size() == 0) {
        connection.send_buffer.pop_front();
      }
    }
  }
}

void BurstyUplink::fill_send_buffer(Connection& connection) {
  const std::int64_t watermark =
      std::clamp(connection.meter.previous_size / 2, min_send_buffer_size, max_send_buffer_size);
  while (!connection.socket && connection.buffered_size < watermark) {
    connection.buffered_size += block_size;
  }
  while (!connection.queued_uploads.empty() && connection.buffered_size < watermark) {
    connection.buffered_size += connection.queued_uploads.front().get_unsent_size();
    connection.send_buffer.push_back(std::move(connection.queued_uploads.front()));
    connection.queued_uploads.pop_front();
  }
}

void BurstyUplink::request_quota(Connection& connection) {
  const std::int64_t size = std::max(connection.buffered_size, connection.meter.moving_average) - connection.quota;
  if (connection.quota_request || size <= 0) {
    return;
  }
  const TimePoint now = get_loop().now();
  if (credit_ - static_cast<double>(size) >= reserved_credit_s * get_rate(now)) {
    credit_ -= static_cast<double>(size);
    connection.quota += size;
    return;
  }
  connection.quota_request = {.size = size};
  schedule_tick();
}

void BurstyUplink::update_leechers() {
  // Leechers are simulated only while a client is connected, so that an unused peer has no timer.
  const bool has_client = std::ranges::any_of(connections_, &Connection::socket);
  auto missing_count =
      (has_client ? get_unchoked_leecher_count() : 0) - std::ranges::count(connections_, nullptr, &Connection::socket);
  for (; missing_count < 0; ++missing_count) {
    connections_.erase(std::ranges::find(connections_, nullptr, &Connection::socket));
  }
  for (; missing_count > 0; --missing_count) {
    // It has been downloading before the client connected.
    Connection& leecher = add_connection(nullptr);
    leecher.meter.moving_average = leecher.meter.previous_size =
        std::llround(get_rate(get_loop().now()) / get_unchoked_leecher_count());
    flush_connection(leecher);
  }
}

void BurstyUplink::distribute_credit() {
  tick_timer_.reset();
  update_leechers();
  std::vector<Connection*> waiting;
  for (Connection& connection : connections_) {
    if (connection.quota_request) {
      waiting.push_back(&connection);
    }
  }
  if (waiting.empty()) {
    return;
  }
  const TimePoint now = get_loop().now();
  const double rate = get_rate(now);
  credit_ = std::min(credit_ + rate * to_seconds(tick_interval), rate * max_credit_s);
  const double share = std::max(0.0, credit_) / static_cast<double>(waiting.size());
  for (Connection* connection : waiting) {
    QuotaRequest& request = *connection->quota_request;
    const std::int64_t size = std::min(static_cast<std::int64_t>(share), request.size - request.assigned_size);
    request.assigned_size += size;
    credit_ -= static_cast<double>(size);
    ++request.tick_count;
  }
  for (Connection* connection : waiting) {
    const QuotaRequest request = *connection->quota_request;
    if (request.assigned_size == request.size || (request.tick_count >= max_tick_count && request.assigned_size > 0)) {
      connection->quota += request.assigned_size;
      connection->quota_request.reset();
      flush_connection(*connection);
    } else {
      schedule_tick();
    }
  }
}

void BurstyUplink::schedule_tick() {
  if (!tick_timer_) {
    const TimePoint now = get_loop().now();
    const TimePoint tick_time = now + tick_interval - (now - tick_origin_) % tick_interval;
    tick_timer_ = get_loop().schedule(tick_time, [this] { distribute_credit(); });
  }
}

}  // namespace playhead::sim
