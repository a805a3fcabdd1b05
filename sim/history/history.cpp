#include "sim/history/history.hpp"

#include <cmath>
#include <deque>
#include <map>
#include <queue>

#include "core/error.hpp"
#include "sim/threads/parallel.hpp"

namespace playhead::sim {
namespace {

/// A Recorder begins each line with it.
constexpr std::string_view line_prefix = R"({"time":)";

template <typename Stream>
Stream open_stream(const std::filesystem::path& path) {
  Stream stream(path);
  if (!stream) {
    throw_errno("cannot open " + path.string());
  }
  stream.exceptions(std::ios::badbit);
  return stream;
}

std::vector<std::string> read_line_batch(std::istream& file) {
  constexpr std::size_t batch_size = 4096;
  std::vector<std::string> lines;
  for (std::string line; lines.size() < batch_size && std::getline(file, line);) {
    lines.push_back(line);
  }
  return lines;
}

/// Destroys `visited_events`, which spares the visiting thread that work.
std::vector<Json> parse_events(const std::vector<std::string>& lines, const LinePredicate& is_needed,
                               std::vector<Json> visited_events) {
  std::vector<Json> events = std::move(visited_events);
  events.clear();
  for (const std::string& line : lines) {
    if (is_needed && !is_needed(line)) {
      continue;
    }
    if (Json event = Json::parse(line, nullptr, false); event.contains("event")) {
      events.push_back(std::move(event));
    }
  }
  return events;
}

using LinesByTime = std::multimap<double, std::string>;

LinesByTime convert_log(const EventLog& log, double start_time_s) {
  LinesByTime lines;
  read_events(log.path, [&](Json& event) {
    event.update(log.fields);
    for (const auto& [name, value] : event.items()) {
      if (value.is_number_float()) {
        value = std::round((value.get<double>() - (name.ends_with("time") ? start_time_s : 0)) * 1e6) / 1e6;
      }
    }
    lines.emplace(event.at("time"), dump_json(event));
  });
  return lines;
}

}  // namespace

Recorder::Recorder(const std::filesystem::path& path) : file_(open_stream<std::ofstream>(path)) {}

void Recorder::record_event(std::string_view event, Json fields, double time_s) {
  fields["event"] = event;
  fields.erase("time");
  const std::string line = fmt::format("{}{},{}", line_prefix, dump_json(time_s), dump_json(fields).substr(1));
  const std::scoped_lock lock(mutex_);
  file_ << line << '\n';
}

void Recorder::flush() {
  const std::scoped_lock lock(mutex_);
  file_.flush();
}

void read_event_batches(const std::filesystem::path& path, const std::function<void(std::span<Json>)>& visit,
                        const LinePredicate& is_needed) {
  auto file = open_stream<std::ifstream>(path);
  const std::size_t max_batch_count = list_allowed_cpus().size();
  std::deque<std::future<std::vector<Json>>> batches;
  std::vector<Json> events;
  while (file || !batches.empty()) {
    if (file && batches.size() < max_batch_count) {
      batches.push_back(std::async(std::launch::async, parse_events, read_line_batch(file), std::cref(is_needed),
                                   std::exchange(events, {})));
      continue;
    }
    events = batches.front().get();
    visit(events);
    batches.pop_front();
  }
}

void merge_logs(const std::vector<EventLog>& logs, double start_time_s, const std::filesystem::path& history_path) {
  std::vector<LinesByTime> lines_by_log(logs.size());
  run_in_parallel(logs.size(),
                  [&](std::size_t index) { lines_by_log[index] = convert_log(logs[index], start_time_s); });
  LinesByTime lines;
  for (LinesByTime& log_lines : lines_by_log) {
    lines.merge(log_lines);
  }
  auto file = open_stream<std::ofstream>(history_path);
  for (const auto& [time, line] : lines) {
    file << line << '\n';
  }
  file.flush();
}

void merge_recordings(const std::vector<std::filesystem::path>& paths, const std::filesystem::path& history_path) {
  std::vector<std::ifstream> inputs;
  std::vector<std::string> next_lines(paths.size());
  using TimeAndIndex = std::pair<double, std::size_t>;
  std::priority_queue<TimeAndIndex, std::vector<TimeAndIndex>, std::greater<>> queue;
  const auto read_line = [&](std::size_t index) {
    if (std::string& line = next_lines[index]; std::getline(inputs[index], line)) {
      if (!line.starts_with(line_prefix)) {
        throw Error(ErrorCode::bad_request,
                    fmt::format("{} has a line that does not begin with {}", paths[index].string(), line_prefix));
      }
      queue.emplace(std::strtod(&line[line_prefix.size()], nullptr), index);
    }
  };
  for (const std::filesystem::path& path : paths) {
    inputs.push_back(open_stream<std::ifstream>(path));
    read_line(inputs.size() - 1);
  }
  auto output = open_stream<std::ofstream>(history_path);
  while (!queue.empty()) {
    const std::size_t index = queue.top().second;
    queue.pop();
    output << next_lines[index] << '\n';
    read_line(index);
  }
  output.flush();
}

}  // namespace playhead::sim
