#pragma once

#include <deque>

#include "edge/devices/device_registry.hpp"

namespace playhead {

/// Pairs a browser that shows a code with the member who enters it elsewhere, as in RFC 8628. All pairings are in the
/// memory of one host, the first in a rendezvous order, so a code works once and wrong codes count in the whole fleet.
/// A host that has become the first finds the earlier codes at the hosts that follow it. If a code's host stops, its
/// browser asks for a new one. The constructor registers the RPC methods.
class PairingService {
 public:
  static constexpr Duration code_lifetime = 10min;

  PairingService(Rpc& rpc, Membership& membership, DeviceRegistry& devices);

  /// Returns {"code", "secret", "expires_in_s"}. `address` is the client's.
  Task<Json> begin_pairing(const std::string& name, std::string address);
  /// Returns {"state"}, with "token" and "device_id" once approved. Throws ErrorCode::not_found.
  Task<Json> poll_pairing(const std::string& secret);
  /// `owner` must have passed require_device_manager(). Returns Device::describe(). An empty `name` keeps the browser's
  /// own. An approval that is repeated with a non-empty `request_id` returns the same. Throws ErrorCode::not_found or
  /// limit_exceeded.
  Task<Json> approve_pairing(TokenClaims owner, const std::string& code, const std::string& name,
                             std::string request_id);

 private:
  struct Pairing {
    std::string secret;
    std::string name;
    std::string address;
    TimePoint expires_at;
    Json state = {{"state", "pending"}};
    /// The member and the request id of the approval that has used the code, and its result.
    std::pair<std::string, std::string> approved_by;
    std::optional<Future<Json>> device;
  };
  struct Approval {
    std::string code;
    std::string name;
    std::string member;
    double token_issued_at_s = 0;
    std::string request_id;

    NLOHMANN_DEFINE_TYPE_INTRUSIVE_WITH_DEFAULT(Approval, code, name, member, token_issued_at_s, request_id)
  };

  template <typename Request>
  Task<Json> call_first_host(RpcMethod<Request, Json> method, std::type_identity_t<Request> request);
  Json serve_begin(const std::string& name, const std::string& address);
  Task<Json> serve_poll(std::string secret);
  Task<Json> serve_approval(Approval approval);
  Task<Json> add_browser(std::shared_ptr<Pairing> pairing, Approval approval);
  /// Returns the other host that has `code`, because it was the first before further hosts joined.
  Task<std::optional<HostId>> find_earlier_host(std::string code);
  /// Returns null if the code is unknown or has expired.
  std::shared_ptr<Pairing> find_pairing(const std::string& code) const;
  void make_room();

  static constexpr RpcMethod<std::pair<std::string, std::string>, Json> begin_method{"edge.begin_pairing"};
  static constexpr RpcMethod<std::string, Json> poll_method{"edge.poll_pairing"};
  static constexpr RpcMethod<Approval, Json> approve_method{"edge.approve_pairing"};
  static constexpr RpcMethod<std::string, bool> has_code_method{"edge.has_pairing_code"};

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
