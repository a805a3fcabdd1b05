#pragma once

#include "edge/router.hpp"

namespace playhead {

/// Returns a redirect to the same URL if `request` is for a link's segment or file and `error` is transient, because a
/// stock player skips what is refused. Otherwise returns nullopt.
std::optional<HttpResponse> redirect_link_request(const HttpRequest& request, const Error& error);

/// Dispatches `request`. Instead of an error for which redirect_link_request() has a redirect, it returns that once a
/// retry can succeed, or after `hold_timeout`, since players follow only a few.
Task<HttpResponse> dispatch_or_redirect(EventLoop& loop, const Router& router, AccessControl& access,
                                        Duration hold_timeout, HttpRequest request, std::stop_token disconnected);

}  // namespace playhead
