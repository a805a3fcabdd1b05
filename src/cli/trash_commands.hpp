#pragma once

#include "cli/api_command.hpp"

// The parts of the film commands that concern the trash.
namespace playhead {

/// Film ids by their info hash.
using FilmsByTorrent = std::map<std::string, std::vector<std::string>>;

FilmsByTorrent fetch_removed_episodes(const ApiCommand& command);
void print_removed_films(const ApiCommand& command);

/// Prints who is watching the command's films. On a terminal and without --yes, it then asks whether to go on if
/// anybody is, or if the command has --purge, and throws CLI::RuntimeError if not.
void confirm_removal(const ApiCommand& command, const std::string& verb);

}  // namespace playhead
