#pragma once

#include <map>

#include "core/segment_key.hpp"
#include "sim/check/reference_film.hpp"

namespace playhead::sim {

/// One line of a history.
struct Event {
  explicit Event(const Json& event_fields) : fields(event_fields), name(fields.at("event")), time(fields.at("time")) {}

  template <typename T = std::string>
  T get(const char* member) const {
    return fields.at(member).get<T>();
  }
  int get_host() const { return get<int>("host_index"); }
  /// A run has one profile, so keys leave it empty.
  TrackKey get_track() const { return {get<FilmId>("film"), {}, get<RenditionId>("rendition")}; }
  SegmentKey get_segment() const { return {get_track(), get<SegmentIndex>("index")}; }
  bool is_request(std::string_view kind) const { return name == "request" && get("kind") == kind; }
  bool is_success() const { return get<int>("status") / 100 == 2; }

  const Json& fields;
  std::string name;
  double time;
};

/// What the observers of one history share.
struct RunFacts {
  void report_violation(const std::string& counter, const std::string& reason, const Json& evidence) {
    constexpr std::int64_t max_example_count = 10;
    if (violation_counts.at(counter)++ < max_example_count) {
      violation_examples.push_back({{"violation", counter}, {"reason", reason}, {"evidence", evidence}});
    }
  }

  Workload workload;
  std::map<FilmId, std::size_t> film_indexes;
  /// In the order of the workload's films.
  std::vector<std::unique_ptr<ReferenceFilm>> films;
  std::map<std::string, std::int64_t> violation_counts{{"wrong_bytes", 0},  {"lost_segment", 0},
                                                       {"stale_served", 0}, {"placement_changed", 0},
                                                       {"over_budget", 0},  {"hold_exceeded", 0}};
  Json violation_examples = Json::array();
};

/// Reads a history once, in the order of time.
class Observer {
 public:
  virtual ~Observer() = default;

  virtual void observe(const Event& event, RunFacts& run) = 0;
  /// Reports what only the whole history shows, and adds this observer's figures to `summary`.
  virtual void finish(RunFacts& /*run*/, Json& /*summary*/) {}
};

std::unique_ptr<Observer> make_bytes_check();
std::unique_ptr<Observer> make_durability_check();
std::unique_ptr<Observer> make_generation_check();
std::unique_ptr<Observer> make_placement_check();
std::unique_ptr<Observer> make_hold_check();
std::unique_ptr<Observer> make_resource_figures();
std::unique_ptr<Observer> make_wait_figures();
std::unique_ptr<Observer> make_stall_figures();

}  // namespace playhead::sim
