#pragma once

#include "edge/access/access_control.hpp"

namespace playhead {

struct Route {
  std::string method;
  /// A segment of the form "{name}" matches any segment, and a final "**" any number of them.
  std::string path;
  /// The least role that may use the route.
  Role role;
  AccessControl::Handler handler;
};

/// Passes each request to the first route that matches it, if AccessControl permits that.
class Router {
 public:
  Router(AccessControl& access, const std::vector<Route>& routes);

  /// Answers OPTIONS itself, as a CORS preflight request.
  Task<HttpResponse> dispatch_request(HttpRequest http, std::stop_token disconnected, TimePoint received_at) const;

 private:
  struct ParsedRoute {
    Route route;
    std::vector<std::string> pattern;
  };

  AccessControl& access_;
  std::vector<ParsedRoute> routes_;
};

}  // namespace playhead
