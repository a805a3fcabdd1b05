#include "model_peer.hpp"

#include "sim/swarm/libtorrent_limiter.hpp"

namespace playhead {
namespace {

constexpr std::int64_t packet_size = 1448;
constexpr std::int64_t header_size = 13;
constexpr std::int64_t initial_congestion_window = 10;
constexpr double unlimited = 1e12;
constexpr Duration tick_interval = 500ms;

/// Answers one request after another, at the rate of its link.
class PacedPeer final : public ModelPeer {
 public:
  using ModelPeer::ModelPeer;

 private:
  void on_request() override {
    if (!requests_.empty() && get_link_backlog() <= 0s) {
      buffer_request();
      write_buffer(unlimited);
      clock_.schedule(get_link_backlog(), [this] { on_request(); });
    }
  }
};

class ModelLibtorrentPeer final : public ModelPeer, sim::LibtorrentLimiter::Client {
 public:
  ModelLibtorrentPeer(const ModelPeerProfile& profile, ModelClock& clock, unsigned seed, ProgressHandler on_progress)
      : ModelPeer(profile, clock, seed, std::move(on_progress)),
        limiter_(
            {.get_time = [&clock] { return clock.now(); },
             .get_rate = [this] { return this->profile.is_link_limited ? unlimited : this->profile.bytes_per_second; },
             .get_leecher_count = [this] { return this->profile.competitor_count; },
             .schedule_tick =
                 [this](TimePoint time) {
                   clock_.schedule(time - clock_.now(), [this] { limiter_.distribute_credit(); });
                 }},
            clock.now() - 1ms * std::uniform_int_distribution(0, 999)(generator_),
            profile.is_link_limited ? 2 * unlimited : 0) {}

 private:
  void on_request() override {
    limiter_.record_request(*this);
    clock_.schedule(200us, [this] { limiter_.flush_client(*this); });
  }
  std::int64_t buffer_message() override { return requests_.empty() ? 0 : buffer_request(); }
  void write_bytes(std::int64_t size) override { write_buffer(static_cast<double>(size)); }

  sim::LibtorrentLimiter limiter_;
};

/// Reads its queue only at each tick, and then sends up to a tick's worth of its limit. It saves no credit.
class TransmissionPeer final : public ModelPeer {
 public:
  TransmissionPeer(const ModelPeerProfile& profile, ModelClock& clock, unsigned seed, ProgressHandler on_progress)
      : ModelPeer(profile, clock, seed, std::move(on_progress)) {
    repeat(tick_interval, [this] {
      while (!requests_.empty()) {
        buffer_request();
      }
      write_buffer(this->profile.is_link_limited ? unlimited
                                                 : this->profile.bytes_per_second * to_seconds(tick_interval));
    });
  }

 private:
  void on_request() override {}
};

/// Sends whole answers while its mean rate over the last 10 s is below the limit. It looks at that rate when a message
/// arrives, and once a second.
class Aria2Peer final : public ModelPeer {
 public:
  Aria2Peer(const ModelPeerProfile& profile, ModelClock& clock, unsigned seed, ProgressHandler on_progress)
      : ModelPeer(profile, clock, seed, std::move(on_progress)) {
    repeat(1s, [this] { send_answers(); });
  }

 private:
  void on_request() override {
    clock_.schedule(200us, [this] { send_answers(); });
  }

  void send_answers() {
    const TimePoint now = clock_.now();
    std::erase_if(slots_, [now](const auto& slot) { return now - slot.first > 10s; });
    double size = 0;
    for (const auto& slot : slots_) {
      size += slot.second;
    }
    while (!requests_.empty() && (profile.is_link_limited || slots_.empty() ||
                                  size <= profile.bytes_per_second * to_seconds(now - slots_.front().first))) {
      if (slots_.empty() || now - slots_.back().first >= 1s) {
        slots_.emplace_back(now, 0);
      }
      size += static_cast<double>(requests_.front().size());
      slots_.back().second += static_cast<double>(requests_.front().size());
      buffer_request();
    }
    write_buffer(unlimited);
  }

