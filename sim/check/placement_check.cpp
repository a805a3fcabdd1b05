#include <deque>
#include <set>

#include "sim/check/cause_tracker.hpp"
#include "sim/check/run_tracker.hpp"

namespace playhead::sim {
namespace {

/// How long after a changed statement the plan may change, and when playback counts as steady again.
constexpr double plan_delay_s = 2;
constexpr double settling_time_s = 5;
/// How long after corrupt source bytes were noticed the encoders may repeat work.
constexpr double repair_time_s = 10;
constexpr std::size_t max_context_switches_per_minute = 6;
/// An encoder that has had no job for this long could have taken a run.
constexpr double idle_encoder_s = 10;

/// Events are judged this much later, because the record of a cause can follow that of its effect: a worker abandons
/// a segment before it begins the one that displaces it, and the clocks of a split run differ.
constexpr double lookahead_s = 0.25;

/// Returns since when the change's "lost_index" has had no intact copy on any host, in the run's rendition or in an
/// audio or subtitle rendition, which the run makes too. Such a loss can go unnoticed for any time after its fault.
std::optional<double> find_loss_time(const Event& change, const CheckContext& context) {
  std::optional<double> loss_time;
  for (const auto& [key, periods] : context.loss_periods) {
    const std::string& rendition = key.track.rendition.value;
    if (key.index != change.get<SegmentIndex>("lost_index") || key.track.film != change.get_film() ||
        !(rendition == change.get("rendition") || rendition.starts_with("audio-") ||
          rendition.starts_with("subtitles-"))) {
      continue;
    }
    for (const Interval<double>& period : periods) {
      if (period.contains(change.time)) {
        loss_time = std::max(period.begin, loss_time.value_or(period.begin));
      }
    }
  }
  return loss_time;
}

/// P4: every logged change of placement has a real cause, and every segment that a worker begins carries out the
/// logged placement.
class PlacementCheck : public Observer {
 public:
  void observe(const Event& event, CheckContext& context) override {
    // After the workload the hosts are killed one by one, and the others react to that.
    judge_events_before(std::min(event.time - lookahead_s, context.run.duration_s), context);
    causes_.observe(event);
    if (event.name == "placement_changed") {
      runs_.record_change(event);
    }
    if (event.name == "placement_changed" || event.name == "segment_encoded" || event.name == "segment_abandoned" ||
        event.name == "segment_verified") {
      pending_events_.push_back(event.fields);
    } else if (event.name == "segment_begun") {
      pending_events_.push_back(event.fields);
      hosts_[event.get_host()].tracks.insert(event.get_track());
    } else if (event.name == "segment_discarded" && context.films.at(event.get_film()).has_corrupt_peers) {
      corruption_times_[event.get_film()] = event.time;
    } else if (event.name == "open" || event.name == "statement") {
      stated_tracks_.insert(event.get_track());
    } else if (event.name == "presaved") {
      runs_.record_presaved(event);
    }
  }

  void finish(CheckContext& context, Json& summary) override {
    judge_events_before(context.run.duration_s, context);
    summary["placement_check"] = {{"begun_count", begun_count_},
                                  {"run_checked_count", run_checked_count_},
                                  {"slot_checked_count", slot_checked_count_}};
  }

 private:
  struct Encoder {
    std::string run_id;
    SegmentKey last_segment;
    double idle_since = -infinite_time;
    std::deque<double> context_switch_times;
  };
  struct Host {
    std::map<int, Encoder> encoders;
    /// The renditions that have had a job here.
    std::set<TrackKey> tracks;
  };

  bool has_fault(const FilmId& film, double time) const {
    return causes_.has_fault(time) ||
           (corruption_times_.contains(film) && time - corruption_times_.at(film) <= repair_time_s);
  }

  /// A change to any of a host's runs may reassign all its slots.
  bool is_host_steady(const Event& event) const {
    return std::ranges::none_of(hosts_.at(event.get_host()).tracks, [&](const TrackKey& track) {
      return causes_.has_changed_statement(track, event.time, settling_time_s) ||
             causes_.has_expiry(track.film, event.time) || has_fault(track.film, event.time) ||
             (loss_change_times_.contains(track) && event.time - loss_change_times_.at(track) <= settling_time_s);
    });
  }

  /// Returns whether `change` names a real loss that no change before the last `plan_delay_s` has named.
  bool record_new_loss(const Event& change, const CheckContext& context) {
    const std::optional<double> loss_time =
        change.fields.contains("lost_index") ? find_loss_time(change, context) : std::nullopt;
    if (!loss_time) {
      return false;
    }
    const SegmentKey key{change.get_track(), change.get<SegmentIndex>("lost_index")};
    if (change.time - loss_discovery_times_.try_emplace({key, *loss_time}, change.time).first->second > plan_delay_s) {
      return false;
    }
    loss_change_times_[key.track] = change.time;
    return true;
  }

  void judge_events_before(double time, CheckContext& context) {
    for (; !pending_events_.empty() && pending_events_.front().at("time").get<double>() < time;
         pending_events_.pop_front()) {
      const Event event(pending_events_.front());
      if (event.name == "placement_changed") {
        observe_placement(event, context);
      } else if (event.name == "segment_begun") {
        observe_begin(event, context);
      } else if (event.name == "segment_verified") {
        observe_verification(event, context);
      } else {
        observe_end(event, context);
      }
    }
  }

