#include <fmt/ranges.h>

#include "cli/api_command.hpp"
#include "cli/commands.hpp"
#include "edge/links/stock_players.hpp"
#include "net/url.hpp"

namespace playhead {
namespace {

/// Returns the query parameters for --audio and --subtitles, each with a leading ampersand.
std::string format_track_choice(const ApiCommand& command, const Json& film) {
  const Json tracks = film.value("tracks", Json::array());
  std::string query;
  for (const std::string kind : {"audio", "subtitles"}) {
    if (!command.has_argument("--" + kind)) {
      continue;
    }
    std::vector<std::string> choices(kind == "subtitles" ? 1 : 0, "off");
    for (const Json& track : tracks) {
      if (track.at("kind") == kind) {
        choices.push_back(track.at("id"));
      }
    }
    const std::string id = command.get_argument("--" + kind);
    if (std::ranges::count(choices, id) == 0) {
      throw Error(ErrorCode::bad_request,
                  fmt::format("--{} must be one of {}, not '{:.100}'", kind, fmt::join(choices, ", "), id));
    }
    const auto is_chosen_bitmap = [&](const Json& track) {
      return track.at("id") == id && track.value("is_bitmap", false);
    };
    if (std::ranges::any_of(tracks, is_chosen_bitmap) && command.has_argument("--rendition") &&
        command.get_argument("--rendition") == "source") {
      throw Error(ErrorCode::bad_request, fmt::format("{} has bitmaps, which cannot be burnt into source", id));
    }
    query += fmt::format("&default_{}={}", kind, encode_url_component(id));
  }
  return query;
}

std::string append_query(const std::string& url, const std::string& parameters) {
  return url.find('?') != std::string::npos || parameters.empty() ? url + parameters : url + "?" + parameters.substr(1);
}

void print_link(const ApiCommand& command) {
  const bool is_original = command.has_argument("--original");
  Json body = {{"film_id", command.get_argument("FILM")},
               {"position_s", command.get_argument<double>("--position-s")},
               {is_original ? "original" : "plain", true}};
  if (command.has_argument("--rendition")) {
    body["rendition"] = command.get_argument("--rendition");
  }
  const Json film = command.call_api({.target = "/v1/films/" + encode_url_component(command.get_argument("FILM"))});
  const std::string track_choice = format_track_choice(command, film);
  Json viewing = command.call_api({"POST", "/v1/viewings", {}, dump_json(body)});
  if (!is_original) {
    for (const char* name : {"playlist_url", "m3u_url"}) {
      viewing[name] = append_query(viewing.at(name), track_choice);
    }
  }
  const std::string url = viewing.at(is_original ? "file_url" : "playlist_url");
  if (command.has_argument("--json")) {
    fmt::print("{}\n", dump_json(viewing));
  } else if (command.has_argument("--m3u")) {
    fmt::print("{}", format_link_file(film.at("title"), url, is_original ? viewing.at("position_s").get<double>() : 0));
  } else {
    fmt::print("{}\n", url);
  }
}

}  // namespace

void add_link_command(CLI::App& app) {
  CLI::App& link =
      add_json_flag(ApiCommand::add_to(app, "link", "Print a link for VLC, mpv, Kodi or a TV", print_link));
  link.add_option("FILM")->description("The film id")->required();
  link.add_option("--position-s")
      ->description("Where playback starts")
      ->type_name("SECONDS")
      ->check(make_non_negative_validator());
  link.add_option("--rendition")
      ->description("A video rendition, or auto (the default), which lets the player switch among them")
      ->type_name("NAME");
  link.add_option("--audio")->description("The default audio track, such as audio-1")->type_name("TRACK");
  link.add_option("--subtitles")
      ->description("The default subtitle track, or off; a bitmap track is burnt into the transcodes")
      ->type_name("TRACK");
  link.add_flag("--original")
      ->description("Link to the film's own file, for mpv, VLC and Kodi; only --m3u then carries the position")
      ->excludes("--rendition", "--audio", "--subtitles");
  link.add_flag("--m3u")->description("Print an .m3u file with the film's title and the link")->excludes("--json");
}

}  // namespace playhead
