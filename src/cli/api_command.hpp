#pragma once

#include <CLI/CLI.hpp>

#include "net/http/http.hpp"

namespace playhead {

/// A subcommand that calls a host's HTTP API, with the token in the environment variable PLAYHEAD_TOKEN.
class ApiCommand {
 public:
  static constexpr Duration default_timeout = 30s;

  /// Adds the subcommand with the option --server. `run` is called after parsing.
  static CLI::App& add_to(CLI::App& parent, const std::string& name, const std::string& description,
                          void (*run)(const ApiCommand&));

  /// Returns the value of an option or a positional argument, or a value-initialized T if it is absent.
  template <typename T = std::string>
  T get_argument(const std::string& name) const {
    return has_argument(name) ? command_.get_option(name)->as<T>() : T();
  }
  bool has_argument(const std::string& name) const { return command_.count(name) > 0; }

  /// `request.target` is a path. Returns the JSON body, or throws the Error that the host answered with.
  Json call_api(HttpRequest request, Duration timeout = default_timeout) const;
  /// The same for a body that need not be JSON. Each thread reuses its connection.
  HttpResponse send_request(HttpRequest request, Duration timeout) const {
    return send_request(std::move(request), timeout, server_url_);
  }
  /// The same for another host of the fleet.
  static HttpResponse send_request(HttpRequest request, Duration timeout, const std::string& server_url);
  /// Without a trailing slash.
  const std::string& get_server_url() const { return server_url_; }
  /// Returns the items of all pages of /v1/`name` that match `query`.
  Json fetch_list(const std::string& name) const;
  /// Returns the matches in order of title. It pages by id, so concurrent changes skip and repeat no film.
  Json fetch_films(const std::string& query = "") const;

 private:
  explicit ApiCommand(const CLI::App& command) : command_(command) {
    server_url_.erase(server_url_.find_last_not_of('/') + 1);
  }

  const CLI::App& command_;
  std::string server_url_ = command_.get_option("--server")->as<std::string>();
};

CLI::App& add_json_flag(CLI::App& command);
/// Like CLI::NonNegativeNumber, whose message spells out the largest double.
CLI::Validator make_non_negative_validator();

std::string get_film_path(const std::string& film);

}  // namespace playhead
