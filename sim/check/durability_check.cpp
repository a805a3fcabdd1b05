#include <set>

#include "sim/check/observer.hpp"

namespace playhead::sim {
namespace {

/// P2: compares what each host has said that it saved with what its disk holds after the final kill -9.
class DurabilityCheck : public Observer {
 public:
  void observe(const Event& event, RunFacts& run) override {
    if (event.name == "presaved") {
      insert_segments(event, hosts_[event.get_host()].presaved);
      insert_segments(event, hosts_[event.get_host()].expected);
    } else if (event.name == "store_contents") {
      insert_segments(event, hosts_[event.get_host()].found);
      insert_segments(event, found_or_excused_);
    } else if (event.name == "segment_saved") {
      hosts_[event.get_host()].expected.insert(event.get_segment());
    } else if (event.name == "segment_corrupted") {
      hosts_[event.get_host()].corrupted.insert(event.get_segment());
      excuse_loss(hosts_[event.get_host()], event.get_segment());
    } else if (event.name == "segment_removed") {
      observe_removal(event, run);
    } else if (event.name == "disk_replaced") {
      Host& host = hosts_[event.get_host()];
      found_or_excused_.merge(host.expected);
      host.expected = event.get("disk") == "old" ? host.presaved : Keys();
    } else if (event.is_request("segment") && event.is_success()) {
      expected_anywhere_.insert(event.get_segment());
    }
  }

  void finish(RunFacts& run, Json& /*summary*/) override {
    for (const auto& [host_index, host] : hosts_) {
      report_missing(run, host.expected, host.found, fmt::format("host {} lacks a segment that it saved", host_index));
    }
    report_missing(run, expected_anywhere_, found_or_excused_, "no host has a segment that was served or moved");
  }

 private:
  using Keys = std::set<SegmentKey>;
  struct Host {
    Keys presaved;
    Keys expected;
    Keys corrupted;
    Keys found;
  };

  static void insert_segments(const Event& event, Keys& keys) {
    const TrackKey track = event.get_track();
    for (const SegmentRange range : event.get<SegmentSet>("segments")) {
      for (SegmentIndex index = range.begin; index < range.end; ++index) {
        keys.insert({track, index});
      }
    }
  }

  static void report_missing(RunFacts& run, const Keys& expected, const Keys& found, const std::string& reason) {
    for (const SegmentKey& key : expected) {
      if (!found.contains(key)) {
        run.report_violation("lost_segment", reason, key);
      }
    }
  }

  void excuse_loss(Host& host, const SegmentKey& key) {
    host.expected.erase(key);
    found_or_excused_.insert(key);
  }

  void observe_removal(const Event& event, RunFacts& run) {
    Host& host = hosts_[event.get_host()];
    const SegmentKey key = event.get_segment();
    const std::string reason = event.get("reason");
    if (reason == "moved") {
      host.expected.erase(key);
      expected_anywhere_.insert(key);
      return;
    }
    const bool is_allowed = (reason == "evicted" && run.workload.hosts.store_quota_bytes) ||
                            (reason == "checksum" && host.corrupted.contains(key));
    if (!is_allowed) {
      run.report_violation("lost_segment", "a segment was removed with no quota or fault to cause it", event.fields);
    }
    excuse_loss(host, key);
  }

  std::map<int, Host> hosts_;
  Keys expected_anywhere_;
  Keys found_or_excused_;
};

}  // namespace

std::unique_ptr<Observer> make_durability_check() { return std::make_unique<DurabilityCheck>(); }

}  // namespace playhead::sim
