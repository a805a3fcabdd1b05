#pragma once

#include "edge/router.hpp"

namespace playhead {

/// Returns a redirect to the same URL if `request` is for a link's segment or file and `error` is transient, because a
/// stock player skips what is refused. Otherwise returns nullopt.
std::optional<HttpResponse> redirect_link_request(const HttpRequest& request, const Error& error);

/// Returns whether `request` comes from a load balancer that takes a silent response for a hung host, and that repeats
/// the request without that timeout if the host asks it to. See packaging/nginx.conf.
bool has_read_timeout(const HttpRequest& request);

/// Returns the redirect to the same URL that ends a hold. If the player would not follow it, such a load balancer does.
HttpResponse redirect_after_hold(const HttpRequest& request, const Error& error);

/// Dispatches `request`. It retries an error for which redirect_link_request() has a redirect, and returns that only
/// after `hold_timeout`, since players follow only a few. Such a request's hold counts from the call, and any other's
/// from `received_at`.
Task<HttpResponse> dispatch_or_redirect(EventLoop& loop, const Router& router, AccessControl& access,
                                        Duration hold_timeout, TimePoint received_at, HttpRequest request,
                                        std::stop_token disconnected);

}  // namespace playhead
