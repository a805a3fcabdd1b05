// The promises that the viewers' requests alone decide: P1, P3 and P7.

#include "core/hash.hpp"
#include "sim/check/observer.hpp"
#include "sim/history/parallel.hpp"

namespace playhead::sim {
namespace {

class BytesCheck : public Observer {
 public:
  void observe(const Event& event, RunFacts& /*run*/) override {
    if (event.name == "request" && event.fields.contains("checksum")) {
      checksums_[event.get_segment()].push_back(event.get<std::uint64_t>("checksum"));
    }
  }

  void finish(RunFacts& run, Json& summary) override {
    const std::vector served(checksums_.begin(), checksums_.end());
    std::vector<std::uint64_t> expected(served.size());
    run_in_parallel(served.size(), [&](std::size_t index) {
      const SegmentKey& key = served[index].first;
      const ReferenceFilm& film = *run.films.at(run.film_indexes.at(key.track.film));
      expected[index] = compute_checksum(film.make_segment(key.track.rendition, key.index).view());
    });
    std::int64_t checked_count = 0;
    for (std::size_t index = 0; index < served.size(); ++index) {
      for (const std::uint64_t checksum : served[index].second) {
        ++checked_count;
        if (checksum != expected[index]) {
          run.report_violation("wrong_bytes", "a served segment differs from the reference", served[index].first);
        }
      }
    }
    summary["checked_segment_count"] = checked_count;
  }

 private:
  std::map<SegmentKey, std::vector<std::uint64_t>> checksums_;
};

class GenerationCheck : public Observer {
 public:
  void observe(const Event& event, RunFacts& run) override {
    if (event.is_request("statement") && event.is_success()) {
      acknowledgements_[event.get("viewer")].emplace(event.get<Generation>("generation"), event.time);
    }
    if (!event.is_request("segment") || !event.is_success()) {
      return;
    }
    // A reply that was already on its way when the statement was acknowledged arrives within this time.
    constexpr double transfer_allowance_s = 1;
    const double latest_stale_time = std::max(event.get<double>("sent_time"), event.time - transfer_allowance_s);
    const auto& acknowledged = acknowledgements_[event.get("viewer")];
    if (std::any_of(acknowledged.upper_bound(event.get<Generation>("generation")), acknowledged.end(),
                    [&](const auto& entry) { return entry.second < latest_stale_time; })) {
      run.report_violation("stale_served", "a request got bytes after a later generation was acknowledged",
                           event.fields);
    }
  }

 private:
  /// For each viewing, when each generation was first acknowledged.
  std::map<std::string, std::map<Generation, double>> acknowledgements_;
};

class HoldCheck : public Observer {
 public:
  void observe(const Event& event, RunFacts& run) override {
    if (event.name.starts_with("fault") && event.get("type") == "pause_host") {
      paused_until_[event.get_host()] = event.name == "fault" ? std::numeric_limits<double>::infinity() : event.time;
    }
    if (event.name != "request") {
      return;
    }
    // A stopped process holds nothing: its time counts from when it continues.
    const double hold_s = event.time - std::max(event.get<double>("sent_time"), paused_until_[event.get_host()]);
    max_hold_s_ = std::max(max_hold_s_, hold_s);
    if (hold_s > 15) {
      run.report_violation("hold_exceeded", fmt::format("a request was held for {:.1f} s", hold_s), event.fields);
    }
  }

  void finish(RunFacts& /*run*/, Json& summary) override { summary["max_hold_s"] = max_hold_s_; }

 private:
  std::map<int, double> paused_until_;
  double max_hold_s_ = 0;
};

}  // namespace

std::unique_ptr<Observer> make_bytes_check() { return std::make_unique<BytesCheck>(); }

std::unique_ptr<Observer> make_generation_check() { return std::make_unique<GenerationCheck>(); }

std::unique_ptr<Observer> make_hold_check() { return std::make_unique<HoldCheck>(); }

}  // namespace playhead::sim
