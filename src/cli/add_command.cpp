#include "cli/add_command.hpp"

#include <fstream>
#include <thread>

#include <boost/algorithm/string/predicate.hpp>
#include <unistd.h>

#include "cli/commands.hpp"
#include "cli/terminal.hpp"
#include "cli/transfer/file_importer.hpp"
#include "cli/transfer/fleet_client.hpp"
#include "cli/transfer/torrent_download.hpp"
#include "core/file.hpp"

namespace playhead {
namespace {

namespace fs = std::filesystem;

constexpr Duration add_poll_interval = 100ms;

void print_videos(const Json& videos, std::FILE* output) {
  Table table{{"INDEX", "BYTES", "FILM", "PATH"}};
  for (const Json& video : videos) {
    table.push_back({video.at("file_index").dump(), video.at("size").dump(),
                     video.at("film_id").get<std::optional<std::string>>().value_or("-"), video.at("path")});
  }
  print_table(table, output);
}

bool is_url(const std::string& argument) {
  return boost::istarts_with(argument, "http://") || boost::istarts_with(argument, "https://");
}

/// Throws if `argument` is a path that does not exist.
bool is_torrent(const std::string& argument) {
  if (argument.starts_with("magnet:") || is_url(argument)) {
    return true;
  }
  if (std::error_code error; !fs::exists(argument, error)) {
    throw CLI::ValidationError("PATH", fmt::format("{}: {}", remove_control_characters(argument),
                                                   error ? error.message() : "No such file or directory"));
  }
  const ReleaseFile file{.path = argument};
  // A pipe cannot be read twice, and a bencoded dictionary starts with 'd'.
  return !fs::is_directory(argument) && (get_extension(file) == "torrent" ||
                                         (guess_file_kind(file) == FileKind::unknown &&
                                          (!fs::is_regular_file(argument) || std::ifstream(argument).get() == 'd')));
}

/// Prints why peers are missing. `timeout` applies while no peer supplies the film.
void poll_until_indexed(const std::function<Json()>& fetch_description, Duration timeout) {
  TimePoint progress_time = std::chrono::steady_clock::now();
  for (std::string printed_detail;; std::this_thread::sleep_for(add_poll_interval)) {
    const Json description = fetch_description();
    if (description.at("state") == "failed") {
      throw Error::from_json(description.at("failure"));
    }
    if (description.at("state") == "ready") {
      return;
    }
    const std::string reason = description.value("/indexing/reason"_json_pointer, "");
    const std::string detail = description.value("/indexing/detail"_json_pointer, "");
    if (reason != "connecting" && !detail.empty() && std::exchange(printed_detail, detail) != detail) {
      fmt::print(stderr, "waiting for peers: {}\n", remove_control_characters(detail));
    }
    const TimePoint now = std::chrono::steady_clock::now();
    progress_time = reason == "downloading" ? now : progress_time;
    if (now - progress_time > timeout) {
      throw Error(ErrorCode::timeout, description.value("/indexing/message"_json_pointer, "it is not indexed yet"));
    }
  }
}

void wait_for_torrent(const ApiCommand& command, const FleetClient& client, const std::string& film) {
  const auto wait_for_film = [&client](const std::string& id) {
    poll_until_indexed([&] { return client.call_api({.target = get_film_path(id)}); }, client.get_timeout());
  };
  wait_for_film(film);
  // The episodes of a magnet link are known only now.
  const Json videos = client.call_api({.target = get_film_path(film) + "/videos"}).at("videos");
  for (const Json& video : command.has_argument("--file-index") ? Json::array() : videos) {
    if (!video.at("film_id").is_null()) {
      wait_for_film(video.at("film_id"));
    }
  }
}

/// Returns the film's id. A host that `has_answered` before and no longer does is restarting, so it is awaited.
std::string add_torrent(const ApiCommand& command, const FleetClient& client, const std::string& argument,
                        bool has_answered) {
  HttpRequest request{"POST", "/v1/films"};
  if (command.has_argument("--file-index")) {
    request.target += fmt::format("?file_index={}", command.get_argument<int>("--file-index"));
  }
  const bool is_file = !is_url(argument) && !argument.starts_with("magnet:");
  request.body = is_file ? read_file(argument) : download_torrent(argument);
  if (!is_file && request.body.starts_with("magnet:")) {
    request.body = dump_json({{"magnet", request.body}});
  } else {
    request.headers["Content-Type"] = "application/x-bittorrent";
  }
  Json reply;
  try {
    reply = command.call_api(request);
  } catch (const Error& error) {
    if (!has_answered || (error.get_code() != ErrorCode::host_unreachable && error.get_code() != ErrorCode::draining)) {
      throw;
    }
    reply = client.call_api(request);
  }
  std::string film = reply.at("film_id");
  write_all(STDOUT_FILENO, (command.has_argument("--json") ? dump_json(reply) : film) + "\n");
  if (!command.has_argument("--json") && reply.value("added_film_ids", Json()) == Json::array()) {
    fmt::print(stderr, "the catalogue already has this film; it gains any new trackers\n");
  }
  if (!command.has_argument("--json") && reply.at("videos").size() > 1) {
    print_videos(reply.at("videos"), stderr);
  }
  return film;
}

/// The torrents come first, so that local files can complete them. One that is refused does not stop the others.
void add_films(const ApiCommand& command) {
  const auto arguments = command.get_argument<std::vector<std::string>>("PATH");
  std::vector<std::size_t> torrent_indexes;
  std::vector<fs::path> paths;
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    if (is_torrent(arguments[index])) {
      torrent_indexes.push_back(index);
    } else {
      paths.emplace_back(arguments[index]);
    }
  }
  if (command.has_argument("--file-index") && (torrent_indexes.size() != 1 || !paths.empty())) {
    throw CLI::ValidationError("--file-index", "it needs exactly one torrent");
  }
  if (command.has_argument("--wait") && !torrent_indexes.empty() && !paths.empty()) {
    throw CLI::ValidationError("--wait", "a torrent could wait for the files that follow it; add the two separately");
  }
  int exit_code = EXIT_SUCCESS;
  const auto run_step = [&](std::size_t index, std::string_view failure_label, const std::function<void()>& step) {
    try {
      step();
    } catch (const std::runtime_error& exception) {
      const ExitCode own_code = get_exit_code(Error::from_exception(exception).get_code());
      if (arguments.size() == 1 || own_code == exit_not_permitted ||
          dynamic_cast<const FleetError*>(&exception) != nullptr) {
        throw;
      }
      // A URL or a magnet link may hold a passkey.
      const bool is_file = !is_url(arguments[index]) && !arguments[index].starts_with("magnet:");
      const std::string name = is_file ? arguments[index] : fmt::format("argument {}", index + 1);
      fmt::print(stderr, "{}\n",
                 remove_control_characters(fmt::format("{} {}: {}", failure_label, name, exception.what())));
      exit_code = std::max<int>(exit_code, own_code);
    }
  };
  ProgressReporter reporter(0);
  const FleetClient client(command, reporter);
  std::map<std::size_t, std::string> films;
  for (const std::size_t index : torrent_indexes) {
    run_step(index, "skipped",
             [&] { films.emplace(index, add_torrent(command, client, arguments[index], !films.empty())); });
  }
  if (command.has_argument("--wait")) {
    for (const auto& film : films) {
      run_step(film.first, "added, but not ready:", [&] { wait_for_torrent(command, client, film.second); });
    }
  }
  exit_code = std::max(exit_code, paths.empty() ? EXIT_SUCCESS : import_files(command, paths));
  if (exit_code != EXIT_SUCCESS) {
    throw CLI::RuntimeError(exit_code);
  }
}

void list_videos(const ApiCommand& command) {
  const Json videos =
      command.call_api({.target = get_film_path(command.get_argument("FILM")) + "/videos"}).at("videos");
  command.has_argument("--json") ? fmt::print("{}\n", dump_json(videos)) : print_videos(videos, stdout);
}

}  // namespace

void wait_until_indexed(const ApiCommand& command, const std::string& film) {
  poll_until_indexed([&] { return command.call_api({.target = get_film_path(film)}); }, Duration::max());
}

void add_import_commands(CLI::App& app) {
  CLI::App& add =
      add_json_flag(ApiCommand::add_to(app, "add", "Add films from files or torrents, and print their ids", add_films));
  add.add_option("PATH")
      ->description("Video files, directories, .torrent files, their URLs, and magnet links")
      ->expected(1, -1)
      ->allow_extra_args()
      ->required();
  add.add_option("--file-index")
      ->description("The file of a multi-file torrent, counted from 0; by default the main video, or every episode")
      ->check(make_non_negative_validator());
  add.add_flag("--wait")->description("Return once a torrent's films are ready, or fail with the cause");
  add.add_flag("--allow-incomplete")->description("Add a local video although it is truncated or partly zeros");
  FleetClient::add_options(add);

  CLI::App& videos =
      add_json_flag(ApiCommand::add_to(app, "videos", "List the videos in a film's torrent", list_videos));
  videos.add_option("FILM")->description("The film id")->required();
}

}  // namespace playhead
