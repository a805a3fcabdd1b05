#include "swarm/leaf_fetcher.hpp"

#include <ranges>

namespace playhead {
namespace {

constexpr double reply_size = 1500;
constexpr Duration timeout_margin = 100ms;
constexpr Duration maximum_timeout = 1s;

}  // namespace

void LeafFetcher::request_leaves(const ByteSet& ranges, const TorrentHashes& hashes, const TorrentLayout& layout,
                                 Links links, TimePoint now) {
  std::set<std::int64_t> needed_groups;
  std::int64_t offset = 0;
  for (const ByteRange range : ranges) {
    for (offset = std::max(offset, range.begin); offset < range.end;) {
      const LeafRequest request = hashes.make_leaf_request(offset);
      if (!hashes.has_block_hash(offset)) {
        needed_groups.insert(request.first_leaf);
        request_group(request, layout.find_piece(offset), links, now);
      }
      offset = hashes.get_range(request).end;
    }
  }
  std::erase_if(attempts_, [&needed_groups](const auto& entry) { return !needed_groups.contains(entry.first); });
}

void LeafFetcher::request_group(const LeafRequest& request, PieceIndex piece, Links links, TimePoint now) {
  Attempt& attempt = attempts_[request.first_leaf];
  if (now < attempt.retry_time) {
    return;
  }
  if (const auto failed_link = std::exchange(attempt.link, nullptr)) {
    failed_link->record_hash_timeout(now);
  }
  auto candidates = links | std::views::filter([&](const auto& link) { return link->serves_hashes(piece, now); });
  if (candidates.empty()) {
    return;
  }
  attempt.link = std::ranges::min(candidates, {}, [&](const auto& link) {
    return std::pair(attempt.asked_peers.contains(link->get_id()), estimate_delay(*link, now));
  });
  attempt.retry_time = now + std::min(2 * estimate_delay(*attempt.link, now) + timeout_margin, maximum_timeout);
  attempt.asked_peers.insert(attempt.link->get_id());
  attempt.link->request_leaves(request);
}

Duration LeafFetcher::estimate_delay(const PeerLink& link, TimePoint now) const {
  const PeerForecast forecast = link.find_supplier(now)->queue.make_forecast(now);
  const auto is_pending = [&link](const auto& entry) { return entry.second.link.get() == &link; };
  const auto reply_count = static_cast<double>(1 + std::ranges::count_if(attempts_, is_pending));
  return from_seconds(forecast.free_in_s + 2 * std::max(forecast.overdue_s, 0.0) +
                      reply_count * reply_size / forecast.bytes_per_second);
}

}  // namespace playhead
