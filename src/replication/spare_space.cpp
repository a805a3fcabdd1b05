#include "replication/spare_space.hpp"

#include "cluster/membership/rendezvous.hpp"
#include "store/evicting_quota.hpp"
#include "store/segment_store.hpp"

namespace playhead {
namespace {

constexpr RpcMethod<std::int64_t, bool> has_spare_space_method{"segments.has_spare_space"};
constexpr Duration query_timeout = 2s;
/// This part of the cache stays for viewers, and for the other hosts that are preparing at the same time.
constexpr double reserved_cache_fraction = 0.1;
constexpr int sample_count = 8;

}  // namespace

SpareSpace::SpareSpace(EventLoop& loop, Rpc& rpc, HostDirectory& hosts, Storage& storage, Duration unused_duration)
    : loop_(loop), hosts_(hosts), storage_(storage) {
  rpc.register_method(has_spare_space_method,
                      [this](std::int64_t size, const RpcContext&) { return free_local_space(size); });
  loop.supervise("segments.sample_use_clock",
                 [this, unused_duration] { return sample_use_clock(unused_duration / (sample_count - 1)); });
}

Task<bool> SpareSpace::can_store(std::vector<SegmentKey> keys, std::int64_t size) {
  std::set<HostId> hosts{hosts_.get_local_host().id};
  for (const SegmentKey& key : keys) {
    std::ranges::copy(hosts_.find_replica_hosts(SegmentShard(key)), std::inserter(hosts, hosts.end()));
  }
  for (const HostId& host : hosts) {
    if (!(co_await hosts_.try_call(host, has_spare_space_method, size, {query_timeout})).value_or(false)) {
      co_return false;
    }
  }
  co_return true;
}

Task<bool> SpareSpace::free_local_space(std::int64_t size) {
  EvictingQuota& quota = storage_.get_quota();
  const SegmentStore& store = storage_.get_segment_store();
  const auto reserve =
      static_cast<std::int64_t>(reserved_cache_fraction * static_cast<double>(quota.get_cache_limit_bytes()));
  const std::int64_t missing_size = size + reserve - quota.get_free_bytes();
  const std::int64_t unused_size =
      use_clocks_.size() == sample_count
          ? store.get_table().sum_unused_bytes(Content::encoded_segments, use_clocks_.front(), missing_size)
          : 0;
  if (!store.is_loaded() || unused_size < missing_size) {
    co_return false;
  }
  // Otherwise the writes would first evict the content that is cheaper to make again, however recently it was used.
  if (missing_size > 0) {
    co_await quota.evict_only(Content::encoded_segments, std::min(missing_size, size));
  }
  co_return true;
}

Task<> SpareSpace::sample_use_clock(Duration interval) {
  while (true) {
    use_clocks_.push_back(storage_.get_segment_store().get_table().get_use_clock());
    if (use_clocks_.size() > sample_count) {
      use_clocks_.pop_front();
    }
    co_await loop_.sleep_for(interval);
  }
}

}  // namespace playhead
