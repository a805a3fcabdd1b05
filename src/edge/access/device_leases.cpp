#include "edge/access/device_leases.hpp"

namespace playhead {
namespace {

constexpr auto expiry_field = "token_expires_at_s";
/// A site may issue a token for each request, so a lease may be shorter by this share of the grace period.
constexpr double renewal_tolerance = 0.02;
constexpr Duration listing_timeout = 2s;
constexpr Duration minimum_renewal_interval = 1min;

/// A record that was stored without `expiry_field` gives the time of the latest change of its devices.
double find_token_expiry_s(const Fields& fields) {
  if (const auto field = fields.find(expiry_field); field != fields.end()) {
    return std::strtod(field->second.value.c_str(), nullptr);
  }
  Timestamp latest = 0;
  for (const auto& [name, field] : fields) {
    latest = std::max(latest, name.starts_with(device_field_prefix) ? field.written_at : 0);
  }
  return static_cast<double>(latest) / 1000;
}

}  // namespace

void DeviceLeases::record_token_use(const TokenClaims& claims) {
  if (!claims.subject || claims.film) {
    return;
  }
  const AccountId member = identify_member(claims, "");
  const double tolerance_s = renewal_tolerance * grace_period_s_;
  const auto previous = renewals_.find(member);
  // Another host may have written an earlier expiry since.
  if (!previous || static_cast<double>(std::abs(claims.expires_at_s - previous->first)) > tolerance_s ||
      loop_.now() > previous->second + std::max(from_seconds(tolerance_s), minimum_renewal_interval)) {
    renewals_.insert(member, {claims.expires_at_s, loop_.now()}, 1);
    loop_.spawn(try_renew_lease(claims));
  }
}

Task<> DeviceLeases::renew_lease(TokenClaims claims) {
  const std::map<std::string, Json> values{{expiry_field, claims.expires_at_s}};
  co_await members_.write_record(identify_member(claims, "").value, values, members_.make_timestamp());
}

Task<> DeviceLeases::try_renew_lease(TokenClaims claims) {
  try {
    co_await renew_lease(claims);
  } catch (const Error& error) {
    renewals_.erase(identify_member(claims, ""));
    log_debug("device_lease_not_renewed", {{"member", claims.subject}, {"reason", error.what()}});
  }
}

Task<> DeviceLeases::require_lease(TokenClaims claims) {
  const AccountId member = identify_member(claims, "");
  if (get_unix_time_s() < lease_expiries_s_.find(member).value_or(0)) {
    co_return;
  }
  const Subscription permit = co_await read_permits_.acquire();
  const double read_at_s = get_unix_time_s();
  const double expiry_s = find_token_expiry_s(co_await members_.read_record(member.value)) + grace_period_s_;
  // A token that is used after the read can shorten the lease, but not below the grace period from then on.
  lease_expiries_s_.insert(member, std::min(expiry_s, read_at_s + grace_period_s_), 1);
  expired_members_.erase(member);
  if (get_unix_time_s() >= expiry_s) {
    expired_members_.insert(member, true, 1);
    throw Error(ErrorCode::forbidden,
                "the member's latest token expired over edge.device_grace_s ago; the device works again once the "
                "member has used a valid token",
                {{"reason", "device_expired"}});
  }
}

Task<> DeviceLeases::refuse_known_expiry(TokenClaims claims) {
  try {
    co_await start_task(loop_, require_lease(claims)).get(loop_.now() + listing_timeout);
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::forbidden || expired_members_.find(identify_member(claims, ""))) {
      throw;
    }
  }
}

}  // namespace playhead
