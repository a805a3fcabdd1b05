#include "planner/background_download.hpp"

#include "planner/byte_demands.hpp"
#include "planner/seek_points.hpp"

namespace playhead {
namespace {

/// The size of the token bucket and of the demanded window, as time at the full rate.
constexpr double window_s = 2;
/// Later than the deadline of any demand of a film's owner.
constexpr TimePoint background_order = TimePoint(Duration::max() / 4 * 3);

}  // namespace

BackgroundDownload::BackgroundDownload(std::vector<double> chapters_s, double bytes_per_second, std::int64_t chunk_size)
    : chapters_s_(std::move(chapters_s)), bytes_per_second_(bytes_per_second), chunk_size_(chunk_size) {
  chapters_s_.insert(chapters_s_.begin(), 0);
}

std::vector<ByteDemand> BackgroundDownload::list_demands(const SourceMap& source, TimePoint now) {
  if (source.unit_size == 0) {
    return {};
  }
  std::int64_t verified_size = 0;
  for (const ByteRange range : source.verified) {
    verified_size += range.size();
  }
  const double window_size = window_s * bytes_per_second_;
  if (update_time_) {
    // More than a few windows at once were found in the fleet or fetched for a viewer.
    const double fetched_size = std::min(static_cast<double>(verified_size - verified_size_),
                                         2 * window_size + static_cast<double>(source.unit_size));
    token_count_ =
        std::min(token_count_ + bytes_per_second_ * to_seconds(now - *update_time_) - fetched_size, window_size);
  } else {
    plan_ = plan_seek_point_prefetch(source);
    plan_.push_back({0, source.file_size});
  }
  update_time_ = now;
  verified_size_ = verified_size;

  if (token_count_ < 0) {
    return {};
  }
  std::vector<ByteDemand> demands;
  auto remaining_size = static_cast<std::int64_t>(window_size);
  ByteSet covered = source.verified;
  const auto add_range = [&](ByteRange range) {
    const ByteRange chunks{range.begin / chunk_size_ * chunk_size_,
                           std::min((range.end + chunk_size_ - 1) / chunk_size_ * chunk_size_, source.file_size)};
    for (const ByteRange gap : covered.find_gaps(chunks)) {
      if (remaining_size > 0) {
        demands.push_back({{gap.begin, std::min(gap.end, gap.begin + remaining_size)},
                           Urgency::speculative,
                           background_order + 1s * std::ssize(demands)});
        remaining_size -= gap.size();
        covered.insert(gap);
      }
    }
  };
  // A chunk that has been begun is completed first, so that it can be replicated.
  std::ranges::for_each(std::exchange(previous_ranges_, {}), add_range);
  for (const ByteDemand& demand : list_likely_byte_demands({}, chapters_s_, plan_, source)) {
    add_range(demand.range);
  }
  std::ranges::transform(demands, std::back_inserter(previous_ranges_), &ByteDemand::range);
  return demands;
}

}  // namespace playhead
