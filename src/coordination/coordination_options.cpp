#include "coordination/coordination_options.hpp"

namespace playhead {

void declare_settings(CoordinationOptions& options, Settings& settings) {
  settings.push_back({"owner.pool_encoders", &options.pool_encoders,
                      "Whether a film's owner places runs on other hosts when its own encoders are busy."});
  settings.push_back({"owner.run_ahead_s", &options.run_ahead,
                      "How far an encoder runs ahead of a playhead. It should exceed the players' buffer.", 32, 600});
  settings.push_back({"owner.prepare_when_idle", &options.prepare_when_idle,
                      "Whether an idle host prepares thumbnails and likely segments of its kept films."});
  settings.push_back({"owner.idle_delay_s", &options.idle_delay,
                      "How long a host must have encoded for no viewer before it counts as idle.", 1, 86400});
}

}  // namespace playhead
