#include "swarm/discovery/dht_client.hpp"

#include <ranges>

#include "core/future.hpp"
#include "core/hash.hpp"
#include "core/log.hpp"
#include "swarm/discovery/dht_message.hpp"
#include "swarm/libtorrent/bencoding.hpp"
#include "swarm/transport/network.hpp"

namespace playhead {
namespace {

/// Kademlia's k: a lookup ends when this many closest nodes have replied, and announces to them.
constexpr std::size_t bucket_size = 8;
/// A node that is silent for this long no longer counts among the closest, although its reply is still used.
constexpr Duration query_timeout = 1s;
constexpr int maximum_query_count = 200;
constexpr std::size_t maximum_lookup_size = 2000;
constexpr std::size_t maximum_cached_node_count = 500;
/// With fewer cached nodes, a lookup also asks the bootstrap nodes.
constexpr std::size_t bootstrap_threshold = 32;

}  // namespace

/// One iterative get_peers search.
class DhtClient::Lookup {
 public:
  Lookup(DhtClient& client, std::string info_hash, IpVersion version, PeerCallback on_peers)
      : network_(client.network_),
        node_id_(client.node_id_),
        cache_(client.node_caches_[version]),
        info_hash_(std::move(info_hash)),
        version_(version),
        on_peers_(std::move(on_peers)),
        arrival_(network_.get_loop()),
        reception_(network_.receive_datagrams(std::bind_front(&Lookup::receive_datagram, this))) {
    for (const auto& [endpoint, id] : cache_) {
      add_node(endpoint, id);
    }
  }

  /// A node without an `id` counts as the closest until it replies.
  void add_node(const Endpoint& endpoint, std::string_view id) {
    if (get_ip_version(endpoint) == version_ && network_.get_filter().allows(endpoint) &&
        nodes_.size() < maximum_lookup_size) {
      nodes_.try_emplace(endpoint, compute_distance(id));
    }
  }

  /// Asks those of the closest nodes that have not been asked. Returns the earliest timeout of their queries, or
  /// nullopt if none is pending.
  std::optional<TimePoint> query_closest_nodes() {
    const TimePoint now = network_.get_loop().now();
    std::optional<TimePoint> deadline;
    for (auto* entry :
         list_closest_nodes([now](const Node& node) { return node.has_replied || now < node.deadline; })) {
      auto& [endpoint, node] = *entry;
      if (node.deadline == no_deadline && query_count_++ < maximum_query_count) {
        node.deadline = now + query_timeout;
        cache_.erase(endpoint);
        send_query(endpoint, "get_peers", {});
      }
      if (!node.has_replied && node.deadline != no_deadline) {
        deadline = std::min(deadline.value_or(no_deadline), node.deadline);
      }
    }
    return deadline;
  }

  Task<bool> wait_for_reply(TimePoint deadline, std::stop_token stop) {
    return arrival_.wait(deadline, std::move(stop));
  }

  void announce_host() {
    for (const auto* entry : list_closest_nodes([](const Node& node) { return !node.token.empty(); })) {
      lt::entry arguments;
      arguments["port"] = network_.get_port();
      arguments["token"] = entry->second.token;
      send_query(entry->first, "announce_peer", arguments);
    }
  }

  int count_replies() const {
    return static_cast<int>(std::ranges::count_if(nodes_ | std::views::values, &Node::has_replied));
  }

 private:
  struct Node {
    /// The XOR of the node's id and the info hash.
    std::string distance;
    /// Of its query; no_deadline until it is asked.
    TimePoint deadline = no_deadline;
    bool has_replied = false;
    std::string token;
  };
  using Nodes = std::map<Endpoint, Node>;

  std::string compute_distance(std::string_view id) const {
    std::string distance;
    std::ranges::transform(id, info_hash_, std::back_inserter(distance), std::bit_xor());
    return distance;
  }

  std::vector<Nodes::value_type*> list_closest_nodes(const std::function<bool(const Node&)>& is_eligible) {
    std::vector<Nodes::value_type*> closest;
    for (auto& entry : nodes_) {
      if (is_eligible(entry.second)) {
        closest.push_back(&entry);
      }
    }
    std::ranges::sort(closest, {}, [](const auto* entry) { return std::string_view(entry->second.distance); });
    closest.resize(std::min(closest.size(), bucket_size));
    return closest;
  }

  void send_query(const Endpoint& node, const std::string& method, lt::entry arguments) {
    arguments["id"] = node_id_;
    arguments["info_hash"] = info_hash_;
    lt::entry query;
    query["a"] = std::move(arguments);
    query["q"] = method;
    query["ro"] = 1;
    query["t"] = transaction_id_;
    query["y"] = std::string("q");
    network_.send_datagram(node, bencode(query));
  }

  void receive_datagram(const Endpoint& sender, std::string_view datagram) {
    const auto found = nodes_.find(sender);
    if (found == nodes_.end() || found->second.has_replied || found->second.deadline == no_deadline) {
      return;
    }
    const std::optional<DhtReply> reply = parse_dht_reply(datagram, version_);
    if (!reply || reply->transaction_id != transaction_id_) {
      return;
    }
    found->second = {compute_distance(reply->node_id), found->second.deadline, true, reply->token};
    cache_node(sender, reply->node_id);
    for (const auto& [endpoint, id] : reply->nodes) {
      add_node(endpoint, id);
    }
    on_peers_(reply->peers);
    arrival_.notify_all();
  }

  void cache_node(const Endpoint& endpoint, std::string_view id) {
    if (cache_.size() >= maximum_cached_node_count) {
      const double index = network_.get_loop().draw_uniform() * static_cast<double>(cache_.size());
      cache_.erase(std::next(cache_.begin(), static_cast<std::ptrdiff_t>(index)));
    }
    cache_[endpoint] = id;
  }

  Network& network_;
  const std::string& node_id_;
  NodeCache& cache_;
  std::string info_hash_;
  IpVersion version_;
  PeerCallback on_peers_;
  std::string transaction_id_ = generate_random_bytes(4);
  Nodes nodes_;
  int query_count_ = 0;
  Condition arrival_;
  Subscription reception_;
};

DhtClient::DhtClient(Network& network, std::vector<HostAndPort> bootstrap_nodes)
    : network_(network),
      node_id_(generate_random_bytes(DhtReply::id_size)),
      bootstrap_nodes_(std::move(bootstrap_nodes)) {}

Task<int> DhtClient::find_peers(std::string info_hash, IpVersion version, std::vector<HostAndPort> extra_nodes,
                                PeerCallback on_peers, std::stop_token stop) {
  Lookup lookup(*this, std::move(info_hash), version, [&](const std::vector<Endpoint>& peers) {
    if (!stop.stop_requested()) {
      on_peers(peers);
    }
  });
  if (node_caches_[version].size() < bootstrap_threshold) {
    extra_nodes.insert(extra_nodes.begin(), bootstrap_nodes_.begin(), bootstrap_nodes_.end());
  }
  for (const HostAndPort& name : extra_nodes) {
    lookup.query_closest_nodes();
    try {
      for (const Endpoint& endpoint : co_await network_.resolve(name, stop)) {
        lookup.add_node(endpoint, "");
      }
    } catch (const Error& error) {
      if (stop.stop_requested()) {
        throw;
      }
      log_debug("dht_node_unusable", {{"message", error.what()}});
    }
  }
  while (const std::optional<TimePoint> deadline = lookup.query_closest_nodes()) {
    co_await lookup.wait_for_reply(*deadline, stop);
  }
  lookup.announce_host();
  co_return lookup.count_replies();
}

}  // namespace playhead
