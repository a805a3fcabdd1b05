#include "core/log.hpp"

#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>

namespace playhead {
namespace {

spdlog::logger& get_logger() {
  static spdlog::logger logger = [] {
    spdlog::logger created("playhead", std::make_shared<spdlog::sinks::stderr_sink_mt>());
    created.set_pattern(R"({"time":%E.%f,"level":"%l",%v)");
    return created;
  }();
  return logger;
}

void write_event(spdlog::level::level_enum level, std::string_view event, const Json& fields) {
  if (get_logger().should_log(level)) {
    const std::string members = fields.empty() ? "}" : "," + dump_json(fields).substr(1);
    get_logger().log(level, R"("event":"{}"{})", event, members);
  }
}

}  // namespace

void set_log_level(const std::string& level) { get_logger().set_level(spdlog::level::from_str(level)); }

std::string get_log_level() { return fmt::to_string(spdlog::level::to_string_view(get_logger().level())); }

void log_debug(std::string_view event, const Json& fields) { write_event(spdlog::level::debug, event, fields); }

void log_info(std::string_view event, const Json& fields) { write_event(spdlog::level::info, event, fields); }

void log_warning(std::string_view event, const Json& fields) { write_event(spdlog::level::warn, event, fields); }

void log_error(std::string_view event, const Json& fields) { write_event(spdlog::level::err, event, fields); }

}  // namespace playhead
