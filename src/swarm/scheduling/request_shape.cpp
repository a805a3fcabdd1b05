#include "swarm/scheduling/request_shape.hpp"

#include <cmath>

namespace playhead {
namespace {

/// A peer that answers more partial requests per failure than this supports them.
constexpr std::int64_t minimum_answers_per_failure = 2;
constexpr std::int64_t failures_per_close = 25;
constexpr double first_fallback_s = 15;
constexpr double fallback_growth_factor = 8;
constexpr double maximum_fallback_s = 24 * 3600;

}  // namespace

ByteRange extend_to_shape(ByteRange range, RequestShape shape, const TorrentLayout& layout) {
  if (shape == RequestShape::any_range) {
    return range;
  }
  const ByteRange block = layout.find_padded_block(range.begin);
  return {block.begin, shape == RequestShape::whole_block ? block.end : range.end};
}

void PartialBlockSupport::record_close(TimePoint now) { add_failures(failures_per_close, now); }

void PartialBlockSupport::add_failures(std::int64_t count, TimePoint now) {
  if (requires_whole_blocks(now)) {
    return;
  }
  failure_count_ += count;
  if (answer_count_ < failure_count_ * minimum_answers_per_failure) {
    const double duration_s = first_fallback_s * std::pow(fallback_growth_factor, fallback_count_++);
    fallback_end_ = now + from_seconds(std::min(duration_s, maximum_fallback_s));
    answer_count_ = failure_count_ = 0;
  }
}

void PartialBlockSupport::revert_fallback() {
  if (std::exchange(fallback_end_, {}) != TimePoint()) {
    --fallback_count_;
  }
}

}  // namespace playhead
