#pragma once

#include "media/container/scan/packet_checks.hpp"

namespace playhead {

/// Returns a check that finds where the frames of the audio `track` continue on another grid, as after a join of
/// appended Matroska files. The track must have SourceTrack::frame_grid_origin_s.
std::unique_ptr<PacketCheck> make_frame_grid_check(const ScanContext& context, const RenditionId& track);

}  // namespace playhead
