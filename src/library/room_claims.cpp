#include "library/room_claims.hpp"

namespace playhead {
namespace {

constexpr Duration claim_wait = 4s;
/// Each check renews a claim, so this only ends one whose withdrawal was lost.
constexpr int check_intervals_per_claim = 3;

}  // namespace

RoomClaims::RoomClaims(const LibraryContext& context)
    : context_(context),
      hosts_subscription_(context.hosts.subscribe([this] {
        std::erase_if(claims_, [this](const auto& entry) { return !is_current(entry.first, entry.second); });
      })),
      catalogue_subscription_(context.catalogue.subscribe([this](const FilmId& film) {
        if (claims_.contains(film) && !is_current(film, claims_.at(film))) {
          claims_.erase(film);
        }
      })) {}

void RoomClaims::set_claim(const FilmId& film, const HostId& owner, std::int64_t size_bytes,
                           std::int64_t missing_bytes) {
  if (size_bytes > 0 && context_.hosts.get_hosts().contains(owner)) {
    const TimePoint expiry_time = context_.loop.now() + check_intervals_per_claim * context_.options.check_interval;
    claims_[film] = {owner, context_.hosts.get_incarnation(owner), size_bytes, missing_bytes,
                     context_.loop.schedule(expiry_time + claim_wait, [this, film] { claims_.erase(film); })};
  } else if (claims_.contains(film) && claims_.at(film).owner == owner) {
    claims_.erase(film);
  }
}

void RoomClaims::await_claims() {
  const auto was_kept = [](const auto& entry) { return entry.second->was_kept; };
  const bool may_have_claims = std::ranges::any_of(context_.catalogue.get_films(), was_kept);
  wait_end_time_ = context_.loop.now() + (may_have_claims ? claim_wait + 2 * context_.get_batch_delay() : 0s);
}

void RoomClaims::prolong_wait() {
  if (context_.loop.now() < wait_end_time_) {
    wait_end_time_ = std::max(wait_end_time_, context_.loop.now() + claim_wait / 2);
  }
}

std::int64_t RoomClaims::sum_claimed_bytes(std::int64_t free_bytes) const {
  if (context_.loop.now() < wait_end_time_) {
    return free_bytes;
  }
  std::int64_t size = 0;
  for (const auto& [film, claim] : claims_) {
    size += claim.missing_bytes <= free_bytes ? claim.missing_bytes : 0;
  }
  return size;
}

std::int64_t RoomClaims::sum_held_bytes() const {
  std::int64_t size = 0;
  for (const auto& [film, claim] : claims_) {
    size += claim.missing_bytes == 0 ? claim.size_bytes : 0;
  }
  return size;
}

bool RoomClaims::is_current(const FilmId& film, const Claim& claim) const {
  const auto record = context_.catalogue.find_summary(film);
  return record && record->keep != false && find_film_owner(context_.hosts, *record) == claim.owner &&
         context_.hosts.get_incarnation(claim.owner) == claim.owner_incarnation;
}

}  // namespace playhead
