#pragma once

#include <CLI/CLI.hpp>

namespace playhead {

enum ExitCode {
  /// The command failed, or what it examined is unhealthy.
  exit_failure = 1,
  exit_bad_input = 2,
  exit_retry_later = 3,
  exit_not_permitted = 4,
  exit_not_found = 5,
};

/// Registers the commands that work on local files: serve, config, token, reference and verify.
void add_host_commands(CLI::App& app);
/// Registers the commands that list and change films.
void add_film_commands(CLI::App& app);
void add_link_command(CLI::App& app);
/// Registers viewers and revoke.
void add_access_commands(CLI::App& app);
void add_status_command(CLI::App& app);
void add_retire_command(CLI::App& app);
/// Registers catalogue.
void add_fleet_commands(CLI::App& app);

}  // namespace playhead
