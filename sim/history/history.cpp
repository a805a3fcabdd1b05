#include "sim/history/history.hpp"

#include <cmath>
#include <map>

#include "core/error.hpp"

namespace playhead::sim {
namespace {

template <typename Stream>
Stream open_stream(const std::filesystem::path& path) {
  Stream stream(path);
  if (!stream) {
    throw_errno("cannot open " + path.string());
  }
  stream.exceptions(std::ios::badbit);
  return stream;
}

}  // namespace

Recorder::Recorder(const std::filesystem::path& path) : file_(open_stream<std::ofstream>(path)) {}

void Recorder::record_event(std::string_view event, Json fields, double time_s) {
  fields["event"] = event;
  fields["time"] = time_s;
  const std::string line = dump_json(fields);
  const std::scoped_lock lock(mutex_);
  file_ << line << '\n';
}

void Recorder::flush() {
  const std::scoped_lock lock(mutex_);
  file_.flush();
}

void read_events(const std::filesystem::path& path, const std::function<void(Json&)>& visit) {
  auto file = open_stream<std::ifstream>(path);
  for (std::string line; std::getline(file, line);) {
    if (Json event = Json::parse(line, nullptr, false); event.contains("event")) {
      visit(event);
    }
  }
}

void merge_logs(const std::vector<EventLog>& logs, double start_time_s, const std::filesystem::path& history_path) {
  std::multimap<double, std::string> lines;
  for (const EventLog& log : logs) {
    read_events(log.path, [&](Json& event) {
      event.update(log.fields);
      for (const auto& [name, value] : event.items()) {
        if (name.ends_with("time") && value.is_number()) {
          value = std::round((value.get<double>() - start_time_s) * 1e6) / 1e6;
        }
      }
      lines.emplace(event.at("time").get<double>(), dump_json(event));
    });
  }
  auto file = open_stream<std::ofstream>(history_path);
  for (const auto& [time, line] : lines) {
    file << line << '\n';
  }
  file.flush();
}

}  // namespace playhead::sim
