#pragma once

#include <gmock/gmock.h>

#include "sim/check/checker.hpp"
#include "sim/check/reference_film.hpp"
#include "sim/history/descriptions.hpp"
#include "sim/history/history.hpp"
#include "support/temporary_directory.hpp"

namespace playhead::sim {

/// Builds a history event by event. Unless a test says otherwise, events concern one viewer, film, rendition and host.
class HistoryFixture : public testing::Test {
 protected:
  using Violations = std::map<std::string, int>;

  void add_event(double time, std::string_view name, const Json& fields = Json::object()) {
    Json event = {
        {"film", "film"}, {"rendition", "360p"}, {"viewer", "key"}, {"viewer_id", "viewer"}, {"host_index", 0}};
    event.update(fields);
    recorder_.record_event(name, std::move(event), time);
  }

  void add_event(double time, std::string_view name, Json defaults, const Json& overrides) {
    defaults.update(overrides);
    add_event(time, name, defaults);
  }

  void add_statement(double time, const Json& overrides = Json::object()) {
    add_event(time, "statement",
              {{"generation", 1},
               {"sequence", 0},
               {"position_s", 0},
               {"state", "playing"},
               {"rate", 1},
               {"needed_from_s", nullptr}},
              overrides);
  }

  void add_request(double sent_time, double time, const Json& overrides = Json::object()) {
    add_event(time, "request",
              {{"kind", "segment"}, {"sent_time", sent_time}, {"status", 200}, {"generation", 1}, {"index", 0}},
              overrides);
  }

  /// Adds `presaved` or `store_contents` with the segments below `end_index`.
  void add_segments(double time, std::string_view name, int end_index, int host_index = 0) {
    add_event(time, name,
              {{"host_index", host_index}, {"segments", Json::array({{{"begin", 0}, {"end", end_index}}})}});
  }

  void presave_segments(int end_index) {
    add_segments(-1, "presaved", end_index);
    add_segments(end_time, "store_contents", end_index);
  }

  void add_placement(double time, const Json& overrides = Json::object()) {
    add_event(time, "placement_changed",
              {{"action", "created"}, {"cause", "open"}, {"run_id", "a"}, {"first_index", 0}, {"end_index", 100}},
              overrides);
  }

  void add_worker_event(double time, std::string_view name, int index, const Json& overrides = Json::object()) {
    add_event(time, name, {{"index", index}, {"pid", 100}, {"slot", 0}, {"run_id", "a"}, {"cpu_s", 0.5}}, overrides);
  }

  void encode_segment(double time, int index, const Json& overrides = Json::object()) {
    add_worker_event(time, "segment_begun", index, overrides);
    add_worker_event(time + 0.5, "segment_encoded", index, overrides);
  }

  void save_segment(double time, int index) {
    add_event(time, "segment_saved", {{"index", index}, {"origin", "encoded"}});
  }

  void add_fault(double time, double duration_s, std::string_view type, const Json& overrides = Json::object()) {
    const Json fields = {{"type", type}, {"fault_index", fault_count_++}, {"for_s", duration_s}};
    add_event(time, "fault", fields, overrides);
    add_event(time + duration_s, "fault_ended", fields, overrides);
  }

  void add_wait(double start_time, double wait_s, const Json& overrides = Json::object()) {
    add_event(start_time + wait_s, "wait",
              {{"kind", "seek"},
               {"index", 0},
               {"start_time", start_time},
               {"end_time", start_time + wait_s},
               {"is_served", true}},
              overrides);
  }

  std::filesystem::path write_history() {
    Recorder frame(get_path("frame.log"));
    frame.record_event("run", run, -3);
    frame.record_event("film", film, -2);
    for (int index = 0; index < run.host_count; ++index) {
      frame.record_event("host", {{"host_index", index}, {"host", fmt::format("host-{}", index)}}, -2);
    }
    frame.record_event("run_ended", {{"part_index", 0}}, end_time);
    frame.flush();
    recorder_.flush();
    merge_logs({{get_path("frame.log")}, {get_path("events.log")}}, 0, get_path(history_file_name));
    return get_path(history_file_name);
  }

  std::filesystem::path get_path(std::string_view name) const { return directory_.get_path() / name; }
  Json compute_summary() { return check_history(write_history()).summary; }

  /// Returns the counters that are not 0.
  Violations count_violations() {
    auto violations = compute_summary().at("violations").get<Violations>();
    std::erase_if(violations, [](const auto& entry) { return entry.second == 0; });
    return violations;
  }

  static constexpr double end_time = 201;
  RunDescription run{.name = "test", .duration_s = 200, .host_count = 3, .encoder_budget = 1};
  FilmDescription film{FilmId("film"), "film", {.seed = 1, .duration_s = 20, .size_bytes = 200'000}};

 private:
  int fault_count_ = 0;
  TemporaryDirectory directory_;
  Recorder recorder_{get_path("events.log")};
};

}  // namespace playhead::sim
