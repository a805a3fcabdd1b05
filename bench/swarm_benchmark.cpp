// Times seeks in the swarms of a workload's films without encoders or viewers, so that many swarms fit on a few cores.

#include <numeric>
#include <random>

#include <CLI/CLI.hpp>

#include "core/future.hpp"
#include "core/hash.hpp"
#include "core/log.hpp"
#include "core/scope_exit.hpp"
#include "sim/swarm/swarm_network.hpp"
#include "store/storage.hpp"
#include "swarm/bittorrent_swarm.hpp"
#include "tests/support/temporary_directory.hpp"

namespace playhead {
namespace {

constexpr std::int64_t read_ahead_segment_count = 60;
/// A 1080p segment on four cores.
constexpr double encoding_s = 0.83;

struct BenchmarkOptions {
  std::vector<std::filesystem::path> workloads;
  SwarmOptions swarm{.loopback_only = true};
  double duration_s = 60;
  double playback_s = 2;
};

/// The samples of each figure.
using Samples = std::map<std::string, std::vector<double>>;

/// Seeks in one film again and again, through a BitTorrent client of its own.
class SeekingClient {
 public:
  SeekingClient(EventLoop& loop, sim::SwarmNetwork& network, const sim::FilmSpec& spec, const BenchmarkOptions& options)
      : loop_(loop),
        network_(network),
        options_(options),
        film_(std::make_shared<sim::SyntheticFilm>(spec.content)),
        swarm_index_(
            network.add_swarm(make_film_torrent(spec, film_), spec.content.duration_s, spec.swarm, spec.content.seed)),
        generator_(spec.content.seed),
        storage_(loop, directory_.get_path(), {}),
        swarm_(make_swarm(loop, storage_.get_quota(), directory_.get_path(), options.swarm)) {}

  Task<> run(Samples& samples) {
    const TorrentDescription torrent{Bytes(network_.make_metainfo(swarm_index_))};
    const TimePoint end = loop_.now() + from_seconds(options_.duration_s);
    co_await loop_.sleep_for(100ms * swarm_index_);
    const auto source = swarm_->open_source(identify_torrent(torrent), torrent);
    std::uniform_int_distribution<std::int64_t> targets(
        0, film_->get_timeline().get_segment_count() - read_ahead_segment_count);
    for (std::string action = "open"; loop_.now() < end; action = "seek") {
      co_await measure_wait(*source, SegmentIndex(targets(generator_)), action, samples);
      co_await loop_.sleep_for(from_seconds(options_.playback_s));
    }
  }

 private:
  std::vector<ByteDemand> list_demands(SegmentIndex target) const {
    std::vector<ByteDemand> demands{{film_->get_segment_source(target).range, Urgency::waiting, loop_.now()}};
    for (std::int64_t offset = 1; offset < read_ahead_segment_count; ++offset) {
      demands.push_back(
          {film_->get_segment_source(target + offset).range, Urgency::playback, loop_.now() + 2s * offset});
    }
    return demands;
  }

  Task<> measure_wait(FilmSource& source, SegmentIndex target, std::string action, Samples& samples) {
    const ByteRange range = film_->get_segment_source(target).range;
    const double floor_s =
        co_await run_blocking(loop_, [&] { return network_.compute_download_floor_s(swarm_index_, range); });
    const TimePoint start = loop_.now();
    source.set_demands(list_demands(target),
                       static_cast<double>(film_->get_size()) / film_->get_timeline().get_duration_s());
    double encoded_s = 0;
    std::string content;
    for (bool is_verified = false; !is_verified;) {
      content.clear();
      for (ByteRange rest = range; !rest.empty(); rest.begin = range.begin + std::ssize(content)) {
        const Bytes bytes = (co_await source.read({rest, Urgency::waiting, start}, true, {})).bytes;
        content += bytes.view();
        encoded_s = std::max(encoded_s, to_seconds(loop_.now() - start)) +
                    encoding_s * static_cast<double>(bytes.size()) / static_cast<double>(range.size());
      }
      const std::vector read_checksums{ReadChecksum{range, compute_checksum(content)}};
      is_verified = co_await source.verify(read_checksums, Urgency::waiting, start, {});
    }
    const double verified_s = to_seconds(loop_.now() - start);
    check_content(range, content);
    log_debug("wait_measured",
              {{"swarm", swarm_index_}, {"action", action}, {"floor_s", floor_s}, {"verified_s", verified_s}});
    if (floor_s > 0) {
      samples[action + " floor"].push_back(floor_s);
      samples[action + " verified"].push_back(verified_s);
      samples[action + " verified - floor"].push_back(verified_s - floor_s);
      samples[action + " encoded - floor"].push_back(std::max(encoded_s, verified_s) - std::max(floor_s, encoding_s));
    }
  }

