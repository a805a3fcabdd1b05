#include "sim/report/html_report.hpp"

#include <ranges>

#include "core/statement.hpp"
#include "sim/history/event.hpp"
#include "sim/history/history.hpp"
#include "sim/report/svg_chart.hpp"
#include "sim/report/text_report.hpp"

namespace playhead::sim {
namespace {

constexpr std::size_t max_film_count = 12;
constexpr std::size_t max_viewers_per_film = 50;
constexpr std::size_t max_plotted_wait_count = 5000;
constexpr std::size_t max_split_wait_count = 300;

constexpr std::string_view style_sheet = R"(
body { font: 14px system-ui, sans-serif; color: #222; max-width: 1100px; margin: 2em auto; padding: 0 1em }
pre { white-space: pre-wrap; overflow-wrap: anywhere; background: #f6f6f6; padding: 1em }
table { width: 100%; border-collapse: collapse } th { text-align: left } td { white-space: nowrap; padding: 1px 8px 1px 0 }
.scroll { max-height: 32em; overflow-y: auto }
text { font-size: 12px; fill: #555 } .grid { stroke: #e6e6e6 } .band { fill: #f002; stroke: #f004 } .fault { color: #f004 }
.mark { stroke: currentColor; stroke-width: 6; stroke-linecap: round }
.playhead { color: #222; stroke-width: 1.2 } .waiting, .unserved { color: #d00 }
.cold, .rendition-1080p, .last_block { color: #4e79a7 } .warm, .rendition-720p, .verification { color: #59a14f }
.open, .rendition-480p, .encode { color: #f28e2b } .rendition-360p, .plan { color: #b07aa1 }
.statement { color: #e15759 } .first_block { color: #a0cbe8 } .sync { color: #edc948 } .transfer { color: #999 }
.bar { position: relative; width: 55%; padding: 0 } i { display: inline-block; width: 12px; height: 12px; background: currentColor }
.floor { color: #000; width: 2px } .bar .floor { position: absolute; top: 0; height: 100% }
)";

/// A CSS class is `class_prefix` followed by the label.
std::string render_legend(const std::vector<std::string>& labels, std::string_view class_prefix = "") {
  std::string html;
  for (const std::string& label : labels) {
    html += fmt::format(R"(<i class="{0}{1}"></i> {1} &ensp;)", class_prefix, label);
  }
  return html;
}

std::string get_wait_class(const Wait& wait) {
  if (!wait.is_served) {
    return "unserved";
  }
  if (wait.is_open()) {
    return "open";
  }
  return wait.is_cold ? "cold" : "warm";
}

std::string render_wait_splits(std::vector<Wait> waits) {
  std::erase_if(waits, [](const Wait& wait) { return !wait.is_cold; });
  waits.resize(std::min(waits.size(), max_split_wait_count));
  std::string rows;
  for (const Wait& wait : waits) {
    const double percent_per_s = 98 / waits.front().wait_s;
    rows += fmt::format(R"(<tr><td>{}<td>{:.2f}<td class="bar">)", escape_html(describe_wait(wait)), wait.wait_s);
    for (const char* stage : wait_stage_names) {
      rows += fmt::format(R"(<i class="{0}" style="width:{1:.2f}%" title="{0} {2:.3f} s"></i>)", stage,
                          wait.stages_s.at(stage) * percent_per_s, wait.stages_s.at(stage));
    }
    if (wait.floor_s) {
      rows += fmt::format(R"(<i class="floor" style="left:{:.2f}%" title="floor {:.3f} s"></i>)",
                          std::min(99.0, *wait.floor_s * percent_per_s), *wait.floor_s);
    }
  }
  return fmt::format(
      R"(<h2>Cold waits, slowest first</h2><p>{}{}<div class="scroll"><table><tr><th>Wait<th>Seconds<th>Stages{}</table></div>)",
      render_legend({wait_stage_names.begin(), wait_stage_names.end()}), render_legend({"floor"}), rows);
}

std::string render_slow_waits(const std::vector<Wait>& waits) {
  std::string rows;
  for (const Wait& wait :
       waits | std::views::take_while([](const Wait& next) { return next.wait_s > promised_wait_s; })) {
    rows +=
        fmt::format("<tr><td>{}<td>{:.2f}<td>{}", escape_html(describe_wait(wait)), wait.wait_s, describe_delay(wait));
  }
  return fmt::format(
      R"(<h2>Waits over 4 s</h2><div class="scroll"><table><tr><th>Wait<th>Seconds<th>Stage: cause{}</table></div>)",
      rows);
}

/// The charts whose horizontal axis is the time of the run.
class TimeCharts {
 public:
  explicit TimeCharts(const CheckResult& result) : duration_s_(result.summary.at("duration_s")) {
    for (const Wait& wait : result.waits | std::views::take(max_plotted_wait_count)) {
      const SvgChart::Point point{wait.start_time, wait.wait_s};
      waits_.add_line(point, point, get_wait_class(wait), describe_wait(wait));
      if (films_.size() < max_film_count) {
        films_[wait.film].name = wait.film_name;
      }
    }
  }

  /// Returns false for most lines of a large history that observe() would ignore.
  bool may_need_line(std::string_view line) const {
    constexpr std::string_view film_member = R"("film":")";
    const std::size_t offset = line.find(film_member);
    if (offset == std::string_view::npos || line.find(R"("event":"fault")") != std::string_view::npos) {
      return true;
    }
    const std::string_view value = line.substr(offset + film_member.size());
    return films_.contains(FilmId(std::string(value.substr(0, value.find('"')))));
  }

  void observe(const Event& event) {
    if (event.name == "fault") {
      // Each part of a split run records every fault.
      faults_.try_emplace(event.get<int>("fault_index"), event.fields);
    }
    const auto film = films_.find(FilmId(event.fields.value("film", "")));
    if (film == films_.end()) {
      return;
    }
    if (event.name == "statement" || event.name == "playback") {
      add_playhead(film->second, event);
    } else if (event.name == "segment_begun") {
      begin_times_[event.get_segment()] = event.time;
    } else if (event.name == "segment_encoded") {
      add_segment(film->second, event);
    }
  }

  std::string render_waits() {
    for (const auto& [index, fields] : faults_) {
      const Event fault(fields);
      waits_.add_band(fault.time, std::min(duration_s_, fault.time + fault.get<double>("for_s")), dump_json(fields));
    }
    return "<h2>Waits</h2><p>" + render_legend({"cold", "warm", "open", "unserved", "fault"}) +
           waits_.render(duration_s_, "time (s)", "wait (s)");
  }

  std::string render_films() const {
    std::string html = "<h2>Playheads and runs</h2><p>" + render_legend({"playhead", "waiting"}) +
                       "Encoded segments: " + render_legend({"1080p", "720p", "480p", "360p"}, "rendition-");
    for (const auto& [id, film] : films_) {
      html += fmt::format("<h3>{}</h3>{}", escape_html(film.name),
                          film.chart.render(duration_s_, "time (s)", "position (s)"));
    }
    return html;
  }

 private:
  struct Film {
    std::string name;
    SvgChart chart;
    std::map<std::string, Json> latest_statements;
  };

  /// Draws the viewer's previous statement up to the time of `event`.
  static void add_playhead(Film& film, const Event& event) {
    const std::string viewer_id = event.get("viewer_id");
    if (film.latest_statements.size() >= max_viewers_per_film && !film.latest_statements.contains(viewer_id)) {
      return;
    }
    const Json fields = std::exchange(film.latest_statements[viewer_id], event.fields);
    if (!fields.contains("state")) {
      return;
    }
    const Event previous(fields);
    const auto statement = fields.get<Statement>();
    film.chart.add_line({previous.time, statement.position_s},
                        {event.time, statement.get_position_after(from_seconds(event.time - previous.time))},
                        statement.state == PlaybackState::waiting ? "waiting" : "playhead",
                        fmt::format("{} {} {}", viewer_id, previous.get("state"), statement.rendition));
  }

  void add_segment(Film& film, const Event& event) {
    constexpr double segment_duration_s = 2;
    const SegmentKey key = event.get_segment();
    const double position_s = event.get<double>("index") * segment_duration_s;
    film.chart.add_line({begin_times_[key], position_s}, {event.time, position_s + segment_duration_s},
                        "rendition-" + key.track.rendition.value,
                        fmt::format("{}/{} on host {}, slot {}", key.track.rendition, key.index, event.get_host(),
                                    event.get<int>("slot")));
  }

  double duration_s_;
  SvgChart waits_;
  std::map<int, Json> faults_;
  std::map<FilmId, Film> films_;
  std::map<SegmentKey, double> begin_times_;
};

}  // namespace

std::string render_html_report(const std::filesystem::path& history_path, const CheckResult& result) {
  TimeCharts charts(result);
  read_events(
      history_path, [&](const Json& fields) { charts.observe(Event(fields)); },
      std::bind_front(&TimeCharts::may_need_line, &charts));
  return fmt::format(
      R"(<!doctype html><html lang="en"><meta charset="utf-8"><title>{0}</title><style>{1}</style><h1>{0}</h1><pre>{2}</pre>{3}{4}{5}</html>)",
      escape_html(describe_run(result.summary)), style_sheet, escape_html(format_summary(result.summary)),
      charts.render_waits() + render_slow_waits(result.waits), render_wait_splits(result.waits), charts.render_films());
}

}  // namespace playhead::sim
