#include "sim/report/output_directory.hpp"

#include "core/error.hpp"
#include "core/file.hpp"
#include "sim/history/history.hpp"
#include "sim/report/html_report.hpp"
#include "sim/report/text_report.hpp"

namespace playhead::sim {
namespace {

constexpr std::string_view digest_file_name = "digest.jsonl";
constexpr std::string_view summary_file_name = "summary.json";
constexpr std::string_view waits_file_name = "waits.json";

bool has_violation(const Json& summary) { return !summary.at("violation_examples").empty(); }

}  // namespace

bool check_output_directory(const std::filesystem::path& directory) {
  const CheckResult result = check_history(directory / history_file_name);
  write_file(directory / waits_file_name, dump_json(result.waits) + "\n");
  write_file(directory / summary_file_name, result.summary.dump(2) + "\n");
  write_file(directory / "report.html", render_html_report(directory / history_file_name, result));
  fmt::print("{}{}", format_slowest_waits(result.waits), format_summary(result.summary));
  return !has_violation(result.summary);
}

bool check_part_directory(const std::filesystem::path& directory) {
  const Json summary = check_part(directory / history_file_name, directory / digest_file_name);
  fmt::print("{}\n", dump_json(summary));
  return !has_violation(summary);
}

bool merge_parts(const std::vector<std::filesystem::path>& part_directories,
                 const std::filesystem::path& output_directory) {
  std::vector<std::filesystem::path> digests(part_directories.size());
  std::ranges::transform(part_directories, digests.begin(), [](const auto& part) { return part / digest_file_name; });
  std::filesystem::create_directories(output_directory);
  merge_recordings(digests, output_directory / history_file_name);
  return check_output_directory(output_directory);
}

bool pool_runs(const std::vector<std::filesystem::path>& directories, Interval<double> period_s, bool prints_json) {
  std::vector<Wait> waits;
  Json pooled;
  bool is_clean = true;
  for (const std::filesystem::path& directory : directories) {
    const Json summary = Json::parse(read_file(directory / summary_file_name));
    if (*pooled.emplace("scale", summary.at("scale")).first != summary.at("scale")) {
      throw Error(ErrorCode::bad_request,
                  fmt::format("the scale of {} differs from that of {}", directory.string(), directories[0].string()));
    }
    is_clean = is_clean && !has_violation(summary);
    pooled["runs"].push_back({{"run", describe_run(summary)},
                              {"cold_p99_s", summary.at("waits").at("cold").at("p99_s")},
                              {"stall_ratio", summary.at("stall_ratio")},
                              {"fallback_ratio", summary.at("fallback_ratio")},
                              {"proxy_mean_cores", summary.at("proxy").at("mean_cores")},
                              {"unsaved_stall_ratio", summary.at("unsaved_stall_ratio")},
                              {"wasted_ratio", summary.at("swarm").at("wasted_ratio")},
                              {"has_violation", has_violation(summary)}});
    std::ranges::copy_if(Json::parse(read_file(directory / waits_file_name)).get<std::vector<Wait>>(),
                         std::back_inserter(waits),
                         [&](const Wait& wait) { return period_s.contains(wait.start_time); });
  }
  pooled.update(summarize_waits(waits));
  fmt::print("{}", prints_json ? pooled.dump(2) + "\n" : format_summary(pooled));
  return is_clean;
}

}  // namespace playhead::sim
