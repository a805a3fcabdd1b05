#include "sim/swarm/swarm_network.hpp"

#include <mutex>
#include <shared_mutex>
#include <thread>

#include "sim/swarm/tracker.hpp"
#include "sim/threads/call_on_loop.hpp"

namespace playhead::sim {

/// One thread with its tracker and its swarms.
class SwarmNetwork::Shard {
 public:
  explicit Shard(const SwarmNetworkOptions& options)
      : options_(options), tracker_(loop_, options, options.max_listener_count / options.thread_count) {}

  ~Shard() {
    loop_.stop();
    thread_.join();
    tracker_.stop();
    loop_.shut_down();
  }

  template <typename Function>
  auto call(Function function) {
    return call_on_loop(loop_, std::move(function));
  }

  const std::string& get_tracker_url() const { return tracker_.get_url(); }
  SimulatedSwarm& get_swarm(SwarmIndex index) {
    const std::shared_lock lock(swarms_mutex_);
    return *swarms_.at(index);
  }

  // The remaining methods must be called through call().
  void add_swarm(SwarmIndex index, std::shared_ptr<const Torrent> torrent, double duration_s, const SwarmSpec& spec,
                 std::uint64_t seed) {
    auto swarm = std::make_unique<SimulatedSwarm>(loop_, options_, std::move(torrent), duration_s, spec, seed);
    tracker_.add_swarm(*swarm);
    const std::unique_lock lock(swarms_mutex_);
    swarms_.emplace(index, std::move(swarm));
  }

  void add_counters(SwarmCounters& total) const {
    for (const auto& [index, swarm] : swarms_) {
      const SwarmCounters& counters = swarm->get_state().counters;
      total.sent_bytes += counters.sent_bytes;
      total.wasted_bytes += counters.wasted_bytes;
      total.connection_count += counters.connection_count;
    }
  }

 private:
  SwarmNetworkOptions options_;
  EventLoop loop_{0};
  std::shared_mutex swarms_mutex_;
  std::map<SwarmIndex, std::unique_ptr<SimulatedSwarm>> swarms_;
  Tracker tracker_;
  std::thread thread_{[this] { loop_.run(); }};
};

SwarmNetwork::SwarmNetwork(const SwarmNetworkOptions& options) {
  std::generate_n(std::back_inserter(shards_), options.thread_count, [&] { return std::make_unique<Shard>(options); });
}

SwarmNetwork::~SwarmNetwork() = default;

SwarmNetwork::Shard& SwarmNetwork::get_shard(SwarmIndex index) const { return *shards_[index % shards_.size()]; }

template <typename Function>
auto SwarmNetwork::call_swarm(SwarmIndex index, Function function) const {
  Shard& shard = get_shard(index);
  return shard.call([&] { return function(shard.get_swarm(index)); });
}

SwarmIndex SwarmNetwork::add_swarm(std::shared_ptr<const Torrent> torrent, double duration_s, const SwarmSpec& spec,
                                   std::uint64_t seed) {
  const SwarmIndex index = next_index_++;
  Shard& shard = get_shard(index);
  shard.call([&] { shard.add_swarm(index, std::move(torrent), duration_s, spec, seed); });
  return index;
}

std::string SwarmNetwork::make_metainfo(SwarmIndex index) const {
  const auto torrent = call_swarm(index, [](const SimulatedSwarm& swarm) { return swarm.get_state().torrent; });
  return torrent->make_metainfo(get_shard(index).get_tracker_url());
}

void SwarmNetwork::mark_delivered(SwarmIndex index, ByteRange range) {
  call_swarm(index, [&](SimulatedSwarm& swarm) { swarm.mark_delivered(range); });
}

void SwarmNetwork::set_throughput_ratio(SwarmIndex index, double throughput_ratio) {
  call_swarm(index, [&](SimulatedSwarm& swarm) { swarm.set_throughput_ratio(throughput_ratio); });
}

void SwarmNetwork::replace_fastest_peers(SwarmIndex index, double fraction) {
  call_swarm(index, [&](SimulatedSwarm& swarm) { swarm.replace_fastest_peers(fraction); });
}

void SwarmNetwork::set_online(SwarmIndex index, bool is_online) {
  call_swarm(index, [&](SimulatedSwarm& swarm) { swarm.set_online(is_online); });
}

SwarmCounters SwarmNetwork::get_counters(SwarmIndex index) const {
  return get_shard(index).get_swarm(index).get_counters();
}

SwarmCounters SwarmNetwork::get_total_counters() const {
  SwarmCounters total;
  for (const auto& shard : shards_) {
    shard->call([&] { shard->add_counters(total); });
  }
  return total;
}

double SwarmNetwork::compute_download_floor_s(SwarmIndex index, ByteRange range) const {
  return get_shard(index).get_swarm(index).compute_download_floor_s(range);
}

}  // namespace playhead::sim
