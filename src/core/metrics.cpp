#include "core/metrics.hpp"

#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

namespace playhead {
namespace {

prometheus::Registry& get_registry() {
  static prometheus::Registry registry;
  return registry;
}

}  // namespace

prometheus::Counter& get_counter(const std::string& name, const std::string& help, const prometheus::Labels& labels) {
  return prometheus::BuildCounter().Name(name).Help(help).Register(get_registry()).Add(labels);
}

prometheus::Gauge& get_gauge(const std::string& name, const std::string& help, const prometheus::Labels& labels) {
  return prometheus::BuildGauge().Name(name).Help(help).Register(get_registry()).Add(labels);
}

prometheus::Histogram& get_histogram(const std::string& name, const std::string& help,
                                     const prometheus::Labels& labels) {
  static const prometheus::Histogram::BucketBoundaries buckets{0.01, 0.05, 0.1, 0.25, 0.5, 1, 1.5, 2, 3, 4, 6, 10, 15};
  return prometheus::BuildHistogram().Name(name).Help(help).Register(get_registry()).Add(labels, buckets);
}

std::string serialize_metrics() { return prometheus::TextSerializer().Serialize(get_registry().Collect()); }

}  // namespace playhead
