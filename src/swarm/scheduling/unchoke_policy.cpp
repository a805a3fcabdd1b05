#include "swarm/scheduling/unchoke_policy.hpp"

#include <algorithm>
#include <ranges>

namespace playhead {
namespace {

constexpr std::size_t reciprocal_slot_count = 3;
constexpr Duration rotation_interval = 10s;

}  // namespace

void UnchokePolicy::assign_slots(std::span<UnchokeCandidate*> candidates, TimePoint now) {
  const bool is_rotation = now >= rotation_time_;
  std::ranges::sort(candidates, std::greater(), [is_rotation](const UnchokeCandidate* candidate) {
    return std::pair(!is_rotation && candidate->has_slot, candidate->credit);
  });
  if (is_rotation) {
    rotation_time_ = now + rotation_interval;
    std::ranges::sort(candidates | std::views::drop(reciprocal_slot_count), {}, &UnchokeCandidate::last_slot_time);
  }
  for (std::size_t rank = 0; UnchokeCandidate* candidate : candidates) {
    candidate->credit /= is_rotation ? 2 : 1;
    candidate->has_slot = rank++ <= reciprocal_slot_count;
    candidate->last_slot_time = candidate->has_slot ? now : candidate->last_slot_time;
  }
}

}  // namespace playhead
