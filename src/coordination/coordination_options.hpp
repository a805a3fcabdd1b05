#pragma once

#include "core/settings.hpp"

namespace playhead {

struct CoordinationOptions {
  bool pool_encoders = true;
  Duration run_ahead = 40s;
  bool prepare_when_idle = true;
  Duration idle_delay = 15min;
};

void declare_settings(CoordinationOptions& options, Settings& settings);

}  // namespace playhead
