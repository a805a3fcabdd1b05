#include <set>
#include <thread>

#include <fmt/ranges.h>
#include <unistd.h>

#include "cli/add_command.hpp"
#include "cli/api_command.hpp"
#include "cli/commands.hpp"
#include "cli/terminal.hpp"
#include "cli/trash_commands.hpp"
#include "core/info_hash.hpp"
#include "library/library.hpp"
#include "net/url.hpp"

namespace playhead {
namespace {

constexpr Duration poll_interval = 500ms;
constexpr Duration indexing_poll_interval = 100ms;
/// How long the owner of a film gets to find space for it.
constexpr Duration keep_timeout = 5s;
constexpr Duration keep_indexing_timeout = 20s;
/// A host adds up to 1,000 pending episodes before it removes only their main film.
constexpr Duration main_film_removal_timeout = 4min;

void rename_film(const ApiCommand& command) {
  const std::string body = dump_json({{"title", command.get_argument("TITLE")}});
  command.call_api({"PATCH", get_film_path(command.get_argument("FILM")), {}, body});
}

std::string format_source_state(const SourceStatus& source) {
  const std::string state = Json(source.state);
  const bool is_partial = source.state == SourceState::fetching || source.state == SourceState::incomplete;
  return is_partial && source.size_bytes > 0
             ? fmt::format("{}:{}%", state, 100 * source.stored_bytes / source.size_bytes)
             : state;
}

void list_films(const ApiCommand& command) {
  if (command.has_argument("--removed")) {
    print_removed_films(command);
    return;
  }
  const Json films = command.fetch_films(command.get_argument("--search"));
  Table table{{"ID", "STATE", "DURATION", "SOURCE", "SIZE", "COPIES", "TITLE"}};
  for (const Json& film : films) {
    const auto duration = film.value("duration_s", std::optional<Duration>());
    const auto source = film.value("source", std::optional<SourceStatus>());
    table.push_back({film.at("film_id"),
                     film.contains("indexing") ? fmt::format("indexing ({})", film.at("indexing").value("reason", ""))
                                               : film.value("state", ""),
                     duration ? format_duration(*duration) : "-", source ? format_source_state(*source) : "-",
                     source ? format_bytes(source->size_bytes) : "-", source ? std::to_string(source->copy_count) : "-",
                     film.at("title")});
  }
  command.has_argument("--json") ? fmt::print("{}\n", dump_json(films)) : print_table(table);
}

/// Sends a request for `film`, and returns the other films of its torrent.
std::vector<std::string> change_film(const ApiCommand& command, const std::string& method, const std::string& suffix,
                                     const std::string& film) {
  const bool removes_main_film = method == "DELETE" && !suffix.starts_with('/') && film == get_info_hash(FilmId(film));
  const Duration timeout = removes_main_film ? main_film_removal_timeout : ApiCommand::default_timeout;
  return command.call_api({method, get_film_path(film) + suffix}, timeout)
      .value("sibling_film_ids", std::vector<std::string>());
}

std::vector<std::string> fetch_sibling_films(const ApiCommand& command, const FilmId& film) {
  std::vector<std::string> siblings;
  for (const Json& listed : command.fetch_films("")) {
    if (const auto id = listed.at("film_id").get<FilmId>(); id != film && get_info_hash(id) == get_info_hash(film)) {
      siblings.push_back(id.value);
    }
  }
  return siblings;
}

/// Calls `change` for each of the command's films, and returns them. The id of a season is also that of its first
/// episode, so the films of a torrent that stay unchanged are named.
std::set<std::string> change_films(const ApiCommand& command,
                                   const std::function<std::vector<std::string>(const std::string&)>& change) {
  auto pending = command.get_argument<std::vector<std::string>>("FILM");
  std::set<std::string> changed;
  std::set<std::string> siblings;
  for (std::size_t index = 0; index < pending.size(); ++index) {
    if (changed.insert(pending[index]).second) {
      for (const std::string& sibling : change(pending[index])) {
        if (siblings.insert(sibling).second && command.has_argument("--all-episodes")) {
          pending.push_back(sibling);
        }
      }
    }
  }
  std::erase_if(siblings, [&](const std::string& film) { return changed.contains(film); });
  if (!siblings.empty()) {
    fmt::print(stderr, "other films of the same torrent are unchanged; --all-episodes includes them:\n{}\n",
               fmt::join(siblings, "\n"));
  }
  return changed;
}

/// An interrupted removal can be repeated: a missing film fails the command only at its end, and with `--all-episodes`
/// it stands for the remaining films of its torrent.
void remove_films(const ApiCommand& command) {
  confirm_removal(command, "Remove");
  const bool should_purge = command.has_argument("--purge");
  std::set<std::string> found_torrents;
  std::vector<std::string> failures;
  const bool includes_episodes = command.has_argument("--all-episodes");
  auto removed_episodes = includes_episodes && should_purge ? fetch_removed_episodes(command) : FilmsByTorrent();
  const auto remove_film = [&](const std::string& film) {
    const std::string info_hash = get_info_hash(FilmId(film));
    const bool cancels_episodes = includes_episodes && film == info_hash;
    std::vector<std::string> siblings;
    try {
      siblings = change_film(command, "DELETE",
                             fmt::format("?cancel_episodes={}&purge={}", cancels_episodes, should_purge), film);
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::not_found) {
        throw;
      }
      const bool is_torrent_found = includes_episodes && found_torrents.contains(info_hash);
      if (cancels_episodes || (includes_episodes && !is_torrent_found)) {
        siblings = fetch_sibling_films(command, FilmId(film));
      }
      if (siblings.empty() && !is_torrent_found && !removed_episodes.contains(info_hash)) {
        failures.emplace_back(error.what());
        return siblings;
      }
    }
    found_torrents.insert(info_hash);
    if (includes_episodes) {
      // Indexing continues to add a magnet link's episodes if only the main film has been removed.
      siblings.push_back(info_hash);
      std::ranges::copy(removed_episodes[info_hash], std::back_inserter(siblings));
    }
    return siblings;
  };
  change_films(command, remove_film);
  if (!failures.empty()) {
    throw Error(ErrorCode::not_found, fmt::format("{}", fmt::join(failures, "; ")));
  }
  if (!should_purge && ::isatty(STDERR_FILENO) != 0) {
    fmt::print(stderr, "moved to the trash; `playhead undelete` undoes that, and --purge frees the space now\n");
  }
}

/// With `--all-episodes`, a film that is not in the trash stands for the removed films of its torrent.
void undelete_films(const ApiCommand& command) {
  auto films = command.get_argument<std::vector<std::string>>("FILM");
  FilmsByTorrent removed_episodes =
      command.has_argument("--all-episodes") ? fetch_removed_episodes(command) : FilmsByTorrent();
  for (const std::string& film : films) {
    const auto episodes = removed_episodes.find(get_info_hash(FilmId(film)));
    for (const std::string& id : episodes == removed_episodes.end() ? std::vector{film} : episodes->second) {
      change_film(command, "POST", "/undelete", id);
    }
  }
}

void release_films(const ApiCommand& command) {
  const bool should_purge = command.has_argument("--purge");
  if (should_purge) {
    confirm_removal(command, "Release");
  }
  change_films(command,
               std::bind_front(change_film, std::cref(command), "DELETE", fmt::format("/keep?purge={}", should_purge)));
}

/// Fails with the reason for each film that the library does not take.
void keep_films(const ApiCommand& command) {
  const std::set<std::string> films =
      change_films(command, std::bind_front(change_film, std::cref(command), "PUT", "/keep"));
  const TimePoint start_time = std::chrono::steady_clock::now();
  TimePoint admission_deadline = start_time + keep_timeout;
  bool are_all_taken = true;
  std::vector<std::string> unconfirmed_films;
  for (const std::string& film : films) {
    const auto fetch_source = [&] {
      return command.call_api({.target = get_film_path(film)}).value("source", std::optional<SourceStatus>());
    };
    std::optional<SourceStatus> source = fetch_source();
    // A film has neither a size nor space before it is indexed.
    const auto is_unindexed = [&] {
      return source && source->state == SourceState::fetching && source->size_bytes == 0;
    };
    const auto poll_while = [&](const std::function<bool()>& is_pending, TimePoint deadline) {
      for (; is_pending() && std::chrono::steady_clock::now() < deadline; source = fetch_source()) {
        std::this_thread::sleep_for(indexing_poll_interval);
      }
    };
    if (is_unindexed()) {
      poll_while(is_unindexed, start_time + keep_indexing_timeout);
      admission_deadline = std::chrono::steady_clock::now() + keep_timeout;
    }
    poll_while([&] { return !source || source->lacks_space(); }, admission_deadline);
    if (is_unindexed()) {
      fmt::print(stderr, "{} is not indexed yet\n", film);
    }
    if (!source || is_unindexed()) {
      unconfirmed_films.push_back(film);
    } else if (source->lacks_space()) {
      fmt::print(stderr, "{} is not kept yet: {}\n", film, remove_control_characters(source->reason));
      are_all_taken = false;
    }
  }
  if (!unconfirmed_films.empty()) {
    throw Error(ErrorCode::host_unreachable,
                fmt::format("the request is stored, but no owner has confirmed that there is space for {}; repeat it",
                            fmt::join(unconfirmed_films, ", ")));
  }
  if (!are_all_taken) {
    throw CLI::RuntimeError(exit_failure);
  }
}

/// Repeats `request` through retryable errors, because preparing takes hours, during which hosts restart.
Json call_until_answered(const ApiCommand& command, const HttpRequest& request) {
  for (std::string printed_message;; std::this_thread::sleep_for(poll_interval)) {
    try {
      return command.call_api(request);
    } catch (const Error& error) {
      if (!is_retryable(error.get_code()) || error.get_code() == ErrorCode::disk_full) {
        throw;
      }
      if (std::exchange(printed_message, error.what()) != error.what()) {
        fmt::print(stderr, "retrying: {}\n", remove_control_characters(error.what()));
      }
    }
  }
}

bool has_all_segments(const Json& progress) { return progress.at("saved_count") == progress.at("total_count"); }

void prepare_film(const ApiCommand& command) {
  const std::string film = command.get_argument("FILM");
  const std::string path = get_film_path(film) + "/prepare";
  if (command.has_argument("--cancel")) {
    const Json record = command.call_api({.target = get_film_path(film)});
    // A preparation stays in the record for some seconds after its last segment.
    const bool is_finished = !record.contains("preparation") ||
                             (record.at("state") == "ready" && has_all_segments(command.call_api({.target = path})));
    command.call_api({"DELETE", fmt::format("{}?unpin={}", path, is_finished)});
    return;
  }
  wait_until_indexed(command, film);
  if (!command.call_api({.target = get_film_path(film)}).value("/preparation/failure"_json_pointer, Json()).is_null()) {
    command.call_api({"DELETE", path});
  }
  const auto renditions = command.get_argument<std::vector<std::string>>("--rendition");
  const HttpRequest poll{.target = fmt::format("{}?renditions={}", path, fmt::join(renditions, ","))};
  Json progress = call_until_answered(command, {"POST", path, {}, dump_json({{"renditions", renditions}})});
  for (std::int64_t printed_count = -1;; progress = call_until_answered(command, poll)) {
    if (has_all_segments(progress) && progress.value("is_running", false)) {
      // Until the catalogue records the completion, a cancellation unpins a rendition whose segments are unreachable.
      const Json body{{"renditions", renditions}, {"should_start", false}};
      progress = call_until_answered(command, {"POST", path, {}, dump_json(body)});
    }
    const std::int64_t saved_count = progress.at("saved_count");
    const bool is_finished = has_all_segments(progress);
    if (std::exchange(printed_count, saved_count) != saved_count) {
      fmt::print(stderr, "{} segments{}", format_progress_bar(saved_count, progress.at("total_count")),
                 is_finished || ::isatty(STDERR_FILENO) == 0 ? '\n' : '\r');
    }
    if (is_finished || command.has_argument("--detach")) {
      const Json counts = {{"saved_count", saved_count}, {"total_count", progress.at("total_count")}};
      fmt::print("{}", command.has_argument("--json") ? dump_json(counts) + "\n" : "");
      return;
    }
    if (const Json failure = progress.value("failure", Json()); !failure.is_null()) {
      throw Error::from_json(failure);
    }
    if (!progress.value("is_running", true)) {
      throw Error(ErrorCode::conflict, "the preparation has been cancelled");
    }
    std::this_thread::sleep_for(poll_interval);
  }
}

/// Repeats the request while the film is being indexed under the new profile, or its record changes.
void move_film(const ApiCommand& command, const std::string& film) {
  const Json body{{"force", command.has_argument("--force")}};
  for (;; std::this_thread::sleep_for(poll_interval)) {
    try {
      command.call_api({"PUT", get_film_path(film) + "/profile", {}, dump_json(body)});
      return;
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::hold_timeout && error.get_code() != ErrorCode::not_owner) {
        throw;
      }
    }
  }
}

