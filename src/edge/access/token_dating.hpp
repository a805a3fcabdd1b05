#pragma once

#include "catalogue/revocations.hpp"
#include "edge/access/fleet_clock.hpp"
#include "edge/access/tokens.hpp"

namespace playhead {

/// Returns the Revocation::key that ends only `token`, whose claims are `claims`.
std::string make_token_key(const TokenClaims& claims, std::string_view token);

/// Dates a token whose `iat` is in the future, and which would otherwise outlast its member's revocation. The first
/// use is stored among the revocations, so every host gives the token the same date, also after a restart.
/// See journal/postdated-tokens.md.
class TokenDating {
 public:
  TokenDating(EventLoop& loop, Revocations& revocations, FleetClock& clock);

  /// Stores the first use of `token` if it is postdated. Throws ErrorCode::limit_exceeded for a viewer token whose
  /// use cannot be stored.
  Task<> record_use(TokenClaims claims, std::string token);
  /// Returns the latest time at which `token` can have been issued, or 0 if its `iat` counts as absent.
  double compute_issue_time_s(const TokenClaims& claims, std::string_view token) const;

 private:
  /// Returns the Unix time, ignoring a step back of the system clock.
  double get_time_s() const;
  /// Returns 0 if the member has no revocation.
  double find_revocation_time_s(const TokenClaims& claims, std::string_view token) const;

  EventLoop& loop_;
  Revocations& revocations_;
  FleetClock& clock_;
  /// The Unix time minus the steady clock at the start.
  double initial_clock_offset_s_;
};

}  // namespace playhead
