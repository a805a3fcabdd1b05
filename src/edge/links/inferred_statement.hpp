#pragma once

#include "edge/viewing/viewing_table.hpp"

namespace playhead {

/// Makes `statement` on behalf of a link's player, with the next generation and sequence, and returns the viewing.
std::shared_ptr<Viewing> infer_statement(ViewingTable& viewings, EventLoop& loop, const ViewingId& id,
                                         Statement statement);

}  // namespace playhead
