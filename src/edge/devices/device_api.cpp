#include "edge/devices/device_api.hpp"

#include <regex>

#include "edge/access/access_control.hpp"
#include "edge/devices/device_links.hpp"

namespace playhead {
namespace {

constexpr Duration poll_hold_duration = 5s;
constexpr Duration pairing_poll_interval = 500ms;
constexpr std::size_t max_request_id_size = 100;

std::string get_string_or(const RequestBody& body, const std::string& name, const std::string& default_value) {
  return body.contains(name) && !body.get_string(name).empty() ? body.get_string(name) : default_value;
}

std::string parse_request_id(const RequestBody& body) {
  std::string id = get_string_or(body, "request_id", "");
  if (id.size() > max_request_id_size) {
    throw Error(ErrorCode::bad_request,
                fmt::format("request_id has {} bytes; it may have {}", id.size(), max_request_id_size));
  }
  return id;
}

HttpResponse make_private_response(const Json& body) {
  HttpResponse response = make_json_response(body);
  response.headers["Cache-Control"] = "no-store";
  return response;
}

}  // namespace

Task<HttpResponse> DeviceApi::list_devices(const ApiRequest& request) {
  require_member_name(request.claims);
  if (request.claims.film) {
    require_device_manager(request.claims);
  }
  Json body = {{"devices", Json::array()}};
  for (const Device& device : co_await devices_.list_devices(request.claims)) {
    body["devices"].push_back(device.describe());
  }
  co_return make_private_response(body);
}

Task<> DeviceApi::prepare_addition(const TokenClaims& claims) {
  require_device_manager(claims);
  // Such a host would accept a browser's token, and enforce neither its removal nor its lease.
  if (membership_.has_previous_release()) {
    throw Error(ErrorCode::catalogue_unavailable, "devices can be added once every host has been upgraded");
  }
  co_await leases_.renew_lease(claims);
}

Task<HttpResponse> DeviceApi::add_player(const ApiRequest& request) {
  static const std::regex rendition_pattern("original|auto|source|[1-9][0-9]{2,3}p");
  const RequestBody body(request.http.body);
  const std::string rendition = get_string_or(body, "rendition", original_rendition.value);
  if (rendition.size() > original_rendition.value.size() || !std::regex_match(rendition, rendition_pattern)) {
    throw Error(
        ErrorCode::bad_request,
        fmt::format("rendition must be original, auto, source or a height such as 720p, not '{:.100}'", rendition));
  }
  const std::string name = get_string_or(body, "name", "Player");
  co_await prepare_addition(request.claims);
  const auto [device, secret] = co_await devices_.add_player(request.claims, name, rendition, parse_request_id(body));
  const std::string url = make_device_url(membership_, secret) + "/";
  Json reply = device.describe();
  reply.update({{"url", url},
                {"webdav_url", "dav" + url.substr(std::string_view("http").size())},
                {"playlist_url", url},
                {"manifest_url", url + "manifest.json"},
                {"stremio_url", fmt::format("stremio{}manifest.json", url.substr(url.find(':')))}});
  co_return make_private_response(reply);
}

Task<HttpResponse> DeviceApi::remove_device(const ApiRequest& request) {
  const std::string& id = request.path_parameters.at("device_id");
  if (request.claims.device != id) {
    require_device_manager(request.claims);
  }
  const bool is_confirmed = co_await devices_.remove_device(request.claims, id);
  co_return make_json_response(Json::object(), is_confirmed ? 200 : 202);
}

Task<HttpResponse> DeviceApi::revoke_url_or_handle(AccessControl::Handler handler, const ApiRequest& request) {
  const RequestBody body(request.http.body);
  const std::string link = body.get_json().size() == 1 ? get_string_or(body, "link", "") : "";
  const std::optional<std::string> secret = find_device_secret(link);
  if (!secret) {
    co_return co_await handler(request);
  }
  const Device device = co_await devices_.find_player(*secret);
  const bool is_confirmed = co_await devices_.remove_device(device.make_claims(), device.id);
  const Json reply = {{"member", device.member}, {"device", device.name}, {"is_confirmed", is_confirmed}};
  co_return make_json_response(reply, is_confirmed ? 200 : 202);
}

Task<HttpResponse> DeviceApi::begin_pairing(const ApiRequest& request) {
  const std::string name = get_string_or(RequestBody(request.http.body), "name", "Browser");
  co_return make_private_response(co_await pairings_.begin_pairing(name, find_client_address(request.http)));
}

Task<HttpResponse> DeviceApi::poll_pairing(const ApiRequest& request) {
  const std::string secret = RequestBody(request.http.body).get_string("secret");
  for (const TimePoint deadline = loop_.now() + poll_hold_duration;;) {
    const Json state = co_await pairings_.poll_pairing(secret);
    if (state.contains("token") || loop_.now() >= deadline) {
      co_return make_private_response(state);
    }
    co_await loop_.sleep_for(pairing_poll_interval, request.disconnected);
  }
}

Task<HttpResponse> DeviceApi::approve_pairing(const ApiRequest& request) {
  const RequestBody body(request.http.body);
  const std::string name = get_string_or(body, "name", "");
  co_await prepare_addition(request.claims);
  co_return make_json_response(
      co_await pairings_.approve_pairing(request.claims, body.get_string("code"), name, parse_request_id(body)));
}

}  // namespace playhead