void move_films_to_profile(const ApiCommand& command) {
  auto films = command.get_argument<std::vector<std::string>>("FILM");
  if (command.has_argument("--all")) {
    for (const Json& film : command.fetch_films()) {
      films.push_back(film.at("film_id"));
    }
  } else if (films.empty()) {
    throw CLI::RequiredError("FILM or --all");
  }
  std::vector<std::string> failures;
  ErrorCode failure_code = ErrorCode::conflict;
  for (const std::string& film : films) {
    try {
      move_film(command, film);
    } catch (const Error& error) {
      const ErrorCode code = error.get_code();
      // These can concern one film only. The last is also that of a lost torrent.
      if (code != ErrorCode::conflict && code != ErrorCode::not_found && code != ErrorCode::catalogue_unavailable) {
        throw;
      }
      fmt::print(stderr, "{}\n", remove_control_characters(error.what()));
      failures.push_back(film);
      failure_code = code == ErrorCode::conflict ? failure_code : code;
    }
  }
  if (failure_code != ErrorCode::conflict) {
    throw Error(failure_code, fmt::format("{} of {} films have not moved", failures.size(), films.size()));
  }
  if (!failures.empty()) {
    throw CLI::RuntimeError(exit_failure);
  }
}

CLI::Option* add_film_list(CLI::App& command) {
  return command.add_option("FILM")->description("Film ids")->expected(1, -1)->allow_extra_args();
}

