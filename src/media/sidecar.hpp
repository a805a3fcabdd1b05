#pragma once

#include "media/film_info.hpp"

namespace playhead {

/// Larger files beside a film are ignored.
inline constexpr std::int64_t maximum_sidecar_size = 60 << 20;

/// A larger file is fetched only when a viewer asks for it.
inline constexpr std::int64_t maximum_small_sidecar_size = 4 << 20;

/// A subtitle file or poster beside the film, with what its name says.
struct Sidecar {
  int file_index = 0;
  /// For VobSub, `file_index` is the .idx file, and this is the .sub file.
  std::optional<int> data_file_index;
  /// Without an id.
  Rendition track;
  bool is_poster = false;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Sidecar, file_index, data_file_index, track, is_poster)

}  // namespace playhead
