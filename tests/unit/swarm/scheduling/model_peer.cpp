#include "model_peer.hpp"

#include <cmath>
#include <span>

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

/// Each connection keeps a quota of about a second of its mean rate, and asks a shared bucket for what it has used. The
/// bucket fills at each tick at which a connection waits, and a waiting connection gets nothing until it can have all.
class LibtorrentPeer final : public ModelPeer {
 public:
  LibtorrentPeer(const ModelPeerProfile& profile, ModelClock& clock, unsigned seed, ProgressHandler on_progress)
      : ModelPeer(profile, clock, seed, std::move(on_progress)),
        limit_(profile.is_link_limited ? unlimited : profile.bytes_per_second),
        bucket_(profile.competitor_count > 0 ? 0 : limit_),
        connections_(1 + profile.competitor_count) {
    for (Connection& competitor : std::span(connections_).subspan(1)) {
      competitor.mean_rate = limit_ / profile.competitor_count;
    }
    repeat(tick_interval, [this] { distribute_quota(); });
  }

 private:
  static constexpr double ip_header_size = 40;
  static constexpr double minimum_watermark = 10 << 10;
  static constexpr double competitor_request_size = 16 << 10;

  struct Connection {
    double buffered_size = 0;
    double quota = 0;
    double awaited_quota = 0;
    double assigned_quota = 0;
    double mean_rate = 0;
    double last_second_size = 0;
    // Of the current second.
    double sent_size = 0;
    double overhead_size = 0;
  };

  void on_request() override {
    connections_[0].overhead_size += clock_.now() == std::exchange(request_time_, clock_.now()) ? 0 : ip_header_size;
    clock_.schedule(200us, [this] { send_answers(connections_[0]); });
  }

  void send_answers(Connection& connection) {
    const bool is_competitor = &connection != connections_.data();
    while (true) {
      // Quota is requested when the first answer has been read, for the larger of that and the others.
      double first_size = connection.buffered_size;
      while ((is_competitor || !requests_.empty()) &&
             connection.buffered_size < std::max(minimum_watermark, connection.last_second_size / 2)) {
        connection.buffered_size += is_competitor ? competitor_request_size : static_cast<double>(buffer_request());
        first_size = first_size > 0 ? first_size : connection.buffered_size;
      }
      if (connection.buffered_size > 0) {
        request_quota(connection, std::max(first_size, connection.buffered_size - first_size));
      }
      const double size = std::min(connection.buffered_size, connection.quota);
      if (size == 0) {
        return;
      }
      write_buffer(is_competitor ? 0 : size);
      connection.buffered_size -= size;
      connection.quota -= size;
      connection.sent_size += size;
      connection.overhead_size += std::ceil(size / packet_size) * ip_header_size;
    }
  }

  void request_quota(Connection& connection, double buffered_size) {
    const double size = std::ceil(std::max(buffered_size, connection.mean_rate) - connection.quota);
    if (connection.awaited_quota > 0 || size <= 0) {
      return;
    }
    if (bucket_ - size < limit_) {
      connection.awaited_quota = size;
    } else {
      bucket_ -= size;
      connection.quota += size;
    }
  }

  void distribute_quota() {
    const auto waiting_count = std::ranges::count_if(connections_, &Connection::awaited_quota);
    if (waiting_count > 0) {
      bucket_ = std::min(bucket_ + limit_ * to_seconds(tick_interval), 3 * limit_);
      const double fair_share = std::max(bucket_, 0.0) / static_cast<double>(waiting_count);
      for (Connection& connection : connections_) {
        const double share = std::min(fair_share, connection.awaited_quota - connection.assigned_quota);
        bucket_ -= share;
        connection.assigned_quota += share;
      }
    }
    bucket_ = profile.is_link_limited ? 3 * limit_ : bucket_;
    const bool is_full_second = ++tick_count_ % 2 == 0;
    for (Connection& connection : connections_) {
      if (connection.assigned_quota > connection.awaited_quota - 0.5) {
        connection.quota += std::exchange(connection.awaited_quota, 0);
        connection.assigned_quota = 0;
        send_answers(connection);
      }
      if (is_full_second) {
        connection.last_second_size = std::exchange(connection.sent_size, 0);
        const double size = connection.last_second_size + connection.overhead_size;
        connection.mean_rate = std::lerp(connection.mean_rate, size, 0.2);
        bucket_ -= std::exchange(connection.overhead_size, 0);
      }
    }
  }

  double limit_;
  double bucket_;
  /// The first is the scheduler's.
  std::vector<Connection> connections_;
  TimePoint request_time_;
  int tick_count_ = 0;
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
      return std::make_unique<LibtorrentPeer>(profile, clock, seed, std::move(on_progress));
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
