#pragma once

#include <CLI/CLI.hpp>

#include "core/error.hpp"

namespace playhead {

enum ExitCode {
  /// The command failed, or what it examined is unhealthy.
  exit_failure = 1,
  exit_bad_input = 2,
  exit_retry_later = 3,
  exit_not_permitted = 4,
  exit_not_found = 5,
};

inline ExitCode get_exit_code(ErrorCode code) {
  switch (get_http_status(code)) {
    case 400:
    case 413:
    case 422:
      return exit_bad_input;
    case 401:
    case 403:
      return exit_not_permitted;
    case 404:
      return exit_not_found;
    default:
      return is_retryable(code) && code != ErrorCode::internal ? exit_retry_later : exit_failure;
  }
}

/// Registers the commands that work on local files: serve, config, token, reference and verify.
void add_host_commands(CLI::App& app);
/// Registers add and videos.
void add_import_commands(CLI::App& app);
void add_edit_command(CLI::App& app);
/// Registers the commands that list and change films.
void add_film_commands(CLI::App& app);
void add_link_command(CLI::App& app);
/// Registers viewers and revoke.
void add_access_commands(CLI::App& app);
void add_status_command(CLI::App& app);
void add_retire_command(CLI::App& app);
/// Registers catalogue, backup and restore.
void add_fleet_commands(CLI::App& app);

}  // namespace playhead
