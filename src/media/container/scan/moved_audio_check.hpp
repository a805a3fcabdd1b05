#pragma once

#include "media/container/scan/packet_checks.hpp"

namespace playhead {

/// How long both PIDs of a track that moves may carry it, as TimeCoverage measures it: 1.5 s, and a slot at either end.
inline constexpr double maximum_move_overlap_s = 2;

/// Returns the check for audio tracks of MPEG-TS that continue on another PID.
std::unique_ptr<PacketCheck> make_moved_audio_check(const ScanContext& context);

}  // namespace playhead
