#include "sim/fleet/admin_client.hpp"

#include "net/url.hpp"

namespace playhead::sim {
namespace {

constexpr Duration metrics_timeout = 5s;
constexpr Duration index_timeout = 3min;
/// That of `playhead retire`.
constexpr Duration retirement_poll_interval = 1s;

}  // namespace

Task<std::optional<double>> AdminClient::read_metric(std::string url, std::string name) {
  try {
    const std::string metrics((co_await send_request({.target = url + "/metrics"}, metrics_timeout)).body.view());
    const std::string prefix = fmt::format("\n{} ", name);
    const std::size_t offset = metrics.find(prefix);
    co_return offset == std::string::npos ? 0 : std::stod(metrics.substr(offset + prefix.size()));
  } catch (const Error&) {
    co_return std::nullopt;
  }
}

Task<FilmId> AdminClient::add_film(std::string url, std::string metainfo) {
  const HttpRequest request{
      "POST", url + "/v1/films", {{"Content-Type", "application/x-bittorrent"}}, std::move(metainfo)};
  const auto id = (co_await call_api(request, loop_.now() + index_timeout)).at("film_id").get<FilmId>();
  co_await wait_for_film_state(std::move(url), id, "/state", "ready");
  co_return id;
}

Task<> AdminClient::wait_until_kept(std::string url, FilmId id) {
  return wait_for_film_state(std::move(url), std::move(id), "/source/state", "kept");
}

Task<> AdminClient::wait_for_film_state(std::string url, FilmId id, std::string pointer, std::string state) {
  const TimePoint start_time = loop_.now();
  const TimePoint deadline = start_time + index_timeout;
  while (true) {
    const Json film = co_await call_api({.target = fmt::format("{}/v1/films/{}", url, id)}, deadline);
    if (film.value(Json::json_pointer(pointer), "") == state) {
      co_return;
    }
    if (film.value("state", "") == "failed" || loop_.now() > deadline) {
      throw Error(ErrorCode::internal, fmt::format("a film did not become {}: {}", state, dump_json(film)));
    }
    co_await loop_.sleep_for(std::max<Duration>(25ms, (loop_.now() - start_time) / 40));
  }
}

Task<> AdminClient::retire_host(std::string url, HostId host) {
  const HttpRequest request{"POST", fmt::format("{}/v1/hosts/{}/retire", url, encode_url_component(host.value))};
  while (!(co_await call_api(request, no_deadline)).at("is_complete").get<bool>()) {
    co_await loop_.sleep_for(retirement_poll_interval);
  }
}

Task<Json> AdminClient::call_api(HttpRequest request, TimePoint deadline) {
  for (;; co_await loop_.sleep_for(250ms)) {
    const HttpResponse response = co_await send_request(request, index_timeout);
    Json body = Json::parse(response.body.view());
    if (response.status / 100 == 2) {
      co_return body;
    }
    if (!body.value("retryable", false) || loop_.now() > deadline) {
      throw Error::from_json(body);
    }
  }
}

Task<HttpResponse> AdminClient::send_request(HttpRequest request, Duration timeout) {
  request.headers["Authorization"] = "Bearer " + token_;
  return http_.send(std::move(request), timeout);
}

}  // namespace playhead::sim
