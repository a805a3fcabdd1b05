#include "cluster/membership/rendezvous.hpp"

#include <algorithm>
#include <span>

#include "core/erase_unordered.hpp"
#include "core/hash.hpp"

namespace playhead {

std::uint64_t hash_rendezvous_key(std::string_view key) { return compute_checksum(key, 1); }

RendezvousHash::RendezvousHash(std::vector<HostId> hosts) {
  for (HostId& host : hosts) {
    add_host(std::move(host));
  }
}

void RendezvousHash::add_host(HostId host) {
  host_hashes_.push_back(compute_checksum(host.value));
  hosts_.push_back(std::move(host));
}

void RendezvousHash::remove_host(std::size_t index) {
  erase_unordered(hosts_, index);
  erase_unordered(host_hashes_, index);
}

std::vector<HostId> RendezvousHash::rank_hosts(std::string_view key, std::size_t count,
                                               const std::function<bool(std::size_t)>& is_eligible) const {
  const std::uint64_t key_hash = hash_rendezvous_key(key);
  // A min-heap of the best scores, each with its host's index.
  std::vector<std::pair<std::uint64_t, std::size_t>> best;
  best.reserve(std::min(count, hosts_.size()) + 1);
  const std::span<const std::uint64_t> hashes = count == 0 ? std::span<const std::uint64_t>() : host_hashes_;
  std::uint64_t threshold = 0;
  for (std::size_t index = 0; index < hashes.size(); ++index) {
    const std::uint64_t score = compute_rendezvous_score(key_hash, hashes[index]);
    if (score < threshold || (is_eligible && !is_eligible(index))) [[likely]] {
      continue;
    }
    best.emplace_back(score, index);
    std::ranges::push_heap(best, std::greater());
    if (best.size() > count) {
      std::ranges::pop_heap(best, std::greater());
      best.pop_back();
    }
    threshold = best.size() == count ? best.front().first : 0;
  }
  std::ranges::sort_heap(best, std::greater());
  std::vector<HostId> ranking;
  ranking.reserve(best.size());
  for (const auto& [score, index] : best) {
    ranking.push_back(hosts_[index]);
  }
  return ranking;
}

bool RendezvousHash::is_outranked(std::string_view key, const HostId& host, std::size_t count,
                                  const std::function<bool(std::size_t)>& is_eligible) const {
  const std::uint64_t key_hash = hash_rendezvous_key(key);
  const std::uint64_t host_score = compute_rendezvous_score(key_hash, compute_checksum(host.value));
  for (std::size_t index = 0; index < host_hashes_.size() && count > 0; ++index) {
    if (compute_rendezvous_score(key_hash, host_hashes_[index]) > host_score && is_eligible(index)) {
      --count;
    }
  }
  return count == 0;
}

SegmentRange SegmentShard::get_range() const {
  const SegmentIndex first(number * segment_count);
  return {number == 0 ? init_segment_index : first, first + segment_count};
}

std::string SegmentShard::get_rendezvous_key() const {
  return fmt::format("{}/{}/{}/{}", track.film, track.profile, track.rendition, number);
}

std::vector<SegmentShard> list_shards(const TrackKey& track, SegmentRange range) {
  std::vector<SegmentShard> shards;
  for (SegmentIndex index = range.begin; index < range.end; index = shards.back().get_range().end) {
    shards.emplace_back(SegmentKey{track, index});
  }
  return shards;
}

std::vector<HostId> find_replica_hosts(const RendezvousHash& hosts, const SegmentKey& key) {
  return hosts.rank_hosts(SegmentShard(key).get_rendezvous_key(), replica_count);
}

}  // namespace playhead