CLI::App& add_change_command(CLI::App& app, const std::string& name, const std::string& description,
                             void (*run)(const ApiCommand&)) {
  CLI::App& command = ApiCommand::add_to(app, name, description, run);
  add_film_list(command)->required();
  command.add_flag("--all-episodes")->description("Also every other film of the same torrent");
  return command;
}

void add_purge_flags(CLI::App& command) {
  command.add_flag("--purge")->description("Delete the source at once, also from the trash; this cannot be undone");
  command.add_flag("-y,--yes")->description("Do not ask for confirmation on a terminal");
}

}  // namespace

void add_film_commands(CLI::App& app) {
  CLI::App& list = add_json_flag(ApiCommand::add_to(app, "list", "List the films", list_films));
  list.add_option("--search")->description("Only films whose title contains this text")->type_name("TEXT");
  list.add_flag("--removed")->description("List the removed films that can be undeleted");

  CLI::App& rename = ApiCommand::add_to(app, "rename", "Change a film's title", rename_film);
  rename.add_option("FILM")->description("The film id")->required();
  rename.add_option("TITLE")->description("The new title")->required();

  add_purge_flags(add_change_command(app, "remove", "Remove films, and move their source to the trash", remove_films));
  add_change_command(app, "undelete", "Bring removed films back from the trash", undelete_films);
  add_change_command(app, "keep", "Put films into the library, which never evicts their source", keep_films);
  add_purge_flags(add_change_command(
      app, "release", "Move the source of films to the trash; they then play from their swarms", release_films));

  CLI::App& prepare =
      add_json_flag(ApiCommand::add_to(app, "prepare", "Fetch and encode a film with spare capacity", prepare_film));
  prepare.add_option("FILM")->description("The film id")->required();
  prepare.add_flag("--detach")->description("Return at once; the fleet goes on, as it does after Ctrl-C");
  prepare.add_flag("--cancel")
      ->description("Stop preparing the film or, if it is prepared, stop evicting its segments last");
  prepare.add_option("--rendition")->description("A video rendition; all by default")->type_name("NAME")->take_all();

  CLI::App& move =
      ApiCommand::add_to(app, "move-profile", "Move films to the encoder profile of --server", move_films_to_profile);
  move.add_flag("--force")->description("Also move a film that may not play again, because its source is not kept");
  move.add_flag("--all")->description("Move every film")->excludes(add_film_list(move));
}

}  // namespace playhead
