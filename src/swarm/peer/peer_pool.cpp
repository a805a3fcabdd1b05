#include "swarm/peer/peer_pool.hpp"

#include "core/log.hpp"
#include "swarm/transport/network.hpp"

namespace playhead {
namespace {

constexpr std::int64_t maximum_connection_count = 500;
constexpr std::size_t maximum_candidate_count = 3000;
/// Several clients can share a NAT.
constexpr std::int64_t maximum_incoming_count_per_address = 8;
/// After this many failures in a row, a peer has probably left the swarm.
constexpr int maximum_failure_count = 5;
/// A connection that ends sooner does not reset the backoff.
constexpr Duration stable_connection_time = 10s;
/// A failed peer that is named again is dialled at most this long after its last dial.
constexpr Duration renewed_retry_delay = 5s;

}  // namespace

PeerPool::PeerPool(Network& network, LocalPeer local, Callbacks callbacks)
    : network_(network), local_(std::move(local)), callbacks_(std::move(callbacks)), dials_(network.get_loop()) {}

PeerPool::~PeerPool() { std::ranges::for_each(connections_, &WireConnection::close); }

std::map<Endpoint, PeerSource> PeerPool::list_reachable_peers() const {
  std::map<Endpoint, PeerSource> peers;
  for (const auto& [endpoint, candidate] : candidates_) {
    if (candidate.failure_count == 0) {
      peers.emplace(endpoint, candidate.source);
    }
  }
  return peers;
}

void PeerPool::add_peers(const std::vector<Endpoint>& peers, PeerSource source) {
  if (candidates_.size() + peers.size() > maximum_candidate_count) {
    std::erase_if(candidates_,
                  [](const auto& entry) { return !entry.second.is_active && entry.second.failure_count > 0; });
  }
  for (const Endpoint& endpoint : peers) {
    try {
      network_.get_filter().check_endpoint(endpoint);
    } catch (const Error& refusal) {
      callbacks_.on_refusal(refusal);
      continue;
    }
    if (candidates_.size() < maximum_candidate_count || candidates_.contains(endpoint)) {
      Candidate& candidate = candidates_.try_emplace(endpoint, source).first->second;
      candidate.source = std::min(candidate.source, source);
      candidate.retry_time = std::min(candidate.retry_time, candidate.dial_time + renewed_retry_delay);
      dial_if_due(endpoint, candidate);
    }
  }
}

void PeerPool::remove_peers(PeerSource source) {
  std::erase_if(candidates_, [source](const auto& entry) { return entry.second.source == source; });
  for (const auto& connection : connections_) {
    if (const GreetedPeer& peer = connection->get_peer(); !peer.is_outgoing || !candidates_.contains(peer.endpoint)) {
      connection->close();
    }
  }
}

void PeerPool::add_incoming_peer(GreetedPeer peer) {
  const PeerId id = WireConnection::identify_peer(peer.endpoint, false);
  const auto count = std::ranges::count(connections_, id, [](const auto& other) { return other->get_info().id; });
  if (has_capacity() && count < maximum_incoming_count_per_address) {
    add_connection(std::move(peer));
  }
}

void PeerPool::ban_peer(PeerId peer) {
  banned_peers_.insert(peer);
  for (const auto& connection : connections_) {
    if (connection->get_info().id == peer) {
      connection->ban();
    }
  }
}

void PeerPool::update(bool is_starved) {
  std::erase_if(connections_, [this](const auto& connection) {
    connection->check_liveness();
    if (connection->is_banned()) {
      banned_peers_.insert(connection->get_info().id);
    }
    if (connection->is_closed() && connection->get_peer().is_outgoing) {
      release_candidate(connection->get_peer().endpoint, true);
    }
    return connection->is_closed();
  });
  for (auto& [endpoint, candidate] : candidates_) {
    if (is_starved || candidate.failure_count < maximum_failure_count) {
      dial_if_due(endpoint, candidate);
    }
  }
}

bool PeerPool::has_capacity() const {
  return count_connections() < maximum_connection_count && callbacks_.has_capacity();
}

void PeerPool::dial_if_due(const Endpoint& endpoint, Candidate& candidate) {
  const TimePoint now = network_.get_loop().now();
  if (candidate.is_active || now < candidate.retry_time || !has_capacity() ||
      banned_peers_.contains(WireConnection::identify_peer(endpoint, true))) {
    return;
  }
  candidate.is_active = true;
  candidate.dial_time = now;
  ++dial_count_;
  dials_.start(
      dial_peer(network_, endpoint, local_, dials_.get_token()),
      [this, endpoint](GreetedPeer peer) {
        --dial_count_;
        // The messages that add_connection() passes on can remove the candidate.
        if (!candidates_.contains(endpoint) || !add_connection(std::move(peer))) {
          release_candidate(endpoint, true);
        } else if (const auto found = candidates_.find(endpoint); found != candidates_.end()) {
          found->second.failure_count = 0;
        }
      },
      [this, endpoint](const Error& error) {
        log_debug("peer_dial_failed", {{"address", format_endpoint(endpoint)}, {"message", error.what()}});
        --dial_count_;
        release_candidate(endpoint, false);
      });
}

bool PeerPool::add_connection(GreetedPeer peer) {
  const auto is_duplicate = [&peer](const auto& other) {
    return !other->is_closed() && other->get_peer().peer_id == peer.peer_id;
  };
  if (banned_peers_.contains(WireConnection::identify_peer(peer.endpoint, peer.is_outgoing)) ||
      std::ranges::any_of(connections_, is_duplicate)) {
    return false;
  }
  const auto connection = std::make_shared<WireConnection>(network_.get_loop(), std::move(peer));
  connections_.push_back(connection);
  callbacks_.on_connection(connection);
  return true;
}

void PeerPool::release_candidate(const Endpoint& endpoint, bool has_connected) {
  const auto found = candidates_.find(endpoint);
  if (found == candidates_.end()) {
    return;
  }
  Candidate& candidate = found->second;
  EventLoop& loop = network_.get_loop();
  const bool was_stable = has_connected && loop.now() > candidate.dial_time + stable_connection_time;
  if (was_stable) {
    candidate.backoff.reset();
  }
  candidate.is_active = false;
  candidate.failure_count += has_connected ? 0 : 1;
  candidate.retry_time = loop.now() + (was_stable ? 0s : candidate.backoff.take_delay(loop));
}

}  // namespace playhead
