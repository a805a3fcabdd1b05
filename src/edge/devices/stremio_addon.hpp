#pragma once

#include "edge/devices/device_links.hpp"

namespace playhead {

/// The catalogue as a Stremio add-on below a device's URL. Its streams are the device's stable links, and it offers
/// them also for the IMDb ids of Stremio's own catalogues.
class StremioAddon {
 public:
  StremioAddon(const Catalogue& catalogue, TitleBrowser& browser) : catalogue_(catalogue), browser_(browser) {}

  static Task<HttpResponse> get_manifest(const DeviceRequest& request);
  Task<HttpResponse> list_catalog(const DeviceRequest& request);
  Task<HttpResponse> get_meta(const DeviceRequest& request);
  Task<HttpResponse> list_streams(const DeviceRequest& request);

 private:
  const Catalogue& catalogue_;
  TitleBrowser& browser_;
};

}  // namespace playhead
