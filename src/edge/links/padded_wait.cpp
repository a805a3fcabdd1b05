#include "edge/links/padded_wait.hpp"

#include "edge/api_request.hpp"
#include "edge/links/link_upgrader.hpp"
#include "edge/links/stock_players.hpp"
#include "edge/viewing/media_api.hpp"
#include "media/dash_subtitles.hpp"
#include "media/mp4_fragment.hpp"
#include "net/url.hpp"

namespace playhead {
namespace {

constexpr std::string_view count_parameter = "?redirect_count=";

/// How a player is kept waiting.
struct Padding {
  /// The redirects that precede the padded body.
  std::int64_t redirect_count = 0;
  /// The content of each `free` box, and the longest time between two of them.
  std::size_t size = 0;
  Duration interval = link_progress_timeout;
};

constexpr Padding libavformat_padding{6};
constexpr Padding vlc_padding{2};
/// Shaka Player gives up after 10 s without a body, whatever the redirects, and then after 5 s without 16 kB.
constexpr Padding script_padding{0, 20'000, 2s};
/// A stopping host ends each hold at once.
constexpr Duration padded_retry_interval = 100ms;

/// Returns nullopt for a player that repeats a failed request, or for a request whose body cannot be padded.
std::optional<Padding> choose_padding(const HttpRequest& request) {
  const std::string_view range = get_header(request.headers, "range");
  const std::string_view uncounted = std::string_view(request.target).substr(0, request.target.find(count_parameter));
  if (request.method != "GET" || !uncounted.ends_with(".m4s") ||
      get_last_name(uncounted).starts_with(dash_subtitles_prefix) || (!range.empty() && range != "bytes=0-")) {
    return std::nullopt;
  }
  const PlayerTraits player = identify_player(request);
  if (player.ends_track_after_refusals) {
    return vlc_padding;
  }
  if (player.needs_early_body) {
    return script_padding;
  }
  return player.is_libavformat ? std::optional(libavformat_padding) : std::nullopt;
}

std::int64_t get_redirect_count(std::string_view target) {
  const std::size_t offset = target.find(count_parameter);
  return offset == std::string_view::npos ? 0
                                          : parse_unsigned(target.substr(offset + count_parameter.size())).value_or(0);
}

/// `location` is a relative path.
std::string resolve_location(std::string_view target, std::string_view location) {
  std::string_view directory = get_target_path(target).substr(0, get_target_path(target).rfind('/'));
  while (location.starts_with("../")) {
    location.remove_prefix(3);
    directory = directory.substr(0, directory.rfind('/'));
  }
  return fmt::format("{}/{}", directory, location);
}

Task<HttpResponse> repeat_request(EventLoop& loop, RequestDispatcher dispatch, HttpRequest request,
                                  std::stop_token disconnected) {
  co_await loop.sleep_for(padded_retry_interval, disconnected);
  co_return co_await dispatch(std::move(request), std::move(disconnected));
}

Task<bool> wait_until_ready(Future<HttpResponse> response, TimePoint deadline) {
  try {
    co_await response.get(deadline);
  } catch (const Error&) {
    co_return response.is_ready();
  }
  co_return true;
}

Task<> write_padded_segment(EventLoop& loop, RequestDispatcher dispatch, HttpRequest request, Padding padding,
                            std::stop_token disconnected, BodyStream::Writer write) {
  const Bytes box(encode_box("free", std::string(padding.size, 0)));
  HttpResponse response;
  do {
    const auto repeated = start_task(loop, repeat_request(loop, dispatch, request, disconnected));
    do {
      co_await write(box);
    } while (!co_await wait_until_ready(repeated, loop.now() + padding.interval));
    response = repeated.get_result();
    if (response.status == 307) {
      request.target = resolve_location(request.target, response.headers.at("Location"));
    }
  } while (response.status == 307);
  if (response.status / 100 != 2) {
    throw Error(ErrorCode::not_planned, fmt::format("the awaited segment was refused with status {}", response.status));
  }
  co_await (response.stream ? response.stream->write_parts(std::move(write)) : write(response.body));
}

}  // namespace

Task<HttpResponse> dispatch_with_padding(EventLoop& loop, RequestDispatcher dispatch, HttpRequest request,
                                         std::stop_token disconnected) {
  const std::optional<Padding> padding = choose_padding(request);
  if (!padding) {
    co_return co_await dispatch(std::move(request), std::move(disconnected));
  }
  HttpResponse response = co_await dispatch(request, disconnected);
  if (response.status != 307) {
    co_return response;
  }
  const std::int64_t redirect_count = get_redirect_count(request.target);
  std::string& location = response.headers.at("Location");
  const bool ends_hold = get_target_path(resolve_location(request.target, location)) == get_target_path(request.target);
  if (padding->redirect_count == 0 && !ends_hold) {
    co_return response;
  }
  if (redirect_count < padding->redirect_count) {
    if (ends_hold || is_successor_location(location)) {
      location = fmt::format("{}{}{}", get_target_path(location), count_parameter, redirect_count + 1);
    }
    co_return response;
  }
  request.target = resolve_location(request.target, location);
  // nginx would hold back the padding until its buffer is full, and the player would time out.
  HttpResponse padded{200, {{"Content-Type", "video/mp4"}, {"Cache-Control", "no-store"}, {"X-Accel-Buffering", "no"}}};
  padded.stream = BodyStream{std::nullopt, std::bind_front(&write_padded_segment, std::ref(loop), std::move(dispatch),
                                                           std::move(request), *padding, std::move(disconnected))};
  // The player skips the rest of a body that is cut short, so the host waits for it through a pause.
  padded.unresumable_token = std::make_shared<int>();
  co_return padded;
}

}  // namespace playhead
