#include "planner/statement_routing.hpp"

#include <bit>

namespace playhead {
namespace {

constexpr Duration batch_delay_per_caller = 1ms;
constexpr std::size_t playheads_per_edge = 15;
constexpr std::size_t min_playheads_per_relay = 40 * playheads_per_edge;

}  // namespace

StatementRouting plan_statement_routing(std::size_t playhead_count) {
  // A power of two, because each change of the count moves edges to other relays.
  const std::size_t relay_count = std::bit_floor(playhead_count / min_playheads_per_relay);
  const std::size_t caller_count =
      std::max(relay_count, std::min(playhead_count, min_playheads_per_relay) / playheads_per_edge);
  return {batch_delay_per_caller * caller_count, relay_count};
}

}  // namespace playhead
