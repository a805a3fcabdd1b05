#include "sim/check/checker.hpp"

#include "core/error.hpp"
#include "sim/check/observer.hpp"
#include "sim/history/history.hpp"
#include "sim/history/parallel.hpp"
#include "sim/history/scale.hpp"

namespace playhead::sim {
namespace {

void load_run(const Event& event, RunFacts& run) {
  const auto scale = event.get<std::optional<Scale>>("scale").value_or(Scale());
  run.workload = scale.apply(parse_workload(event.fields.at("workload")));
  run.films.resize(run.workload.films.size());
  run_in_parallel(run.films.size(), [&](std::size_t index) {
    run.films[index] = std::make_unique<ReferenceFilm>(run.workload.films[index].content, scale.byte_divisor);
  });
  for (std::size_t index = 0; const FilmId& film : event.get<std::vector<FilmId>>("film_ids")) {
    run.film_indexes[film] = index++;
  }
}

void print_slowest_waits(Json::array_t waits) {
  std::ranges::sort(waits, std::greater(), [](const Json& wait) { return wait.value("wait_s", 0.0); });
  waits.resize(std::min<std::size_t>(waits.size(), 6));
  for (const Json& wait : waits) {
    const Event event(wait);
    fmt::print("{:5.2f} s (floor {:.2f}) at {:.1f} s, {} {} {:.8}/{}/{}:", event.get<double>("wait_s"),
               wait.value("floor_s", 0.0), event.get<double>("start_time"), event.get("viewer_id"), event.get("kind"),
               event.get("film"), event.get("rendition"), event.get<int>("index"));
    for (const Json& stage : wait.value("stages_s", Json::array())) {
      fmt::print(" {} {:.2f}", stage.at(0).get<std::string>(), stage.at(1).get<double>());
    }
    fmt::print("\n");
  }
}

void print_summary(Json summary) {
  fmt::print("{:<18}{:>7}{:>8}{:>8}{:>8}{:>8}\n", summary.at("scale").is_null() ? "waits (s)" : "waits (s), scaled",
             "count", "p50", "p95", "p99", "max");
  for (const auto& [name, waits] : summary.at("waits").items()) {
    fmt::print("{:<18}{:>7}{:8.3f}{:8.3f}{:8.3f}{:8.3f}\n", name, waits.value("count", 0), waits.value("p50_s", 0.0),
               waits.value("p95_s", 0.0), waits.value("p99_s", 0.0), waits.value("max_s", 0.0));
  }
  summary.erase("waits");
  for (const auto& [name, value] : summary.items()) {
    fmt::print("{}: {}\n", name, dump_json(value));
  }
}

}  // namespace

Json check_history(const std::filesystem::path& history_path) {
  const std::array observers{make_bytes_check(),     make_durability_check(), make_generation_check(),
                             make_placement_check(), make_hold_check(),       make_resource_figures(),
                             make_wait_figures(),    make_stall_figures()};
  RunFacts run;
  Json summary;
  read_events(history_path, [&](const Json& fields) {
    const Event event(fields);
    if (event.name == "run") {
      load_run(event, run);
      summary = {{"name", run.workload.name}, {"seed", run.workload.seed}, {"scale", fields.at("scale")}};
    }
    for (const auto& observer : observers) {
      observer->observe(event, run);
    }
  });
  if (summary.is_null()) {
    throw Error(ErrorCode::bad_request, fmt::format("{} has no \"run\" event", history_path.string()));
  }
  for (const auto& observer : observers) {
    observer->finish(run, summary);
  }
  summary.update({{"violations", run.violation_counts}, {"violation_examples", run.violation_examples}});
  return summary;
}

bool check_output_directory(const std::filesystem::path& directory) {
  Json summary = check_history(directory / "history.jsonl");
  const Json waits = std::move(summary.at("wait_list"));
  summary.erase("wait_list");
  write_file(directory / "waits.json", dump_json(waits) + "\n");
  write_file(directory / "summary.json", summary.dump(2) + "\n");
  print_slowest_waits(waits.get<Json::array_t>());
  print_summary(summary);
  return summary.at("violation_examples").empty();
}

}  // namespace playhead::sim
