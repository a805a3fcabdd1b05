#pragma once

#include "catalogue/revocations.hpp"
#include "edge/access/device_leases.hpp"
#include "edge/access/stream_limiter.hpp"
#include "edge/access/token_dating.hpp"
#include "edge/api_request.hpp"
#include "edge/viewing/viewing_table.hpp"

namespace playhead {

/// A reverse proxy on this machine names the client in the last element of X-Forwarded-For.
std::string find_client_address(const HttpRequest& request);

/// A removed device has a viewing's key with the latest possible expiry, which hosts of every release keep.
inline std::string make_device_revocation_key(std::string_view device) {
  return Revocation::make_viewing_key(999'999'999'999, device);
}

/// Checks the credential of each request when it arrives, while it is held, and while its reply is sent. It also
/// closes the viewings whose access has ended, and counts the client addresses of the others.
class AccessControl {
 public:
  using Handler = std::function<Task<HttpResponse>(const ApiRequest&)>;

  AccessControl(EventLoop& loop, const Secrets& secrets, Revocations& revocations, FleetClock& clock,
                ViewingTable& viewings, StreamLimiter& limiter, DeviceLeases& leases);

  /// Sets the request's `claims` if `role` needs a token, or its `viewing` if the path has a viewing id, and calls
  /// `handler`. Throws ErrorCode::unauthorized, forbidden, not_found or viewing_closed.
  Task<HttpResponse> authorize_and_handle(Role role, const Handler& handler, ApiRequest& request);

  /// Throws ErrorCode::no_quorum if this host refuses every viewer, because it may lack revocations.
  Task<> wait_until_ready() { return revocations_.wait_until_current(); }

  /// Returns "member_revoked" or "device_removed" if the access of a device's `claims` has ended.
  std::optional<std::string> find_refusal_reason(const TokenClaims& claims) const;

  bool is_link_revoked(const ViewingId& id) const;

  /// Returns the number of client addresses that have used the viewing on this host in the last minutes.
  std::int64_t count_addresses(const ViewerKey& viewer) const;
  /// Returns the one of those addresses that has used it last, or an empty string.
  std::string find_latest_address(const ViewerKey& viewer) const;

 private:
  /// Throws if the credential of a request is no longer valid.
  using AccessCheck = std::function<void()>;

  /// A request that is being handled, or whose reply is being sent, for as long as `stop` exists.
  struct ActiveRequest {
    AccessCheck require_access;
    std::weak_ptr<const std::stop_source> stop;
  };

  AccessCheck make_token_check(const TokenClaims& claims, const std::string& token) const;
  Task<HttpResponse> handle_viewing_request(const Handler& handler, ApiRequest& request);
  Task<HttpResponse> handle_while_permitted(AccessCheck require_access, const Handler& handler, ApiRequest& request);
  bool is_member_revoked(const AccountId& account, double token_issued_at_s) const;
  bool is_device_removed(const std::string& device) const;
  void require_unrevoked(const ViewingId& id);
  void require_viewing_access(const ViewingId& id);
  /// Returns the Revocation::key of `id`. Throws ErrorCode::viewing_closed unless a current secret has signed `id`.
  const std::string& verify_signature(const ViewingId& id);
  void record_address(const ViewingId& id, const HttpRequest& request);
  Task<> check_periodically();

  EventLoop& loop_;
  const Secrets& secrets_;
  Revocations& revocations_;
  TokenDating dating_;
  ViewingTable& viewings_;
  StreamLimiter& limiter_;
  DeviceLeases& leases_;
  std::vector<ActiveRequest> active_requests_;
  /// The viewings whose ids are signed by one of `verifying_secrets_`, with their Revocation::key.
  std::map<ViewerKey, std::string> verified_viewings_;
  std::vector<std::string> verifying_secrets_;
  /// By viewing, the time of each address's latest request.
  std::map<ViewerKey, std::map<std::string, TimePoint>> addresses_;
};

/// A link with this many addresses is reported as shared. One household on IPv4, IPv6 and a phone stays below it.
inline constexpr std::int64_t shared_link_address_count = 4;

}  // namespace playhead
