#include "sim/check/observer.hpp"

namespace playhead::sim {
namespace {

/// P2: compares what each host has said that it saved with what its disk holds after the final kill -9.
class DurabilityCheck : public Observer {
 public:
  void observe(const Event& event, CheckContext& context) override {
    if (event.name == "presaved") {
      hosts_[event.get_host()].presaved.insert_listed(event);
      hosts_[event.get_host()].expected.insert_listed(event);
    } else if (event.name == "store_contents") {
      hosts_[event.get_host()].found.insert_listed(event);
      found_or_excused_.insert_listed(event);
    } else if (event.name == "segment_saved") {
      hosts_[event.get_host()].expected.insert(event.get_segment());
      if (const auto loss = context.loss_periods.find(event.get_segment()); loss != context.loss_periods.end()) {
        loss->second.back().end = std::min(loss->second.back().end, event.time);
      }
    } else if (event.name == "segment_corrupted") {
      hosts_[event.get_host()].corrupted.insert(event.get_segment());
      excuse_loss(event, context);
    } else if (event.name == "segment_removed") {
      observe_removal(event, context);
    } else if (event.name == "disk_replaced") {
      observe_disk_replacement(event, context);
    } else if (event.name == "segments_served") {
      expected_anywhere_.insert_listed(event);
    } else if (event.is_request("segment") && event.is_success()) {
      expected_anywhere_.insert(event.get_segment());
    }
  }

  void finish(CheckContext& context, Json& /*summary*/) override {
    for (auto& [host_index, host] : hosts_) {
      report_missing(context, host.expected, host.found,
                     fmt::format("host {} lacks a segment that it saved", host_index));
    }
    report_missing(context, expected_anywhere_, found_or_excused_, "no host has a segment that was served or moved");
  }

 private:
  struct Host {
    SegmentKeySet presaved;
    SegmentKeySet expected;
    SegmentKeySet corrupted;
    SegmentKeySet found;
  };

  static void report_missing(CheckContext& context, const SegmentKeySet& expected, SegmentKeySet& found,
                             const std::string& reason) {
    for (const auto& [track, segments] : expected.tracks) {
      const SegmentSet& found_segments = found.tracks[track];
      for (const SegmentRange range : segments) {
        for (SegmentIndex index = found_segments.find_first_missing(range.begin); index < range.end;
             index = found_segments.find_first_missing(index + 1)) {
          context.report_violation("lost_segment", reason, SegmentKey{track, index});
        }
      }
    }
  }

  void excuse_loss(const Event& event, CheckContext& context) {
    hosts_[event.get_host()].expected.erase(event.get_segment());
    record_destroyed_copy(event.get_segment(), event.time, context);
  }

  void record_destroyed_copy(const SegmentKey& key, double time, CheckContext& context) {
    found_or_excused_.insert(key);
    if (std::ranges::none_of(hosts_, [&](const auto& entry) { return entry.second.expected.contains(key); })) {
      std::vector<Interval<double>>& periods = context.loss_periods[key];
      if (periods.empty() || periods.back().end != infinite_time) {
        periods.push_back({time, infinite_time});
      }
    }
  }

  void observe_disk_replacement(const Event& event, CheckContext& context) {
    Host& host = hosts_[event.get_host()];
    const SegmentKeySet previous =
        std::exchange(host.expected, event.get("disk") == "old" ? host.presaved : SegmentKeySet());
    for (const auto& [track, segments] : previous.tracks) {
      for (const SegmentRange range : segments) {
        for (SegmentIndex index = range.begin; index < range.end; ++index) {
          record_destroyed_copy({track, index}, event.time, context);
        }
      }
    }
    for (auto& [key, periods] : context.loss_periods) {
      if (host.expected.contains(key)) {
        periods.back().end = std::min(periods.back().end, event.time);
      }
    }
  }

  void observe_removal(const Event& event, CheckContext& context) {
    Host& host = hosts_[event.get_host()];
    const SegmentKey key = event.get_segment();
    const std::string reason = event.get("reason");
    if (reason == "moved") {
      host.expected.erase(key);
      expected_anywhere_.insert(key);
      return;
    }
    const bool is_allowed =
        (reason == "evicted" && context.run.has_store_quota) || (reason == "checksum" && host.corrupted.contains(key));
    if (!is_allowed) {
      context.report_violation("lost_segment", "a segment was removed with no quota or fault to cause it",
                               event.fields);
    }
    excuse_loss(event, context);
  }

  std::map<int, Host> hosts_;
  SegmentKeySet expected_anywhere_;
  SegmentKeySet found_or_excused_;
};

}  // namespace

std::unique_ptr<Observer> make_durability_check() { return std::make_unique<DurabilityCheck>(); }

}  // namespace playhead::sim
