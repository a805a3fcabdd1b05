#pragma once

#include "edge/api_request.hpp"
#include "edge/devices/pairing_service.hpp"

namespace playhead {

/// The routes with which a member adds, pairs, lists and removes devices.
class DeviceApi {
 public:
  DeviceApi(EventLoop& loop, const Membership& membership, DeviceRegistry& devices, DeviceLeases& leases,
            PairingService& pairings)
      : loop_(loop), membership_(membership), devices_(devices), leases_(leases), pairings_(pairings) {}

  Task<HttpResponse> list_devices(const ApiRequest& request);
  Task<HttpResponse> add_player(const ApiRequest& request);
  Task<HttpResponse> remove_device(const ApiRequest& request);
  /// For an operator who has found a device's URL. `handler` answers any other revocation.
  Task<HttpResponse> revoke_url_or_handle(AccessControl::Handler handler, const ApiRequest& request);
  Task<HttpResponse> begin_pairing(const ApiRequest& request);
  Task<HttpResponse> poll_pairing(const ApiRequest& request);
  Task<HttpResponse> approve_pairing(const ApiRequest& request);

 private:
  /// Renews the lease of the member of `claims`. Throws if that member cannot add a device now.
  Task<> prepare_addition(const TokenClaims& claims);

  EventLoop& loop_;
  const Membership& membership_;
  DeviceRegistry& devices_;
  DeviceLeases& leases_;
  PairingService& pairings_;
};

}  // namespace playhead
