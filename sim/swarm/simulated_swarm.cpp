#include "sim/swarm/simulated_swarm.hpp"

#include "sim/swarm/download_floor.hpp"

namespace playhead::sim {
namespace {

constexpr double silent_departure_probability = 0.5;
/// Keeps the departure time representable.
constexpr double max_session_s = 1e8;
/// Network delay can bring two announces this much closer than the client sent them.
constexpr Duration announce_time_tolerance = 500ms;

}  // namespace

SimulatedSwarm::SimulatedSwarm(EventLoop& loop, const SwarmNetworkOptions& options,
                               std::shared_ptr<const Torrent> torrent, double duration_s, const SwarmSpec& spec,
                               std::uint64_t seed)
    : loop_(loop),
      options_(options),
      spec_(spec),
      duration_s_(duration_s),
      generator_(seed),
      announce_generator_(seed),
      state_{.torrent = std::move(torrent),
             .competing_leecher_count =
                 std::min(spec.leecher_count, spec.upload_slots.value_or(spec.leecher_count + 1) - 1),
             .overhead_scale = spec.overhead_scale},
      profiles_(draw_peer_profiles(spec, generator_)) {
  std::ranges::sort(profiles_, std::greater(), &PeerProfile::rate_share);
  set_throughput_ratio(spec.throughput_ratio);
}

std::vector<Tcp::endpoint> SimulatedSwarm::handle_announce(const Announce& announce) {
  const std::pair key(announce.info_hash, announce.peer_id);
  if (announce.is_stopped) {
    clients_.erase(key);
    return {};
  }
  const Duration min_interval = from_seconds(spec_.tracker_min_interval_s) - announce_time_tolerance;
  if (clients_.contains(key) && loop_.now() < clients_.at(key).announce_time + min_interval) {
    return {};
  }
  clients_[key] = {announce.endpoint, loop_.now()};
  last_announce_time_ = loop_.now();
  while (is_online_ && peers_.size() < profiles_.size()) {
    peers_.push_back(start_peer(peers_.size()));
  }
  std::vector<Tcp::endpoint> endpoints;
  endpoints.reserve(peers_.size());
  for (const ListeningPeer& entry : peers_) {
    endpoints.push_back(entry.peer->get_advertised_endpoint());
  }
  std::ranges::shuffle(endpoints, announce_generator_);
  endpoints.resize(std::min(endpoints.size(), announce.max_peer_count));
  return endpoints;
}

void SimulatedSwarm::stop_listening() {
  for (const ListeningPeer& entry : peers_) {
    entry.peer->close_connections();
  }
  peers_.clear();
}

SwarmCounters SimulatedSwarm::get_counters() const {
  const std::shared_lock lock(state_.mutex);
  return state_.counters;
}

double SimulatedSwarm::compute_download_floor_s(ByteRange range) const {
  const std::shared_lock lock(state_.mutex);
  return sim::compute_download_floor_s(state_, is_online_ ? profiles_ : std::vector<PeerProfile>(), range);
}

void SimulatedSwarm::mark_delivered(ByteRange range) {
  const std::unique_lock lock(state_.mutex);
  state_.delivered.insert(range);
}

void SimulatedSwarm::set_throughput_ratio(double throughput_ratio) {
  {
    const std::unique_lock lock(state_.mutex);
    state_.bytes_per_second = throughput_ratio * static_cast<double>(state_.torrent->get_size()) / duration_s_;
  }
  for (const ListeningPeer& entry : peers_) {
    entry.peer->on_rate_changed();
  }
}

void SimulatedSwarm::replace_fastest_peers(double fraction) {
  for (std::size_t index = 0; index < count_peers(fraction, spec_.peer_count); ++index) {
    replace_peer(index);
  }
}

void SimulatedSwarm::set_online(bool is_online) {
  {
    const std::unique_lock lock(state_.mutex);
    is_online_ = is_online;
  }
  if (!is_online) {
    stop_listening();
  }
}

SimulatedSwarm::ListeningPeer SimulatedSwarm::start_peer(std::size_t index) {
  const double session_s = std::min(std::exponential_distribution(1 / spec_.mean_session_s)(generator_), max_session_s);
  return {std::make_unique<Peer>(loop_, state_, spec_, profiles_[index], options_),
          loop_.schedule(loop_.now() + from_seconds(session_s), [this, index] { replace_peer(index); })};
}

void SimulatedSwarm::replace_peer(std::size_t index) {
  {
    const std::unique_lock lock(state_.mutex);
    draw_peer_identity(profiles_[index], spec_, generator_);
  }
  if (index >= peers_.size()) {
    return;
  }
  if (!std::bernoulli_distribution(silent_departure_probability)(generator_)) {
    peers_[index].peer->close_connections();
  }
  peers_[index] = start_peer(index);
  if (spec_.tracker_min_interval_s > SwarmSpec().tracker_min_interval_s) {
    for (const auto& [key, client] : clients_) {
      peers_[index].peer->connect_to_client(client.endpoint, key.first);
    }
  }
}

}  // namespace playhead::sim
