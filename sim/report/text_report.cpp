#include "sim/report/text_report.hpp"

#include <ranges>

namespace playhead::sim {
namespace {

std::string get_scale_label(const Json& summary) { return summary.at("scale").is_null() ? "" : ", scaled"; }

std::string format_figure(const Json& figure) {
  if (!figure.is_object()) {
    return figure.is_number_float() ? fmt::format("{:.5g}", figure.get<double>()) : dump_json(figure);
  }
  std::vector<std::string> members;
  for (const auto& [name, value] : figure.items()) {
    members.push_back(name + " " + format_figure(value));
  }
  return fmt::format("({})", fmt::join(members, ", "));
}

std::string format_percentile_table(const std::string& title, const Json& rows) {
  std::string text =
      fmt::format("{:<24}{:>7}{:>8}{:>8}{:>8}{:>8}\n", title, "count", "p50_s", "p95_s", "p99_s", "max_s");
  for (const auto& [name, row] : rows.items()) {
    text +=
        fmt::format("  {:<22}{:>7}{:8.3f}{:8.3f}{:8.3f}{:8.3f}\n", name, row.value("count", 0), row.value("p50_s", 0.0),
                    row.value("p95_s", 0.0), row.value("p99_s", 0.0), row.value("max_s", 0.0));
  }
  return text;
}

}  // namespace

std::string describe_run(const Json& summary) {
  return fmt::format("{}, seed {}{}", summary.at("name").get<std::string>(), summary.at("seed").dump(),
                     get_scale_label(summary));
}

std::string describe_wait(const Wait& wait) {
  return fmt::format("{} {} at {:.1f} s, {}/{}/{}", wait.viewer_id, wait.kind, wait.start_time, wait.film_name,
                     wait.rendition, wait.index);
}

std::string format_slowest_waits(const std::vector<Wait>& waits) {
  std::string text;
  for (const Wait& wait : waits | std::views::take(8)) {
    text += fmt::format("{:5.2f} s {}{}:", wait.wait_s, describe_wait(wait), wait.is_served ? "" : ", unserved");
    text += wait.floor_s ? fmt::format(" floor {:.2f};", *wait.floor_s) : "";
    for (const char* stage : wait_stage_names) {
      text += wait.is_cold ? fmt::format(" {} {:.2f}", stage, wait.stages_s.at(stage)) : "";
    }
    text += wait.is_cold ? "" : " warm";
    text += wait.causes_s.empty() ? "\n" : fmt::format("; causes {}\n", format_figure(wait.causes_s));
  }
  return text;
}

std::string format_summary(Json summary) {
  std::string text;
  for (const char* table : {"waits", "wait_stages"}) {
    text += format_percentile_table(table + get_scale_label(summary), summary.at(table));
    summary.erase(table);
  }
  Json scalars;
  for (const auto& [name, value] : summary.items()) {
    if (value.is_primitive()) {
      scalars[name] = value;
      continue;
    }
    for (const Json& figure : value.is_array() ? value : Json::array({value})) {
      text += fmt::format("{}: {}\n", name, format_figure(figure));
    }
  }
  return text + fmt::format("run: {}\n", format_figure(scalars));
}

}  // namespace playhead::sim
