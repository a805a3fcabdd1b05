#pragma once

#include "library/library_context.hpp"

namespace playhead {

/// The kept films that lack a copy and have no space for it yet, as their owners have told this host. Free space goes
/// to them before new films and before copies that only move. A claim ends with its owner's process or ownership.
class RoomClaims {
 public:
  explicit RoomClaims(const LibraryContext& context);

  /// `missing_bytes` is the part of `size_bytes` that this host lacks. A `size_bytes` of 0 withdraws the claim.
  void set_claim(const FilmId& film, const HostId& owner, std::int64_t size_bytes, std::int64_t missing_bytes);
  /// Makes all free space count as claimed for a few seconds, in which owners learn that this disk has become usable.
  void await_claims();
  /// Prolongs a running await_claims(), because owners are still working through their films.
  void prolong_wait();

  /// Returns the part of `free_bytes` that the claims could use.
  std::int64_t sum_claimed_bytes(std::int64_t free_bytes) const;
  /// Returns the size of the claiming films that this host holds, and for which its space is therefore useless.
  std::int64_t sum_held_bytes() const;

 private:
  struct Claim {
    HostId owner;
    std::int64_t owner_incarnation = 0;
    std::int64_t size_bytes = 0;
    std::int64_t missing_bytes = 0;
    Subscription expiry_timer;
  };

  bool is_current(const FilmId& film, const Claim& claim) const;

  const LibraryContext& context_;
  std::map<FilmId, Claim> claims_;
  TimePoint wait_end_time_ = no_deadline;
  Subscription hosts_subscription_;
  Subscription catalogue_subscription_;
};

}  // namespace playhead
