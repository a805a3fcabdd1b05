#pragma once

#include "media/container/demuxer.hpp"

namespace playhead {

/// Returns the nominal frame rate of the video stream; for a variable rate, that of its most typical frames.
AVRational measure_frame_rate(Demuxer& demuxer);

/// Returns the source time at which the last video frame ends. Reads the last packets if the header does not state it.
double measure_video_end_s(Demuxer& demuxer, AVRational frame_rate);

}  // namespace playhead
