#pragma once

#include "core/settings.hpp"

namespace playhead {

struct SwarmOptions {
  bool loopback_only = false;
  std::string scheduler = "piece-deadlines";
};

void declare_settings(SwarmOptions& options, Settings& settings);

}  // namespace playhead
