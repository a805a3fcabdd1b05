#include "model_swarm.hpp"

namespace playhead {
namespace {

constexpr std::int64_t packet_size = 1460;
constexpr std::int64_t header_size = 13;
constexpr Duration seek_timeout = 60s;

}  // namespace

ModelSwarm::ModelSwarm(std::vector<ModelPeer> peers) : peers_(std::move(peers)), idle_times_(peers_.size()) {
  std::vector<bool> even_pieces(1 << 16);
  for (std::size_t index = 0; index < even_pieces.size(); index += 2) {
    even_pieces[index] = true;
  }
  for (const ModelPeer& peer : peers_) {
    const RequestQueue queue(500'000 / static_cast<double>(peers_.size()), peer.latency);
    suppliers_.push_back({PeerId(suppliers_.size()), queue, !peer.is_partial, even_pieces});
  }
}

double ModelSwarm::get_waste_ratio() const {
  return 1 - static_cast<double>(useful_size_) / static_cast<double>(delivered_size_);
}

void ModelSwarm::run(const std::vector<ByteDemand>& demands, Duration duration) {
  for (const TimePoint end = now_ + duration; now_ < end;) {
    std::vector<const Supplier*> suppliers;
    double rate = 0;
    for (const Supplier& supplier : suppliers_) {
      suppliers.push_back(&supplier);
      rate += supplier.queue.get_bytes_per_second();
    }
    const RequestPlan plan = plan_requests(suppliers, order_fetches(demands, *this, rate, now_), *this, layout,
                                           playback_bytes_per_second, now_);
    std::ranges::for_each(plan.requests, std::bind_front(&ModelSwarm::send_request, this));
    now_ += plan.interval;
    for (; !packets_.empty() && packets_.begin()->first <= now_; packets_.erase(packets_.begin())) {
      deliver_packet(packets_.begin()->first, packets_.begin()->second);
    }
  }
}

double ModelSwarm::seek(ByteRange range) {
  const TimePoint start = now_;
  while (!received_.contains(align_to_verification_units(range)) && now_ < start + seek_timeout) {
    run({{range, Urgency::waiting, start}, {{range.end, layout.data_end}, Urgency::playback, start + 2s}}, 1ns);
  }
  return to_seconds(now_ - start);
}

void ModelSwarm::send_request(const PlannedRequest& request) {
  requests_.push_back(request);
  suppliers_[request.supplier_index].queue.add_request(request.range, now_);
  const ModelPeer& peer = peers_[request.supplier_index];
  TimePoint& idle_time = idle_times_[request.supplier_index];
  const TimePoint start = std::max(idle_time, now_ + peer.latency);
  for (std::int64_t size = 0; size < request.range.size();) {
    size = std::min(size + packet_size, request.range.size());
    idle_time = start + from_seconds(static_cast<double>(header_size + size) / peer.bytes_per_second);
    const Duration period = std::max<Duration>(peer.burst_interval, 1ns);
    packets_.emplace(idle_time + period - idle_time.time_since_epoch() % period, Packet{request, size});
  }
}

void ModelSwarm::deliver_packet(TimePoint time, const Packet& packet) {
  const auto [index, range] = packet.request;
  if (peers_[index].is_silent) {
    return;
  }
  suppliers_[index].queue.record_progress(range, packet.received_size, time);
  if (packet.received_size == range.size()) {
    delivered_size_ += range.size();
    for (const ByteRange gap : received_.find_gaps(range)) {
      useful_size_ += gap.size();
    }
    received_.insert(range);
  }
}

std::vector<ByteRange> ModelSwarm::list_missing(ByteRange range, std::int64_t /*size_limit*/) const {
  return received_.find_gaps(range);
}

ByteRange ModelSwarm::align_to_verification_units(ByteRange range) const {
  return layout.get_range(layout.find_pieces(range));
}

}  // namespace playhead
