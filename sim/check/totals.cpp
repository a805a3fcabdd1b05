// The figures that are sums over a history, and P5.

#include "sim/check/observer.hpp"

namespace playhead::sim {
namespace {

class ResourceFigures : public Observer {
 public:
  void observe(const Event& event, RunFacts& run) override {
    if (event.name == "worker_count") {
      peak_worker_count_ = std::max(peak_worker_count_, event.get<int>("count"));
      if (event.get<int>("count") > run.workload.hosts.encoder_budget) {
        run.report_violation("over_budget", "a host has more encoder processes than its budget", event.fields);
      }
    } else if (event.name == "host_usage") {
      proxy_cpu_s_ += event.get<double>("proxy_cpu_s");
      encoder_cpu_s_ += event.get<double>("encoder_cpu_s");
      peak_rss_bytes_ = std::max(peak_rss_bytes_, event.get<std::int64_t>("peak_rss_bytes"));
    } else if (event.name == "swarm_totals") {
      downloaded_bytes_ += event.get<std::int64_t>("sent_bytes");
      wasted_bytes_ += event.get<std::int64_t>("wasted_bytes");
    }
  }

  void finish(RunFacts& /*run*/, Json& summary) override {
    summary["encoder"].update({{"peak_per_host", peak_worker_count_}, {"cpu_s", encoder_cpu_s_}});
    summary["proxy"].update({{"cpu_s", proxy_cpu_s_}, {"peak_rss_bytes", peak_rss_bytes_}});
    summary["swarm"].update({{"downloaded_bytes", downloaded_bytes_}, {"wasted_bytes", wasted_bytes_}});
  }

 private:
  int peak_worker_count_ = 0;
  double proxy_cpu_s_ = 0;
  double encoder_cpu_s_ = 0;
  std::int64_t peak_rss_bytes_ = 0;
  std::int64_t downloaded_bytes_ = 0;
  std::int64_t wasted_bytes_ = 0;
};

class StallFigures : public Observer {
 public:
  void observe(const Event& event, RunFacts& /*run*/) override {
    if (event.name == "playback") {
      all_.played_s += event.get<double>("played_s");
      unsaved_.played_s += event.get<double>("unsaved_played_s");
    } else if (event.name == "stall") {
      const double frozen_s = event.time - event.get<double>("start_time");
      ++stall_count_;
      all_.frozen_s += frozen_s;
      unsaved_.frozen_s += event.get<bool>("is_presaved") ? 0 : frozen_s;
    }
  }

  void finish(RunFacts& /*run*/, Json& summary) override {
    summary.update({{"stall_count", stall_count_},
                    {"stall_s", all_.frozen_s},
                    {"played_s", all_.played_s},
                    {"stall_ratio", all_.get_stall_ratio()},
                    {"unsaved_stall_ratio", unsaved_.get_stall_ratio()}});
  }

 private:
  struct WatchTime {
    double played_s = 0;
    double frozen_s = 0;

    double get_stall_ratio() const { return frozen_s == 0 ? 0 : frozen_s / (played_s + frozen_s); }
  };

  WatchTime all_;
  WatchTime unsaved_;
  int stall_count_ = 0;
};

}  // namespace

std::unique_ptr<Observer> make_resource_figures() { return std::make_unique<ResourceFigures>(); }

std::unique_ptr<Observer> make_stall_figures() { return std::make_unique<StallFigures>(); }

}  // namespace playhead::sim
