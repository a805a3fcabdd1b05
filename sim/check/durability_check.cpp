#include <set>

#include "sim/check/observer.hpp"
#include "sim/workload/workload.hpp"

namespace playhead::sim {
namespace {

/// P2: compares what each host has said that it saved with what its disk holds after the final kill -9.
class DurabilityCheck : public Observer {
 public:
  void observe(const Event& event, CheckContext& context) override {
    if (event.name == "presaved") {
      hosts_[event.get_host()].presaved.insert_listed(event);
      context.intact_copies[event.get_host()].insert_listed(event);
    } else if (event.name == "store_contents") {
      hosts_[event.get_host()].found.insert_listed(event);
      found_or_excused_.insert_listed(event);
    } else if (event.name == "segment_saved") {
      context.intact_copies[event.get_host()].insert(event.get_segment());
    } else if (event.name == "segment_remuxed" && event.get("rendition") == source_rendition_name) {
      remuxed_.insert(event.get_segment());
    } else if (event.name == "segments_remuxed" && event.get("rendition") == source_rendition_name) {
      remuxed_.insert_listed(event);
    } else if (reports_whole_film(event)) {
      completed_films_.insert(event.get_film());
    } else if (event.name == "segment_corrupted") {
      hosts_[event.get_host()].corrupted.insert(event.get_segment());
      excuse_loss(event, context);
    } else if (event.name == "segment_removed") {
      observe_removal(event, context);
    } else if (event.name == "disk_replaced") {
      observe_disk_replacement(event, context);
    } else if (event.name == "segments_served") {
      served_.insert_listed(event);
    } else if (event.is_request("segment") && event.is_success()) {
      served_.insert(event.get_segment());
    }
  }

  void finish(CheckContext& context, Json& /*summary*/) override {
    for (const auto& [host_index, expected] : context.intact_copies) {
      report_missing(context, expected, hosts_[host_index].found,
                     fmt::format("host {} lacks a segment that it saved", host_index));
    }
    report_missing(context, moved_, found_or_excused_, "no host has a segment that was moved");
    // A kept film's `source` is made for each request, and need not be saved.
    for (const auto& [track, segments] : remuxed_.tracks) {
      if (context.films.at(track.film).is_kept || completed_films_.contains(track.film)) {
        found_or_excused_.insert(track, segments);
      }
    }
    // The loss of these has been reported above.
    for (const auto& [track, segments] : moved_.tracks) {
      found_or_excused_.insert(track, segments);
    }
    report_missing(context, served_, found_or_excused_, "no host has a segment that was served");
  }

 private:
  struct Host {
    SegmentKeySet presaved;
    SegmentKeySet corrupted;
    SegmentKeySet found;
  };

  static bool reports_whole_film(const Event& event) {
    return event.name == "source_replicated" || (event.name == "source_at_risk" && event.get("state") == "degraded");
  }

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
    context.intact_copies[event.get_host()].erase(event.get_segment());
    found_or_excused_.insert(event.get_segment());
  }

  void observe_disk_replacement(const Event& event, CheckContext& context) {
    const SegmentKeySet restored = event.get("disk") == "old" ? hosts_[event.get_host()].presaved : SegmentKeySet();
    const SegmentKeySet previous = std::exchange(context.intact_copies[event.get_host()], restored);
    for (const auto& [track, segments] : previous.tracks) {
      found_or_excused_.insert(track, segments);
    }
  }

  void observe_removal(const Event& event, CheckContext& context) {
    const Host& host = hosts_[event.get_host()];
    const SegmentKey key = event.get_segment();
    const std::string reason = event.get("reason");
    if (reason == "moved") {
      context.intact_copies[event.get_host()].erase(key);
      moved_.insert(key);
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
  /// The films that the library has completed during the run.
  std::set<FilmId> completed_films_;
  SegmentKeySet served_;
  SegmentKeySet moved_;
  SegmentKeySet remuxed_;
  SegmentKeySet found_or_excused_;
};

}  // namespace

std::unique_ptr<Observer> make_durability_check() { return std::make_unique<DurabilityCheck>(); }

}  // namespace playhead::sim
