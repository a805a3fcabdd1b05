// Times seeks of one viewer against models of real BitTorrent clients, in virtual time.

#include <future>
#include <numeric>

#include <fmt/format.h>

#include "model_swarm.hpp"

namespace playhead {
namespace {

constexpr unsigned seed_count = 12;
constexpr int seek_count = 26;
constexpr unsigned join_count = 30;
constexpr Duration unwatched_duration = 2min;
constexpr double bitrate = ModelSwarm::playback_bytes_per_second;
constexpr Duration segment_duration = 2s;
constexpr int read_ahead_segment_count = 20;
/// Of the simulated encoder in 720p, on four cores.
constexpr double encoding_s = 0.46;

struct Scenario {
  std::string_view name;
  std::map<ModelClient, int> peer_counts;
  double throughput_ratio = 2;
  bool is_link_limited = false;
  int competitor_count = 0;
  std::int64_t piece_size = ModelSwarm::default_piece_size;
};

struct Result {
  std::vector<double> waits_s;
  std::vector<double> reported_ratios;
  double stall_s = 0;
  double play_s = 0;
};

/// Returns peers with lognormal rates, in which each client has rates from the whole distribution.
std::vector<ModelPeerProfile> draw_peers(const Scenario& scenario, std::mt19937& generator) {
  std::multimap<double, ModelClient> ranked_clients;
  for (const auto [client, count] : scenario.peer_counts) {
    for (int rank = 0; rank < count; ++rank) {
      ranked_clients.emplace((rank + 0.5) / count, client);
    }
  }
  std::vector<double> weights(ranked_clients.size());
  std::ranges::generate(weights, [&] { return std::lognormal_distribution(0.0, 1.2)(generator); });
  std::ranges::sort(weights);
  const double scale = scenario.throughput_ratio * bitrate / std::reduce(weights.begin(), weights.end());
  std::vector<ModelPeerProfile> peers;
  peers.reserve(weights.size());
  for (const auto [rank, client] : ranked_clients) {
    peers.push_back({std::max(1000.0, weights[peers.size()] * scale),
                     from_seconds(std::uniform_real_distribution(0.02, 0.15)(generator)), client,
                     scenario.is_link_limited, client == ModelClient::paced ? 0.3 : 0, scenario.competitor_count});
  }
  return peers;
}

/// A viewer from one seek to the next, with an encoder that consumes the bytes in order.
class Viewing {
 public:
  Viewing(ModelSwarm& swarm, std::int64_t offset, std::mt19937& generator)
      : swarm_(swarm), encoded_offset_(offset), segments_(3L * read_ahead_segment_count) {
    for (ByteRange& segment : segments_) {
      const double size = to_seconds(segment_duration) * bitrate * std::lognormal_distribution(-0.03, 0.25)(generator);
      segment = {offset, offset + std::llround(size)};
      offset = segment.end;
    }
  }

  void run(Duration duration, Result& result) {
    const TimePoint end = swarm_.now() + duration;
    const double wait_s = wait_for_segment();
    const TimePoint play_start = swarm_.now();
    while (swarm_.now() < std::max(end, play_start + segment_duration)) {
      if (swarm_.now() >= origin_ + segment_duration * cursor_) {
        result.stall_s += wait_for_segment();
      } else {
        advance(std::nullopt);
      }
    }
    result.waits_s.push_back(wait_s);
    result.play_s += to_seconds(swarm_.now() - play_start);
    result.reported_ratios.push_back(swarm_.estimate_capacity() / bitrate);
  }

 private:
  double wait_for_segment() {
    const TimePoint start = swarm_.now();
    const int index = cursor_;
    while (cursor_ == index) {
      advance(start);
    }
    origin_ = swarm_.now() - segment_duration * index;
    return to_seconds(swarm_.now() - start);
  }

  /// Runs one planning round.
  void advance(std::optional<TimePoint> wait_start) {
    std::vector<ByteDemand> demands;
    for (int index = cursor_; index < cursor_ + read_ahead_segment_count; ++index) {
      demands.push_back({segments_.at(index), Urgency::playback, origin_ + segment_duration * index - 1s});
    }
    if (wait_start) {
      demands.front() = {segments_[cursor_], Urgency::waiting, *wait_start};
    }
    demands.push_back({{encoded_offset_, swarm_.layout.data_end}, Urgency::speculative});
    const TimePoint start = swarm_.now();
    swarm_.run(demands, 1ns);

    const ByteRange segment = segments_[cursor_];
    const ByteSet& received = swarm_.get_received();
    const double size_limit = to_seconds(swarm_.now() - start) / encoding_s * static_cast<double>(segment.size());
    encoded_offset_ = std::min<std::int64_t>(
        {encoded_offset_ + std::llround(size_limit), received.find_first_missing(segment.begin), segment.end});
    if (encoded_offset_ == segment.end && received.contains(swarm_.align_to_verification_units(segment))) {
      ++cursor_;
    }
  }

