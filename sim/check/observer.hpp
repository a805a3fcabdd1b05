#pragma once

#include "sim/check/fault_tracker.hpp"
#include "sim/check/wait.hpp"
#include "sim/history/descriptions.hpp"
#include "sim/history/segment_key_set.hpp"

namespace playhead::sim {

/// What the observers of one thread share.
struct CheckContext {
  void report_violation(const std::string& counter, std::string_view reason, const Json& evidence) {
    constexpr std::int64_t max_example_count = 5;
    if (violation_counts.at(counter)++ < max_example_count) {
      violation_examples.push_back({{"violation", counter}, {"reason", reason}, {"evidence", evidence}});
    }
  }

  RunDescription run;
  std::map<FilmId, FilmDescription> films;
  std::vector<Wait> waits;
  FaultTracker faults;
  /// Every segment that any host has saved.
  SegmentKeySet once_saved;
  /// Those of which each host must have an intact copy now. The durability check maintains it.
  std::map<int, SegmentKeySet> intact_copies;
  std::map<std::string, std::int64_t> violation_counts{
      {"wrong_bytes", 0}, {"lost_segment", 0},  {"stale_served", 0}, {"placement_changed", 0},
      {"over_budget", 0}, {"hold_exceeded", 0}, {"starved", 0}};
  std::vector<Json> violation_examples;
};

/// Reads a history once, in the order of time.
class Observer {
 public:
  virtual ~Observer() = default;

  virtual void observe(const Event& event, CheckContext& context) = 0;
  /// Reports what only the whole history shows, and adds this observer's figures to `summary`.
  virtual void finish(CheckContext& /*context*/, Json& /*summary*/) {}
};

// These need only the history of one part of a split run. In a merged history they read their results for each part
// from its `part_checked` event.
std::unique_ptr<Observer> make_bytes_check();
std::unique_ptr<Observer> make_generation_check();
std::unique_ptr<Observer> make_hold_check();
std::unique_ptr<Observer> make_transfer_figures();

std::unique_ptr<Observer> make_durability_check();
std::unique_ptr<Observer> make_placement_check();
std::unique_ptr<Observer> make_dithering_check();
std::unique_ptr<Observer> make_budget_check();
std::unique_ptr<Observer> make_encoder_figures();
std::unique_ptr<Observer> make_resource_figures();
std::unique_ptr<Observer> make_refusal_figures();
std::unique_ptr<Observer> make_stall_figures();
std::unique_ptr<Observer> make_slow_host_figures();
std::unique_ptr<Observer> make_site_crossing_figures();
std::unique_ptr<Observer> make_swarm_figures();
std::unique_ptr<Observer> make_wait_figures();
/// It adds their causes to the waits of make_wait_figures().
std::unique_ptr<Observer> make_progress_check();

}  // namespace playhead::sim
