#pragma once

#include "unit/libav/test_film.hpp"

namespace playhead {

/// What may differ between Playhead's output and FFmpeg's decode of a generated film from its start.
struct DecodeTolerance {
  /// The frames that FFmpeg shows and the output lacks.
  int missing_frame_count = 0;
  /// The output frames that repeat the previous one, beyond those that FFmpeg repeats at a constant rate.
  int repeated_frame_count = 1;
  /// The blocks of 50 ms in which FFmpeg has sound that the output lacks.
  int missing_block_count = 0;
  /// How far from FFmpeg's time a frame or a sound may be.
  double time_error_s = 0.09;
};

/// Expects the picture and the sound of the file `file_name` to be FFmpeg's, and each segment to be the same after a
/// seek as in playback.
void expect_straight_decode(const FilmWorkspace& workspace, const std::string& file_name,
                            DecodeTolerance tolerance = {});

/// Expects each output frame to have the colours of FFmpeg's frame with its index, also after a seek.
void expect_straight_pictures(const FilmWorkspace& workspace, const std::string& file_name, bool is_scanned = false);

/// Expects the output to have neither silence nor loud noise in any 100 ms but those at its ends, also after a seek.
void expect_continuous_sound(const FilmWorkspace& workspace, const std::string& file_name);

}  // namespace playhead
