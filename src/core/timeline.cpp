#include "core/timeline.hpp"

#include <algorithm>
#include <cmath>

namespace playhead {
namespace {

/// Absorbs the rounding error of a position that is meant to be on a segment boundary. Playlists give microseconds.
constexpr double boundary_tolerance_s = 1e-5;

const TimelineCuts& get_cuts(const Timeline& timeline) {
  if (!timeline.cuts) {
    throw std::logic_error("the timeline's cuts have not been loaded from the media index");
  }
  return *timeline.cuts;
}

}  // namespace

std::int64_t Timeline::get_nominal_frame_count() const { return std::max(1L, std::lround(2 / get_frame_time_s(1))); }

std::int64_t Timeline::get_segment_count() const {
  return cut_count > 0 ? cut_count : (frame_count + get_nominal_frame_count() - 1) / get_nominal_frame_count();
}

void Timeline::set_cuts(TimelineCuts new_cuts) {
  cut_count = std::ssize(new_cuts.first_frames);
  cuts = std::make_shared<const TimelineCuts>(std::move(new_cuts));
}

std::int64_t Timeline::get_first_frame(SegmentIndex index) const {
  if (cut_count == 0) {
    return std::min(index.value * get_nominal_frame_count(), frame_count);
  }
  return index.value < cut_count ? get_cuts(*this).first_frames.at(index.value) : frame_count;
}

SegmentIndex Timeline::find_segment(double position_s) const {
  const double frame_position = (position_s + boundary_tolerance_s) / get_frame_time_s(1);
  const auto frame = static_cast<std::int64_t>(std::clamp(frame_position, 0.0, static_cast<double>(frame_count - 1)));
  if (cut_count == 0) {
    return SegmentIndex(frame / get_nominal_frame_count());
  }
  const std::vector<std::int64_t>& first_frames = get_cuts(*this).first_frames;
  return SegmentIndex(std::ranges::upper_bound(first_frames, frame) - first_frames.begin() - 1);
}

SegmentIndex Timeline::find_end_after(SegmentIndex first, Duration duration) const {
  return find_segment(get_segment_start_s(first) + to_seconds(duration) - 2 * boundary_tolerance_s) + 1;
}

std::span<const SegmentIndex> Timeline::get_seek_points() const {
  return cut_count == 0 ? std::span<const SegmentIndex>() : get_cuts(*this).seek_points;
}

std::span<const SegmentIndex> Timeline::find_seek_points(double min_s, double max_s) const {
  const auto get_start_s = [this](SegmentIndex index) { return get_segment_start_s(index); };
  const std::span<const SegmentIndex> points = get_seek_points();
  const auto first = std::ranges::lower_bound(points, min_s, {}, get_start_s);
  return {first, std::ranges::upper_bound(first, points.end(), max_s, {}, get_start_s)};
}

bool Timeline::is_seek_point(SegmentIndex index) const { return std::ranges::binary_search(get_seek_points(), index); }

SegmentIndex Timeline::find_preceding_seek_point(SegmentIndex index) const {
  const std::span<const SegmentIndex> points = get_seek_points();
  const auto next = std::ranges::upper_bound(points, index);
  return next == points.begin() ? SegmentIndex(0) : *std::prev(next);
}

}  // namespace playhead
