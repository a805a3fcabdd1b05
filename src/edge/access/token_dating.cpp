#include "edge/access/token_dating.hpp"

#include "core/future.hpp"
#include "core/hash.hpp"
#include "core/log.hpp"

namespace playhead {
namespace {

constexpr std::size_t token_digest_size = 12;
/// Below the limit for members' own revocations of links, which a site's wrong clock must not use up.
constexpr std::size_t max_dated_revocation_count = 200'000;
/// No viewer waits for an etcd that is down. The write then completes in the background.
constexpr Duration write_timeout = 300ms;

double get_steady_time_s() { return to_seconds(std::chrono::steady_clock::now().time_since_epoch()); }

double get_claimed_time_s(const TokenClaims& claims) { return std::max(claims.issued_at_s, claims.postdated_at_s); }

std::string make_use_key(const TokenClaims& claims, std::string_view token) {
  return make_token_key(claims, token) + std::string(Revocation::token_use_suffix);
}

/// Returns by how much `claimed_at_s` follows the issue time of a token that is first used at `used_at_s`.
double compute_lead_s(double claimed_at_s, double used_at_s, double revoked_at_s) {
  // The use follows a known revocation, even if that was made by a clock which is ahead.
  const bool is_believed = claimed_at_s <= used_at_s + max_clock_skew_s;
  const double issued_at_s = is_believed ? std::max(used_at_s, std::nextafter(revoked_at_s, claimed_at_s)) : used_at_s;
  return std::max(0.0, claimed_at_s - issued_at_s);
}

}  // namespace

std::string make_token_key(const TokenClaims& claims, std::string_view token) {
  return Revocation::make_viewing_key(claims.expires_at_s,
                                      encode_base64url(compute_sha256(token).substr(0, token_digest_size)));
}

TokenDating::TokenDating(EventLoop& loop, Revocations& revocations, FleetClock& clock)
    : loop_(loop),
      revocations_(revocations),
      clock_(clock),
      initial_clock_offset_s_(get_unix_time_s() - get_steady_time_s()) {}

Task<> TokenDating::record_use(TokenClaims claims, std::string token) {
  const double claimed_at_s = get_claimed_time_s(claims);
  const double local_time_s = get_time_s();
  if (claimed_at_s <= local_time_s || !claims.device.empty()) {
    co_return;
  }
  const std::string key = make_use_key(claims, token);
  if (revocations_.find_revocation(key) != nullptr) {
    co_return;
  }
  const double revoked_at_s = find_revocation_time_s(claims, token);
  // The record is permanent, so the fleet's clocks decide.
  const double fleet_time_s = co_await clock_.fetch_time_s();
  const double used_at_s = local_time_s + std::max(0.0, fleet_time_s - get_time_s());
  const double lead_s = compute_lead_s(claimed_at_s, used_at_s, revoked_at_s);
  // If the member's revocation is in the future too, the clocks are behind.
  if (lead_s == 0 || revoked_at_s > used_at_s + max_clock_skew_s) {
    co_return;
  }
  if (claims.role == Role::viewer && revocations_.count_revocations() >= max_dated_revocation_count) {
    throw Error(ErrorCode::limit_exceeded,
                fmt::format("the token's iat claim is {:.0f} s in the future, and the fleet stores no more such "
                            "tokens; correct the clock of the site that issues them",
                            lead_s));
  }
  try {
    co_await start_task(loop_, revocations_.add_revocation({key, "", lead_s})).get(loop_.now() + write_timeout);
  } catch (const Error& error) {
    // This host has the record, and passes it on.
    log_debug("token_use_not_confirmed", {{"member", claims.subject}, {"reason", error.what()}});
  }
}

double TokenDating::compute_issue_time_s(const TokenClaims& claims, std::string_view token) const {
  const double claimed_at_s = get_claimed_time_s(claims);
  const Revocation* use = revocations_.find_revocation(make_use_key(claims, token));
  const double lead_s = use != nullptr
                            ? use->revoked_at_s
                            : compute_lead_s(claimed_at_s, get_time_s(), find_revocation_time_s(claims, token));
  return lead_s > max_clock_skew_s ? 0 : std::min(claims.issued_at_s, claimed_at_s - lead_s);
}

double TokenDating::get_time_s() const {
  return std::max(get_unix_time_s(), get_steady_time_s() + initial_clock_offset_s_);
}

double TokenDating::find_revocation_time_s(const TokenClaims& claims, std::string_view token) const {
  const Revocation* revocation =
      revocations_.find_revocation(Revocation::make_member_key(identify_member(claims, token).value));
  return revocation != nullptr ? revocation->revoked_at_s : 0;
}

}  // namespace playhead
