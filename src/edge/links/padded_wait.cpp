#include "edge/links/padded_wait.hpp"

#include "edge/api_request.hpp"
#include "edge/links/link_upgrader.hpp"
#include "edge/links/stock_players.hpp"

namespace playhead {
namespace {

using namespace std::string_literals;

constexpr std::string_view count_parameter = "?redirect_count=";
constexpr std::int64_t max_libavformat_redirect_count = 6;
constexpr std::int64_t max_vlc_redirect_count = 2;
/// A stopping host ends each hold at once.
constexpr Duration retry_interval = 100ms;

std::string_view get_path(std::string_view target) { return target.substr(0, target.find('?')); }

/// Returns nullopt for a player that repeats a failed request, or for a request whose body cannot be padded.
std::optional<std::int64_t> find_redirect_limit(const HttpRequest& request) {
  const std::string_view range = get_header(request.headers, "range");
  const std::string_view uncounted = std::string_view(request.target).substr(0, request.target.find(count_parameter));
  if (request.method != "GET" || !uncounted.ends_with(".m4s") || (!range.empty() && range != "bytes=0-")) {
    return std::nullopt;
  }
  const PlayerTraits player = identify_player(request);
  if (player.ends_track_after_refusals) {
    return max_vlc_redirect_count;
  }
  return player.is_libavformat ? std::optional(max_libavformat_redirect_count) : std::nullopt;
}

std::int64_t get_redirect_count(std::string_view target) {
  const std::size_t offset = target.find(count_parameter);
  return offset == std::string_view::npos ? 0
                                          : parse_unsigned(target.substr(offset + count_parameter.size())).value_or(0);
}

/// `location` is a relative path.
std::string resolve_location(std::string_view target, std::string_view location) {
  std::string_view directory = get_path(target).substr(0, get_path(target).rfind('/'));
  while (location.starts_with("../")) {
    location.remove_prefix(3);
    directory = directory.substr(0, directory.rfind('/'));
  }
  return fmt::format("{}/{}", directory, location);
}

Task<> write_padded_segment(EventLoop& loop, RequestDispatcher dispatch, HttpRequest request,
                            std::stop_token disconnected, BodyStream::Writer write) {
  HttpResponse response;
  do {
    co_await write(Bytes("\0\0\0\10free"s));
    co_await loop.sleep_for(retry_interval, disconnected);
    response = co_await dispatch(request, disconnected);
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
  const std::optional<std::int64_t> redirect_limit = find_redirect_limit(request);
  if (!redirect_limit) {
    co_return co_await dispatch(std::move(request), std::move(disconnected));
  }
  HttpResponse response = co_await dispatch(request, disconnected);
  if (response.status != 307) {
    co_return response;
  }
  const std::int64_t redirect_count = get_redirect_count(request.target);
  std::string& location = response.headers.at("Location");
  if (redirect_count < *redirect_limit) {
    if (is_successor_location(location) ||
        get_path(resolve_location(request.target, location)) == get_path(request.target)) {
      location = fmt::format("{}{}{}", get_path(location), count_parameter, redirect_count + 1);
    }
    co_return response;
  }
  request.target = resolve_location(request.target, location);
  HttpResponse padded{200, {{"Content-Type", "video/mp4"}, {"Cache-Control", "no-store"}}};
  padded.stream = BodyStream{std::nullopt, std::bind_front(&write_padded_segment, std::ref(loop), std::move(dispatch),
                                                           std::move(request), std::move(disconnected))};
  // The player skips the rest of a body that is cut short, so the host waits for it through a pause.
  padded.unresumable_token = std::make_shared<int>();
  co_return padded;
}

}  // namespace playhead
