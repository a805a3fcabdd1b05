#pragma once

#include "edge/browse/browse_api.hpp"
#include "edge/devices/device_api.hpp"
#include "edge/devices/stremio_addon.hpp"
#include "edge/devices/webdav_tree.hpp"
#include "edge/router.hpp"

namespace playhead {

/// Composes what an Edge offers to members besides viewings: listings, progress, devices and pairing.
class MemberRoutes {
 public:
  struct Dependencies {
    FilmApiContext& films;
    const Secrets& secrets;
    Revocations& revocations;
    MemberStore& members;
    AccessControl& access;
    DeviceLeases& leases;
    ProgressRecorder& recorder;
    ViewingApi& viewing_api;
    FileApi& file_api;
  };

  explicit MemberRoutes(const Dependencies& edge) : edge_(edge) {}

  std::vector<Route> list_routes();
  /// Extends the handler of POST /v1/revocations to a `link` that is a device's URL.
  AccessControl::Handler with_device_urls(AccessControl::Handler revoke_access) {
    return std::bind_front(&DeviceApi::revoke_url_or_handle, &device_api_, std::move(revoke_access));
  }

 private:
  Dependencies edge_;
  TitleBrowser browser_{edge_.films.loop, edge_.films.catalogue, edge_.recorder};
  BrowseApi browse_api_{edge_.films, browser_, edge_.members};
  DeviceRegistry devices_{edge_.films.loop, edge_.secrets, edge_.revocations, edge_.access, edge_.members};
  PairingService pairings_{edge_.films.rpc, edge_.films.membership, devices_};
  DeviceApi device_api_{edge_.films.loop, edge_.films.membership, devices_, edge_.leases, pairings_};
  DeviceLinks links_{edge_.films, edge_.secrets, edge_.access,      edge_.leases,
                     devices_,    browser_,      edge_.viewing_api, edge_.file_api};
  WebDavTree tree_{edge_.films.catalogue, browser_};
  StremioAddon addon_{edge_.films.catalogue, browser_};
};

}  // namespace playhead
