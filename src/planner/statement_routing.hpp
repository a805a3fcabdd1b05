#pragma once

#include "core/json.hpp"

namespace playhead {

/// How edges send the statements of one film to its owner.
struct StatementRouting {
  /// How long an edge or relay collects changes for its next call.
  Duration batch_delay{};
  /// The number of hosts through which edges send their batches and polls; 0 if they call the owner.
  std::uint64_t relay_count = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StatementRouting, batch_delay, relay_count)

/// Returns a routing under which the owner of `playhead_count` playheads gets at most about 1,000 calls a second.
StatementRouting plan_statement_routing(std::size_t playhead_count);

}  // namespace playhead
