#include <deque>
#include <set>

#include "sim/check/cause_tracker.hpp"

namespace playhead::sim {
namespace {

/// How long after a changed statement the plan may change, and how long encoders may take to follow it.
constexpr double plan_delay_s = 2;
constexpr double encoder_delay_s = 10;
constexpr std::size_t max_alternations_per_minute = 6;
/// An encoder that has had no job for this long could have taken a run.
constexpr double idle_encoder_s = 10;

/// Events are judged this much later, because the record of a cause can follow that of its effect: a worker abandons
/// a segment before it begins the one that displaces it, and the clocks of a split run differ.
constexpr double lookahead_s = 0.25;

/// Returns whether the change's "lost_index" had no intact copy on any host, in the run's rendition or in an audio or
/// subtitle rendition, which the run makes too. Such a loss can go unnoticed for any time after its fault.
bool names_lost_segment(const Event& change, const CheckContext& context) {
  return change.fields.contains("lost_index") && std::ranges::any_of(context.loss_periods, [&](const auto& entry) {
           const auto& [key, periods] = entry;
           const std::string& rendition = key.track.rendition.value;
           return key.index == change.get<SegmentIndex>("lost_index") && key.track.film == change.get_film() &&
                  (rendition == change.get("rendition") || rendition.starts_with("audio-") ||
                   rendition.starts_with("subtitles-")) &&
                  std::ranges::any_of(periods,
                                      [&](const Interval<double>& period) { return period.contains(change.time); });
         });
}

/// P4: every logged change of placement has a real cause, and every segment that a worker begins carries out the
/// logged placement.
class PlacementCheck : public Observer {
 public:
  void observe(const Event& event, CheckContext& context) override {
    // After the workload the hosts are killed one by one, and the others react to that.
    judge_events_before(std::min(event.time - lookahead_s, context.run.duration_s), context);
    causes_.observe(event);
    if (event.name == "placement_changed" || event.name == "segment_encoded" || event.name == "segment_abandoned") {
      pending_events_.push_back(event.fields);
    } else if (event.name == "segment_begun") {
      pending_events_.push_back(event.fields);
      hosts_[event.get_host()].films.insert(event.get_film());
    } else if (event.name == "segment_discarded" && context.films.at(event.get_film()).has_corrupt_peers) {
      corruption_times_[event.get_film()] = event.time;
    } else if (event.name == "open" || event.name == "statement") {
      stated_tracks_.insert(event.get_track());
    } else if (event.name == "presaved") {
      started_segments_.insert_listed(event);
    }
  }

  void finish(CheckContext& context, Json& summary) override {
    judge_events_before(context.run.duration_s, context);
    summary["encoder"]["segments_begun_between_causes"] = judged_segment_count_;
  }

 private:
  struct Encoder {
    std::string run_id;
    SegmentKey last_segment;
    double idle_since = -infinite_time;
    std::deque<double> alternation_times;
  };
  struct Host {
    std::map<int, Encoder> encoders;
    /// The films that have had a job here.
    std::set<FilmId> films;
  };
  struct Run {
    TrackKey track;
    SegmentRange range;
    /// The host that began the run's latest segment.
    std::optional<int> host;
  };

  bool has_fault(const FilmId& film, double time) const {
    return causes_.has_fault(time) ||
           (corruption_times_.contains(film) && time - corruption_times_.at(film) <= encoder_delay_s);
  }

  bool has_cause_on_host(const Event& event) const {
    return std::ranges::any_of(hosts_.at(event.get_host()).films, [&](const FilmId& film) {
      return causes_.has_changed_statement(film, event.time, encoder_delay_s) || has_fault(film, event.time) ||
             causes_.has_expiry(film, event.time) ||
             (loss_discovery_times_.contains(film) && event.time - loss_discovery_times_.at(film) <= encoder_delay_s);
    });
  }

  void judge_events_before(double time, CheckContext& context) {
    for (; !pending_events_.empty() && pending_events_.front().at("time").get<double>() < time;
         pending_events_.pop_front()) {
      const Event event(pending_events_.front());
      if (event.name == "placement_changed") {
        observe_placement(event, context);
      } else if (event.name == "segment_begun") {
        observe_begin(event, context);
      } else {
        observe_end(event, context);
      }
    }
  }

  void observe_end(const Event& event, CheckContext& context) {
    hosts_[event.get_host()].encoders[event.get<int>("slot")].idle_since = event.time;
    if (event.name == "segment_abandoned" && !has_cause_on_host(event)) {
      context.report_violation("placement_changed", "an encoder discarded work without a cause", event.fields);
    }
  }

