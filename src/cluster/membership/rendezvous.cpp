#include "cluster/membership/rendezvous.hpp"

#include "core/hash.hpp"

namespace playhead {

std::uint64_t hash_rendezvous_key(std::string_view key) { return compute_checksum(key, 1); }

RendezvousHash::RendezvousHash(std::vector<HostId> hosts) : hosts_(std::move(hosts)) {
  for (const HostId& host : hosts_) {
    host_hashes_.push_back(compute_checksum(host.value));
  }
}

std::vector<HostId> RendezvousHash::rank_hosts(std::string_view key, std::size_t count,
                                               const std::function<bool(std::size_t)>& is_eligible) const {
  const std::uint64_t key_hash = hash_rendezvous_key(key);
  std::multimap<std::uint64_t, const HostId*, std::greater<>> best;
  std::uint64_t threshold = 0;
  for (std::size_t index = 0; index < host_hashes_.size(); ++index) {
    const std::uint64_t score = compute_rendezvous_score(key_hash, host_hashes_[index]);
    if (score < threshold || (is_eligible && !is_eligible(index))) {
      continue;
    }
    best.emplace(score, &hosts_[index]);
    if (best.size() > count) {
      threshold = best.extract(std::prev(best.end())).key();
    }
  }
  std::vector<HostId> ranking;
  ranking.reserve(best.size());
  for (const auto& [score, host] : best) {
    ranking.push_back(*host);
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
