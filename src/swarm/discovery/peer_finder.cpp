#include "swarm/discovery/peer_finder.hpp"

#include "core/log.hpp"
#include "swarm/libtorrent/bencoding.hpp"

namespace playhead {
namespace {

/// A host often returns to a swarm within this time, as from indexing a film to playing it.
constexpr Duration tracker_linger_time = 1min;
constexpr Duration search_interval = 5min;
constexpr std::size_t maximum_dht_node_count = 20;
/// BEP 11 allows 50, and any number in the first message.
constexpr std::size_t maximum_exchanged_peer_count = 200;

}  // namespace

std::vector<Endpoint> parse_peer_exchange(std::string_view body) {
  std::vector<Endpoint> peers;
  if (const lt::bdecode_node message = bdecode_dictionary(body)) {
    peers = parse_compact_endpoints(find_string(message, "added"), IpVersion::v4);
    std::ranges::copy(parse_compact_endpoints(find_string(message, "added6"), IpVersion::v6),
                      std::back_inserter(peers));
  }
  peers.resize(std::min(peers.size(), maximum_exchanged_peer_count));
  return peers;
}

PeerFinder::PeerFinder(EventLoop& loop, Services services, PeerPool& pool, std::function<void(const Error&)> on_failure)
    : loop_(loop),
      services_(std::move(services)),
      pool_(pool),
      on_failure_(std::move(on_failure)),
      info_hash_(pool.get_local_peer().hashes.get_primary()),
      lookups_(loop) {
  services_.trackers->join(*this);
  if (services_.local_discovery) {
    local_peers_ = services_.local_discovery->subscribe([this](const std::string& info_hash, const Endpoint& peer) {
      if (info_hash == info_hash_) {
        add_network_peers({peer});
      }
    });
  }
}

PeerFinder::~PeerFinder() { services_.trackers->leave(tracker_linger_time); }

void PeerFinder::set_private() {
  is_private_ = true;
  lookups_.cancel();
  services_.trackers->set_private();
  pool_.remove_peers(PeerSource::network);
}

void PeerFinder::add_dht_node(const HostAndPort& node) {
  if (dht_nodes_.size() < maximum_dht_node_count) {
    dht_nodes_.insert(node);
  }
}

void PeerFinder::add_connection(const std::shared_ptr<WireConnection>& connection) {
  peer_exchanges_[connection] = connection->subscribe([this](MessageId id, std::string_view body) {
    if (const auto message = find_extension_body(id, body, ExtensionId::peer_exchange)) {
      add_network_peers(parse_peer_exchange(*message));
    }
  });
}

void PeerFinder::add_network_peers(const std::vector<Endpoint>& peers) {
  if (!is_private_) {
    pool_.add_peers(peers, PeerSource::network);
  }
}

void PeerFinder::update(bool is_starved) {
  if (std::erase_if(peer_exchanges_, [](const auto& entry) { return entry.first->is_closed(); }) > 0) {
    services_.trackers->request_peers();
  }
  services_.trackers->set_starved(is_starved);
  services_.trackers->update();
  const TimePoint now = loop_.now();
  if (!is_starved) {
    starved_backoff_.reset();
  }
  if (!is_private_ && now >= (is_starved ? starved_search_time_ : search_time_)) {
    search_time_ = now + search_interval;
    starved_search_time_ = now + starved_backoff_.take_delay(loop_);
    search_network();
  }
}

void PeerFinder::search_network() {
  if (services_.local_discovery != nullptr && loop_.now() >= local_announce_time_) {
    local_announce_time_ = loop_.now() + search_interval;
    services_.local_discovery->announce(info_hash_);
  }
  if (!services_.dht) {
    return;
  }
  for (const IpVersion version : {IpVersion::v4, IpVersion::v6}) {
    lookups_.start(
        services_.dht->find_peers(info_hash_, version, {dht_nodes_.begin(), dht_nodes_.end()},
                                  std::bind_front(&PeerFinder::add_network_peers, this), lookups_.get_token()),
        [](int reply_count) { log_debug("dht_lookup_finished", {{"reply_count", reply_count}}); }, on_failure_);
  }
}

}  // namespace playhead
