#pragma once

#include "edge/api_request.hpp"
#include "edge/router.hpp"
#include "edge/viewing/link_homes.hpp"
#include "media/master_playlist.hpp"

namespace playhead {

/// Moves a link's player away from a host that has failed or is draining, by HLS content steering. A host other than
/// the one that serves the player answers its polls, and probes the serving host meanwhile. See
/// journal/link-failover.md.
class ContentSteering {
 public:
  ContentSteering(EventLoop& loop, Membership& membership, const LinkHomes& homes)
      : loop_(loop), membership_(membership), homes_(homes) {}

  /// Pathway 0 is this host. The result is empty if no other host has a URL of its own.
  Pathways list_pathways(const ViewingId& id) const;
  Task<HttpResponse> get_steering_manifest(const ApiRequest& request);
  /// While this host is draining, redirects the request with which a link's player begins to the link's home. Passes
  /// any other request to `handler`.
  Task<HttpResponse> redirect_or_handle(AccessControl::Handler handler, const ApiRequest& request) const;

 private:
  struct Monitor {
    Subscription probes;
    Subscription expiry_timer;
  };

  /// Returns the URL at `server` of the manifest whose pathways are `hosts`.
  std::string make_steering_url(const HostId& server, const ViewingId& id, const std::vector<HostId>& hosts) const;
  void renew_monitor(const HostId& host);

  EventLoop& loop_;
  Membership& membership_;
  const LinkHomes& homes_;
  std::map<HostId, Monitor> monitors_;
};

}  // namespace playhead
