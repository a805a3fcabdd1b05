#include "cli/trash_commands.hpp"

#include <iostream>
#include <set>

#include <fmt/chrono.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include "cli/commands.hpp"
#include "cli/terminal.hpp"
#include "core/format_bytes.hpp"
#include "core/info_hash.hpp"
#include "core/log.hpp"
#include "library/library.hpp"
#include "net/url.hpp"

namespace playhead {
namespace {

/// Each query is a call to every host.
constexpr std::size_t maximum_query_count = 10;
constexpr std::size_t maximum_name_count = 10;

std::string format_date(double unix_time_s) {
  return fmt::format("{:%F %R}Z", fmt::gmtime(static_cast<std::time_t>(unix_time_s)));
}

/// Returns the members who watch the command's films. An unnamed one is an empty string.
std::set<std::string> fetch_watchers(const ApiCommand& command) {
  const auto films = command.get_argument<std::vector<std::string>>("FILM");
  std::set<std::string> info_hashes;
  for (const std::string& film : films) {
    info_hashes.insert(get_info_hash(FilmId(film)));
  }
  std::set<std::string> members;
  for (const std::string& query : info_hashes.size() > maximum_query_count ? std::set<std::string>{""} : info_hashes) {
    const Json reply = command.call_api({.target = "/v1/viewings?query=" + encode_url_component(query)});
    for (const Json& viewing : reply.at("viewings")) {
      const auto film = viewing.at("film").get<FilmId>();
      if (command.has_argument("--all-episodes") ? info_hashes.contains(get_info_hash(film))
                                                 : std::ranges::count(films, film.value) > 0) {
        members.insert(viewing.value("member", ""));
      }
    }
  }
  return members;
}

std::string describe_watchers(const std::set<std::string>& members) {
  std::vector<std::string> names;
  names.reserve(members.size());
  for (const std::string& member : members) {
    names.push_back(member.empty() ? "an unnamed member" : remove_control_characters(member));
  }
  if (names.size() > maximum_name_count) {
    names.resize(maximum_name_count);
    names.emplace_back("and others");
  }
  return fmt::format("watching now: {}", fmt::join(names, ", "));
}

Json fetch_removed_films(const ApiCommand& command, const std::string& query) {
  Json films = Json::array();
  while (true) {
    const Json page = command.call_api({.target = fmt::format("/v1/removed-films?limit=1000&offset={}&query={}",
                                                              films.size(), encode_url_component(query))});
    films.insert(films.end(), page.at("films").begin(), page.at("films").end());
    if (page.at("films").empty() || films.size() >= page.at("total_count")) {
      return films;
    }
  }
}

}  // namespace

FilmsByTorrent fetch_removed_episodes(const ApiCommand& command) {
  FilmsByTorrent films;
  for (const Json& film : fetch_removed_films(command, "")) {
    films[get_info_hash(film.at("film_id"))].push_back(film.at("film_id"));
  }
  return films;
}

void print_removed_films(const ApiCommand& command) {
  const Json films = fetch_removed_films(command, command.get_argument("--search"));
  Table table{{"ID", "REMOVED", "EXPIRES", "SIZE", "COPIES", "TITLE"}};
  for (const RemovedFilm& film : films.get<std::vector<RemovedFilm>>()) {
    table.push_back({film.film_id.value, film.removed_at_s > 0 ? format_date(film.removed_at_s) : "-",
                     film.expires_at_s ? format_date(*film.expires_at_s) : "never",
                     film.size_bytes > 0 ? format_bytes(film.size_bytes) : "-", std::to_string(film.copy_count),
                     film.title});
  }
  command.has_argument("--json") ? fmt::print("{}\n", dump_json(films)) : print_table(table);
}

void confirm_removal(const ApiCommand& command, const std::string& verb) {
  std::set<std::string> members;
  try {
    members = fetch_watchers(command);
  } catch (const Error& error) {
    // The command itself reports a failure that concerns it too.
    log_debug("watchers_unknown", {{"reason", error.what()}});
  }
  if (!members.empty()) {
    fmt::print(stderr, "{}\n", describe_watchers(members));
  }
  const bool is_purge = command.has_argument("--purge");
  if ((members.empty() && !is_purge) || command.has_argument("--yes") || ::isatty(STDIN_FILENO) == 0 ||
      ::isatty(STDERR_FILENO) == 0) {
    return;
  }
  fmt::print(stderr, "{}{}? [y/N] ", verb, is_purge ? " and delete the source for good" : "");
  if (std::string answer; !std::getline(std::cin, answer) || (!answer.starts_with('y') && !answer.starts_with('Y'))) {
    throw CLI::RuntimeError(exit_failure);
  }
}

}  // namespace playhead