  ModelSwarm& swarm_;
  std::int64_t encoded_offset_;
  std::vector<ByteRange> segments_;
  /// The segment that is being encoded, and the time at which segment 0 would have begun to play.
  int cursor_ = 0;
  TimePoint origin_ = swarm_.now();
};

Result run_seed(const Scenario& scenario, unsigned seed) {
  std::mt19937 generator(seed);
  ModelSwarm swarm(draw_peers(scenario, generator), scenario.piece_size, seed);
  Result open;
  Result seeks;
  for (std::int64_t index = 0; index <= seek_count; ++index) {
    Viewing viewing(swarm, (index << 28) + std::uniform_int_distribution(0, 1 << 22)(generator), generator);
    viewing.run(from_seconds(std::uniform_real_distribution(10.0, 14.0)(generator)), index == 0 ? open : seeks);
  }
  return seeks;
}

/// Returns the share of the swarm's rate at which a film arrives while nobody watches.
double measure_unwatched_share(const Scenario& scenario) {
  std::mt19937 generator(1);
  ModelSwarm swarm(draw_peers(scenario, generator), scenario.piece_size);
  swarm.is_watched = false;
  swarm.run({{swarm.layout.file, Urgency::speculative}}, unwatched_duration);
  const double rate = scenario.throughput_ratio * bitrate / (1 + scenario.competitor_count);
  return static_cast<double>(swarm.get_useful_size()) / to_seconds(unwatched_duration) / rate;
}

/// Returns the mean of the first wait in a swarm that the host has just joined, together with the stalls after it.
double measure_join_s(const Scenario& scenario) {
  Result result;
  for (unsigned seed = 1; seed <= join_count; ++seed) {
    std::mt19937 generator(seed);
    ModelSwarm swarm(draw_peers(scenario, generator), scenario.piece_size, seed);
    Viewing(swarm, std::uniform_int_distribution(0, 1 << 22)(generator), generator).run(8s, result);
  }
  return (std::reduce(result.waits_s.begin(), result.waits_s.end()) + result.stall_s) / join_count;
}

void report_scenario(const Scenario& scenario) {
  std::vector<std::future<Result>> runs(seed_count);
  std::ranges::generate(runs, [&scenario, seed = 0U]() mutable { return std::async(run_seed, scenario, ++seed); });
  Result total;
  for (std::future<Result>& run : runs) {
    const Result result = run.get();
    std::ranges::copy(result.waits_s, std::back_inserter(total.waits_s));
    std::ranges::copy(result.reported_ratios, std::back_inserter(total.reported_ratios));
    total.stall_s += result.stall_s;
    total.play_s += result.play_s;
  }
  std::ranges::sort(total.waits_s);
  std::ranges::sort(total.reported_ratios);
  const std::size_t count = total.waits_s.size();
  fmt::print("{:16} {:5} {:6.2f} {:6.2f} {:7.2f} {:9.2f} {:9.2f} {:6.2f}\n", scenario.name, count,
             total.waits_s[count / 2], total.waits_s[count * 99 / 100], 100 * total.stall_s / total.play_s,
             total.reported_ratios[count / 2], measure_unwatched_share(scenario), measure_join_s(scenario));
}

}  // namespace
}  // namespace playhead

/// The arguments name scenarios; without any, all run.
int main(int argc, char** argv) {
  using enum playhead::ModelClient;
  const std::map usual_mix{std::pair(libtorrent, 38), {transmission, 9}, {aria2, 3}};
  const std::vector<playhead::Scenario> scenarios{
      {"2x", usual_mix},
      {"2x, links", usual_mix, 2, true},
      {"8x", usual_mix, 8},
      {"150 peers", {{libtorrent, 114}, {transmission, 27}, {aria2, 9}}},
      {"another mix", {{libtorrent, 15}, {transmission, 25}, {aria2, 10}}},
      {"10x, 3 leechers", {{libtorrent, 12}}, 10, false, 3},
      {"2 MiB pieces", usual_mix, 2, false, 0, 2 << 20},
      {"even peers", {{paced, 50}}},
  };
  fmt::print("{:16} {:>5} {:>6} {:>6} {:>7} {:>9} {:>9} {:>6}\n", "", "seeks", "p50 s", "p99 s", "stall %", "reported",
             "unwatched", "join s");
  for (const playhead::Scenario& scenario : scenarios) {
    if (argc == 1 || std::count(argv + 1, argv + argc, scenario.name) > 0) {
      playhead::report_scenario(scenario);
    }
  }
}
