#pragma once

#include "core/settings.hpp"

namespace playhead {

struct SourceOptions {
  bool keep = true;
  bool fetch_without_viewers = true;
  bool prefetch_whole_film = true;
  std::int64_t bytes_per_second = 12'500'000;
  std::int64_t scrub_bytes_per_second = 2'000'000;
  Duration linger_time = 120s;
  Duration check_interval = 120s;
};

void declare_settings(SourceOptions& options, Settings& settings);

}  // namespace playhead
