#include "cli/api_command.hpp"

#include "core/future.hpp"
#include "media/release/film_metadata.hpp"
#include "net/http/http_client.hpp"
#include "net/url.hpp"

namespace playhead {
namespace {

struct Connection {
  EventLoop loop{0};
  HttpClient http{loop};

  ~Connection() { loop.shut_down(); }
};

Json parse_body(const std::string& server_url, const HttpResponse& response) {
  Json body = Json::parse(response.body.empty() ? "{}" : response.body.view(), nullptr, false);
  if (!body.is_object()) {
    // A reverse proxy may have a lower limit than the host.
    throw Error(response.status == 413 ? ErrorCode::payload_too_large : ErrorCode::host_unreachable,
                fmt::format("{} answered with status {} and a body that is not JSON", server_url, response.status));
  }
  return body;
}

}  // namespace

CLI::App& ApiCommand::add_to(CLI::App& parent, const std::string& name, const std::string& description,
                             void (*run)(const ApiCommand&)) {
  CLI::App& command = *parent.add_subcommand(name, description);
  command.add_option("--server")
      ->description("Any host of the fleet; the token comes from PLAYHEAD_TOKEN")
      ->type_name("URL")
      ->envname("PLAYHEAD_SERVER")
      ->default_str("http://127.0.0.1:8080");
  return *command.callback([&command, run] { run(ApiCommand(command)); });
}

Json ApiCommand::call_api(HttpRequest request, Duration timeout) const {
  return parse_body(server_url_, send_request(std::move(request), timeout));
}

HttpResponse ApiCommand::send_request(HttpRequest request, Duration timeout, const std::string& server_url) {
  const char* token = std::getenv("PLAYHEAD_TOKEN");
  if (!token) {
    throw Error(ErrorCode::unauthorized, "PLAYHEAD_TOKEN is not set; `playhead token --role admin` prints a token");
  }
  request.target.insert(0, server_url);
  request.headers["Authorization"] = fmt::format("Bearer {}", token);
  request.headers.emplace("Content-Type", "application/json");

  thread_local Connection connection;
  HttpResponse response = run_until_complete(connection.loop, connection.http.send(std::move(request), timeout));
  if (response.status / 100 != 2) {
    throw Error::from_json(parse_body(server_url, response));
  }
  return response;
}

Json ApiCommand::fetch_films(const std::string& query) const {
  Json films = Json::array();
  for (std::string after;; after = films.back().at("film_id")) {
    const Json page = call_api({.target = fmt::format("/v1/films?query={}&after={}", encode_url_component(query),
                                                      encode_url_component(after))})
                          .at("films");
    if (page.empty()) {
      break;
    }
    films.insert(films.end(), page.begin(), page.end());
  }
  std::ranges::sort(films.get_ref<Json::array_t&>(), [](const Json& left, const Json& right) {
    const std::weak_ordering order =
        compare_titles(left.at("title").get_ref<const std::string&>(), right.at("title").get_ref<const std::string&>());
    return std::is_neq(order) ? std::is_lt(order) : left.at("film_id") < right.at("film_id");
  });
  return films;
}

Json ApiCommand::fetch_list(const std::string& name) const {
  Json items = Json::array();
  while (true) {
    const Json page = call_api({.target = fmt::format("/v1/{}?offset={}", name, items.size())});
    items.insert(items.end(), page.at(name).begin(), page.at(name).end());
    if (page.at(name).empty() || items.size() >= page.at("total_count")) {
      return items;
    }
  }
}

std::string get_film_path(const std::string& film) { return "/v1/films/" + encode_url_component(film); }

CLI::Validator make_non_negative_validator() {
  const auto validate = [](const std::string& text) {
    return CLI::NonNegativeNumber(text).empty() ? "" : fmt::format("'{:.100}' is not a number of at least 0", text);
  };
  return {validate, "NONNEGATIVE"};
}

CLI::App& add_json_flag(CLI::App& command) {
  command.add_flag("--json")->description("Print the result as JSON");
  return command;
}

}  // namespace playhead
