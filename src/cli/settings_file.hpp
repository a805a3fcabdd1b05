#pragma once

#include "core/settings.hpp"

namespace playhead {

/// Applies the TOML file at `path`. Throws ErrorCode::bad_request naming the file, the line and the key.
void apply_settings_file(const Settings& settings, const std::filesystem::path& path);

/// Applies a value as it is written on the command line: a string needs no quotes, and a list is separated by commas.
void apply_setting_text(const Settings& settings, const std::string& key, const std::string& text);

/// Returns a TOML file that describes every setting, shows its default in a comment and sets those that differ.
std::string format_settings_file(const Settings& defaults, const Settings& settings);

}  // namespace playhead
