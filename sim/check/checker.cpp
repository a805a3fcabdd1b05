#include "sim/check/checker.hpp"

#include <deque>
#include <set>
#include <span>

#include "core/error.hpp"
#include "sim/check/observer.hpp"
#include "sim/history/history.hpp"
#include "sim/threads/parallel.hpp"

namespace playhead::sim {
namespace {

using ObserverFactory = std::unique_ptr<Observer> (*)();

constexpr std::array part_observers{make_bytes_check, make_generation_check, make_hold_check, make_transfer_figures,
                                    make_site_crossing_figures};

/// Each list shares a context, and has a thread. They finish in this order.
const std::array<std::vector<ObserverFactory>, 5> fleet_observers{{
    {make_durability_check, make_placement_check},
    {make_dithering_check, make_budget_check, make_resource_figures, make_refusal_figures, make_stall_figures,
     make_swarm_figures, make_slow_host_figures},
    {make_encoder_figures},
    {make_wait_figures},
    {make_progress_check},
}};

/// Passes the events of one history to observers, and collects their results.
class Checker {
 public:
  explicit Checker(std::span<const ObserverFactory> factories) {
    for (const ObserverFactory make_observer : factories) {
      observers_.push_back(make_observer());
    }
  }

  void observe(const Event& event) {
    if (event.name == "run") {
      load_run(event);
    } else if (event.name == "run_ended") {
      ended_parts_.insert(event.get<int>("part_index"));
    } else if (event.name == "film") {
      event.fields.get_to(context_.films[event.get_film()]);
    } else if (event.name == "presaved") {
      context_.once_saved.insert_listed(event);
    } else if (event.name == "segment_saved") {
      context_.once_saved.insert(event.get_segment());
    } else if (event.name == "part_checked") {
      part_summaries_.push_back(event.fields);
    }
    context_.faults.observe(event);
    for (const auto& observer : observers_) {
      observer->observe(event, context_);
    }
  }

  void require_all_parts() const {
    for (int part_index = 0; part_index < context_.run.part_count; ++part_index) {
      if (const std::size_t count = ended_parts_.count(part_index); count != 1) {
        throw Error(ErrorCode::bad_request,
                    fmt::format(R"(expected 1 "run_ended" event of part {}, found {})", part_index, count));
      }
    }
  }

  /// Returns the result of this checker together with those of `others`, which have observed the same events.
  CheckResult finish(std::deque<Checker> others) {
    Json summary = context_.run;
    for (const Json& part_summary : part_summaries_) {
      add_violations(part_summary.at("violations"), part_summary.at("violation_examples"));
    }
    finish_observers(summary);
    for (Checker& other : others) {
      std::ranges::move(std::exchange(context_.waits, {}), std::back_inserter(other.context_.waits));
      other.finish_observers(summary);
      context_.waits = std::move(other.context_.waits);
      add_violations(other.context_.violation_counts, other.context_.violation_examples);
    }
    summary.update({{"violations", context_.violation_counts}, {"violation_examples", context_.violation_examples}});
    return {std::move(summary), std::move(context_.waits)};
  }

 private:
  void load_run(const Event& event) {
    if (const int version = event.fields.value("version", 0); version != RunDescription::current_version) {
      throw Error(ErrorCode::bad_request,
                  fmt::format("expected a history of version {}, found {}", RunDescription::current_version, version));
    }
    event.fields.get_to(context_.run);
  }

  void finish_observers(Json& summary) {
    for (const auto& observer : observers_) {
      observer->finish(context_, summary);
    }
  }

  void add_violations(const Json& counts, const Json& examples) {
    for (auto& [counter, count] : context_.violation_counts) {
      count += counts.at(counter).get<std::int64_t>();
    }
    std::ranges::copy(examples, std::back_inserter(context_.violation_examples));
  }

  std::vector<std::unique_ptr<Observer>> observers_;
  CheckContext context_;
  std::multiset<int> ended_parts_;
  std::vector<Json> part_summaries_;
};

/// False for the frequent events that only `part_observers` read, or none does, and those that a digest has as ranges.
bool belongs_in_digest(const Event& event) {
  if (event.name == "request") {
    return !event.is_success() || event.is_request("close");
  }
  return event.name != "action" && event.name != "start_chosen" && event.name != "segment_sent" &&
         event.name != "statement_accepted" && event.name != "segment_remuxed";
}

}  // namespace

CheckResult check_history(const std::filesystem::path& history_path) {
  Checker part_checker(part_observers);
  std::deque<Checker> checkers(fleet_observers.begin(), fleet_observers.end());
  read_event_batches(history_path, [&](std::span<Json> events) {
    run_in_parallel(checkers.size() + 1, [&](std::size_t index) {
      Checker& checker = index < checkers.size() ? checkers[index] : part_checker;
      for (const Json& fields : events) {
        checker.observe(Event(fields));
      }
    });
  });
  part_checker.require_all_parts();
  return part_checker.finish(std::move(checkers));
}

Json check_part(const std::filesystem::path& history_path, const std::filesystem::path& digest_path) {
  Checker checker(part_observers);
  Recorder digest(digest_path);
  double last_time = 0;
  SegmentKeySet served;
  SegmentKeySet remuxed;
  read_events(history_path, [&](Json& fields) {
    const Event event(fields);
    checker.observe(event);
    last_time = event.time;
    if (event.name == "request") {
      fields["is_checked"] = true;
    }
    if (belongs_in_digest(event)) {
      digest.record_event(event.name, fields, event.time);
    } else if (event.is_request("segment")) {
      served.insert(event.get_segment());
    } else if (event.name == "segment_remuxed") {
      remuxed.insert(event.get_segment());
    }
  });
  for (const Json& fields : served.describe_tracks()) {
    digest.record_event("segments_served", fields, last_time);
  }
  for (const Json& fields : remuxed.describe_tracks()) {
    digest.record_event("segments_remuxed", fields, last_time);
  }
  Json summary = checker.finish({}).summary;
  digest.record_event("part_checked", summary, last_time);
  digest.flush();
  return summary;
}

}  // namespace playhead::sim
