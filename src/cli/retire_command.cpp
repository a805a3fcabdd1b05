#include <thread>

#include "cli/api_command.hpp"
#include "cli/commands.hpp"
#include "cli/terminal.hpp"
#include "core/error.hpp"
#include "net/url.hpp"

namespace playhead {
namespace {

constexpr Duration retirement_poll_interval = 1s;

std::string format_progress(const Json& progress) {
  const auto get_count = [&](const char* name) { return progress.value(name, std::int64_t{0}); };
  std::string line = fmt::format("left: {} viewers, {} owned films, {} runs; to copy: {} films, {} segments",
                                 get_count("viewer_count"), get_count("owned_film_count"), get_count("run_count"),
                                 get_count("uncopied_film_count"), get_count("uncopied_segment_count"));
  for (const auto& [name, label] : {std::pair{"uncopied_trash_count", "films in the trash"},
                                    {"uncopied_torrent_count", "torrents"},
                                    {"uncopied_poster_count", "posters"},
                                    {"uncopied_member_shard_count", "shards of members' state"},
                                    {"unpublished_entry_count", "entries that etcd lacks"}}) {
    if (get_count(name) > 0) {
      line += fmt::format(", {} {}", get_count(name), label);
    }
  }
  return line;
}

void retire_host(const ApiCommand& command) {
  const std::string host = command.get_argument("HOST");
  const bool is_json = command.has_argument("--json");
  const auto start_time = std::chrono::steady_clock::now();
  for (std::string last_line;; std::this_thread::sleep_for(retirement_poll_interval)) {
    const Json progress = command.call_api({"POST", fmt::format("/v1/hosts/{}/retire", encode_url_component(host))});
    if (const std::string line = is_json ? dump_json(progress) : format_progress(progress);
        std::exchange(last_line, line) != line) {
      fmt::print(is_json ? stdout : stderr, "{}\n", line);
      std::ignore = std::fflush(stdout);
    }
    if (progress.at("is_complete").get<bool>()) {
      break;
    }
    if (command.has_argument("--timeout-s") &&
        to_seconds(std::chrono::steady_clock::now() - start_time) >= command.get_argument<double>("--timeout-s")) {
      throw Error(ErrorCode::timeout, fmt::format("host {} is still needed; its retirement continues", host));
    }
  }
  if (!is_json) {
    fmt::print("host {} can be switched off\n", remove_control_characters(host));
  }
}

}  // namespace

void add_retire_command(CLI::App& app) {
  CLI::App& command = add_json_flag(ApiCommand::add_to(
      app, "retire", "Move a host's viewers and copies away, and wait until it can be switched off", retire_host));
  command.add_option("HOST")->description("The host, as `playhead status` names it")->required();
  command.add_option("--timeout-s")
      ->description("Stop waiting after this time, with exit code 3")
      ->type_name("SECONDS")
      ->check(make_non_negative_validator());
}

}  // namespace playhead
