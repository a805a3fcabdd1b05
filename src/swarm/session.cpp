#include "swarm/session.hpp"

#include <ranges>

#include "core/byte_order.hpp"
#include "core/hash.hpp"
#include "core/log.hpp"
#include "core/scope_exit.hpp"
#include "swarm/client_identity.hpp"
#include "swarm/discovery/port_mapping.hpp"

namespace playhead {
namespace {

/// For port mapping.
constexpr std::size_t blocking_thread_count = 1;
constexpr std::size_t remembered_peer_count = 20'000;
constexpr std::int64_t maximum_session_connection_count = 4000;
constexpr int maximum_incoming_handshake_count = 200;
constexpr Duration session_update_interval = 2s;
constexpr Duration shutdown_timeout = 1s;

}  // namespace

Session::Session(const SwarmOptions& options, EventLoop::Failpoint failpoint)
    : loop_(blocking_thread_count, std::chrono::steady_clock::now, std::nullopt, std::move(failpoint)),
      network_(loop_, options, std::bind_front(&Session::accept_stream, this)),
      requires_encryption_(options.require_encryption),
      maps_port_(options.port_mapping && !options.loopback_only),
      identity_{peer_id_prefix + encode_hex(generate_random_bytes(6)), parse_integer<4>(generate_random_bytes(4))},
      upload_limiter_(static_cast<double>(options.upload_limit_bytes_per_s)),
      remembered_peers_(remembered_peer_count),
      partial_block_support_(remembered_peer_count),
      tasks_(loop_) {
  run_periodic_update();
  start_discovery(options);
  tasks_.run_periodically("swarm.update_session", session_update_interval, [this] { run_periodic_update(); });
  thread_ = std::thread(&Session::run_loop, this);
}

Session::~Session() {
  loop_.spawn(stop_after_last_announces());
  thread_.join();
  loop_.shut_down();
}

void Session::start_discovery(const SwarmOptions& options) {
  std::vector<HostAndPort> nodes;
  std::ranges::transform(options.dht_bootstrap_nodes, std::back_inserter(nodes), parse_authority);
  std::erase_if(nodes, [&](const HostAndPort& node) { return options.loopback_only && !is_loopback_host(node.host); });
  if (!nodes.empty()) {
    dht_.emplace(network_, std::move(nodes));
  }
  start_port_mapping();
  // Without an allowed network, the filter would refuse every peer that it finds.
  if (options.local_discovery && !options.loopback_only && options.interface.empty() &&
      !options.allowed_networks.empty()) {
    try {
      local_discovery_.emplace(loop_, LocalDiscovery::get_standard_group(), network_.get_port());
    } catch (const boost::system::system_error& error) {
      report_failure("local_discovery_failed", error);
    }
  }
}

void Session::start_port_mapping() {
  port_mapping_.reset();
  network_.set_mapped_port(std::nullopt);
  if (!maps_port_ || network_.get_port() == 0) {
    return;
  }
  const auto map_port = [binding = network_.get_binding()](const PortMapping& request) {
    const auto gateway = find_gateway(binding.interface);
    const auto mapping = gateway ? map_port_by_nat_pmp(request, *gateway, binding) : std::nullopt;
    // miniupnpc cannot bind its connections to an interface, and without a route it prints its errors into the log.
    return mapping || !gateway || !binding.interface.empty() ? mapping : map_port_by_upnp(request);
  };
  keep_port_mapped(loop_, network_.get_port(), map_port, std::bind_front(&Session::set_mapped_port, this),
                   port_mapping_.emplace(loop_).get_token());
}

void Session::set_mapped_port(std::optional<std::uint16_t> port) {
  const std::uint16_t previous_port = network_.get_announced_port(IpVersion::v4);
  network_.set_mapped_port(port);
  if (network_.get_announced_port(IpVersion::v4) != previous_port) {
    std::ranges::for_each(tracker_lists_ | std::views::values, &TrackerList::restart);
  }
}

void Session::run_loop() {
  ::pthread_setname_np(::pthread_self(), "swarm");
  while (true) {
    try {
      loop_.run();
      return;
    } catch (const std::exception& exception) {
      report_failure("swarm_callback_failed", exception);
    }
  }
}

void Session::run_periodic_update() {
  if (network_.update_interface()) {
    start_port_mapping();
    std::ranges::for_each(tracker_lists_ | std::views::values, &TrackerList::restart);
    std::ranges::for_each(pools_ | std::views::values, &PeerPool::restart);
    interface_watchers_.notify();
  }
  std::erase_if(tracker_lists_, [](const auto& entry) {
    entry.second->update();
    entry.second->remove_expired_trackers();
    return entry.second->is_finished() && entry.second->is_empty();
  });
  std::erase_if(closed_file_pieces_, [this](const auto& entry) {
    return !tracker_lists_.contains(entry.first) || tracker_lists_.at(entry.first)->is_finished();
  });
  network_.get_filter().set_interface_networks(list_interface_networks());
}

std::shared_ptr<PartialBlockSupport> Session::get_partial_block_support(PeerId peer) {
  const auto support = partial_block_support_.find(peer).value_or(std::make_shared<PartialBlockSupport>());
  partial_block_support_.insert(peer, support, 1);
  return support;
}

LocalPeer Session::describe_local_peer(const InfoHashes& hashes) const {
  return {.peer_id = identity_.peer_id, .hashes = hashes, .requires_encryption = requires_encryption_};
}

PeerFinder::Services Session::get_discovery_services(const InfoHashes& hashes) {
  std::shared_ptr<TrackerList>& trackers = tracker_lists_[hashes.get_primary()];
  if (!trackers) {
    trackers = std::make_shared<TrackerList>(loop_, hashes.get_primary(),
                                             std::bind_front(&announce_to_tracker, std::ref(network_), identity_));
  }
  return {trackers, dht_ ? &*dht_ : nullptr, local_discovery_ ? &*local_discovery_ : nullptr};
}

Subscription Session::add_pool(PeerPool& pool) {
  const std::string torrent = pool.get_local_peer().hashes.get_primary();
  pools_[torrent] = &pool;
  return Subscription([this, torrent] { pools_.erase(torrent); });
}

bool Session::has_connection_capacity() const {
  std::int64_t count = 0;
  for (const PeerPool* pool : pools_ | std::views::values) {
    count += pool->count_connections();
  }
  return count < maximum_session_connection_count;
}

void Session::accept_stream(std::shared_ptr<ByteStream> stream, const Endpoint& endpoint, Transport transport) {
  if (pools_.empty() || incoming_handshake_count_ >= maximum_incoming_handshake_count) {
    stream->close();
    return;
  }
  std::vector<LocalPeer> torrents;
  for (const PeerPool* pool : pools_ | std::views::values) {
    torrents.push_back(pool->get_local_peer());
  }
  ++incoming_handshake_count_;
  tasks_.start(
      answer_peer(loop_, std::make_shared<PeerStream>(std::move(stream), transport, Condition(loop_)), endpoint,
                  std::move(torrents), tasks_.get_token()),
      [this](GreetedPeer peer) {
        --incoming_handshake_count_;
        if (const auto pool = pools_.find(peer.torrent); pool != pools_.end()) {
          pool->second->add_incoming_peer(std::move(peer));
        }
      },
      [this, endpoint](const Error& error) {
        --incoming_handshake_count_;
        log_debug("peer_not_accepted", {{"address", format_endpoint(endpoint)}, {"message", error.what()}});
      });
}

Task<> Session::stop_after_last_announces() {
  const ScopeExit on_exit([this] { loop_.stop(); });
  for (const auto& trackers : tracker_lists_ | std::views::values) {
    trackers->leave(0s);
  }
  const TimePoint deadline = loop_.now() + shutdown_timeout;
  while (loop_.now() < deadline &&
         !std::ranges::all_of(tracker_lists_ | std::views::values, &TrackerList::is_finished)) {
    run_periodic_update();
    co_await loop_.sleep_for(10ms);
  }
}

}  // namespace playhead
