// The figures that are sums or maxima over a history.

#include "sim/check/observer.hpp"

namespace playhead::sim {
namespace {

double divide_or_zero(double dividend, double divisor) { return divisor == 0 ? 0 : dividend / divisor; }

class ResourceFigures : public Observer {
 public:
  void observe(const Event& event, CheckContext& /*context*/) override {
    if (event.name == "host_usage") {
      proxy_cpu_s_.add_sample(event.get<double>("proxy_cpu_s"));
      encoder_cpu_s_.add_sample(event.get<double>("encoder_cpu_s"));
      rss_bytes_.add_sample(event.get<double>("peak_rss_bytes"));
    } else if (event.name == "etcd_usage") {
      etcd_cpu_s_.add_sample(event.get<double>("cpu_s"));
    } else if (event.name == "host_messages") {
      message_counts_.add_sample(event.get<double>("count"));
    } else if (event.name == "simulator_lag") {
      lags_s_.add_sample(event.get<double>("lag_s"));
    } else if (event.name == "hosts_converged") {
      fleet_start_ = {std::min(fleet_start_.begin, event.get<double>("start_time")), event.time};
    }
  }

  void finish(CheckContext& context, Json& summary) override {
    const double duration_s = context.run.duration_s;
    const double host_time_s = duration_s * context.run.host_count;
    summary.update(
        {{"fleet_start_s", fleet_start_.end - fleet_start_.begin}, {"max_simulator_lag_s", lags_s_.maximum}});
    summary["encoder"].update({{"cpu_s", encoder_cpu_s_.sum}, {"mean_cores", encoder_cpu_s_.sum / host_time_s}});
    summary["etcd"] = {{"cores", etcd_cpu_s_.sum / duration_s}, {"max_member_cores", etcd_cpu_s_.maximum / duration_s}};
    summary["proxy"].update({{"cpu_s", proxy_cpu_s_.sum},
                             {"mean_cores", proxy_cpu_s_.sum / host_time_s},
                             {"max_cores", proxy_cpu_s_.maximum / duration_s},
                             {"peak_rss_bytes", std::llround(rss_bytes_.maximum)},
                             {"mean_peak_rss_bytes", std::llround(rss_bytes_.get_mean())},
                             {"mean_messages_per_s", message_counts_.get_mean() / duration_s},
                             {"max_messages_per_s", message_counts_.maximum / duration_s}});
  }

 private:
  struct Statistics {
    void add_sample(double value) {
      sum += value;
      maximum = std::max(maximum, value);
      ++count;
    }
    double get_mean() const { return divide_or_zero(sum, count); }

    double sum = 0;
    double maximum = 0;
    int count = 0;
  };

  Statistics proxy_cpu_s_;
  Statistics encoder_cpu_s_;
  Statistics etcd_cpu_s_;
  Statistics rss_bytes_;
  Statistics message_counts_;
  Statistics lags_s_;
  /// It precedes the workload, so its times are negative.
  Interval<double> fleet_start_;
};

class TransferFigures : public Observer {
 public:
  void observe(const Event& event, CheckContext& /*context*/) override {
    if (event.name == "segment_sent" && event.get<int>("index") >= 0) {
      max_copy_count_ = std::max(max_copy_count_, ++copy_counts_[{event.get_host(), event.get_segment()}]);
    } else if (event.name == "part_checked") {
      max_copy_count_ = std::max(max_copy_count_, event.get<int>("max_segment_copies_sent"));
    }
  }

  void finish(CheckContext& /*context*/, Json& summary) override {
    summary["max_segment_copies_sent"] = max_copy_count_;
  }

 private:
  /// By the index of the sending host and segment.
  std::map<std::pair<int, SegmentKey>, int> copy_counts_;
  int max_copy_count_ = 0;
};

class SwarmFigures : public Observer {
 public:
  void observe(const Event& event, CheckContext& /*context*/) override {
    if (event.name == "swarm_totals") {
      sent_.total += event.get<std::int64_t>("sent_bytes");
      wasted_.total += event.get<std::int64_t>("wasted_bytes");
    } else if (event.name == "wait" && event.fields.contains("swarm_sent")) {
      sent_.add_wait(event.get_film(), event.get<ByteRange>("swarm_sent"));
      wasted_.add_wait(event.get_film(), event.get<ByteRange>("swarm_wasted"));
    } else if (event.name == "film_ready") {
      max_index_s_ = std::max(max_index_s_, event.get<double>("index_s"));
    }
  }

  void finish(CheckContext& /*context*/, Json& summary) override {
    summary["max_index_s"] = max_index_s_;
    summary["swarm"] = {
        {"downloaded_bytes", sent_.total},
        {"wasted_bytes", wasted_.total},
        {"wasted_ratio", divide_or_zero(static_cast<double>(wasted_.total), static_cast<double>(sent_.total))},
        {"downloaded_bytes_during_waits", sent_.during_waits},
        {"wasted_bytes_during_waits", wasted_.during_waits}};
  }

