#pragma once

#include "core/lru_cache.hpp"
#include "core/semaphore.hpp"
#include "edge/access/tokens.hpp"
#include "members/member_store.hpp"

namespace playhead {

/// Begins the name of each field of a member's record that describes a device.
inline constexpr std::string_view device_field_prefix = "device/";

/// Ties a member's devices to the member's own tokens: they work until `grace_period` after the expiry of the token
/// that the member has used last. So they stop when a site issues no more tokens, and resume with the next valid one.
/// See journal/member-state.md.
class DeviceLeases {
 public:
  DeviceLeases(EventLoop& loop, MemberStore& members, Duration grace_period)
      : loop_(loop), members_(members), grace_period_s_(to_seconds(grace_period)) {}

  /// Calls renew_lease() in the background, unless this host has recently written about the same expiry, or `claims`
  /// name no member or are limited to a film.
  void record_token_use(const TokenClaims& claims);
  /// `claims` are those of a member's own valid token. Throws ErrorCode::no_quorum.
  Task<> renew_lease(TokenClaims claims);

  /// Throws ErrorCode::forbidden if the lease of the member of `claims` has expired, and ErrorCode::no_quorum. A host
  /// reads the member's record only when the lease may have expired.
  Task<> require_lease(TokenClaims claims);
  /// For a listing, which needs no members' state: like require_lease(), but a lease that cannot be read within 2 s
  /// passes, unless this host has last seen it expired.
  Task<> refuse_known_expiry(TokenClaims claims);

 private:
  Task<> try_renew_lease(TokenClaims claims);

  EventLoop& loop_;
  MemberStore& members_;
  double grace_period_s_;
  /// By member, the `exp` claim that this host has written last, and when.
  LruCache<AccountId, std::pair<std::int64_t, TimePoint>> renewals_{10'000};
  /// By member, the Unix time until which the lease lasts, whichever token is used next.
  LruCache<AccountId, double> lease_expiries_s_{10'000};
  LruCache<AccountId, bool> expired_members_{10'000};
  /// The holder of an expired device can cause any number of reads.
  Semaphore read_permits_{loop_, 8};
};

}  // namespace playhead
