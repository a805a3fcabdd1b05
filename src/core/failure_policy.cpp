#include "core/failure_policy.hpp"

#include <cstdlib>
#include <new>

#include "core/error.hpp"
#include "core/event_loop.hpp"
#include "core/log.hpp"
#include "core/metrics.hpp"

namespace playhead {
namespace {

// It is created at start-up, because an alert on its increase misses the first value of a new series.
prometheus::Counter& defect_counter =
    get_counter("playhead_defects_total", "Bugs that this process has detected in itself and survived.");

}  // namespace

bool is_defect(const std::exception& exception) {
  return dynamic_cast<const std::runtime_error*>(&exception) == nullptr &&
         dynamic_cast<const std::bad_alloc*>(&exception) == nullptr;
}

void report_defect(std::string_view message, Json fields) {
  fields["message"] = message;
  log_error("defect", fields);
  defect_counter.Increment();
#ifndef NDEBUG
  std::abort();
#endif
}

std::int64_t get_defect_count() { return static_cast<std::int64_t>(defect_counter.Value()); }

void report_failure(std::string_view event, const std::exception& exception, Json fields) {
  if (is_defect(exception)) {
    fields["context"] = event;
    report_defect(exception.what(), std::move(fields));
    return;
  }
  const Error error = Error::from_exception(exception);
  fields.update({{"cause", error.to_json()}, {"origin", get_origin_name(error.get_origin())}});
  log_warning(event, fields);
}

void report_routine_failure(std::string_view event, const std::exception& exception, Json fields) {
  if (is_defect(exception)) {
    report_failure(event, exception, std::move(fields));
    return;
  }
  fields["reason"] = exception.what();
  log_debug(event, fields);
}

void report_dropped_failure(const std::exception_ptr& failure) noexcept {
  try {
    std::rethrow_exception(failure);
  } catch (const LoopShutdown&) {
    return;
  } catch (const std::exception& exception) {
    if (is_defect(exception)) {
      report_failure("failure_dropped", exception);
    }
  }
}

}  // namespace playhead
