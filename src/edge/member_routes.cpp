#include "edge/member_routes.hpp"

#include "edge/admin/library_api.hpp"
#include "edge/admin/member_state_api.hpp"

namespace playhead {

std::vector<Route> MemberRoutes::list_routes() {
  using enum Role;
  using std::bind_front;
  const auto with_device = [this](DeviceLinks::Handler handler) {
    return bind_front(&DeviceLinks::authorize_and_handle, &links_, std::move(handler));
  };
  const auto with_members = [this](auto handler) {
    return bind_front(handler, std::ref(edge_.films.loop), std::ref(edge_.members));
  };
  const auto get_poster = [this](const DeviceRequest& request) { return get_film_poster(edge_.films, request.api); };
  const auto list_catalog = with_device(bind_front(&StremioAddon::list_catalog, &addon_));
  const std::string device = "/d/{device_secret}";
  return {
      {"GET", "/v1/titles", viewer, bind_front(&BrowseApi::list_titles, &browse_api_)},
      {"GET", "/v1/series/{series_id}", viewer, bind_front(&BrowseApi::get_series, &browse_api_)},
      {"GET", "/v1/me", viewer, bind_front(&BrowseApi::get_member, &browse_api_)},
      {"GET", "/v1/me/continue", viewer, bind_front(&BrowseApi::list_unfinished_films, &browse_api_)},
      {"GET", "/v1/me/films/{film_id}", viewer, bind_front(&BrowseApi::get_film_progress, &browse_api_)},
      {"PUT", "/v1/me/films/{film_id}", viewer, bind_front(&BrowseApi::set_film_progress, &browse_api_)},
      {"GET", "/v1/me/devices", viewer, bind_front(&DeviceApi::list_devices, &device_api_)},
      {"POST", "/v1/me/devices", viewer, bind_front(&DeviceApi::add_player, &device_api_)},
      {"DELETE", "/v1/me/devices/{device_id}", viewer, bind_front(&DeviceApi::remove_device, &device_api_)},
      {"POST", "/v1/pairings", anonymous, bind_front(&DeviceApi::begin_pairing, &device_api_)},
      {"POST", "/v1/pairings/poll", anonymous, bind_front(&DeviceApi::poll_pairing, &device_api_)},
      {"POST", "/v1/pairings/approve", viewer, bind_front(&DeviceApi::approve_pairing, &device_api_)},
      {"GET", "/v1/member-state", admin, with_members(&export_member_state)},
      {"POST", "/v1/member-state", admin, with_members(&restore_member_state)},
      {"GET", device + "/play/{film_id}/{rendition}", anonymous,
       with_device(bind_front(&DeviceLinks::play_film, &links_))},
      {"GET", device + "/posters/{film_id}", anonymous, with_device(get_poster)},
      {"GET", device + "/manifest.json", anonymous, with_device(&StremioAddon::get_manifest)},
      {"GET", device + "/catalog/{type}/{id}", anonymous, list_catalog},
      {"GET", device + "/catalog/{type}/{id}/{extra}", anonymous, list_catalog},
      {"GET", device + "/meta/{type}/{id}", anonymous, with_device(bind_front(&StremioAddon::get_meta, &addon_))},
      {"GET", device + "/stream/{type}/{id}", anonymous, with_device(bind_front(&StremioAddon::list_streams, &addon_))},
      {"GET", device + "/**", anonymous, with_device(bind_front(&WebDavTree::get_content, &tree_))},
      {"PROPFIND", device + "/**", anonymous, with_device(bind_front(&WebDavTree::list_properties, &tree_))},
      {"OPTIONS", device + "/**", anonymous, with_device(&WebDavTree::describe_options)},
  };
}

}  // namespace playhead
