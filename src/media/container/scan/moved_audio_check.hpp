#pragma once

#include "media/container/scan/packet_checks.hpp"

namespace playhead {

/// Returns the check for audio tracks of MPEG-TS that continue on another PID.
std::unique_ptr<PacketCheck> make_moved_audio_check(const ScanContext& context);

}  // namespace playhead
