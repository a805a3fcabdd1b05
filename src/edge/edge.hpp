#pragma once

#include "edge/edge_context.hpp"
#include "net/http/http.hpp"

namespace playhead {

/// One host's part in serving viewers: the HTTP API, viewings, the generation check and held requests. The constructor
/// registers its RPC methods.
class Edge {
 public:
  explicit Edge(EdgeContext context);
  Edge(const Edge&) = delete;
  Edge& operator=(const Edge&) = delete;
  ~Edge();

  /// Every failure becomes an error response.
  Task<HttpResponse> handle_request(HttpRequest request, std::stop_token disconnected);
  bool is_admin_request(const HttpRequest& request) const;

  /// Sends this host's viewers to their other hosts, and returns once they have gone. Call it once the membership shows
  /// this host as draining.
  Task<> drain();

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace playhead
