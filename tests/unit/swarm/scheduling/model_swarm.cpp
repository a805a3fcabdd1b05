#include "model_swarm.hpp"

namespace playhead {
namespace {

constexpr Duration seek_timeout = 60s;

}  // namespace

ModelSwarm::ModelSwarm(const std::vector<ModelPeerProfile>& profiles, std::int64_t piece_size, unsigned seed)
    : layout{piece_size, {0, 1L << 40}, 1L << 40} {
  std::vector<bool> even_pieces(1 << 16);
  for (std::size_t index = 0; index < even_pieces.size(); index += 2) {
    even_pieces[index] = true;
  }
  for (const ModelPeerProfile& profile : profiles) {
    const std::size_t index = peers_.size();
    const RequestQueue queue(500'000 / static_cast<double>(profiles.size()), profile.latency);
    states_.push_back({PeerId(index), queue, !profile.is_partial, even_pieces});
    states_.back().request_shape = profile.request_shape;
    states_.back().is_contended = profile.competitor_count > 0;
    peers_.push_back(ModelPeer::create(profile, clock_, seed * 1000 + index,
                                       std::bind_front(&ModelSwarm::record_progress, this, index)));
  }
}

double ModelSwarm::get_waste_ratio() const {
  return 1 - static_cast<double>(useful_size_) / static_cast<double>(delivered_size_);
}

double ModelSwarm::estimate_capacity() const {
  double rate = 0;
  for (const PeerState& state : states_) {
    rate += state.queue.get_bytes_per_second();
  }
  return rate;
}

void ModelSwarm::run(const std::vector<ByteDemand>& demands, Duration duration) {
  std::vector<const PeerState*> states(states_.size());
  std::ranges::transform(states_, states.begin(), [](const PeerState& state) { return &state; });
  for (const TimePoint end = now() + duration; now() < end;) {
    for (PeerState& state : states_) {
      state.queue.take_skipped_requests(now());
    }
    const RequestPlan plan = plan_requests(states, order_fetches(demands, *this, estimate_capacity(), now()), *this,
                                           layout, {is_watched ? playback_bytes_per_second : 0, is_watched}, now());
    for (const PlannedRequest& cancel : plan.cancels) {
      states_[cancel.peer_index].queue.cancel_request(cancel.range);
      peers_[cancel.peer_index]->send_cancel(cancel.range);
    }
    for (const auto& [index, range, is_paced] : plan.requests) {
      requests_.push_back({index, range, is_paced});
      states_[index].queue.add_request(range, is_paced, now());
      peers_[index]->send_request(range);
    }
    clock_.advance(plan.interval);
  }
}

double ModelSwarm::seek(ByteRange range) {
  const TimePoint start = now();
  while (!received_.contains(align_to_verification_units(range)) && now() < start + seek_timeout) {
    run({{range, Urgency::waiting, start}, {{range.end, layout.data_end}, Urgency::playback, start + 2s}}, 1ns);
  }
  return to_seconds(now() - start);
}

void ModelSwarm::record_progress(std::size_t index, ByteRange range, std::int64_t received_size) {
  if (states_[index].queue.record_progress(range, received_size, now()) && received_size == range.size()) {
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
