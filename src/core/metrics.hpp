#pragma once

#include <string>

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/labels.h>

namespace playhead {

/// Each function returns the process-wide series with this name and these labels, creating it on first use. They are
/// thread-safe. Label values must come from a bounded set: never a film, viewer or host.
prometheus::Counter& get_counter(const std::string& name, const std::string& help,
                                 const prometheus::Labels& labels = {});
prometheus::Gauge& get_gauge(const std::string& name, const std::string& help, const prometheus::Labels& labels = {});
/// The buckets suit durations in seconds.
prometheus::Histogram& get_histogram(const std::string& name, const std::string& help,
                                     const prometheus::Labels& labels = {});

/// Returns every series in the Prometheus text format.
std::string serialize_metrics();

}  // namespace playhead
