#include <unordered_map>

#include "sim/check/observer.hpp"

namespace playhead::sim {
namespace {

constexpr double download_sampling_error_s = 0.05;

/// Indexes into wait_stage_names.
enum Stage { statement, plan, first_block, last_block, encode, verification, save };
using StageEndTimes = std::array<std::optional<double>, wait_stage_names.size()>;

using ViewingGeneration = std::pair<ViewerKey, Generation>;

ViewingGeneration get_viewing_generation(const Event& event) {
  return {event.get<ViewerKey>("viewer"), event.get<Generation>("generation")};
}

std::optional<double> find_download_end_time(const Event& wait) {
  const Json periods = wait.fields.value("download_ms", Json());
  return periods.empty()
             ? std::nullopt
             : std::optional(wait.get<double>("start_time") + periods.back().at("end").get<double>() / 1000);
}

/// Classifies the viewers' waits and splits each cold one into its stages.
class WaitFigures : public Observer {
 public:
  void observe(const Event& event, CheckContext& context) override {
    if (event.name == "presaved") {
      presaved_.insert_listed(event);
    } else if (event.name == "statement") {
      latest_generations_[event.get("viewer_id")] = get_viewing_generation(event);
    } else if (event.name == "playhead_changed") {
      planning_times_.emplace(get_viewing_generation(event), event.time);
    } else if (event.name.starts_with("segment_") && event.fields.contains("index")) {
      observe_segment(event);
    } else if (event.name == "wait" && event.fields.contains("is_streamed")) {
      streamed_waits_[event.get("viewer_id")] = event.fields;
    } else if (event.name == "wait") {
      observe_wait(event, context);
    } else if (event.name == "wait_completed") {
      observe_wait(Event(streamed_waits_.at(event.get("viewer_id"))), context, event.time);
      streamed_waits_.erase(event.get("viewer_id"));
    } else if (event.name == "bare_transfer" && event.time >= context.run.warmup_s) {
      bare_transfers_s_.push_back(event.get<double>("duration_s"));
    } else if (event.name == "machine_outage") {
      machine_outages_s_.push_back(event.get<double>("for_s"));
    } else if (event.is_refusal("over_capacity")) {
      refusal_times_[event.get("viewer_id")].push_back(event.time);
    }
  }

  void finish(CheckContext& context, Json& summary) override {
    for (const auto& [viewer_id, fields] : streamed_waits_) {
      observe_wait(Event(fields), context);
    }
    summary["bare_transfer"] = compute_percentiles(bare_transfers_s_);
    summary["machine_outage"] = compute_percentiles(machine_outages_s_);
    std::ranges::sort(context.waits, std::greater(), &Wait::wait_s);
  }

 private:
  /// Keeps the times of the attempt that first saved the segment.
  void observe_segment(const Event& event) {
    StageEndTimes& times = segments_[event.get_segment()];
    if (times[save]) {
      return;
    }
    if (event.name == "segment_begun") {
      times[plan] = event.time;
    } else if (event.name == "segment_encoded") {
      times[first_block] = event.fields.value("first_read_time", 0.0);
      times[last_block] = event.fields.value("last_read_time", 0.0);
      times[encode] = event.time;
    } else if (event.name == "segment_verified") {
      times[verification] = event.time;
      // Release 0.2.0 logs no earlier stage of a job that remuxes.
      std::replace(times.begin() + plan, times.begin() + verification, std::optional<double>(),
                   std::optional(event.time));
    } else if (event.name == "segment_saved") {
      times[save] = event.time;
    }
  }

  void observe_wait(const Event& event, CheckContext& context, std::optional<double> last_byte_time = {}) {
    const SegmentKey key = event.get_segment();
    const FilmDescription& film = context.films.at(key.track.film);
    const auto start_time = event.get<double>("start_time");
    Wait wait{.viewer_id = event.get("viewer_id"),
              .kind = event.get("kind"),
              .film = film.film,
              .film_name = film.name,
              .rendition = key.track.rendition,
              .index = key.index,
              .start_time = start_time,
              .wait_s = event.get<double>("end_time") - start_time,
              .has_tolerance = event.fields.value("has_tolerance", false),
              .is_served = event.get<bool>("is_served"),
              .is_presaved = presaved_.contains(key),
              .has_corrupt_peers = film.has_corrupt_peers};
    if (start_time < context.run.warmup_s || (!wait.is_served && wait.wait_s < promised_wait_s)) {
      return;
    }
    if (last_byte_time) {
      wait.last_byte_s = *last_byte_time - start_time;
    }
    const std::vector<double>& refusal_times = refusal_times_[wait.viewer_id];
    if (const auto refusal_time = std::ranges::lower_bound(refusal_times, start_time);
        refusal_time != refusal_times.end()) {
      wait.refusal_s = *refusal_time - start_time;
    }
    wait.is_cold = !wait.is_presaved && segments_[key][save].value_or(infinite_time) > start_time;
    if (wait.is_cold) {
      wait.floor_s = event.fields.value("floor_s", std::optional<double>());
      wait.best_floor_s = event.fields.value("best_floor_s", std::optional<double>());
      split_wait(wait, segments_[key], find_download_end_time(event));
    }
    context.waits.push_back(std::move(wait));
  }

  /// A stage that ended before the wait began takes no time, and the first that has not ended takes the rest.
  void split_wait(Wait& wait, StageEndTimes times, std::optional<double> download_end_time) {
    const double end_time = wait.start_time + wait.wait_s;
    times[statement] = planning_times_[latest_generations_[wait.viewer_id]];
    if (!times[statement] && times[plan]) {
      // The owner logs no statement that only repeats another viewer's demand.
      times[statement] = wait.start_time;
    }
    double stage_start = wait.start_time;
    for (std::size_t stage = 0; stage < times.size(); ++stage) {
      const double stage_end = std::clamp(times[stage].value_or(end_time), stage_start, end_time);
      wait.stages_s[wait_stage_names[stage]] = stage_end - std::exchange(stage_start, stage_end);
    }
    // A job may get its worker only once its bytes are there, and that download is no planning.
    if (download_end_time && times[plan].value_or(infinite_time) >= *download_end_time - download_sampling_error_s) {
      const double plan_start_time = wait.start_time + wait.stages_s["statement"];
      const double download_s = std::clamp(*download_end_time - plan_start_time, 0.0, wait.stages_s["plan"]);
      wait.stages_s["plan"] -= download_s;
      wait.stages_s["last_block"] += download_s;
    }
  }

  SegmentKeySet presaved_;
  /// By viewer. Their segments' stages are known only once the responses have ended.
  std::map<std::string, Json> streamed_waits_;
  std::unordered_map<std::string, ViewingGeneration> latest_generations_;
  /// When an owner first had a statement of each generation.
  std::map<ViewingGeneration, double> planning_times_;
  std::map<std::string, std::vector<double>> refusal_times_;
  std::unordered_map<SegmentKey, StageEndTimes, KeyHash> segments_;
  std::vector<double> bare_transfers_s_;
  std::vector<double> machine_outages_s_;
};

}  // namespace

std::unique_ptr<Observer> make_wait_figures() { return std::make_unique<WaitFigures>(); }

}  // namespace playhead::sim
