#pragma once

#include "edge/access/tokens.hpp"
#include "edge_fleet.hpp"

namespace playhead {

inline constexpr Duration promised_delay = 5s;

struct AccessTest : EdgeTest {
  static HttpRequest add_token(HttpRequest request, const std::string& token) {
    request.headers["authorization"] = "Bearer " + token;
    return request;
  }

  std::string make_token(const std::string& member) const {
    return issue_token(secrets, {.role = Role::viewer, .subject = member}, 1h);
  }

  HttpResponse call_admin(int number, HttpRequest request) {
    return wait_for_response(
        start_request(number, add_token(std::move(request), issue_token(secrets, {Role::admin}, 1h))));
  }

  int revoke(int number, const Json& body) {
    return call_admin(number, {"POST", "/v1/revocations", {}, body.dump()}).status;
  }

  /// Returns "ok", or the refusal's reason, or else its code.
  static std::string get_reason(const HttpResponse& response) {
    return response.status == 200 ? "ok" : parse_body(response).value("reason", get_outcome(response));
  }

  std::string try_request(int number, HttpRequest request) {
    return get_reason(wait_for_response(start_request(number, std::move(request))));
  }

  std::string try_token(int number, const std::string& token) {
    return try_request(number, add_token({"GET", "/v1/films/film"}, token));
  }

  TestViewing open_as(const std::string& token, bool is_link) {
    viewer_token = token;
    return open_viewing(0, {{"plain", is_link}});
  }

  std::string try_viewing(const TestViewing& viewing) {
    return try_request(viewing.hosts[0], viewing.make_segment_request(0));
  }

  void erase_revocation_files(int number) const {
    for (const auto& file : std::filesystem::directory_iterator(cluster.get_data_directory(number) / "catalogue")) {
      if (file.path().filename().string().starts_with("revocations-")) {
        std::filesystem::remove(file);
      }
    }
  }
};

}  // namespace playhead
