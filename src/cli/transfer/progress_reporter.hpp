#pragma once

#include <cstdint>
#include <mutex>
#include <string>

#include "core/time.hpp"

namespace playhead {

/// Prints the messages and the progress of a transfer of many films to stderr. On a terminal, the progress is one line
/// below the messages; otherwise it is printed every 10 s. Threads may share it.
class ProgressReporter {
 public:
  explicit ProgressReporter(std::size_t film_count) : film_count_(film_count) {}
  ProgressReporter(const ProgressReporter&) = delete;
  ProgressReporter& operator=(const ProgressReporter&) = delete;
  ~ProgressReporter();

  /// `message` becomes one line, whatever it contains.
  void print_message(const std::string& message);
  /// Writes `line` to stdout.
  void print_result(const std::string& line);
  /// `activity` is such as "hashing film.mkv".
  void report_progress(const std::string& activity, std::int64_t done_bytes, std::int64_t total_bytes);
  /// Raises the total by `film_count`. Call it while no other thread uses this object.
  void add_pending_films(std::size_t film_count) { film_count_ += film_count; }
  void count_finished_film();

 private:
  void clear_line();

  std::mutex mutex_;
  std::size_t film_count_;
  std::size_t finished_count_ = 0;
  TimePoint print_time_ = std::chrono::steady_clock::now();
  bool has_open_line_ = false;
};

}  // namespace playhead
