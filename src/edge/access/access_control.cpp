#include "edge/access/access_control.hpp"

#include <boost/algorithm/string/trim.hpp>

#include "core/log.hpp"

namespace playhead {
namespace {

constexpr Duration check_interval = 1s;
constexpr Duration address_lifetime = 10min;
constexpr std::size_t max_address_count = 100;
constexpr std::size_t max_address_size = 45;

/// Returns whether the route is one of those that answer with "is_progress_known".
bool is_listing(const ApiRequest& request) {
  const std::vector<std::string>& path = request.target.path_segments;
  return request.http.method == "GET" && path.size() >= 2 &&
         (path[1] == "titles" || path[1] == "series" || (path.size() == 4 && path[1] == "me" && path[2] == "films"));
}

void attribute_request(const HttpRequest& request, const AccountId& account) {
  if (request.set_account) {
    request.set_account(account.value);
  }
}

bool is_permitted(const std::function<void()>& require_access) {
  try {
    require_access();
    return true;
  } catch (const Error&) {
    return false;
  }
}

/// The client may have repeated the request at another host, and sent later ones that it would undo.
void refuse_abandoned_write(const ApiRequest& request) {
  if (request.http.method != "GET" && request.disconnected.stop_requested()) {
    throw Error(ErrorCode::cancelled, "the client disconnected before its command began");
  }
}

Error make_closure_error(const std::string& message, std::string_view reason) {
  return {ErrorCode::viewing_closed, message, {{"reason", reason}}};
}

}  // namespace

std::string find_client_address(const HttpRequest& request) {
  const std::string& peer = request.remote_address;
  const std::string_view forwarded = get_header(request.headers, "x-forwarded-for");
  const bool is_local =
      peer == request.local_address || peer.starts_with("127.") || peer.starts_with("::ffff:127.") || peer == "::1";
  if (forwarded.empty() || !is_local) {
    return peer;
  }
  return boost::trim_copy(std::string(forwarded.substr(forwarded.rfind(',') + 1))).substr(0, max_address_size);
}

AccessControl::AccessControl(EventLoop& loop, const Secrets& secrets, Revocations& revocations, FleetClock& clock,
                             ViewingTable& viewings, StreamLimiter& limiter, DeviceLeases& leases)
    : loop_(loop),
      secrets_(secrets),
      revocations_(revocations),
      dating_(loop, revocations, clock),
      viewings_(viewings),
      limiter_(limiter),
      leases_(leases) {
  loop.supervise("edge.check_access", [this] { return check_periodically(); });
}

Task<HttpResponse> AccessControl::authorize_and_handle(Role role, const Handler& handler, ApiRequest& request) {
  if (role == Role::anonymous) {
    co_return co_await (request.path_parameters.contains("viewing_id") ? handle_viewing_request(handler, request)
                                                                       : handler(request));
  }
  const std::string token = get_bearer_token(request.http);
  TokenClaims& claims = request.claims = verify_token(secrets_, token);
  if (claims.role < role) {
    throw Error(ErrorCode::forbidden, "the route needs an admin token");
  }
  attribute_request(request.http, identify_member(claims, token));
  co_await dating_.record_use(claims, token);
  request.wait_until_current = std::bind_front(&Revocations::wait_until_current, &revocations_);
  // An operator can examine a host that has not caught up, with a token that names nobody.
  if (claims.role == Role::viewer || claims.subject) {
    co_await revocations_.wait_until_current();
  }
  // The token's viewings and devices inherit the corrected time.
  claims.issued_at_s = dating_.compute_issue_time_s(claims, token);
  const AccessCheck require_access = make_token_check(claims, token);
  // A device's removal of itself must not be answered with the refusal that it causes.
  if (claims.role == Role::admin || request.http.method == "DELETE") {
    require_access();
    refuse_abandoned_write(request);
    co_return co_await handler(request);
  }
  require_access();
  if (claims.device.empty()) {
    leases_.record_token_use(claims);
  } else if (is_listing(request)) {
    // Both may wait for the member's record, so they run at once.
    const auto lease_checked = start_task(loop_, leases_.refuse_known_expiry(claims));
    HttpResponse response = co_await handle_while_permitted(require_access, handler, request);
    co_await lease_checked.get();
    co_return response;
  } else {
    co_await leases_.require_lease(claims);
  }
  co_return co_await handle_while_permitted(require_access, handler, request);
}

std::optional<std::string> AccessControl::find_refusal_reason(const TokenClaims& claims) const {
  if (is_member_revoked(identify_member(claims, ""), claims.issued_at_s)) {
    return "member_revoked";
  }
  return is_device_removed(claims.device) ? std::optional("device_removed") : std::nullopt;
}

bool AccessControl::is_link_revoked(const ViewingId& id) const {
  return revocations_.find_revocation(make_revocation_key(id.claims)) != nullptr;
}

std::int64_t AccessControl::count_addresses(const ViewerKey& viewer) const {
  return addresses_.contains(viewer) ? std::ssize(addresses_.at(viewer)) : 0;
}

std::string AccessControl::find_latest_address(const ViewerKey& viewer) const {
  const auto get_time = [](const auto& entry) { return entry.second; };
  return count_addresses(viewer) > 0 ? std::ranges::max_element(addresses_.at(viewer), {}, get_time)->first : "";
}

AccessControl::AccessCheck AccessControl::make_token_check(const TokenClaims& claims, const std::string& token) const {
  return [this, account = identify_member(claims, token), key = make_token_key(claims, token),
          issued_at_s = claims.issued_at_s, device = claims.device] {
    if (is_member_revoked(account, issued_at_s) || revocations_.find_revocation(key) != nullptr) {
      throw Error(ErrorCode::unauthorized,
                  "the member's access has been revoked; only a token whose iat claim is later, and not in the "
                  "future, is accepted",
                  {{"reason", "member_revoked"}});
    }
    if (is_device_removed(device)) {
      throw Error(ErrorCode::unauthorized, "the member has removed this device", {{"reason", "device_removed"}});
    }
  };
}

Task<HttpResponse> AccessControl::handle_viewing_request(const Handler& handler, ApiRequest& request) {
  const std::string& text = request.path_parameters.at("viewing_id");
  const ViewingId* known = viewings_.find_id(text);
  const ViewingId& id = request.viewing.emplace(known != nullptr ? *known : verify_viewing_id(secrets_, text));
  attribute_request(request.http, id.claims.member);
  // Closing is idempotent, and needs no access.
  if (request.http.method == "DELETE") {
    co_return co_await handler(request);
  }
  co_await revocations_.wait_until_current();
  record_address(id, request.http);
  // The check is copied several times for each request.
  const auto shared_id = std::make_shared<const ViewingId>(id);
  co_return co_await handle_while_permitted([this, shared_id] { require_viewing_access(*shared_id); }, handler,
                                            request);
}

Task<HttpResponse> AccessControl::handle_while_permitted(AccessCheck require_access, const Handler& handler,
                                                         ApiRequest& request) {
  require_access();
  refuse_abandoned_write(request);
  // The link to the connection's token must outlive a streamed body, which may keep `request.disconnected`.
  const std::stop_source stop;
  const auto stop_request = [stop] { stop.request_stop(); };
  const auto on_disconnect = std::make_shared<std::stop_callback<std::function<void()>>>(
      std::exchange(request.disconnected, stop.get_token()), stop_request);
  const auto held_stop = std::make_shared<const std::stop_source>(stop);
  active_requests_.push_back({require_access, held_stop});
  HttpResponse response;
  try {
    response = co_await handler(request);
  } catch (const Error&) {
    require_access();
    throw;
  }
  co_await revocations_.wait_until_current();
  require_access();
  // Not `stop`, which a client requests by closing only its sending side.
  response.abort_source = std::make_shared<const std::stop_source>();
  active_requests_.push_back({require_access, response.abort_source});
  if (response.stream) {
    response.stream->write_parts = [write_parts = std::move(response.stream->write_parts), require_access,
                                    on_disconnect, held_stop](const BodyStream::Writer& write) {
      return write_parts([write, require_access](Bytes part) {
        require_access();
        return write(std::move(part));
      });
    };
  }
  co_return response;
}

bool AccessControl::is_member_revoked(const AccountId& account, double token_issued_at_s) const {
  const Revocation* revocation = revocations_.find_revocation(Revocation::make_member_key(account.value));
  return revocation != nullptr && token_issued_at_s <= revocation->revoked_at_s;
}

bool AccessControl::is_device_removed(const std::string& device) const {
  return !device.empty() && revocations_.find_revocation(make_device_revocation_key(device)) != nullptr;
}

void AccessControl::require_unrevoked(const ViewingId& id) {
  if (is_member_revoked(id.claims.member, id.claims.token_issued_at_s)) {
    throw make_closure_error("the member's access has been revoked", "member_revoked");
  }
  if (is_device_removed(id.claims.device)) {
    throw make_closure_error("the member has removed the device", "device_removed");
  }
  if (revocations_.find_revocation(verify_signature(id)) != nullptr) {
    throw make_closure_error("the viewing or link has been revoked", "link_revoked");
  }
}

void AccessControl::require_viewing_access(const ViewingId& id) {
  require_unrevoked(id);
  if (get_unix_time_s() > static_cast<double>(id.claims.expires_at_s)) {
    throw make_closure_error("the viewing or link has reached the end of its lifetime; open a new one", "expired");
  }
  limiter_.require_within_limit(id);
}

const std::string& AccessControl::verify_signature(const ViewingId& id) {
  if (verifying_secrets_ != secrets_.values) {
    verifying_secrets_ = secrets_.values;
    verified_viewings_.clear();
  }
  if (const auto verified = verified_viewings_.find(id.key); verified != verified_viewings_.end()) {
    return verified->second;
  }
  if (!is_viewing_id_signed(secrets_, id.text)) {
    throw make_closure_error("the secret that signed the viewing or link has been retired; open a new one",
                             "secret_retired");
  }
  return verified_viewings_[id.key] = make_revocation_key(id.claims);
}

void AccessControl::record_address(const ViewingId& id, const HttpRequest& request) {
  std::map<std::string, TimePoint>& addresses = addresses_[id.key];
  const std::string address = find_client_address(request);
  if ((addresses.size() < max_address_count || addresses.contains(address)) &&
      addresses.insert_or_assign(address, loop_.now()).second && std::ssize(addresses) == shared_link_address_count) {
    log_warning("link_shared", {{"viewer", id.key}, {"member", id.claims.member_name}, {"film", id.claims.film}});
  }
}

Task<> AccessControl::check_periodically() {
  while (true) {
    co_await loop_.sleep_for(check_interval);
    std::erase_if(active_requests_, [](const ActiveRequest& request) { return request.stop.expired(); });
    for (const ActiveRequest& request : active_requests_) {
      if (const auto stop = request.stop.lock(); stop && !is_permitted(request.require_access)) {
        stop->request_stop();
      }
    }
    for (const auto& [key, viewing] : viewings_.get_viewings()) {
      // A close is for good, and the clock may be wrong. Beyond its lifetime, a viewing gets no statement and expires.
      if (!viewing->is_closed && !is_permitted([&] { require_unrevoked(viewing->id); })) {
        viewings_.close_viewing(viewing->id);
      }
    }
    const auto has_ended = [this](const auto& entry) { return !viewings_.find_viewing(entry.first); };
    std::erase_if(verified_viewings_, has_ended);
    for (auto& [key, addresses] : addresses_) {
      std::erase_if(addresses, [this](const auto& entry) { return entry.second + address_lifetime < loop_.now(); });
    }
    // A link's viewing expires during a pause, and its next request opens it again.
    std::erase_if(addresses_, [](const auto& entry) { return entry.second.empty(); });
  }
}

}  // namespace playhead