  std::deque<std::pair<TimePoint, double>> slots_;
};

}  // namespace

void ModelClock::advance(Duration duration) {
  const TimePoint end = now_ + duration;
  while (!events_.empty() && events_.begin()->first <= end) {
    const auto event = events_.extract(events_.begin());
    now_ = event.key();
    event.mapped()();
  }
  now_ = end;
}

std::unique_ptr<ModelPeer> ModelPeer::create(const ModelPeerProfile& profile, ModelClock& clock, unsigned seed,
                                             ProgressHandler on_progress) {
  switch (profile.client) {
    case ModelClient::libtorrent:
      return std::make_unique<ModelLibtorrentPeer>(profile, clock, seed, std::move(on_progress));
    case ModelClient::transmission:
      return std::make_unique<TransmissionPeer>(profile, clock, seed, std::move(on_progress));
    case ModelClient::aria2:
      return std::make_unique<Aria2Peer>(profile, clock, seed, std::move(on_progress));
    default:
      return std::make_unique<PacedPeer>(profile, clock, seed, std::move(on_progress));
  }
}

ModelPeer::ModelPeer(const ModelPeerProfile& profile, ModelClock& clock, unsigned seed, ProgressHandler on_progress)
    : profile(profile), clock_(clock), generator_(seed), on_progress_(std::move(on_progress)) {
  if (const double variation = profile.rate_variation; variation > 0) {
    repeat(1s, [this, variation] {
      const double step = std::normal_distribution(0.0, variation / 3)(generator_);
      rate_factor_ = std::clamp(rate_factor_ + step, 1 - variation, 1 + variation);
    });
  }
}

void ModelPeer::send_request(ByteRange range) {
  clock_.schedule(profile.latency / 2, [this, range] {
    requests_.push_back(range);
    on_request();
  });
}

void ModelPeer::send_cancel(ByteRange range) {
  if (!profile.ignores_cancel) {
    clock_.schedule(profile.latency / 2, [this, range] { std::erase(requests_, range); });
  }
}

std::int64_t ModelPeer::buffer_request() {
  const std::int64_t size = header_size + answers_.emplace_back(requests_.front()).size();
  requests_.pop_front();
  buffered_size_ += size;
  return size;
}

std::int64_t ModelPeer::write_buffer(double size_limit) {
  const std::int64_t size = std::min(buffered_size_, static_cast<std::int64_t>(size_limit));
  buffered_size_ -= size;
  unsent_size_ += size;
  if (const auto idle_count = -get_link_backlog() / (profile.latency + 200ms); idle_count > 0) {
    congestion_window_ = std::max(initial_congestion_window, congestion_window_ >> std::min(idle_count, 16L));
  }
  transmit_packets();
  return size;
}

void ModelPeer::repeat(Duration period, const std::function<void()>& callback) {
  struct Repetition {
    ModelClock& clock;
    Duration period;
    std::function<void()> callback;

    void operator()() const {
      callback();
      clock.schedule(period, *this);
    }
  };
  clock_.schedule(period * std::uniform_int_distribution(0, 999)(generator_) / 1000,
                  Repetition{clock_, period, callback});
}

void ModelPeer::transmit_packets() {
  const bool is_paced = profile.client == ModelClient::paced;
  const double link_rate = is_paced || profile.is_link_limited ? profile.bytes_per_second * rate_factor_ : unlimited;
  while (unsent_size_ > 0) {
    const std::int64_t size = std::min(unsent_size_, packet_size);
    const bool is_short = size < packet_size;
    if (!is_paced && (packets_in_flight_ >= congestion_window_ || (is_short && has_short_packet_in_flight_))) {
      return;
    }
    unsent_size_ -= size;
    ++packets_in_flight_;
    has_short_packet_in_flight_ |= is_short;
    link_idle_time_ = std::max(link_idle_time_, clock_.now()) + from_seconds(static_cast<double>(size) / link_rate);
    clock_.schedule(get_link_backlog() + profile.latency / 2, [this, size] { receive_packet(size); });
    clock_.schedule(get_link_backlog() + profile.latency, [this, is_short] {
      congestion_window_ += unsent_size_ >= packet_size ? 1 : 0;
      --packets_in_flight_;
      has_short_packet_in_flight_ &= !is_short;
      transmit_packets();
    });
  }
}

void ModelPeer::receive_packet(std::int64_t size) {
  received_size_ += size;
  while (!answers_.empty() && received_size_ > header_size) {
    const ByteRange range = answers_.front();
    if (!profile.is_silent) {
      on_progress_(range, std::min(received_size_ - header_size, range.size()));
    }
    if (received_size_ < header_size + range.size()) {
      return;
    }
    received_size_ -= header_size + range.size();
    answers_.pop_front();
  }
}

}  // namespace playhead
