#pragma once

#include <CLI/CLI.hpp>

#include "core/json.hpp"

namespace playhead::sim {

/// Adds an option whose value becomes `document[key]`, so that the workload parser supplies its default and its range.
template <typename T>
CLI::Option* add_json_option(CLI::App& command, const std::string& name, Json& document, const char* key,
                             const std::string& description) {
  return command.add_option_function<T>(name, [&document, key](const T& value) { document[key] = value; }, description);
}

/// Adds the options that describe a synthetic film. Pass `document` to parse_content() afterwards.
void add_content_options(CLI::App& command, Json& document);

/// Registers `film`, which writes a synthetic film to a file.
void add_film_command(CLI::App& app);

}  // namespace playhead::sim
