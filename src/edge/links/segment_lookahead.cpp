#include "edge/links/segment_lookahead.hpp"

#include "jobs/remux_service.hpp"

namespace playhead {
namespace {

/// A link of 1 Gbit/s carries this in 70 ms, so concurrent fetches do not delay each other until they are hedged.
constexpr double lookahead_bytes = 8 << 20;
/// With two, a segment is made while the previous one is in transit.
constexpr double min_lookahead_count = 2;
constexpr double max_lookahead_count = 8;

bool has_missed(const SegmentLookahead::Fetch& fetch) {
  try {
    return fetch.is_ready() && !fetch.get_result();
  } catch (const Error&) {
    return true;
  }
}

}  // namespace

SegmentLookahead::SegmentLookahead(EventLoop& loop, SegmentService& segments, const SegmentRequest& request,
                                   SegmentIndex end, FetchOptions options)
    : loop_(loop),
      segments_(segments),
      next_key_(request.key),
      end_(end),
      options_(std::move(options)),
      max_fetch_count_(static_cast<std::size_t>(
          std::clamp(lookahead_bytes / std::max(estimate_segment_size(*request.film, request.key.track.rendition), 1.0),
                     min_lookahead_count, max_lookahead_count))) {}

std::optional<SegmentLookahead::Fetch> SegmentLookahead::take_next_fetch() {
  for (; fetches_.size() < max_fetch_count_ && next_key_.index < end_; ++next_key_.index) {
    fetches_.push_back(start_task(loop_, segments_.fetch(next_key_, options_)));
  }
  Fetch fetch = std::move(fetches_.at(0));
  fetches_.pop_front();
  return has_missed(fetch) ? std::nullopt : std::optional(std::move(fetch));
}

}  // namespace playhead
