#pragma once

#include <map>
#include <stop_token>
#include <string>
#include <vector>

#include "core/bytes.hpp"
#include "core/error.hpp"

namespace playhead {

/// Names of received headers are in lower case.
using HttpHeaders = std::map<std::string, std::string, std::less<>>;

/// Returns the header's value, or an empty string.
std::string_view get_header(const HttpHeaders& headers, std::string_view name);

struct HttpRequest {
  std::string method = "GET";
  /// At a server, the path and query as received. For a client, the absolute URL.
  std::string target;
  HttpHeaders headers;
  std::string body;
  /// At a server, the client's IP address.
  std::string remote_address;
};

struct HttpResponse {
  int status = 200;
  HttpHeaders headers;
  Bytes body;
};

HttpResponse make_json_response(const Json& body, int status = 200);
/// Returns the error's status and JSON body, uncacheable, with Retry-After if it is retryable.
HttpResponse make_error_response(const Error& error);

}  // namespace playhead
