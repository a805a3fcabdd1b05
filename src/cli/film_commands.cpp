#include <thread>

#include <fmt/chrono.h>
#include <unistd.h>

#include "cli/api_command.hpp"
#include "cli/commands.hpp"
#include "cli/terminal.hpp"
#include "core/file.hpp"
#include "net/url.hpp"

namespace playhead {
namespace {

constexpr Duration poll_interval = 500ms;
constexpr Duration indexing_poll_interval = 100ms;

std::string get_film_path(const std::string& film) { return "/v1/films/" + encode_url_component(film); }

/// Prints why peers are missing, and throws the cause if indexing fails.
void wait_until_indexed(const ApiCommand& command, const std::string& film) {
  for (std::string printed_detail;; std::this_thread::sleep_for(indexing_poll_interval)) {
    const Json description = command.call_api({.target = get_film_path(film)});
    if (description.at("state") == "failed") {
      throw Error::from_json(description.at("failure"));
    }
    if (description.at("state") == "ready") {
      return;
    }
    const std::string detail = description.value("/indexing/detail"_json_pointer, "");
    if (description.value("/indexing/reason"_json_pointer, "") != "connecting" && !detail.empty() &&
        std::exchange(printed_detail, detail) != detail) {
      fmt::print(stderr, "waiting for peers: {}\n", remove_control_characters(detail));
    }
  }
}

void print_videos(const Json& videos, std::FILE* output) {
  Table table{{"INDEX", "BYTES", "FILM", "PATH"}};
  for (const Json& video : videos) {
    table.push_back({video.at("file_index").dump(), video.at("size").dump(),
                     video.at("film_id").get<std::optional<std::string>>().value_or("-"), video.at("path")});
  }
  print_table(table, output);
}

void add_film(const ApiCommand& command) {
  const std::string torrent = command.get_argument("TORRENT");
  HttpRequest request{"POST", "/v1/films"};
  if (command.has_argument("--file-index")) {
    request.target += fmt::format("?file_index={}", command.get_argument<int>("--file-index"));
  }
  if (torrent.starts_with("magnet:")) {
    request.body = dump_json({{"magnet", torrent}});
  } else {
    request.headers["Content-Type"] = "application/x-bittorrent";
    request.body = read_file(torrent);
  }
  const Json reply = command.call_api(request);
  const std::string film = reply.at("film_id");
  write_all(STDOUT_FILENO, (command.has_argument("--json") ? dump_json(reply) : film) + "\n");
  if (!command.has_argument("--json") && reply.at("videos").size() > 1) {
    print_videos(reply.at("videos"), stderr);
  }
  if (command.has_argument("--wait")) {
    wait_until_indexed(command, film);
    // The episodes of a magnet link are known only now.
    const Json videos = command.call_api({.target = get_film_path(film) + "/videos"}).at("videos");
    for (const Json& video : command.has_argument("--file-index") ? Json::array() : videos) {
      if (!video.at("film_id").is_null()) {
        wait_until_indexed(command, video.at("film_id"));
      }
    }
  }
}

void list_videos(const ApiCommand& command) {
  const Json videos =
      command.call_api({.target = get_film_path(command.get_argument("FILM")) + "/videos"}).at("videos");
  command.has_argument("--json") ? fmt::print("{}\n", dump_json(videos)) : print_videos(videos, stdout);
}

void rename_film(const ApiCommand& command) {
  const std::string body = dump_json({{"title", command.get_argument("TITLE")}});
  command.call_api({"PATCH", get_film_path(command.get_argument("FILM")), {}, body});
}

void list_films(const ApiCommand& command) {
  const Json films = command.fetch_list("films", command.get_argument("--search"));
  Table table{{"ID", "STATE", "DURATION", "TITLE"}};
  for (const Json& film : films) {
    const auto duration = film.value("duration_s", std::optional<Duration>());
    table.push_back({film.at("film_id"),
                     film.contains("indexing") ? fmt::format("indexing ({})", film.at("indexing").value("reason", ""))
                                               : film.value("state", ""),
                     duration ? fmt::format("{:%T}", std::chrono::round<std::chrono::seconds>(*duration)) : "-",
                     film.at("title")});
  }
  command.has_argument("--json") ? fmt::print("{}\n", dump_json(films)) : print_table(table);
}

void remove_films(const ApiCommand& command) {
  for (const std::string& film : command.get_argument<std::vector<std::string>>("FILM")) {
    command.call_api({"DELETE", get_film_path(film)});
  }
}

void prepare_film(const ApiCommand& command) {
  const std::string film = command.get_argument("FILM");
  const std::string path = get_film_path(film) + "/prepare";
  if (command.has_argument("--cancel")) {
    command.call_api({"DELETE", path});
    return;
  }
  wait_until_indexed(command, film);
  if (!command.call_api({.target = get_film_path(film)}).value("/preparation/failure"_json_pointer, Json()).is_null()) {
    command.call_api({"DELETE", path});
  }
  const std::string body = dump_json({{"renditions", command.get_argument<std::vector<std::string>>("--rendition")}});
  for (Json previous;; std::this_thread::sleep_for(poll_interval)) {
    Json progress;
    try {
      progress = command.call_api({"POST", path, {}, body});
    } catch (const Error& error) {
      // Preparing takes hours, during which hosts restart.
      if (!is_retryable(error.get_code()) || error.get_code() == ErrorCode::disk_full) {
        throw;
      }
      if (std::exchange(previous, error.what()) != error.what()) {
        fmt::print(stderr, "retrying: {}\n", remove_control_characters(error.what()));
      }
      continue;
    }
    const bool is_finished = progress.at("saved_count") == progress.at("total_count");
    if (std::exchange(previous, progress) != progress) {
      fmt::print(stderr, "{} segments{}", format_progress_bar(progress.at("saved_count"), progress.at("total_count")),
                 is_finished || ::isatty(STDERR_FILENO) == 0 ? '\n' : '\r');
    }
    if (is_finished || command.has_argument("--detach")) {
      fmt::print("{}", command.has_argument("--json") ? dump_json(progress) + "\n" : "");
      return;
    }
  }
}

void move_films_to_profile(const ApiCommand& command) {
  auto films = command.get_argument<std::vector<std::string>>("FILM");
  if (command.has_argument("--all")) {
    for (const Json& film : command.fetch_list("films")) {
      films.push_back(film.at("film_id"));
    }
  } else if (films.empty()) {
    throw CLI::RequiredError("FILM or --all");
  }
  for (const std::string& film : films) {
    command.call_api({"PUT", get_film_path(film) + "/profile", {}, "{}"});
  }
}

CLI::Option* add_film_list(CLI::App& command) {
  return command.add_option("FILM")->description("Film ids")->expected(1, -1)->allow_extra_args();
}

}  // namespace

void add_film_commands(CLI::App& app) {
  CLI::App& add = add_json_flag(
      ApiCommand::add_to(app, "add", "Add a film or all episodes of a season, and print the main id", add_film));
  add.add_option("TORRENT")->description("A .torrent file or a magnet link")->required();
  add.add_option("--file-index")
      ->description("The file of a multi-file torrent, counted from 0; by default the main video, or every episode")
      ->check(CLI::NonNegativeNumber);
  add.add_flag("--wait")->description("Return once the films are ready, or fail with the cause");

  CLI::App& list = add_json_flag(ApiCommand::add_to(app, "list", "List the films", list_films));
  list.add_option("--search")->description("Only films whose title contains this text")->type_name("TEXT");

  CLI::App& videos =
      add_json_flag(ApiCommand::add_to(app, "videos", "List the videos in a film's torrent", list_videos));
  videos.add_option("FILM")->description("The film id")->required();

  CLI::App& rename = ApiCommand::add_to(app, "rename", "Change a film's title", rename_film);
  rename.add_option("FILM")->description("The film id")->required();
  rename.add_option("TITLE")->description("The new title")->required();

  add_film_list(ApiCommand::add_to(app, "remove", "Remove films and their saved segments", remove_films))->required();

  CLI::App& prepare =
      add_json_flag(ApiCommand::add_to(app, "prepare", "Fetch and encode a film with spare capacity", prepare_film));
  prepare.add_option("FILM")->description("The film id")->required();
  prepare.add_flag("--detach")->description("Return at once; the fleet goes on, as it does after Ctrl-C");
  prepare.add_flag("--cancel")->description("Stop preparing the film; what is saved stays");
  prepare.add_option("--rendition")->description("A video rendition; all by default")->type_name("NAME")->take_all();

  CLI::App& move =
      ApiCommand::add_to(app, "move-profile", "Move films to the encoder profile of --server", move_films_to_profile);
  move.add_flag("--all")->description("Move every film")->excludes(add_film_list(move));
}

}  // namespace playhead
