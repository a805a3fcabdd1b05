// The figures of sites and slow hosts.

#include "sim/check/observer.hpp"

namespace playhead::sim {
namespace {

/// Compares the hosts' own reports of slowness with the injected faults.
class SlowHostFigures : public Observer {
 public:
  void observe(const Event& event, CheckContext& /*context*/) override {
    if (event.name == "fault" && event.get("type") == "slow_host") {
      // Each part of a split run records every fault.
      faults_.try_emplace(event.get<int>("fault_index"), event.fields);
    } else if (event.name == "host_slow") {
      const auto fault = std::ranges::find_if(faults_, [&](const auto& entry) {
        const Event start(entry.second);
        return start.get_host() == event.get_host() &&
               event.time <= start.time + start.get<double>("for_s") + report_delay_s;
      });
      if (fault == faults_.end()) {
        ++unfounded_count_;
      } else {
        reports_[fault->first].push_back(event.fields);
      }
    }
  }

  void finish(CheckContext& /*context*/, Json& summary) override {
    summary["unfounded_slow_host_count"] = unfounded_count_;
    for (const auto& [fault_index, fields] : faults_) {
      const Event start(fields);
      const std::vector<Json>& reports = reports_[fault_index];
      Json figure = {{"host_index", start.get_host()}, {"cause", start.get("cause")}, {"report_count", reports.size()}};
      if (!reports.empty()) {
        const Event report(reports.front());
        figure.update({{"reported_resource", report.get("resource")}, {"reported_after_s", report.time - start.time}});
      }
      summary["slow_hosts"].push_back(std::move(figure));
    }
  }

 private:
  /// A report may follow the end of a short fault by this much.
  static constexpr double report_delay_s = 10;

  /// Both by "fault_index".
  std::map<int, Json> faults_;
  std::map<int, std::vector<Json>> reports_;
  int unfounded_count_ = 0;
};

/// Counts how often a segment has been sent into a site from another one.
class SiteCrossingFigures : public Observer {
 public:
  void observe(const Event& event, CheckContext& context) override {
    if (event.name != "segment_sent" || context.run.site_count == 1 || event.get<int>("index") < 0) {
      return;
    }
    const std::optional<int> recipient = context.faults.find_host_index(event.fields.value("recipient", ""));
    if (recipient && *recipient % context.run.site_count != event.get_host() % context.run.site_count) {
      ++crossing_count_;
      arrivals_.emplace(*recipient % context.run.site_count, event.get_segment());
    }
  }

  void finish(CheckContext& /*context*/, Json& summary) override {
    if (crossing_count_ > 0) {
      summary["site_crossings"] = {{"count", crossing_count_},
                                   {"per_segment_and_site", crossing_count_ / static_cast<double>(arrivals_.size())}};
    }
  }

 private:
  int crossing_count_ = 0;
  /// The index of the receiving site, and the segment.
  std::set<std::pair<int, SegmentKey>> arrivals_;
};

}  // namespace

std::unique_ptr<Observer> make_slow_host_figures() { return std::make_unique<SlowHostFigures>(); }

std::unique_ptr<Observer> make_site_crossing_figures() { return std::make_unique<SiteCrossingFigures>(); }

}  // namespace playhead::sim
