#include "swarm/scheduling/request_queue.hpp"

#include <cmath>

namespace playhead {
namespace {

/// Time constants, in a peer's busy time.
constexpr double rate_memory_s = 0.5;
constexpr double jitter_memory_s = 2.0;
/// A longer gap between packets is an outage of either side, and says little about the rate.
constexpr double maximum_gap_s = 1.5;
constexpr double packet_size = 1460;
/// A packet is overdue after its jitter, this time and this fraction of its transfer time.
constexpr double overdue_tolerance_s = 0.04;
constexpr double overdue_tolerance_ratio = 0.25;

}  // namespace

RequestQueue::RequestQueue(double assumed_bytes_per_second, Duration handshake_time)
    : handshake_s_(to_seconds(handshake_time)), decayed_size_(assumed_bytes_per_second * assumption_weight_s) {}

void RequestQueue::remove_request(ByteRange range) {
  std::erase_if(requests_, [range](const Request& request) { return request.range == range; });
}

bool RequestQueue::record_progress(ByteRange range, std::int64_t received_size, TimePoint now) {
  const auto request = std::ranges::find(requests_, range, &Request::range);
  if (request == requests_.end() || received_size <= request->received_size) {
    return request != requests_.end();
  }
  const auto size = static_cast<double>(received_size - request->received_size);
  const double delay_s = to_seconds(now - request->send_time);
  if (!quickest_response_ || delay_s < quickest_response_->delay_s) {
    quickest_response_ = Response{delay_s, size};
  }
  if (packet_count_ > 0) {
    record_packet(size, std::clamp(get_busy_s(*request, now), 0.0, maximum_gap_s));
  }
  ++packet_count_;
  last_packet_time_ = now;
  request->received_size = received_size;
  if (received_size >= range.size()) {
    requests_.erase(request);
  }
  return true;
}

void RequestQueue::record_packet(double size, double busy_s) {
  if (is_measured()) {
    jitter_s_ = std::max(jitter_s_ * std::exp(-busy_s / jitter_memory_s), busy_s - size / get_bytes_per_second());
  }
  const double decay = std::exp(-busy_s / rate_memory_s);
  // The packet is weighted as if its bytes had arrived evenly over `busy_s`.
  const double weight = std::sqrt(decay);
  decayed_size_ = decayed_size_ * decay + size * weight;
  decayed_busy_s_ = decayed_busy_s_ * decay + busy_s * weight;
}

double RequestQueue::get_latency_s() const {
  if (!quickest_response_) {
    return handshake_s_;
  }
  const auto [delay_s, size] = *quickest_response_;
  return std::max(delay_s - size / get_bytes_per_second(), std::min(delay_s, handshake_s_) / 2);
}

double RequestQueue::get_busy_s(const Request& request, TimePoint now) const {
  return std::min(to_seconds(now - request.send_time) - get_latency_s(), to_seconds(now - last_packet_time_));
}

PeerForecast RequestQueue::make_forecast(TimePoint now,
                                         const std::function<void(ByteRange, double)>& on_arrival) const {
  PeerForecast forecast{get_bytes_per_second(), get_latency_s(), jitter_s_, get_latency_s()};
  if (requests_.empty()) {
    return forecast;
  }
  const auto get_transfer_s = [&forecast](const Request& request) {
    return static_cast<double>(request.range.size() - request.received_size) / forecast.bytes_per_second;
  };
  const double busy_s = get_busy_s(requests_.front(), now);
  const double packet_s = std::min(get_transfer_s(requests_.front()), packet_size / forecast.bytes_per_second);
  forecast.overdue_s = busy_s - packet_s * (1 + overdue_tolerance_ratio) - jitter_s_ - overdue_tolerance_s;
  double end_s = -std::min(busy_s, packet_s);
  for (const Request& request : requests_) {
    end_s = std::max(end_s, forecast.latency_s - to_seconds(now - request.send_time)) + get_transfer_s(request);
    if (on_arrival) {
      on_arrival(request.range, end_s);
    }
  }
  forecast.free_in_s = std::max(forecast.latency_s, end_s);
  return forecast;
}

}  // namespace playhead
