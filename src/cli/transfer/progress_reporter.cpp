#include "cli/transfer/progress_reporter.hpp"

#include <unistd.h>

#include "cli/terminal.hpp"
#include "core/file.hpp"
#include "core/unicode.hpp"

namespace playhead {
namespace {

/// With the counts, the line then fits into 80 columns.
constexpr std::size_t terminal_activity_size = 36;

}  // namespace

ProgressReporter::~ProgressReporter() { clear_line(); }

void ProgressReporter::clear_line() {
  if (std::exchange(has_open_line_, false)) {
    std::fputs("\r\033[K", stderr);
  }
}

void ProgressReporter::print_message(const std::string& message) {
  const std::scoped_lock lock(mutex_);
  clear_line();
  fmt::print(stderr, "{}\n", remove_control_characters(make_label(message, SIZE_MAX)));
}

void ProgressReporter::print_result(const std::string& line) {
  const std::scoped_lock lock(mutex_);
  clear_line();
  write_all(STDOUT_FILENO, line + "\n");
}

void ProgressReporter::report_progress(const std::string& activity, std::int64_t done_bytes, std::int64_t total_bytes) {
  static const bool is_terminal = ::isatty(STDERR_FILENO) != 0;
  const std::scoped_lock lock(mutex_);
  if (const TimePoint now = std::chrono::steady_clock::now(); now >= print_time_ + (is_terminal ? 250ms : 10s)) {
    print_time_ = now;
    clear_line();
    fmt::print(stderr, "[{}/{} films] {}: {} of {}{}", finished_count_, film_count_,
               remove_control_characters(make_label(activity, is_terminal ? terminal_activity_size : SIZE_MAX)),
               format_bytes(done_bytes), format_bytes(total_bytes), is_terminal ? "" : "\n");
    has_open_line_ = is_terminal;
  }
}

void ProgressReporter::count_finished_film() {
  const std::scoped_lock lock(mutex_);
  ++finished_count_;
}

}  // namespace playhead
