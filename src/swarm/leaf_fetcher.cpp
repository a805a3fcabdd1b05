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
      const ByteRange group = hashes.find_leaf_group(offset);
      if (!hashes.has_block_hash(offset)) {
        needed_groups.insert(group.begin);
        Attempt& attempt = attempts_.try_emplace(group.begin, hashes.make_leaf_request(offset)).first->second;
        request_group(attempt, layout.find_piece(offset), links, now);
      }
      offset = group.end;
    }
  }
  std::erase_if(attempts_, [&needed_groups](const auto& entry) { return !needed_groups.contains(entry.first); });
}

std::optional<std::int64_t> LeafFetcher::find_requested_group(const LeafRequest& request) const {
  const auto found = std::ranges::find(attempts_, request, [](const auto& entry) { return entry.second.request; });
  return found == attempts_.end() ? std::nullopt : std::optional(found->first);
}

void LeafFetcher::request_group(Attempt& attempt, PieceIndex piece, Links links, TimePoint now) {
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
  attempt.link->get_connection().send_hash_request(attempt.request);
}

Duration LeafFetcher::estimate_delay(const PeerLink& link, TimePoint now) const {
  const PeerForecast forecast = link.find_state(now)->queue.make_forecast(now);
  const auto is_pending = [&link](const auto& entry) { return entry.second.link.get() == &link; };
  const auto reply_count = static_cast<double>(1 + std::ranges::count_if(attempts_, is_pending));
  return from_seconds(forecast.free_in_s + 2 * std::max(forecast.overdue_s, 0.0) +
                      reply_count * reply_size / forecast.bytes_per_second);
}

}  // namespace playhead