  void check_content(ByteRange range, const std::string& content) const {
    std::string expected(range.size(), 0);
    film_->read(range.begin, expected);
    if (content != expected) {
      throw std::runtime_error(fmt::format("wrong bytes were verified in [{}, {})", range.begin, range.end));
    }
  }

  EventLoop& loop_;
  sim::SwarmNetwork& network_;
  const BenchmarkOptions& options_;
  std::shared_ptr<sim::SyntheticFilm> film_;
  sim::SwarmIndex swarm_index_;
  std::mt19937_64 generator_;
  TemporaryDirectory directory_;
  Storage storage_;
  std::unique_ptr<Swarm> swarm_;
};

void print_report(Samples samples, const sim::SwarmCounters& counters) {
  fmt::print("{:22} {:>5} {:>6} {:>6} {:>6} {:>6} {:>6}\n", "seconds", "count", "mean", "p50", "p95", "p99", "max");
  for (auto& [name, values] : samples) {
    std::ranges::sort(values);
    const std::size_t count = values.size();
    fmt::print("{:22} {:5} {:6.3f} {:6.3f} {:6.3f} {:6.3f} {:6.3f}\n", name, count,
               std::reduce(values.begin(), values.end()) / static_cast<double>(count), values[count / 2],
               values[count * 95 / 100], values[count * 99 / 100], values.back());
  }
  fmt::print("wasted {:.2f}% of {} MB\n",
             100 * static_cast<double>(counters.wasted_bytes) / static_cast<double>(counters.sent_bytes),
             counters.sent_bytes / 1'000'000);
}

void run_benchmark(const BenchmarkOptions& options) {
  sim::SwarmNetwork network({.thread_count = 4});
  EventLoop loop;
  Samples samples;
  std::list<SeekingClient> clients;
  const ScopeExit on_exit([&loop] { loop.shut_down(); });
  for (const auto& path : options.workloads) {
    for (const sim::FilmSpec& spec : sim::load_workload(path).films) {
      clients.emplace_back(loop, network, spec, options);
    }
  }
  std::list<Future<>> runs;
  for (SeekingClient& client : clients) {
    runs.push_back(start_task(loop, client.run(samples)));
  }
  for (const Future<>& run : runs) {
    run_until_complete(loop, run.get());
  }
  print_report(samples, network.get_total_counters());
}

}  // namespace
}  // namespace playhead

int main(int argc, char** argv) {
  playhead::BenchmarkOptions options;
  std::string log_level = "error";
  CLI::App app("Times seeks in the simulated swarms of the workloads' films, all at once.");
  app.add_option("workloads", options.workloads, "Workload files")->required();
  app.add_option("--duration", options.duration_s, "Seconds after which no seek starts");
  app.add_option("--playback", options.playback_s, "Seconds of read-ahead between a wait and the next seek");
  app.add_option("--log-level", log_level, "debug logs each wait");
  CLI11_PARSE(app, argc, argv);
  playhead::set_log_level(log_level);
  playhead::run_benchmark(options);
}
