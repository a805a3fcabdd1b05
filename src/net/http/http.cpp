#include "net/http/http.hpp"

namespace playhead {

std::string_view get_header(const HttpHeaders& headers, std::string_view name) {
  const auto found = headers.find(name);
  return found == headers.end() ? std::string_view() : found->second;
}

HttpResponse make_json_response(const Json& body, int status) {
  return {status, {{"Content-Type", "application/json"}, {"Cache-Control", "no-store"}}, Bytes(dump_json(body))};
}

HttpResponse make_error_response(const Error& error) {
  HttpResponse response = make_json_response(error.to_json(), get_http_status(error.get_code()));
  if (is_retryable(error.get_code())) {
    response.headers["Retry-After"] = "1";
  }
  if (error.get_code() == ErrorCode::unauthorized) {
    response.headers["WWW-Authenticate"] = "Bearer";
  }
  return response;
}

}  // namespace playhead
