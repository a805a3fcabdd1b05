#pragma once

#include "media/container/scan/packet_checks.hpp"

namespace playhead {

/// Returns the checks for timestamp jumps and changed PIDs, or none unless the film is MPEG-TS or MPEG-PS.
PacketChecks make_mpeg_checks(const ScanContext& context);

}  // namespace playhead
