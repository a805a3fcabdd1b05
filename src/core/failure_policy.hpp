#pragma once

#include <exception>
#include <string_view>

#include "core/json.hpp"

namespace playhead {

/// Returns whether `exception` shows a bug. Expected trouble is a std::runtime_error, as Error and std::system_error
/// are, or a failed allocation.
bool is_defect(const std::exception& exception);

/// Logs a bug that the process can survive, and counts it in playhead_defects_total. A build without NDEBUG aborts.
void report_defect(std::string_view message, Json fields = Json::object());

/// Returns the value of playhead_defects_total.
std::int64_t get_defect_count();

/// Logs `exception` as `event`, with its code and origin, or reports it as a defect.
void report_failure(std::string_view event, const std::exception& exception, Json fields = Json::object());

/// Like report_failure(), for a failure that is routine unless it is a defect, so `event` has the level debug.
void report_routine_failure(std::string_view event, const std::exception& exception, Json fields = Json::object());

/// Reports `failure`, which nobody has read, if it is a defect.
void report_dropped_failure(const std::exception_ptr& failure) noexcept;

}  // namespace playhead
