#pragma once

#include "core/settings.hpp"

namespace playhead {

struct CoordinationOptions {
  bool pool_encoders = true;
  Duration run_ahead = 40s;
};

void declare_settings(CoordinationOptions& options, Settings& settings);

}  // namespace playhead
