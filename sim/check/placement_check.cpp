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

/// P4: every logged change of placement has a real cause, and every segment that a worker begins carries out the
/// logged placement. It also counts the encoders' starts, repositions and duplicate segments.
class PlacementCheck : public Observer {
 public:
  void observe(const Event& event, RunFacts& run) override {
    causes_.observe(event);
    if (event.name == "placement_changed") {
      observe_placement(event, run);
    } else if (event.name == "segment_begun") {
      observe_begin(event, run);
    } else if (event.name == "segment_encoded" || event.name == "segment_abandoned") {
      hosts_[event.get_host()].encoders[event.get<int>("slot")].idle_since = event.time;
      if (event.name == "segment_abandoned" && !has_cause_on_host(event)) {
        run.report_violation("placement_changed", "an encoder discarded work without a cause", event.fields);
      }
    } else if (event.name == "segment_discarded") {
      observe_discard(event, run);
    } else if (event.name == "presaved") {
      for (const SegmentRange range : event.get<SegmentSet>("segments")) {
        started_segments_[event.get_track()].insert(range);
        presaved_[event.get_track()].insert(range);
      }
    } else if (event.name == "segment_saved" && event.get("origin") == "encoded" && event.get<int>("index") >= 0) {
      observe_save(event);
    }
  }

  void finish(RunFacts& run, Json& summary) override {
    // A segment that was begun just before the end had no time to be saved.
    const auto is_barren = [&](const auto& entry) { return entry.second < run.workload.duration_s - encoder_delay_s; };
    summary["encoder"].update(
        {{"start_count", start_count_},
         {"reposition_count", reposition_count_},
         {"barren_start_count", std::ranges::count_if(unsaved_starts_, is_barren)},
         {"encoded_segment_counts", encoded_counts_},
         {"duplicate_segment_count", duplicate_count_},
         {"duplicate_segment_ratio", duplicate_count_ / std::max(1.0, static_cast<double>(encoded_.size()))}});
  }

 private:
  struct Encoder {
    int pid = 0;
    std::string run_id;
    SegmentKey last_segment;
    double idle_since = -std::numeric_limits<double>::infinity();
    std::deque<double> alternation_times;
  };
  struct Host {
    std::map<int, Encoder> encoders;
    /// The films that have had a run or a job here.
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
             causes_.has_expiry(film, event.time);
    });
  }

  void observe_discard(const Event& event, const RunFacts& run) {
    const auto film = event.get<FilmId>("film");
    if (run.workload.films.at(run.film_indexes.at(film)).swarm.corrupt_fraction > 0) {
      corruption_times_[film] = event.time;
    }
  }

  void observe_placement(const Event& event, RunFacts& run) {
    const auto film = event.get<FilmId>("film");
    const std::string cause = event.get("cause");
    const bool is_statement = cause == "open" || cause == "statement" || cause == "close";
    // A fault also delays statements and lets leases expire, so it excuses every cause.
    if (!has_fault(film, event.time) && !(cause == "expiry" && causes_.has_expiry(film, event.time)) &&
        !(is_statement && causes_.has_changed_statement(film, event.time, plan_delay_s))) {
      run.report_violation("placement_changed", "the logged cause did not occur", event.fields);
    }
    Run& placed = runs_[event.get("run_id")];
    placed.track = event.get_track();
    placed.range = event.get("action") == "cancelled"
                       ? SegmentRange()
                       : SegmentRange{event.get<SegmentIndex>("first_index"), event.get<SegmentIndex>("end_index")};
  }

  void observe_begin(const Event& event, RunFacts& run) {
    const SegmentKey key = event.get_segment();
    Host& host = hosts_[event.get_host()];
    host.films.insert(key.track.film);
    Encoder& encoder = host.encoders[event.get<int>("slot")];
    if (const std::string_view reason = has_cause_on_host(event) ? "" : judge_begin(event, encoder, run);
        !reason.empty()) {
      run.report_violation("placement_changed", std::string(reason), event.fields);
    }
    const bool is_start = encoder.pid != event.get<int>("pid");
    if (is_start || key != SegmentKey{encoder.last_segment.track, encoder.last_segment.index + 1}) {
      ++(is_start ? start_count_ : reposition_count_);
      unsaved_starts_.emplace(std::pair(event.get_host(), key), event.time);
    }
    encoder.pid = event.get<int>("pid");
    encoder.run_id = event.get("run_id");
    encoder.last_segment = key;
    encoder.idle_since = std::numeric_limits<double>::infinity();
    runs_[encoder.run_id].host = event.get_host();
    started_segments_[key.track].insert(key.index);
  }

  /// Returns why beginning this segment is not merely carrying out the plan, or an empty string if it is.
  std::string_view judge_begin(const Event& event, Encoder& encoder, const RunFacts& run) {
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
                              started_segments_[key.track].contains({previous.index, key.index});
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
                            !started_segments_[previous.track].contains(previous.index + 1);
    return leaves_run && busy_count < run.workload.hosts.encoder_budget ? "an encoder alternated while another was idle"
                                                                        : "";
  }

  void observe_save(const Event& event) {
    const SegmentKey key = event.get_segment();
    ++encoded_counts_[key.track.rendition.value];
    if (!encoded_.insert(key).second || presaved_[key.track].contains(key.index)) {
      ++duplicate_count_;
    }
    if (const auto [first, last] = unsaved_starts_.equal_range({event.get_host(), key}); first != last) {
      unsaved_starts_.erase(std::prev(last));
    }
  }

  CauseTracker causes_;
  std::map<FilmId, double> corruption_times_;
  std::map<int, Host> hosts_;
  std::map<std::string, Run> runs_;
  std::map<TrackKey, SegmentSet> presaved_;
  /// Presaved, or begun by any encoder.
  std::map<TrackKey, SegmentSet> started_segments_;

  /// The times of the starts and repositions whose first segment has not been saved, by host and segment.
  std::multimap<std::pair<int, SegmentKey>, double> unsaved_starts_;
  std::set<SegmentKey> encoded_;
  std::map<std::string, int> encoded_counts_;
  int start_count_ = 0;
  int reposition_count_ = 0;
  int duplicate_count_ = 0;
};

}  // namespace

std::unique_ptr<Observer> make_placement_check() { return std::make_unique<PlacementCheck>(); }

}  // namespace playhead::sim
