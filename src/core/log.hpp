#pragma once

#include <string_view>

#include "core/json.hpp"

namespace playhead {

/// `level` is "debug", "info", "warning", "error" or "off". The default is "info".
void set_log_level(const std::string& level);
std::string get_log_level();

/// Each function writes one JSON line to stderr: {"time": Unix seconds, "level", "event"} and the members of `fields`.
/// They are thread-safe. `fields` must hold no secret, token or viewing id.
void log_debug(std::string_view event, const Json& fields = Json::object());
void log_info(std::string_view event, const Json& fields = Json::object());
void log_warning(std::string_view event, const Json& fields = Json::object());
void log_error(std::string_view event, const Json& fields = Json::object());

}  // namespace playhead
