#pragma once

#include "cluster/state_files.hpp"
#include "edge/viewing/viewing_table.hpp"

namespace playhead {

/// Reads the closed viewings of this host's previous process into `viewings`, and keeps their file current. Otherwise
/// they would open again once each of their hosts had restarted. It does the same for the links that have played, which
/// would count as new viewers.
void persist_closed_viewings(EventLoop& loop, const StateFiles& files, ViewingTable& viewings);

}  // namespace playhead
