#pragma once

#include "core/settings.hpp"

namespace playhead {

struct SourceOptions {
  bool keep = true;
  bool fetch_without_viewers = true;
  std::int64_t bytes_per_second = 5'000'000;
};

void declare_settings(SourceOptions& options, Settings& settings);

}  // namespace playhead
