#include "sim/check/observer.hpp"
#include "sim/check/percentiles.hpp"

namespace playhead::sim {
namespace {

/// A wait that is cut short earlier than this is dropped; a longer one is unserved.
constexpr double promised_wait_s = 4;

/// The stages of a cold wait, in order. Each ends with the event of its name.
enum Stage { statement, plan, first_block, last_block, encode, verification, save, transfer, stage_count };
constexpr std::array<const char*, stage_count> stage_names{"statement", "plan",         "first_block", "last_block",
                                                           "encode",    "verification", "sync",        "transfer"};
using StageTimes = std::array<double, stage_count>;

/// Classifies the viewers' waits and splits each cold one into its stages. It lists them as "wait_list".
class WaitFigures : public Observer {
 public:
  void observe(const Event& event, RunFacts& run) override {
    if (event.name == "presaved") {
      for (const SegmentRange range : event.get<SegmentSet>("segments")) {
        presaved_[event.get_track()].insert(range);
      }
    } else if (event.name == "statement") {
      viewer_keys_[event.get("viewer_id")] = event.get("viewer");
    } else if (event.name == "statement_accepted") {
      acceptance_times_[event.get("viewer")].push_back(event.time);
    } else if (event.name.starts_with("segment_")) {
      observe_segment(event);
    } else if (event.name == "wait") {
      observe_wait(event, run);
    } else if (event.name == "request" && event.fields.contains("error")) {
      ++refusal_counts_[event.get("error")];
    } else if (event.name == "film_ready") {
      max_index_s_ = std::max(max_index_s_, event.get<double>("index_s"));
    }
  }

  void finish(RunFacts& /*run*/, Json& summary) override {
    for (const char* name : {"all", "warm", "cold", "initially_unsaved", "open", "excess", "floor"}) {
      summary["waits"][name] = compute_percentiles(durations_[name]);
    }
    summary["over_capacity_count"] = refusal_counts_["over_capacity"];
    summary.update(
        {{"unserved_count", unserved_count_}, {"refusal_counts", refusal_counts_}, {"max_index_s", max_index_s_}});
    summary["swarm"].update(
        {{"downloaded_bytes_during_waits", sent_bytes_}, {"wasted_bytes_during_waits", wasted_bytes_}});
    summary["wait_list"] = std::move(waits_);
  }

 private:
  /// Keeps the times of the attempt that first saved the segment.
  void observe_segment(const Event& event) {
    if (event.name == "segment_begun" && segments_[event.get_segment()][save] == 0) {
      segments_[event.get_segment()][plan] = event.time;
    }
    const auto found = segments_.find(event.get_segment());
    if (found == segments_.end() || found->second[save] != 0) {
      return;
    }
    StageTimes& times = found->second;
    if (event.name == "segment_encoded") {
      times[first_block] = event.fields.value("first_read_time", 0.0);
      times[last_block] = event.fields.value("last_read_time", 0.0);
      times[encode] = event.time;
    } else if (event.name == "segment_verified") {
      times[verification] = event.time;
    } else if (event.name == "segment_saved") {
      times[save] = event.time;
    }
  }

  void observe_wait(const Event& event, const RunFacts& run) {
    const auto start_time = event.get<double>("start_time");
    const double wait_s = event.get<double>("end_time") - start_time;
    const bool is_served = event.get<bool>("is_served");
    if (start_time < run.workload.warmup_s || (!is_served && wait_s < promised_wait_s)) {
      return;
    }
    unserved_count_ += is_served ? 0 : 1;
    const SegmentKey key = event.get_segment();
    const bool is_presaved = presaved_[key.track].contains(key.index);
    const double save_time = segments_.contains(key) ? segments_.at(key)[save] : 0;
    const bool is_cold = !is_presaved && (save_time == 0 || save_time > start_time);

    Json& wait = waits_.emplace_back(event.fields);
    wait.update({{"wait_s", wait_s}, {"is_cold", is_cold}, {"is_presaved", is_presaved}});
    const ReferenceFilm& film = *run.films.at(run.film_indexes.at(key.track.film));
    const double floor_s =
        std::max(event.get<double>("download_floor_s"), film.compute_encode_floor_s(key.track.rendition, key.index));
    if (is_cold) {
      wait.update({{"floor_s", floor_s}, {"stages_s", split_wait(event)}});
      add_swarm_bytes(event);
    }
    if (event.get("kind") == "open") {
      durations_["open"].push_back(wait_s);
      return;
    }
    durations_["all"].push_back(wait_s);
    durations_[is_cold ? "cold" : "warm"].push_back(wait_s);
    if (!is_presaved) {
      durations_["initially_unsaved"].push_back(wait_s);
    }
    if (is_cold) {
      durations_["floor"].push_back(floor_s);
      durations_["excess"].push_back(wait_s - floor_s);
    }
  }

  /// Returns pairs of a stage's name and its duration. A stage that ended before the wait began takes no time.
  Json split_wait(const Event& event) {
    const auto end_time = event.get<double>("end_time");
    auto stage_start = event.get<double>("start_time");
    StageTimes times = segments_[event.get_segment()];
    const std::vector<double>& accepted = acceptance_times_[viewer_keys_[event.get("viewer_id")]];
    const auto acceptance = std::ranges::lower_bound(accepted, stage_start);
    times[statement] = acceptance == accepted.end() ? stage_start : *acceptance;
    Json stages = Json::array();
    for (std::size_t stage = 0; stage < stage_count; ++stage) {
      const double stage_end = times[stage] == 0 ? end_time : std::clamp(times[stage], stage_start, end_time);
      stages.push_back(Json::array({stage_names[stage], stage_end - std::exchange(stage_start, stage_end)}));
    }
    return stages;
  }

  /// The event holds the swarm's counters at both ends of the wait. Waits overlap, so each byte counts only once.
  void add_swarm_bytes(const Event& event) {
    for (const auto& [member, total] :
         {std::pair("swarm_sent", &sent_bytes_), std::pair("swarm_wasted", &wasted_bytes_)}) {
      ByteSet& counted = counted_bytes_[{event.get("film"), member}];
      for (const ByteRange gap : counted.find_gaps(event.get<ByteRange>(member))) {
        *total += gap.size();
        counted.insert(gap);
      }
    }
  }

  std::map<TrackKey, SegmentSet> presaved_;
  std::map<std::string, std::string> viewer_keys_;
  std::map<std::string, std::vector<double>> acceptance_times_;
  /// A time of 0 stands for a stage that has not ended.
  std::map<SegmentKey, StageTimes> segments_;
  std::map<std::pair<std::string, std::string>, ByteSet> counted_bytes_;

  std::map<std::string, std::vector<double>> durations_;
  std::map<std::string, int> refusal_counts_;
  Json waits_ = Json::array();
  int unserved_count_ = 0;
  double max_index_s_ = 0;
  std::int64_t sent_bytes_ = 0;
  std::int64_t wasted_bytes_ = 0;
};

}  // namespace

std::unique_ptr<Observer> make_wait_figures() { return std::make_unique<WaitFigures>(); }

}  // namespace playhead::sim
