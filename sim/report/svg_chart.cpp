#include "sim/report/svg_chart.hpp"

#include <algorithm>
#include <cmath>

#include <fmt/format.h>

namespace playhead::sim {
namespace {

constexpr double plot_left = 60;
constexpr double plot_right = 1080;
constexpr double plot_top = 24;
constexpr double plot_bottom = 270;

struct Axis {
  double minimum;
  double maximum;
  double first_pixel;
  double last_pixel;

  double to_pixel(double value) const {
    return std::lerp(first_pixel, last_pixel, (value - minimum) / (maximum - minimum));
  }

  std::vector<double> list_ticks() const {
    const double decade = std::pow(10, std::floor(std::log10(maximum - minimum)));
    const double step = maximum - minimum < 4 * decade ? decade / 4 : decade;
    std::vector<double> ticks;
    for (auto index = static_cast<int>(std::ceil(minimum / step)); index * step <= maximum; ++index) {
      ticks.push_back(index * step);
    }
    return ticks;
  }
};

std::string render_grid(const Axis& x_axis, const Axis& y_axis) {
  std::string svg;
  for (const double tick : x_axis.list_ticks()) {
    svg += fmt::format(
        R"(<path class="grid" d="M{0:.1f} {1}V{2}"/><text x="{0:.1f}" y="{2}" dy="16" text-anchor="middle">{3:g}</text>)",
        x_axis.to_pixel(tick), plot_top, plot_bottom, tick);
  }
  for (const double tick : y_axis.list_ticks()) {
    svg += fmt::format(
        R"(<path class="grid" d="M{1} {0:.1f}H{2}"/><text x="{1}" y="{0:.1f}" dx="-6" dy="4" text-anchor="end">{3:g}</text>)",
        y_axis.to_pixel(tick), plot_left, plot_right, tick);
  }
  return svg;
}

}  // namespace

std::string escape_html(std::string_view text) {
  std::string escaped;
  for (const char character : text) {
    const bool is_markup = std::string_view("<>&\"").find(character) != std::string_view::npos;
    escaped += is_markup ? fmt::format("&#{:d};", character) : std::string(1, character);
  }
  return escaped;
}

void SvgChart::add_line(Point start, Point end, std::string css_class, std::string tooltip) {
  lines_.push_back({start, end, std::move(css_class), std::move(tooltip)});
}

void SvgChart::add_band(double start_x, double end_x, std::string tooltip) {
  bands_.push_back({{start_x}, {end_x}, "band", std::move(tooltip)});
}

std::string SvgChart::render(double max_x, std::string_view x_label, std::string_view y_label) const {
  if (lines_.empty()) {
    return "<p>No data.</p>";
  }
  const Axis x_axis{0, max_x, plot_left, plot_right};
  Axis y_axis{lines_[0].start.y, lines_[0].start.y + 0.01, plot_bottom, plot_top};
  for (const Mark& line : lines_) {
    y_axis.minimum = std::floor(std::min({y_axis.minimum, line.start.y, line.end.y}));
    y_axis.maximum = std::max({y_axis.maximum, line.start.y, line.end.y});
  }
  std::string svg = fmt::format(
      R"(<svg viewBox="0 0 1100 306"><text y="12">{}</text><text x="{}" y="302" text-anchor="end">{}</text>{})",
      y_label, plot_right, x_label, render_grid(x_axis, y_axis));
  for (const Mark& band : bands_) {
    svg += fmt::format(R"(<path class="{0}" d="M{1:.1f} {3}H{2:.1f}V{4}H{1:.1f}Z"><title>{5}</title></path>)",
                       band.css_class, x_axis.to_pixel(band.start.x), x_axis.to_pixel(band.end.x), plot_top,
                       plot_bottom, escape_html(band.tooltip));
  }
  for (const Mark& line : lines_) {
    svg += fmt::format(R"(<path class="mark {}" d="M{:.1f} {:.1f}L{:.1f} {:.1f}"><title>{}</title></path>)",
                       escape_html(line.css_class), x_axis.to_pixel(line.start.x), y_axis.to_pixel(line.start.y),
                       x_axis.to_pixel(line.end.x), y_axis.to_pixel(line.end.y), escape_html(line.tooltip));
  }
  return svg + "</svg>\n";
}

}  // namespace playhead::sim
