#pragma once

#include <string>
#include <vector>

namespace playhead::sim {

std::string escape_html(std::string_view text);

/// An inline SVG chart with linear axes that fit its marks. Each mark has a CSS class and a tooltip, which is escaped.
class SvgChart {
 public:
  struct Point {
    double x = 0;
    double y = 0;
  };

  /// A line of zero length is drawn as a dot.
  void add_line(Point start, Point end, std::string css_class, std::string tooltip);
  /// Shades the chart's full height from `start_x` to `end_x`.
  void add_band(double start_x, double end_x, std::string tooltip);
  std::string render(double max_x, std::string_view x_label, std::string_view y_label) const;

 private:
  struct Mark {
    Point start;
    Point end;
    std::string css_class;
    std::string tooltip;
  };

  std::vector<Mark> lines_;
  std::vector<Mark> bands_;
};

}  // namespace playhead::sim
