#include "cli/api_command.hpp"
#include "cli/commands.hpp"
#include "edge/links/stock_players.hpp"
#include "net/url.hpp"

namespace playhead {
namespace {

void print_link(const ApiCommand& command) {
  const bool is_original = command.has_argument("--original");
  Json body = {{"film_id", command.get_argument("FILM")},
               {"position_s", command.get_argument<double>("--position-s")},
               {is_original ? "original" : "plain", true}};
  if (command.has_argument("--rendition")) {
    body["rendition"] = command.get_argument("--rendition");
  }
  const Json viewing = command.call_api({"POST", "/v1/viewings", {}, dump_json(body)});
  const std::string url = viewing.at(is_original ? "file_url" : "playlist_url");
  if (command.has_argument("--json")) {
    fmt::print("{}\n", dump_json(viewing));
  } else if (command.has_argument("--m3u")) {
    const Json film = command.call_api({.target = "/v1/films/" + encode_url_component(command.get_argument("FILM"))});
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
      ->check(CLI::NonNegativeNumber);
  link.add_option("--rendition")
      ->description("A video rendition, or auto (the default), which lets the player switch among them")
      ->type_name("NAME");
  link.add_flag("--original")
      ->description("Link to the film's own file, for mpv, VLC and Kodi; only --m3u then carries the position")
      ->excludes("--rendition");
  link.add_flag("--m3u")->description("Print an .m3u file with the film's title and the link")->excludes("--json");
}

}  // namespace playhead
