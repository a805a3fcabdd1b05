#include "cli/config.hpp"

namespace playhead {

Settings Config::get_settings() {
  Settings settings{
      {"listen", &listen, "The address for viewers, operators and other hosts. Port 0 selects a free port."},
      {"advertise", &advertise,
       "The HOST:PORT at which other hosts reach this one; `listen` if empty. It identifies the host and decides which "
       "segments it keeps, so it should stay the same across restarts."},
      {"public_url", &public_url, "The URL at which viewers reach this host; http://<advertise> if empty."},
      {"data_dir", &data_directory, "The directory for saved segments, source pieces and the catalogue."},
      {"secret_file", &secret_file,
       "The cluster secret, which is created at first start and read again on SIGHUP; <data_dir>/secret if empty."},
      {.key = "log_level",
       .target = &log_level,
       .description = R"("debug", "info", "warning", "error" or "off".)",
       .choices = {"debug", "info", "warning", "error", "off"}},
  };
  declare_settings(http, settings);
  declare_settings(store, settings);
  declare_settings(cluster, settings);
  declare_settings(swarm, settings);
  declare_settings(source, settings);
  declare_settings(encoder, settings);
  declare_settings(coordination, settings);
  declare_settings(edge, settings);
  return settings;
}

}  // namespace playhead
