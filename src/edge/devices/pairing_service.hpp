#pragma once

#include <deque>

#include "edge/devices/device_registry.hpp"

namespace playhead {

/// Pairs a browser that shows a code with the member who enters it elsewhere, as in RFC 8628. All pairings are in the
/// memory of one host, the first in a rendezvous order, so a code works once and wrong codes count in the whole fleet.
/// If that host changes, browsers ask for new codes. The constructor registers the RPC methods.
class PairingService {
 public:
  static constexpr Duration code_lifetime = 10min;

  PairingService(Rpc& rpc, Membership& membership, DeviceRegistry& devices);

  /// Returns {"code", "secret", "expires_in_s"}. `address` is the client's.
  Task<Json> begin_pairing(const std::string& name, std::string address);
  /// Returns {"state"}, with "token" and "device_id" once approved. Throws ErrorCode::not_found.
  Task<Json> poll_pairing(const std::string& secret);
  /// `owner` must have passed require_device_manager(). Returns Device::describe(). An empty `name` keeps the browser's
  /// own. Throws ErrorCode::not_found or limit_exceeded.
  Task<Json> approve_pairing(TokenClaims owner, const std::string& code, const std::string& name);

 private:
  struct Pairing {
    std::string secret;
    std::string name;
    std::string address;
    TimePoint expires_at;
    bool is_code_used = false;
    Json state = {{"state", "pending"}};
  };
  struct Approval {
    std::string code;
    std::string name;
    std::string member;
    double token_issued_at_s = 0;

    NLOHMANN_DEFINE_TYPE_INTRUSIVE(Approval, code, name, member, token_issued_at_s)
  };

  template <typename Request>
  Task<Json> call_first_host(RpcMethod<Request, Json> method, std::type_identity_t<Request> request);
  Json serve_begin(const std::string& name, const std::string& address);
  Json serve_poll(const std::string& secret);
  Task<Json> serve_approval(Approval approval);
  /// Returns null if the code is unknown or has expired.
  std::shared_ptr<Pairing> find_pairing(const std::string& code) const;
  void make_room();

  static constexpr RpcMethod<std::pair<std::string, std::string>, Json> begin_method{"edge.begin_pairing"};
  static constexpr RpcMethod<std::string, Json> poll_method{"edge.poll_pairing"};
  static constexpr RpcMethod<Approval, Json> approve_method{"edge.approve_pairing"};

  Rpc& rpc_;
  Membership& membership_;
  DeviceRegistry& devices_;
  /// Anybody can cause a call.
  Semaphore call_permits_;
  std::map<std::string, std::shared_ptr<Pairing>> pairings_;
  /// The time and the member of each recent wrong code, the oldest first.
  std::deque<std::pair<TimePoint, std::string>> failures_;
};

}  // namespace playhead
