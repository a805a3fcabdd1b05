#pragma once

#include <filesystem>
#include <fstream>
#include <functional>
#include <mutex>
#include <span>

#include "core/json.hpp"

namespace playhead::sim {

inline constexpr std::string_view history_file_name = "history.jsonl";

/// Appends events to a log in the format of the hosts' logs: JSON lines with "time" and "event". It is thread-safe.
class Recorder {
 public:
  explicit Recorder(const std::filesystem::path& path);

  void record_event(std::string_view event, Json fields, double time_s = get_unix_time_s());
  void flush();

 private:
  std::mutex mutex_;
  std::ofstream file_;
};

struct EventLog {
  std::filesystem::path path;
  /// Members to add to each event.
  Json fields = Json::object();
};

using LinePredicate = std::function<bool(std::string_view)>;

/// Calls `visit` for each batch of events of the log at `path`. Other lines, such as a library's messages, are skipped.
/// So are those that the thread-safe `is_needed` rejects, without being parsed.
void read_event_batches(const std::filesystem::path& path, const std::function<void(std::span<Json>)>& visit,
                        const LinePredicate& is_needed = {});

inline void read_events(const std::filesystem::path& path, const std::function<void(Json&)>& visit,
                        const LinePredicate& is_needed = {}) {
  read_event_batches(
      path, [&visit](std::span<Json> events) { std::ranges::for_each(events, std::cref(visit)); }, is_needed);
}

/// Writes the events of `logs` in the order of their times. Each member whose name ends in "time" becomes relative to
/// the Unix time `start_time_s`. Numbers are rounded to six decimals.
void merge_logs(const std::vector<EventLog>& logs, double start_time_s, const std::filesystem::path& history_path);

/// Interleaves files that a Recorder has written in the order of time, in constant memory and without parsing them.
/// Throws ErrorCode::bad_request for a line that no Recorder has written.
void merge_recordings(const std::vector<std::filesystem::path>& paths, const std::filesystem::path& history_path);

}  // namespace playhead::sim
