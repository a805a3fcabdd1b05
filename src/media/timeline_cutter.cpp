#include "media/timeline_cutter.hpp"

#include <algorithm>
#include <array>
#include <cmath>

namespace playhead {
namespace {

/// The lengths of the first parts after a keyframe, over the nominal length. The first is likely to lie within one
/// piece of a torrent, and both together are likely to as well, and to outlast the download of the next piece.
constexpr std::array short_part_fractions{0.58, 0.84};

/// Returns the keyframes that begin a segment: of those that leave room for one, each is the nearest to a nominal
/// length after the previous.
std::vector<std::int64_t> select_keyframes(std::span<const std::int64_t> keyframes, std::int64_t frame_count,
                                           std::int64_t nominal) {
  const std::int64_t minimum = (nominal + 1) / 2;
  std::vector<std::int64_t> selected{0};
  const auto end = std::ranges::upper_bound(keyframes, frame_count - minimum);
  for (auto next = keyframes.begin(); frame_count - selected.back() >= nominal + minimum &&
                                      (next = std::lower_bound(next, end, selected.back() + minimum)) != end;) {
    const std::int64_t target = selected.back() + nominal;
    while (std::next(next) != end && *std::next(next) - target <= target - *next) {
      ++next;
    }
    selected.push_back(*next);
  }
  return selected;
}

void split_interval(std::int64_t begin, std::int64_t end, std::int64_t nominal,
                    std::vector<std::int64_t>& first_frames) {
  const std::int64_t minimum = (nominal + 1) / 2;
  for (const double fraction : short_part_fractions) {
    const std::int64_t length = std::max(std::lround(fraction * static_cast<double>(nominal)), minimum);
    if (end - begin < length + minimum) {
      break;
    }
    first_frames.push_back(std::exchange(begin, begin + length));
  }
  const std::int64_t part_count = std::max(1L, (end - begin + nominal / 2) / nominal);
  for (std::int64_t part = 0; part < part_count; ++part) {
    first_frames.push_back(begin + (end - begin) * part / part_count);
  }
}

}  // namespace

TimelineCuts cut_timeline(const Timeline& timeline, std::span<const std::int64_t> keyframes) {
  const std::int64_t nominal = timeline.get_nominal_frame_count();
  std::vector<std::int64_t> boundaries = select_keyframes(keyframes, timeline.frame_count, nominal);
  const bool is_on_grid =
      std::ranges::all_of(boundaries, [nominal](std::int64_t frame) { return frame % nominal == 0; });
  boundaries.push_back(timeline.frame_count);
  TimelineCuts cuts;
  for (std::size_t index = 0; index + 1 < boundaries.size(); ++index) {
    cuts.seek_points.emplace_back(std::ssize(cuts.first_frames));
    if (is_on_grid) {
      for (std::int64_t frame = boundaries[index]; frame < boundaries[index + 1]; frame += nominal) {
        cuts.first_frames.push_back(frame);
      }
    } else {
      split_interval(boundaries[index], boundaries[index + 1], nominal, cuts.first_frames);
    }
  }
  return cuts;
}

}  // namespace playhead
