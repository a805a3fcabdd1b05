#include "edge/links/link_retry.hpp"

#include "core/exponential_backoff.hpp"
#include "edge/links/link_upgrader.hpp"
#include "edge/links/stock_players.hpp"
#include "edge/viewing/media_api.hpp"
#include "net/url.hpp"

namespace playhead {
namespace {

bool is_file_request(const HttpRequest& request) {
  return get_target_path(request.target).find("/original/") != std::string_view::npos;
}

bool is_link_request(const HttpRequest& request) {
  const std::string_view path = get_target_path(request.target);
  // Only a plain link requests a segment without a generation.
  const bool is_plain_segment =
      (path.ends_with(".m4s") || path.ends_with(".vtt")) && request.target.find("generation=") == std::string::npos;
  return request.method == "GET" && (is_plain_segment || is_file_request(request));
}

/// Returns after `delay` once this host has the revocations, but at the latest at `deadline` or on `stop`.
Task<> wait_before_retry(EventLoop& loop, AccessControl& access, Duration delay, TimePoint deadline,
                         std::stop_token stop) {
  while (loop.now() < deadline && !stop.stop_requested()) {
    try {
      co_await loop.sleep_for(std::min(delay, deadline - loop.now()), stop);
      co_await start_task(loop, access.wait_until_ready()).get(deadline, stop);
      co_return;
    } catch (const Error&) {
      // wait_until_ready() has a shorter timeout than a hold.
      continue;
    }
  }
}

/// Follows a redirect to another segment on the player's behalf, and turns one to the same URL into its refusal.
/// One to the link's successor is passed on, because that has other bytes.
Task<HttpResponse> dispatch_without_redirects(EventLoop& loop, const Router& router, HttpRequest request,
                                              std::stop_token disconnected) {
  for (;;) {
    HttpResponse response = co_await router.dispatch_request(request, disconnected, loop.now());
    if (response.status != 307 || is_successor_location(response.headers.at("Location"))) {
      co_return response;
    }
    const std::string_view path = get_target_path(request.target);
    const std::string location = response.headers.extract("Location").mapped();
    const std::size_t name_offset = path.rfind('/') + 1;
    if (get_target_path(location) == path.substr(name_offset)) {
      response.status = 503;
      co_return response;
    }
    request.target = location.starts_with("../")
                         ? fmt::format("{}{}", path.substr(0, path.rfind('/', name_offset - 2)), location.substr(2))
                         : fmt::format("{}{}", path.substr(0, name_offset), location);
  }
}

/// Makes nginx discard `response`, and repeat the request at this host without a read timeout.
HttpResponse lift_read_timeout(HttpResponse response) {
  response.headers["X-Accel-Redirect"] = "@without_read_timeout";
  return response;
}

}  // namespace

std::optional<HttpResponse> redirect_link_request(const HttpRequest& request, const Error& error) {
  // The refusal of a further viewer is for that viewer to see.
  if (!is_link_request(request) || !is_retryable(error.get_code()) || error.get_code() == ErrorCode::over_capacity ||
      !identify_player(request).follows_media_redirects) {
    return std::nullopt;
  }
  return redirect_after_hold(request, error);
}

bool has_read_timeout(const HttpRequest& request) { return request.headers.contains("playhead-read-timeout"); }

HttpResponse redirect_after_hold(const HttpRequest& request, const Error& error) {
  HttpResponse response = make_retry_redirect(error, get_last_name(request.target));
  const bool needs_wait =
      is_file_request(request) && has_read_timeout(request) && !identify_player(request).follows_redirect_after_seek;
  return needs_wait ? lift_read_timeout(std::move(response)) : response;
}

Task<HttpResponse> dispatch_or_redirect(EventLoop& loop, const Router& router, AccessControl& access,
                                        Duration hold_timeout, TimePoint received_at, HttpRequest request,
                                        std::stop_token disconnected) {
  if (!is_link_request(request)) {
    co_return co_await router.dispatch_request(std::move(request), std::move(disconnected), received_at);
  }
  const PlayerTraits player = identify_player(request);
  if (!player.follows_media_redirects) {
    co_return co_await dispatch_without_redirects(loop, router, std::move(request), std::move(disconnected));
  }
  if (!player.resumes_file && has_read_timeout(request) && is_file_request(request)) {
    co_return lift_read_timeout({});
  }
  // A load balancer follows the redirect on the player's behalf.
  const bool follows_redirect =
      player.follows_redirect_after_seek || !is_file_request(request) || has_read_timeout(request);
  const TimePoint started_at = loop.now();
  const TimePoint deadline =
      started_at + (follows_redirect ? std::min(hold_timeout, player.max_hold) : link_progress_timeout);
  std::optional<HttpResponse> redirect;
  ExponentialBackoff backoff(100ms, 400ms);
  do {
    try {
      co_return co_await router.dispatch_request(request, disconnected, follows_redirect ? started_at : loop.now());
    } catch (const std::runtime_error& exception) {
      redirect = redirect_link_request(request, Error::from_exception(exception));
      if (!redirect) {
        throw;
      }
    }
    co_await wait_before_retry(loop, access, backoff.take_delay(loop), deadline, disconnected);
  } while (loop.now() < deadline && !disconnected.stop_requested());
  co_return *std::move(redirect);
}

}  // namespace playhead
