#pragma once

#include "edge/access/access_control.hpp"
#include "edge/admin/film_api.hpp"
#include "edge/browse/title_browser.hpp"
#include "edge/devices/device_registry.hpp"
#include "edge/links/file_api.hpp"

namespace playhead {

/// Returns the URL of the device with `secret` at this host, without a trailing slash.
std::string make_device_url(const Membership& membership, const std::string& secret);

/// A request below a device's URL. `api.claims` are the device's.
struct DeviceRequest {
  ApiRequest api;
  Device device;
  /// The result of make_device_url().
  std::string url;

  /// Returns the stable link of a film. `rendition` is as in Device.
  std::string make_play_url(const FilmId& film, std::string_view rendition) const;
};

/// Authorizes the requests below devices' URLs, and turns their stable links into plain links.
class DeviceLinks {
 public:
  using Handler = std::function<Task<HttpResponse>(const DeviceRequest&)>;

  DeviceLinks(FilmApiContext& films, const Secrets& secrets, AccessControl& access, DeviceLeases& leases,
              DeviceRegistry& devices, TitleBrowser& browser, ViewingApi& viewing_api, FileApi& file_api)
      : films_(films),
        secrets_(secrets),
        access_(access),
        leases_(leases),
        devices_(devices),
        browser_(browser),
        viewing_api_(viewing_api),
        file_api_(file_api) {}

  /// Throws ErrorCode::not_found for an unknown URL, and ErrorCode::forbidden for one whose access has ended: a player
  /// would answer a 401 by asking for a password.
  Task<HttpResponse> authorize_and_handle(Handler handler, const ApiRequest& request);
  /// Redirects to a plain link. No host has state for that link until a player reads it.
  Task<HttpResponse> play_film(const DeviceRequest& request);

 private:
  ViewingId sign_link(const DeviceRequest& request, const FilmRecord& film, const RenditionId& rendition,
                      std::string_view salt) const;

  FilmApiContext& films_;
  const Secrets& secrets_;
  AccessControl& access_;
  DeviceLeases& leases_;
  DeviceRegistry& devices_;
  TitleBrowser& browser_;
  ViewingApi& viewing_api_;
  FileApi& file_api_;
};

}  // namespace playhead
