#include <charconv>

#include "cli/api_command.hpp"
#include "cli/commands.hpp"
#include "core/error.hpp"
#include "core/file.hpp"
#include "edge/admin/poster_api.hpp"
#include "import/nfo_reader.hpp"

namespace playhead {
namespace {

Json read_nfo_file(const std::string& path) {
  try {
    const std::string content = read_file(path);
    Json patch = parse_nfo(content);
    if (patch.empty()) {
      throw Error(ErrorCode::bad_request, "it has no metadata and no link to IMDb, TMDB or TheTVDB");
    }
    if (const std::string title = extract_nfo_title(patch); !title.empty()) {
      patch["title"] = title;
    }
    if (is_movie_nfo(content)) {
      patch.update({{"series", nullptr}, {"season", nullptr}, {"episode", nullptr}});
    }
    return patch;
  } catch (const Error& error) {
    throw Error(error.get_code(), fmt::format("cannot use {}: {}", path, error.what()));
  }
}

/// An empty value removes the member.
Json make_patch(const ApiCommand& command) {
  Json patch = command.has_argument("--nfo") ? read_nfo_file(command.get_argument("--nfo")) : Json::object();
  for (const std::string name : {"title", "year", "synopsis", "series", "season", "episode"}) {
    if (const std::string option = "--" + name; command.has_argument(option)) {
      const bool is_number = name == "year" || name == "season" || name == "episode";
      const std::string text = command.get_argument(option);
      int number = 0;
      const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
      const bool is_integer = error == std::errc() && end == text.data() + text.size();
      patch[name] = is_number && is_integer ? Json(number) : Json(text);
      patch[name] = text.empty() ? Json() : patch[name];
    }
  }
  for (const std::string& pair : command.get_argument<std::vector<std::string>>("--id")) {
    const std::size_t separator = pair.find('=');
    if (separator == std::string::npos) {
      throw CLI::ValidationError("--id", "expected PROVIDER=ID, such as imdb=tt0041959");
    }
    const std::string id = pair.substr(separator + 1);
    patch["external_ids"][pair.substr(0, separator)] = id.empty() || id == "0" ? Json() : Json(id);
  }
  return patch;
}

void edit_film(const ApiCommand& command) {
  const std::string path = get_film_path(command.get_argument("FILM"));
  const Json patch = make_patch(command);
  if (patch.empty() && !command.has_argument("--poster") && !command.has_argument("--reset-poster")) {
    throw CLI::RequiredError("an option that changes the film");
  }
  const std::string poster = command.has_argument("--poster") ? read_file(command.get_argument("--poster")) : "";
  if (command.has_argument("--poster")) {
    // A refused command must not have applied the patch.
    validate_poster(poster);
  }
  Json film;
  if (!patch.empty()) {
    film = command.call_api({"PATCH", path, {}, dump_json(patch)});
  }
  if (command.has_argument("--poster")) {
    film = command.call_api({"PUT", path + "/poster", {{"Content-Type", "application/octet-stream"}}, poster});
  } else if (command.has_argument("--reset-poster")) {
    film = command.call_api({"DELETE", path + "/poster"});
  }
  fmt::print("{}", command.has_argument("--json") ? dump_json(film) + "\n" : "");
}

}  // namespace

void add_edit_command(CLI::App& app) {
  CLI::App& edit = add_json_flag(
      ApiCommand::add_to(app, "edit", "Change a film's metadata or poster; an empty value removes one", edit_film));
  edit.add_option("FILM")->description("The film id")->required();
  edit.add_option("--title")->type_name("TEXT");
  edit.add_option("--year")->type_name("NUMBER");
  edit.add_option("--synopsis")->type_name("TEXT");
  edit.add_option("--series")->description("The name of an episode's series")->type_name("TEXT");
  edit.add_option("--season")->type_name("NUMBER");
  edit.add_option("--episode")->type_name("NUMBER");
  edit.add_option("--id")->description("An external id, such as imdb=tt0041959")->type_name("PROVIDER=ID")->take_all();
  edit.add_option("--nfo")
      ->description("Take what the other options leave out from an .nfo file")
      ->check(CLI::ExistingFile);
  CLI::Option* poster = edit.add_option("--poster")->description("A JPEG, PNG or WebP image")->check(CLI::ExistingFile);
  edit.add_flag("--reset-poster")->description("Show the film's own poster again")->excludes(poster);
}

}  // namespace playhead