  void observe_placement(const Event& event, CheckContext& context) {
    const auto film = event.get_film();
    const std::string cause = event.get("cause");
    const bool is_statement = cause == "open" || cause == "statement" || cause == "close";
    const bool is_real_loss = cause == "fault" && names_lost_segment(event, context);
    if (is_real_loss) {
      loss_discovery_times_[film] = event.time;
    }
    // A fault also delays statements and lets leases expire, so it excuses every cause.
    if (!is_real_loss && !has_fault(film, event.time) && !(cause == "expiry" && causes_.has_expiry(film, event.time)) &&
        !(is_statement && causes_.has_changed_statement(film, event.time, plan_delay_s))) {
      context.report_violation("placement_changed", "the logged cause did not occur", event.fields);
    }
    Run& placed = runs_[event.get("run_id")];
    placed.track = event.get_track();
    placed.range = event.get("action") == "cancelled"
                       ? SegmentRange()
                       : SegmentRange{event.get<SegmentIndex>("first_index"), event.get<SegmentIndex>("end_index")};
  }

  void observe_begin(const Event& event, CheckContext& context) {
    const SegmentKey key = event.get_segment();
    Encoder& encoder = hosts_[event.get_host()].encoders[event.get<int>("slot")];
    if (!stated_tracks_.contains(key.track)) {
      context.report_violation("placement_changed", "an encoder began a rendition that no viewer has stated",
                               event.fields);
    } else if (!has_cause_on_host(event)) {
      ++judged_segment_count_;
      if (const std::string_view reason = judge_begin(event, encoder, context); !reason.empty()) {
        context.report_violation("placement_changed", reason, event.fields);
      }
    }
    encoder.run_id = event.get("run_id");
    encoder.last_segment = key;
    encoder.idle_since = infinite_time;
    runs_[encoder.run_id].host = event.get_host();
    started_segments_.tracks[key.track].insert(key.index);
  }

  /// Returns why beginning this segment is not merely carrying out the plan, or an empty string if it is.
  std::string_view judge_begin(const Event& event, Encoder& encoder, const CheckContext& context) {
    const SegmentKey key = event.get_segment();
    const Run& placed = runs_[event.get("run_id")];
    if (placed.track != key.track || !placed.range.contains(key.index)) {
      return "an encoder began a segment outside every logged run";
    }
    if (placed.host.value_or(event.get_host()) != event.get_host()) {
      return "a run moved to another host without a cause";
    }
    const SegmentKey& previous = encoder.last_segment;
    const bool goes_forward = previous.track == key.track && previous.index < key.index &&
                              started_segments_.tracks[key.track].contains({previous.index, key.index});
    if (goes_forward || !placed.host) {
      return "";
    }
    if (encoder.run_id == event.get("run_id")) {
      return "an encoder went back or skipped an unsaved segment without a cause";
    }
    std::erase_if(encoder.alternation_times, [&](double time) { return event.time - time >= 60; });
    encoder.alternation_times.push_back(event.time);
    if (encoder.alternation_times.size() > max_alternations_per_minute) {
      return "an encoder alternated between runs more than 6 times in a minute";
    }
    const auto is_idle = [&](const Encoder& other) { return event.time - other.idle_since > idle_encoder_s; };
    const auto busy_count = std::ranges::count_if(hosts_[event.get_host()].encoders,
                                                  [&](const auto& entry) { return !is_idle(entry.second); });
    const bool leaves_run = !is_idle(encoder) && runs_[encoder.run_id].range.contains(previous.index + 1) &&
                            !started_segments_.tracks[previous.track].contains(previous.index + 1);
    return leaves_run && busy_count < context.run.encoder_budget ? "an encoder alternated while another was idle" : "";
  }

  std::deque<Json> pending_events_;
  CauseTracker causes_;
  std::map<FilmId, double> corruption_times_;
  std::map<FilmId, double> loss_discovery_times_;
  std::map<int, Host> hosts_;
  std::map<std::string, Run> runs_;
  std::set<TrackKey> stated_tracks_;
  /// Presaved, or begun by any encoder.
  SegmentKeySet started_segments_;
  int judged_segment_count_ = 0;
};

}  // namespace

std::unique_ptr<Observer> make_placement_check() { return std::make_unique<PlacementCheck>(); }

}  // namespace playhead::sim
