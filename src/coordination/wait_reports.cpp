#include "coordination/wait_reports.hpp"

#include "core/log.hpp"
#include "core/metrics.hpp"
#include "store/segment_store.hpp"

namespace playhead {
namespace {

prometheus::Counter& get_starvation_counter() {
  return get_counter("playhead_starved_waits_total",
                     "Waits that got no work for 2 s although they were not refused and a slot was not computing.");
}

}  // namespace

void report_starved_wait(const SegmentKey& key, Duration wait, std::string_view cause) {
  log_warning("wait_starved", describe_segment(key, {{"wait_s", wait}, {"cause", cause}}));
  get_starvation_counter().Increment();
}

void report_slow_wait(const SegmentKey& key, Duration wait, std::string_view stage, std::string_view cause) {
  log_warning("wait_slow", describe_segment(key, {{"wait_s", wait}, {"stage", stage}, {"cause", cause}}));
  get_counter("playhead_slow_waits_total", "Waits for a first segment that have lasted over 4 s, by their stage then.",
              {{"stage", std::string(stage)}})
      .Increment();
}

double get_starved_wait_count() { return get_starvation_counter().Value(); }

}  // namespace playhead
