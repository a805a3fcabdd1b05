#include "sim/swarm/libtorrent_limiter.hpp"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

namespace playhead::sim {
namespace {

// The defaults of libtorrent 2.0.8.
constexpr Duration tick_interval = 500ms;
constexpr double max_credit_s = 3;
/// A request is granted without waiting for a tick if this much credit remains after it.
constexpr double reserved_credit_s = 1;
/// An incomplete request is granted as it is after this many ticks.
constexpr int max_tick_count = 20;
constexpr double min_send_buffer_size = 10 << 10;
constexpr std::int64_t max_send_buffer_size = 500 << 10;
/// The limit also pays for the TCP/IP header of each packet, and for that of acknowledging each batch of requests.
constexpr double header_size = 40;
constexpr double limiter_packet_size = 1460;
constexpr std::int64_t leecher_request_size = 16 << 10;

}  // namespace

void LibtorrentLimiter::RateMeter::advance_to(TimePoint now) {
  for (; second_start + 1s <= now; second_start += 1s) {
    previous_size = std::exchange(current_size, 0);
    moving_average = (4 * moving_average + previous_size) / 5;
  }
}

LibtorrentLimiter::LibtorrentLimiter(Environment environment, TimePoint tick_origin, double initial_credit)
    : environment_(std::move(environment)), tick_origin_(tick_origin), credit_(initial_credit) {}

void LibtorrentLimiter::record_request(Client& client) {
  const TimePoint now = environment_.get_time();
  credit_ -= now - std::exchange(get_connection(client).request_time, now) > 1ms
                 ? header_size * environment_.overhead_scale
                 : 0;
}

void LibtorrentLimiter::flush_client(Client& client, std::int64_t added_size) {
  Connection& connection = get_connection(client);
  connection.buffered_size += added_size;
  flush_connection(connection);
}

void LibtorrentLimiter::remove_client(const Client& client) {
  connections_.remove_if([&](const Connection& connection) { return connection.client == &client; });
}

LibtorrentLimiter::Connection& LibtorrentLimiter::get_connection(Client& client) {
  const auto found = std::ranges::find(connections_, &client, &Connection::client);
  return found == connections_.end() ? add_connection(&client) : *found;
}

LibtorrentLimiter::Connection& LibtorrentLimiter::add_connection(Client* client) {
  const TimePoint now = environment_.get_time();
  return connections_.emplace_back(client, RateMeter{.second_start = now - (now - tick_origin_) % 1s});
}

void LibtorrentLimiter::flush_connection(Connection& connection) {
  connection.meter.advance_to(environment_.get_time());
  for (fill_send_buffer(connection); connection.buffered_size > 0; fill_send_buffer(connection)) {
    request_quota(connection);
    const std::int64_t unsent_size = std::min(connection.quota, connection.buffered_size);
    if (unsent_size == 0) {
      return;
    }
    const double scale = environment_.overhead_scale;
    credit_ -= header_size * scale * std::ceil(static_cast<double>(unsent_size) / (limiter_packet_size * scale));
    connection.quota -= unsent_size;
    connection.buffered_size -= unsent_size;
    connection.meter.current_size += unsent_size;
    if (connection.client) {
      connection.client->write_bytes(unsent_size);
    }
  }
}

void LibtorrentLimiter::fill_send_buffer(Connection& connection) const {
  const auto min_size = static_cast<std::int64_t>(min_send_buffer_size * environment_.overhead_scale);
  const std::int64_t watermark = std::clamp(connection.meter.previous_size / 2, min_size, max_send_buffer_size);
  for (std::int64_t size = 1; size > 0 && connection.buffered_size < watermark; connection.buffered_size += size) {
    size = connection.client ? connection.client->buffer_message() : leecher_request_size;
  }
}

void LibtorrentLimiter::request_quota(Connection& connection) {
  const std::int64_t size = std::max(connection.buffered_size, connection.meter.moving_average) - connection.quota;
  if (connection.quota_request || size <= 0) {
    return;
  }
  if (credit_ - static_cast<double>(size) >= reserved_credit_s * environment_.get_rate()) {
    credit_ -= static_cast<double>(size);
    connection.quota += size;
    return;
  }
  connection.quota_request = {.size = size};
  schedule_tick();
}

void LibtorrentLimiter::update_leechers() {
  // Leechers are simulated only while a client is connected, so that an unused peer has no timer.
  const bool has_client = std::ranges::any_of(connections_, &Connection::client);
  auto missing_count = (has_client ? environment_.get_leecher_count() : 0) -
                       std::ranges::count(connections_, nullptr, &Connection::client);
  for (; missing_count < 0; ++missing_count) {
    connections_.erase(std::ranges::find(connections_, nullptr, &Connection::client));
  }
  for (; missing_count > 0; --missing_count) {
    // It has been downloading before the client connected.
    Connection& leecher = add_connection(nullptr);
    leecher.meter.moving_average = leecher.meter.previous_size =
        std::llround(environment_.get_rate() / environment_.get_leecher_count());
    flush_connection(leecher);
  }
}

void LibtorrentLimiter::distribute_credit() {
  is_tick_scheduled_ = false;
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
  const double rate = environment_.get_rate();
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

void LibtorrentLimiter::schedule_tick() {
  if (!std::exchange(is_tick_scheduled_, true)) {
    const TimePoint now = environment_.get_time();
    const TimePoint tick_time = now + tick_interval - (now - tick_origin_) % tick_interval;
    environment_.schedule_tick(tick_time);
  }
}

}  // namespace playhead::sim