 private:
  struct ByteCounter {
    /// `counter_range` holds the swarm's counter at both ends of the wait. Waits overlap, but each byte counts once.
    void add_wait(const FilmId& film, ByteRange counter_range) {
      for (const ByteRange gap : counted[film].find_gaps(counter_range)) {
        during_waits += gap.size();
      }
      counted[film].insert(counter_range);
    }

    std::int64_t total = 0;
    std::int64_t during_waits = 0;
    std::map<FilmId, ByteSet> counted;
  };

  ByteCounter sent_;
  ByteCounter wasted_;
  double max_index_s_ = 0;
};

/// An overload lasts from the first `over_capacity` refusal to the last.
class RefusalFigures : public Observer {
 public:
  void observe(const Event& event, CheckContext& /*context*/) override {
    if (event.name == "segment_encoded") {
      encoder_cpu_s_ += event.get<double>("cpu_s");
    } else if (event.name == "request" && event.fields.contains("error")) {
      ++error_counts_[event.get("error")];
    } else if (event.name == "close") {
      recovery_ = {event.time, event.time};
    } else if (event.name == "wait" || event.name == "stall") {
      observe_interruption(event);
    }
    if (event.is_refusal("over_capacity")) {
      overload_end_ = {event.time, encoder_cpu_s_};
      overload_start_ = overload_start_.value_or(overload_end_);
    }
  }

  void finish(CheckContext& context, Json& summary) override {
    summary["request_error_counts"] = error_counts_;
    summary["over_capacity_count"] = error_counts_["over_capacity"];
    if (overload_start_) {
      const double host_time_s = (overload_end_.time - overload_start_->time) * context.run.host_count;
      summary["overload"] = {
          {"start_s", overload_start_->time},
          {"end_s", overload_end_.time},
          {"mean_encoder_cores", divide_or_zero(overload_end_.cpu_s - overload_start_->cpu_s, host_time_s)},
          {"recovery_s", recovery_.end - recovery_.begin}};
    }
  }

 private:
  struct CpuSample {
    double time = 0;
    double cpu_s = 0;
  };

  /// A wait that is cut short by the viewer's next action continues in the next wait.
  void observe_interruption(const Event& event) {
    const auto entry = waiting_since_.emplace(event.get("viewer_id"), event.get<double>("start_time")).first;
    if (entry->second <= recovery_.begin) {
      recovery_.end = event.time;
    }
    if (event.fields.value("is_served", true)) {
      waiting_since_.erase(entry);
    }
  }

  std::map<std::string, int> error_counts_;
  double encoder_cpu_s_ = 0;
  std::optional<CpuSample> overload_start_;
  CpuSample overload_end_;
  std::map<std::string, double> waiting_since_;
  /// From the last close until every viewer who was then waiting or stalled has a segment.
  Interval<double> recovery_;
};

class StallFigures : public Observer {
 public:
  void observe(const Event& event, CheckContext& /*context*/) override {
    if (event.name == "playback") {
      all_.played_s += event.get<double>("played_s");
      unsaved_.played_s += event.get<double>("unsaved_played_s");
      fallback_played_s_ += event.fields.value("fallback_played_s", 0.0);
    } else if (event.name == "stall") {
      const double frozen_s = event.time - event.get<double>("start_time");
      ++stall_count_;
      all_.frozen_s += frozen_s;
      unsaved_.frozen_s += event.get<bool>("is_presaved") ? 0 : frozen_s;
      switch_stall_s_ += event.get<bool>("is_switching") ? frozen_s : 0;
    }
  }

  void finish(CheckContext& /*context*/, Json& summary) override {
    summary.update({{"stall_count", stall_count_},
                    {"stall_s", all_.frozen_s},
                    {"switch_stall_s", switch_stall_s_},
                    {"played_s", all_.played_s},
                    {"fallback_ratio", divide_or_zero(fallback_played_s_, all_.played_s + all_.frozen_s)},
                    {"stall_ratio", all_.get_stall_ratio()},
                    {"unsaved_stall_ratio", unsaved_.get_stall_ratio()}});
  }

 private:
  struct WatchTime {
    double played_s = 0;
    double frozen_s = 0;

    double get_stall_ratio() const { return divide_or_zero(frozen_s, played_s + frozen_s); }
  };

  WatchTime all_;
  WatchTime unsaved_;
  double switch_stall_s_ = 0;
  double fallback_played_s_ = 0;
  int stall_count_ = 0;
};

}  // namespace

std::unique_ptr<Observer> make_resource_figures() { return std::make_unique<ResourceFigures>(); }

std::unique_ptr<Observer> make_transfer_figures() { return std::make_unique<TransferFigures>(); }

std::unique_ptr<Observer> make_swarm_figures() { return std::make_unique<SwarmFigures>(); }

std::unique_ptr<Observer> make_refusal_figures() { return std::make_unique<RefusalFigures>(); }

std::unique_ptr<Observer> make_stall_figures() { return std::make_unique<StallFigures>(); }

}  // namespace playhead::sim
