#include "edge/router.hpp"

#include <set>
#include <span>

namespace playhead {
namespace {

bool is_parameter(const std::string& pattern_segment) { return pattern_segment.starts_with('{'); }

bool matches_segment(const std::string& pattern_segment, const std::string& segment) {
  return is_parameter(pattern_segment) || pattern_segment == segment;
}

bool matches_path(std::span<const std::string> pattern, std::span<const std::string> path) {
  if (!pattern.empty() && pattern.back() == "**") {
    pattern = pattern.first(pattern.size() - 1);
    path = path.first(std::min(path.size(), pattern.size()));
  }
  return std::ranges::equal(pattern, path, matches_segment);
}

void bind_path_parameters(ApiRequest& request, const std::vector<std::string>& pattern) {
  for (std::size_t index = 0; index < pattern.size(); ++index) {
    if (is_parameter(pattern[index])) {
      request.path_parameters[pattern[index].substr(1, pattern[index].size() - 2)] =
          request.target.path_segments[index];
    }
  }
}

HttpResponse answer_unrouted_request(const std::string& method, const std::set<std::string>& allowed_methods) {
  if (allowed_methods.empty()) {
    throw Error(ErrorCode::not_found, "no route matches the path");
  }
  const std::string allowed = fmt::to_string(fmt::join(allowed_methods, ", "));
  if (method == "OPTIONS") {
    return {204,
            {{"Access-Control-Allow-Methods", allowed},
             {"Access-Control-Allow-Headers", "Authorization, Content-Type, Range"},
             {"Access-Control-Max-Age", "86400"}}};
  }
  HttpResponse response =
      refuse_request({ErrorCode::method_not_allowed, fmt::format("the path allows {}, not {}", allowed, method)});
  response.headers["Allow"] = allowed;
  return response;
}

}  // namespace

Router::Router(AccessControl& access, const std::vector<Route>& routes) : access_(access) {
  for (const Route& route : routes) {
    routes_.emplace_back(route, parse_target(route.path).path_segments);
  }
}

Task<HttpResponse> Router::dispatch_request(HttpRequest http, std::stop_token disconnected,
                                            TimePoint received_at) const {
  ParsedTarget target = parse_target(http.target);
  ApiRequest request{std::move(http), std::move(target), std::move(disconnected), received_at};
  std::set<std::string> allowed_methods;
  for (const auto& [route, pattern] : routes_) {
    if (!matches_path(pattern, request.target.path_segments)) {
      continue;
    }
    if (route.method == request.http.method) {
      bind_path_parameters(request, pattern);
      co_return co_await access_.authorize_and_handle(route.role, route.handler, request);
    }
    allowed_methods.insert(route.method);
  }
  co_return answer_unrouted_request(request.http.method, allowed_methods);
}

}  // namespace playhead
