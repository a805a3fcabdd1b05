#include "sim/film/segment_timeline.hpp"

#include <charconv>

namespace playhead::sim {

SegmentTimeline::SegmentTimeline(const SyntheticFilm& film, const std::vector<double>& starts_s)
    : frames_per_second_(std::round(1 / film.get_timeline().get_frame_time_s(1))), first_frames_(starts_s.size()) {
  for (std::size_t index = 0; index < starts_s.size(); ++index) {
    first_frames_[index] = static_cast<std::int32_t>(std::lround(starts_s[index] * frames_per_second_));
    is_seek_point_.push_back(film.is_keyframe(first_frames_[index]));
  }
  is_seek_point_.pop_back();
}

SegmentIndex SegmentTimeline::find_segment(double position_s) const {
  // A segment's start may have been rounded on its way through JSON.
  constexpr double rounding_error_s = 1e-6;
  const double frame = (position_s + rounding_error_s) * frames_per_second_;
  const auto next = std::upper_bound(first_frames_.begin() + 1, first_frames_.end() - 1, frame);
  return SegmentIndex(next - first_frames_.begin() - 1);
}

SegmentIndex SegmentTimeline::find_seek_point(SegmentIndex index) const {
  while (!is_seek_point(index)) {
    index = index - 1;
  }
  return index;
}

bool SegmentTimeline::matches_playlist(std::string_view playlist, bool has_intervals) const {
  constexpr std::string_view tag = "#EXTINF:";
  std::vector<std::int32_t> first_frames{0};
  double end_s = 0;
  for (std::size_t offset = playlist.find(tag); offset != std::string_view::npos; offset = playlist.find(tag)) {
    const SegmentIndex index(std::ssize(first_frames) - 1);
    if (!has_intervals && playlist.substr(0, offset).find("#EXT-X-PLAYHEAD-SEEK-POINT") != std::string_view::npos &&
        !is_seek_point(index)) {
      return false;
    }
    playlist.remove_prefix(offset + tag.size());
    double duration_s = 0;
    std::from_chars(playlist.begin(), playlist.end(), duration_s);
    end_s += duration_s;
    first_frames.push_back(static_cast<std::int32_t>(std::lround(end_s * frames_per_second_)));
  }
  const auto begins_interval = [this](std::int32_t frame) {
    const auto found = std::ranges::lower_bound(first_frames_, frame);
    return found != first_frames_.end() && *found == frame &&
           is_seek_point(SegmentIndex(found - first_frames_.begin()));
  };
  return has_intervals
             ? first_frames.back() == first_frames_.back() && std::ranges::all_of(first_frames, begins_interval)
             : first_frames == first_frames_;
}

}  // namespace playhead::sim
