#pragma once

#include "core/segment_key.hpp"
#include "core/time.hpp"

namespace playhead {

/// The promised wait for a first segment.
inline constexpr Duration promised_wait = 4s;
/// A wait is starved once it has gone this long, unrefused, with no work on its segment although there is capacity.
inline constexpr Duration starvation_timeout = 2s;

/// Both log and count a wait for `key` that has lasted `wait` so far.
void report_starved_wait(const SegmentKey& key, Duration wait, std::string_view cause);
/// `stage` is a reason of OwnerClient::explain_wait().
void report_slow_wait(const SegmentKey& key, Duration wait, std::string_view stage, std::string_view cause);

/// Returns the value of playhead_starved_waits_total. It creates the series, so that an alert sees its first increase.
double get_starved_wait_count();

}  // namespace playhead