  void observe_verification(const Event& event, CheckContext& context) {
    runs_.set_repeatable(event.get_segment(), false);
    // `source` takes no encoder, so no worker logs that it begins one of its segments.
    if (event.get("rendition") == source_rendition_name && !stated_tracks_.contains(event.get_track())) {
      context.report_violation("placement_changed", "a host remuxed a film whose source no viewer has stated",
                               event.fields);
    }
  }

  void observe_end(const Event& event, CheckContext& context) {
    hosts_[event.get_host()].encoders[event.get<int>("slot")].idle_since = event.time;
    const bool is_abandoned = event.name == "segment_abandoned";
    const bool is_steady = is_host_steady(event);
    // A host also discards a result that arrives just after it has preempted the job.
    runs_.set_repeatable(event.get_segment(), is_abandoned || !is_steady);
    if (is_abandoned && is_steady) {
      context.report_violation("placement_changed", "an encoder discarded work without a cause", event.fields);
    }
  }

  void observe_placement(const Event& event, CheckContext& context) {
    const auto film = event.get_film();
    const std::string cause = event.get("cause");
    const bool is_statement = cause == "open" || cause == "statement" || cause == "close";
    const bool is_real_loss = cause == "fault" && record_new_loss(event, context);
    // A fault also delays statements and lets leases expire, so it excuses every cause.
    if (!is_real_loss && !has_fault(film, event.time) && !(cause == "expiry" && causes_.has_expiry(film, event.time)) &&
        !(is_statement && causes_.has_changed_statement(event.get_track(), event.time, plan_delay_s))) {
      context.report_violation("placement_changed", "the logged cause did not occur", event.fields);
    }
  }

  void observe_begin(const Event& event, CheckContext& context) {
    Encoder& encoder = hosts_[event.get_host()].encoders[event.get<int>("slot")];
    if (const std::string_view reason = judge_begin(event, encoder, context); !reason.empty()) {
      context.report_violation("placement_changed", reason, event.fields);
    }
    encoder.run_id = event.get("run_id");
    encoder.last_segment = event.get_segment();
    encoder.idle_since = infinite_time;
    runs_.record_begin(event);
  }

  /// Returns why beginning this segment is not merely carrying out the plan, or an empty string if it is.
  std::string_view judge_begin(const Event& event, Encoder& encoder, const CheckContext& context) {
    ++begun_count_;
    if (!stated_tracks_.contains(event.get_track())) {
      return "an encoder began a rendition that no viewer has stated";
    }
    if (has_fault(event.get_film(), event.time)) {
      return "";
    }
    ++run_checked_count_;
    if (const std::string_view reason = runs_.judge_begin(event); !reason.empty()) {
      return reason;
    }
    const SegmentKey key = event.get_segment();
    const SegmentKey& previous = encoder.last_segment;
    const bool goes_forward = previous.track == key.track && previous.index < key.index &&
                              runs_.is_started(key.track, {previous.index, key.index});
    const bool switches_run =
        !goes_forward && runs_.has_begun(event.get("run_id")) && encoder.run_id != event.get("run_id");
    if (switches_run && !is_host_steady(event)) {
      return "";
    }
    ++slot_checked_count_;
    return switches_run ? judge_context_switch(event, encoder, context) : "";
  }

  std::string_view judge_context_switch(const Event& event, Encoder& encoder, const CheckContext& context) {
    std::erase_if(encoder.context_switch_times, [&](double time) { return event.time - time >= 60; });
    encoder.context_switch_times.push_back(event.time);
    if (encoder.context_switch_times.size() > max_context_switches_per_minute) {
      return "an encoder switched runs more than 6 times in a minute";
    }
    const auto is_idle = [&](const Encoder& other) { return event.time - other.idle_since > idle_encoder_s; };
    const auto busy_count = std::ranges::count_if(hosts_[event.get_host()].encoders,
                                                  [&](const auto& entry) { return !is_idle(entry.second); });
    const SegmentKey& previous = encoder.last_segment;
    const bool leaves_run = !is_idle(encoder) && runs_.is_pending(encoder.run_id, {previous.track, previous.index + 1});
    return leaves_run && busy_count < context.run.encoder_budget ? "an encoder switched runs while another was idle"
                                                                 : "";
  }

  std::deque<Json> pending_events_;
  CauseTracker causes_;
  std::map<FilmId, double> corruption_times_;
  /// When a change first named each segment, by the segment and the time of its loss.
  std::map<std::pair<SegmentKey, double>, double> loss_discovery_times_;
  /// The time of each rendition's latest change for a loss.
  std::map<TrackKey, double> loss_change_times_;
  std::map<int, Host> hosts_;
  RunTracker runs_;
  std::set<TrackKey> stated_tracks_;
  int begun_count_ = 0;
  int run_checked_count_ = 0;
  int slot_checked_count_ = 0;
};

}  // namespace

std::unique_ptr<Observer> make_placement_check() { return std::make_unique<PlacementCheck>(); }

}  // namespace playhead::sim
