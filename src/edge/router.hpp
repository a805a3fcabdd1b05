#pragma once

#include "core/event_loop.hpp"
#include "edge/api_request.hpp"

namespace playhead {

struct Route {
  std::string method;
  /// A segment of the form "{name}" matches any segment.
  std::string path;
  /// The least role that may use the route.
  Role role;
  std::function<Task<HttpResponse>(const ApiRequest&)> handler;
};

/// Passes each request to the first route that matches it, and only if its bearer token has the route's role.
class Router {
 public:
  Router(const Secrets& secrets, const std::vector<Route>& routes);

  /// Answers OPTIONS itself, as a CORS preflight request.
  Task<HttpResponse> dispatch_request(HttpRequest http, std::stop_token disconnected) const;

 private:
  struct ParsedRoute {
    Route route;
    std::vector<std::string> pattern;
  };

  void authorize_request(ApiRequest& request, Role role) const;

  const Secrets& secrets_;
  std::vector<ParsedRoute> routes_;
};

}  // namespace playhead
