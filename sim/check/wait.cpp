#include "sim/check/wait.hpp"

#include <algorithm>

#include "sim/workload/workload.hpp"

namespace playhead::sim {
namespace {

using DurationsByClass = std::map<std::string, std::vector<double>>;

/// Returns the count, the nearest-rank percentiles and the maximum of `durations_s`; they are 0 if there is none.
Json summarize_classes(const DurationsByClass& classes) {
  Json summary = Json::object();
  for (const auto& [name, durations_s] : classes) {
    summary[name] = compute_percentiles(durations_s);
  }
  return summary;
}

std::string get_cold_class(const Wait& wait) {
  if (wait.kind == "switch") {
    return "cold_switch";
  }
  return fmt::format("cold_{}_{}", wait.has_tolerance ? "approx" : "exact",
                     wait.rendition.value == source_rendition_name ? "source" : "transcode");
}

void classify_wait(const Wait& wait, DurationsByClass& classes) {
  if (wait.refusal_s) {
    classes["until_refusal"].push_back(*wait.refusal_s);
  }
  if (!wait.has_corrupt_peers) {
    classes["without_corrupt_peers"].push_back(wait.wait_s);
  }
  classes[wait.is_open() ? "open" : "all"].push_back(wait.wait_s);
  if (wait.is_open()) {
    return;
  }
  classes[wait.is_cold ? "cold" : "warm"].push_back(wait.wait_s);
  if (wait.is_cold) {
    classes[get_cold_class(wait)].push_back(wait.wait_s);
    classes["cold_last_byte"].push_back(wait.last_byte_s.value_or(wait.wait_s));
  }
  if (wait.last_byte_s) {
    classes["cold_streamed"].push_back(wait.wait_s);
  }
  if (!wait.is_presaved) {
    classes["initially_unsaved"].push_back(wait.wait_s);
  }
  if (wait.best_floor_s) {
    classes["best_floor"].push_back(*wait.best_floor_s);
  }
  if (wait.floor_s) {
    classes["floor"].push_back(*wait.floor_s);
    classes["excess"].push_back(wait.wait_s - *wait.floor_s);
  }
}

std::string find_longest_part(const std::map<std::string, double>& parts_s, const std::string& default_name) {
  const auto longest = std::ranges::max_element(parts_s, {}, [](const auto& entry) { return entry.second; });
  return longest == parts_s.end() ? default_name : longest->first;
}

}  // namespace

std::string describe_delay(const Wait& wait) {
  return find_longest_part(wait.stages_s, "transfer") + ": " + find_longest_part(wait.causes_s, "unknown");
}

Json compute_percentiles(std::vector<double> durations_s) {
  std::ranges::sort(durations_s);
  const auto get_percentile = [&](std::size_t percent) {
    return durations_s.empty() ? 0 : durations_s[(durations_s.size() * percent + 99) / 100 - 1];
  };
  return {{"count", durations_s.size()},
          {"p50_s", get_percentile(50)},
          {"p95_s", get_percentile(95)},
          {"p99_s", get_percentile(99)},
          {"max_s", get_percentile(100)}};
}

Json summarize_waits(const std::vector<Wait>& waits) {
  DurationsByClass classes{{"all", {}},  {"warm", {}},  {"cold", {}}, {"initially_unsaved", {}},
                           {"open", {}}, {"excess", {}}};
  DurationsByClass stages;
  std::map<std::string, int> slow_wait_counts;
  for (const Wait& wait : waits) {
    if (wait.wait_s > promised_wait_s) {
      ++slow_wait_counts[describe_delay(wait)];
    }
    classify_wait(wait, classes);
    for (const auto& [stage, duration_s] : wait.stages_s) {
      stages[stage].push_back(duration_s);
    }
  }
  return {{"waits", summarize_classes(classes)},
          {"wait_stages", summarize_classes(stages)},
          {"slow_wait_counts", slow_wait_counts},
          {"unserved_count", std::ranges::count(waits, false, &Wait::is_served)}};
}

}  // namespace playhead::sim
