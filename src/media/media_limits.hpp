#pragma once

#include <cstddef>

namespace playhead {

// A film past one of these limits is refused.
inline constexpr double maximum_film_duration_s = 24 * 3600;
inline constexpr int maximum_frame_dimension = 8192;

// Tracks, chapters and label bytes past these limits are left out.
inline constexpr std::size_t maximum_tracks_per_kind = 64;
inline constexpr std::size_t maximum_chapter_count = 256;
inline constexpr std::size_t maximum_label_size = 200;
inline constexpr std::int64_t maximum_peak_bit_rate = 2'000'000'000;

}  // namespace playhead
