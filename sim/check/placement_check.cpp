#include <deque>
#include <set>

#include "sim/check/cause_tracker.hpp"
#include "sim/check/idle_tracker.hpp"
#include "sim/check/run_tracker.hpp"
#include "sim/check/throttling_tracker.hpp"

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
/// A run that a host still holds has a job at least this often, because it stays at most 80 s ahead of its playhead.
constexpr double max_job_interval_s = 90;
/// A job is late after 1 s at the earliest. The owner logs a dispatch a moment after it has made it.
constexpr double min_hedge_delay_s = 0.9;
/// From a save until the owner knows of it.
constexpr double save_report_delay_s = 1;

/// Events are judged this much later, because the record of a cause can follow that of its effect: a worker abandons
/// a segment before it begins the one that displaces it, and the clocks of a split run differ.
constexpr double lookahead_s = 0.25;

/// Returns whether the change's "lost_index" was saved and has no intact copy that its owner can reach, in the run's
/// rendition or in an audio or subtitle rendition, which the run makes too. Such a loss can go unnoticed for any time.
bool names_lost_segment(const Event& change, const CheckContext& context) {
  const auto index = change.get<SegmentIndex>("lost_index");
  const auto& tracks = context.once_saved.tracks;
  for (auto entry = tracks.lower_bound({change.get_film()});
       entry != tracks.end() && entry->first.film == change.get_film(); ++entry) {
    const std::string& rendition = entry->first.rendition.value;
    const auto has_reachable_copy = [&](const auto& host) {
      return host.second.contains({entry->first, index}) &&
             !context.faults.is_host_unreachable(change.get_host(), host.first, {change.time, max_recovery_s});
    };
    if ((rendition == change.get("rendition") || rendition.starts_with("audio-") ||
         rendition.starts_with("subtitles-")) &&
        entry->second.contains(index) && std::ranges::none_of(context.intact_copies, has_reachable_copy)) {
      return true;
    }
  }
  return false;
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
      idle_.record_event(event);
      pending_events_.push_back(event.fields);
      pending_events_.back()["is_new_loss"] = record_new_loss(event, context);
    } else if (event.name == "run_dispatched" || event.name == "segment_verified" ||
               (event.name == "job_failed" && event.fields.contains("index")) ||
               ((event.name == "segment_encoded" || event.name == "segment_abandoned") && event.is_transcoding())) {
      pending_events_.push_back(event.fields);
    } else if (event.name == "segment_begun" && event.is_transcoding()) {
      pending_events_.push_back(event.fields);
      idle_.record_event(event);
      hosts_[event.get_host()].job_times[event.get_track()] = event.time;
    } else if (event.name == "run_throttled") {
      throttlings_.record_throttling(event);
      runs_.record_throttling(event);
    } else if (event.name == "run_unthrottled") {
      throttlings_.record_throttling(event);
      runs_.record_throttling_end(event);
    } else if (event.name == "segment_saved") {
      loss_discovery_times_.erase(event.get_segment());
      if (event.is_transcoding() && event.fields.value("origin", "") == "encoded") {
        save_times_[event.get_segment()] = event.time;
      }
      // A job of an idle run saves several renditions.
      if (idle_.has_runs()) {
        runs_.record_saved(event.get_segment());
      }
    } else if (event.name == "fault") {
      forget_repeatable_losses(event.time, context);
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
    summary["placement_check"] = {
        {"change_count", change_count_},           {"fault_excused_change_count", fault_excused_change_count_},
        {"hedge_count", hedges_.size()},           {"begun_count", begun_count_},
        {"run_checked_count", run_checked_count_}, {"slot_checked_count", slot_checked_count_}};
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
    /// When each rendition last had a job here.
    std::map<TrackKey, double> job_times;
  };

  /// A fault can hide a film's viewers from its owner, but not the jobs of its own host.
  std::string_view judge_idle_work(const Event& event, const CheckContext& context) const {
    const bool is_watched = causes_.has_transcode_viewer(event.get_film(), event.time, context.faults) &&
                            !is_film_touched(event.get_film(), event.time, context);
    return is_watched ? "a film was prepared while it had a viewer of a transcode" : idle_.judge_work(event, context);
  }

  bool is_film_touched(const FilmId& film, double time, const CheckContext& context) const {
    return context.faults.is_film_touched(film, make_transition_query(time)) ||
           (corruption_times_.contains(film) && time - corruption_times_.at(film) <= repair_time_s);
  }

  /// Returns whether a fault touches the event's film, the host that logged it or the host that its run has had. For a
  /// change of a split run's parts, that is the run or the part which the change names as lost.
  bool is_run_touched(const Event& event, const CheckContext& context) const {
    const std::string run_id = event.fields.value("lost_run_id", event.get("run_id"));
    const auto is_touched = [&](std::optional<int> host_index) {
      return host_index && context.faults.is_host_touched(*host_index, make_transition_query(event.time));
    };
    return is_film_touched(event.get_film(), event.time, context) || is_touched(event.get_host()) ||
           is_touched(runs_.find_host(run_id)) ||
           (assigned_hosts_.contains(run_id) && is_touched(assigned_hosts_.at(run_id)));
  }

  /// A change to any of a host's runs may reassign all its slots.
  bool is_host_steady(const Event& event, const CheckContext& context) const {
    const auto has_cause = [&](const auto& entry) {
      const auto& [track, job_time] = entry;
      return event.time - job_time <= max_job_interval_s &&
             (causes_.has_changed_statement(track, event.time, settling_time_s) ||
              causes_.has_inferred_pause(track, event.time, settling_time_s) ||
              causes_.has_expiry(track.film, event.time) || is_film_touched(track.film, event.time, context) ||
              causes_.has_touched_viewing(track, event.time, context.faults) ||
              (fault_change_times_.contains(track) && event.time - fault_change_times_.at(track) <= settling_time_s));
    };
    return !context.faults.is_host_touched(event.get_host(), make_transition_query(event.time)) &&
           std::ranges::none_of(hosts_.at(event.get_host()).job_times, has_cause);
  }

  /// Returns whether `change` names a real loss that no change before the last `plan_delay_s` has named.
  bool record_new_loss(const Event& change, const CheckContext& context) {
    if (!change.fields.contains("lost_index") || !names_lost_segment(change, context)) {
      return false;
    }
    const SegmentKey key{change.get_track(), change.get<SegmentIndex>("lost_index")};
    return change.time - loss_discovery_times_.try_emplace(key, change.time).first->second <= plan_delay_s;
  }

  /// A copy that was only unreachable is lost anew when its host has another fault.
  void forget_repeatable_losses(double time, const CheckContext& context) {
    std::erase_if(loss_discovery_times_, [&](const auto& loss) {
      return std::ranges::any_of(context.intact_copies, [&](const auto& host) {
        return host.second.contains(loss.first) && context.faults.is_host_touched(host.first, {time, 0});
      });
    });
  }

  void judge_events_before(double time, CheckContext& context) {
    for (; !pending_events_.empty() && pending_events_.front().at("time").get<double>() < time;
         pending_events_.pop_front()) {
      const Event event(pending_events_.front());
      if (event.name == "placement_changed") {
        observe_placement(event, context);
      } else if (event.name == "run_dispatched") {
        runs_.record_dispatch(event);
        dispatch_times_[event.get("run_id")] = event.time;
        assigned_hosts_[event.get("run_id")] = context.faults.find_host_index(event.get("host"));
      } else if (event.name == "segment_begun") {
        observe_begin(event, context);
      } else if (event.name == "segment_verified") {
        observe_verification(event, context);
      } else if (event.name == "job_failed") {
        // A slow disk fails a job after its segment has been encoded.
        if (context.faults.is_host_touched(event.get_host(), {event.time, 0})) {
          runs_.record_failed_job(event);
        }
      } else {
        observe_end(event, context);
      }
    }
  }

  void observe_verification(const Event& event, CheckContext& context) {
    runs_.set_repeatable(event.get_segment(), false);
    if (event.get("rendition") == source_rendition_name && !stated_tracks_.contains(event.get_track())) {
      context.report_violation("placement_changed", "a host remuxed a film whose source no viewer has stated",
                               event.fields);
    }
  }

  void observe_end(const Event& event, CheckContext& context) {
    Encoder& encoder = hosts_[event.get_host()].encoders[event.get<int>("slot")];
    encoder.idle_since = event.time;
    const bool is_abandoned = event.name == "segment_abandoned";
    const bool is_steady = is_host_steady(event, context) && !idle_.has_changed(encoder.run_id, event.time);
    // A host also discards a result that arrives just after it has preempted the job.
    runs_.set_repeatable(event.get_segment(), is_abandoned || !is_steady);
    if (is_abandoned && is_steady) {
      context.report_violation("placement_changed", "an encoder discarded work without a cause", event.fields);
    }
  }

  void observe_idle_change(const Event& change, CheckContext& context) const {
    if (!idle_.is_idle_run(change.get("run_id"))) {
      context.report_violation("placement_changed", "idle preparation displaced a run", change.fields);
    } else if (const std::string_view reason = judge_idle_work(change, context);
               !reason.empty() && change.get("action") != "cancelled") {
      context.report_violation("placement_changed", reason, change.fields);
    }
  }

  void observe_placement(const Event& event, CheckContext& context) {
    ++change_count_;
    if (event.get("cause") == "idle") {
      observe_idle_change(event, context);
      return;
    }
    const bool has_viewer_cause =
        throttlings_.attribute_change(event, causes_.has_waiting_viewer(event.get_track()), plan_delay_s) ||
        attribute_hedge(event) || has_logged_viewer_cause(event, context) || is_part_of_dispatch(event) ||
        (event.get("cause") == "statement" &&
         (causes_.attribute_to_silence(event, plan_delay_s) || causes_.attribute_to_drift(event, plan_delay_s) ||
          causes_.attribute_to_delayed_switch(event)));
    if (has_viewer_cause && event.get("cause") == "statement") {
      causes_.record_followed_switch(event);
    }
    if (!has_viewer_cause && has_fault_cause(event, context)) {
      ++fault_excused_change_count_;
      fault_change_times_[event.get_track()] = event.time;
    } else if (!has_viewer_cause) {
      context.report_violation("placement_changed", "the logged cause did not occur", event.fields);
    }
    assigned_hosts_[event.get("run_id")] = context.faults.find_host_index(event.fields.value("host", ""));
  }

  /// Returns whether `change` is the first move of its run for an unsaved segment that a viewer waits for, and
  /// that the run's host has had time for.
  bool attribute_hedge(const Event& change) {
    if (!change.fields.contains("late_index") || change.get("action") != "moved" ||
        !hedges_.emplace(change.get("run_id"), change.get<SegmentIndex>("late_index")).second) {
      return false;
    }
    const auto dispatch = dispatch_times_.find(change.get("run_id"));
    const double dispatch_time = dispatch == dispatch_times_.end() ? -infinite_time : dispatch->second;
    const auto save = save_times_.find({change.get_track(), change.get<SegmentIndex>("late_index")});
    if (change.time < dispatch_time + min_hedge_delay_s || (save != save_times_.end() && dispatch_time < save->second &&
                                                            save->second < change.time - save_report_delay_s)) {
      return false;
    }
    // The former host may discard its job.
    fault_change_times_[change.get_track()] = change.time;
    return causes_.has_waiting_viewer(change.get_track()) ||
           causes_.may_have_inferred_wait(change.get_track(), change.time);
  }

  /// A run that becomes due gets all of its hosts, and keeps the cause of its creation.
  bool is_part_of_dispatch(const Event& change) const {
    const auto dispatch = dispatch_times_.find(change.fields.value("part_of", ""));
    return dispatch != dispatch_times_.end() && change.time - dispatch->second <= plan_delay_s;
  }

  bool has_logged_viewer_cause(const Event& change, const CheckContext& context) const {
    const std::string cause = change.get("cause");
    if (cause == "close" && causes_.has_late_close(change.get_film(), change.fields.value("viewer", ""), change.time)) {
      return true;
    }
    // P4 allows any change while statements change.
    const bool is_takeover = cause == "takeover" && context.faults.has_changed_owner(change.get_film());
    return cause == "expiry" ? causes_.has_expiry(change.get_film(), change.time)
                             : (cause == "open" || cause == "statement" || cause == "close" || is_takeover) &&
                                   causes_.has_changed_statement(change.get_track(), change.time, plan_delay_s);
  }

  /// A fault of an owner makes its successor plan anew, for any cause. One of a viewing's hosts delays its statements
  /// and lets its lease expire.
  bool has_fault_cause(const Event& change, const CheckContext& context) const {
    if (is_film_touched(change.get_film(), change.time, context)) {
      return true;
    }
    if (change.get("cause") == "operator") {
      const auto assigned = assigned_hosts_.find(change.get("run_id"));
      return change.get("action") == "moved" && assigned != assigned_hosts_.end() && assigned->second &&
             context.faults.is_host_draining(*assigned->second, {change.time, plan_delay_s});
    }
    if (change.get("cause") == "fault") {
      return change.fields.contains("lost_index")
                 ? change.get<bool>("is_new_loss")
                 : is_run_touched(change, context) || context.faults.has_failed_job(change.get_track(), plan_delay_s,
                                                                                    make_transition_query(change.time));
    }
    return change.fields.contains("viewer") &&
           causes_.is_viewing_touched(change.get_film(), change.get("viewer"), change.time, context.faults);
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
    if (idle_.is_idle_run(event.get("run_id"))) {
      if (const std::string_view reason = judge_idle_work(event, context); !reason.empty()) {
        return reason;
      }
    } else if (!stated_tracks_.contains(event.get_track())) {
      return "an encoder began a rendition that no viewer has stated";
    }
    if (is_run_touched(event, context)) {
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
    if (switches_run && !is_host_steady(event, context)) {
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
  /// When a change first named each segment as lost, since it was last saved.
  std::map<SegmentKey, double> loss_discovery_times_;
  /// The time of each rendition's latest change for a fault or a hedge.
  std::map<TrackKey, double> fault_change_times_;
  /// When an encoder's host last saved each segment.
  std::map<SegmentKey, double> save_times_;
  /// The run id and the segment of each hedge.
  std::set<std::pair<std::string, SegmentIndex>> hedges_;
  /// By run id.
  std::map<std::string, std::optional<int>> assigned_hosts_;
  std::map<std::string, double> dispatch_times_;
  std::map<int, Host> hosts_;
  RunTracker runs_;
  std::set<TrackKey> stated_tracks_;
  IdleTracker idle_;
  ThrottlingTracker throttlings_;
  int change_count_ = 0;
  int fault_excused_change_count_ = 0;
  int begun_count_ = 0;
  int run_checked_count_ = 0;
  int slot_checked_count_ = 0;
};

}  // namespace

std::unique_ptr<Observer> make_placement_check() { return std::make_unique<PlacementCheck>(); }

}  // namespace playhead::sim
