#pragma once

#include "media/film_info.hpp"
#include "planner/playhead_table.hpp"

namespace playhead {

inline SegmentGrid make_grid(const Timeline& timeline) {
  return {timeline.get_segment_duration_s(), SegmentIndex(timeline.get_segment_count())};
}

}  // namespace playhead
