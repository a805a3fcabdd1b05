#include "swarm/discovery/dht_client.hpp"

#include <ranges>

#include "core/future.hpp"
#include "core/hash.hpp"
#include "core/log.hpp"
#include "swarm/discovery/dht_message.hpp"
#include "swarm/libtorrent/bencoding.hpp"
#include "swarm/transport/network.hpp"
#include "swarm/transport/task_group.hpp"

namespace playhead {
namespace {

/// Kademlia's k: a lookup ends when this many closest nodes have replied, and announces to them.
constexpr std::size_t bucket_size = 8;
/// A node that is silent for this long no longer counts among the closest, although its reply is still used.
constexpr Duration query_timeout = 1s;
constexpr int maximum_query_count = 400;
/// Nodes choose their ids and the nodes that they name. So the nodes of one subnet count as one of the closest, those
/// that it has named and that have not replied as half of them at most, and it gets few queries and names few nodes.
constexpr std::size_t maximum_referral_share = bucket_size / 2;
constexpr int maximum_subnet_query_count = 24;
constexpr std::size_t maximum_referral_count = bucket_size;
constexpr std::size_t maximum_lookup_size = 2000;
constexpr std::size_t maximum_cached_node_count = 500;
/// With fewer cached nodes, or if they are silent, a lookup also asks the bootstrap nodes.
constexpr std::size_t bootstrap_threshold = 32;

/// Returns the /24 or /48 of `endpoint`.
std::string get_subnet(const Endpoint& endpoint) {
  const IpAddress address = endpoint.address();
  const auto get_prefix = [](const auto& bytes, std::size_t size) {
    return std::string(bytes.begin(), bytes.begin() + size);
  };
  return address.is_v4() ? get_prefix(address.to_v4().to_bytes(), 3) : get_prefix(address.to_v6().to_bytes(), 6);
}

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
        reception_(network_.receive_datagrams(std::bind_front(&Lookup::receive_datagram, this))),
        name_lookups_(network_.get_loop()) {
    for (const auto& [endpoint, id] : cache_ | std::views::values) {
      add_node(endpoint, id);
    }
  }

  /// A node without an `id` counts as the closest until it replies.
  void add_node(const Endpoint& endpoint, std::string_view id, const std::string& referrer = {}) {
    if (get_ip_version(endpoint) == version_ && network_.get_filter().allows(endpoint) &&
        nodes_.size() < maximum_lookup_size) {
      nodes_.try_emplace(endpoint, compute_distance(id), get_subnet(endpoint), referrer);
    }
  }

  /// Adds the nodes as their names resolve.
  void add_named_nodes(const std::vector<HostAndPort>& names) {
    const auto finish = [this] {
      --pending_name_count_;
      arrival_.notify_all();
    };
    for (const HostAndPort& name : names) {
      ++pending_name_count_;
      name_lookups_.start(
          network_.get_resolver().resolve(name, name_lookups_.get_token()),
          [this, finish](const std::vector<Endpoint>& endpoints) {
            std::ranges::for_each(endpoints, [this](const Endpoint& endpoint) { add_node(endpoint, ""); });
            finish();
          },
          [finish](const Error& error) {
            log_debug("dht_node_unusable", {{"message", error.what()}});
            finish();
          });
    }
  }

  bool has_pending_names() const { return pending_name_count_ > 0; }

  /// Asks those of the closest nodes that have not been asked. Returns the earliest timeout of their queries, or
  /// nullopt if none is pending.
  std::optional<TimePoint> query_closest_nodes() {
    const TimePoint now = network_.get_loop().now();
    std::optional<TimePoint> deadline;
    for (auto* entry :
         list_closest_nodes([now](const Node& node) { return node.has_replied || now < node.deadline; })) {
      auto& [endpoint, node] = *entry;
      if (node.deadline == no_deadline && subnet_query_counts_[node.subnet]++ >= maximum_subnet_query_count) {
        node.deadline = now;
      } else if (node.deadline == no_deadline && query_count_++ < maximum_query_count) {
        node.deadline = now + query_timeout;
        cache_.erase(node.subnet);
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
      arguments["port"] = network_.get_announced_port(version_);
      // Without a mapping, a NAT forwards at most the source port of this datagram, on which uTP is accepted.
      arguments["implied_port"] = network_.get_mapped_port() ? 0 : 1;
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
    std::string subnet;
    /// The subnet of the node that named it, if any.
    std::string referrer;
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
    std::set<std::string_view> subnets;
    std::map<std::string_view, std::size_t> referral_counts;
    const auto last = std::ranges::find_if(closest, [&](const auto* entry) {
      const Node& node = entry->second;
      if (subnets.size() == bucket_size) {
        return true;
      }
      if (node.has_replied || node.referrer.empty() || referral_counts[node.referrer]++ < maximum_referral_share) {
        subnets.insert(node.subnet);
      }
      return false;
    });
    closest.erase(last, closest.end());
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
    std::optional<DhtReply> reply = parse_dht_reply(datagram, version_);
    if (!reply || reply->transaction_id != transaction_id_) {
      return;
    }
    Node& node = found->second;
    node.distance = compute_distance(reply->node_id);
    node.has_replied = true;
    node.token = reply->token;
    cache_node(sender, reply->node_id);
    std::ranges::sort(reply->nodes, {}, [this](const auto& named) { return compute_distance(named.second); });
    for (const auto& [endpoint, id] : reply->nodes | std::views::take(maximum_referral_count)) {
      add_node(endpoint, id, node.subnet);
    }
    on_peers_(reply->peers);
    arrival_.notify_all();
  }

  void cache_node(const Endpoint& endpoint, std::string_view id) {
    if (cache_.size() >= maximum_cached_node_count) {
      const double index = network_.get_loop().draw_uniform() * static_cast<double>(cache_.size());
      cache_.erase(std::next(cache_.begin(), static_cast<std::ptrdiff_t>(index)));
    }
    cache_[get_subnet(endpoint)] = {endpoint, std::string(id)};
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
  std::map<std::string, int> subnet_query_counts_;
  int pending_name_count_ = 0;
  Condition arrival_;
  Subscription reception_;
  TaskGroup name_lookups_;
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
  lookup.add_named_nodes(extra_nodes);
  const TimePoint bootstrap_time =
      network_.get_loop().now() + (node_caches_[version].size() < bootstrap_threshold ? 0s : query_timeout);
  for (bool has_bootstrapped = false;;) {
    const bool lacks_replies = std::cmp_less(lookup.count_replies(), bucket_size);
    if (lacks_replies && network_.get_loop().now() >= bootstrap_time && !std::exchange(has_bootstrapped, true)) {
      lookup.add_named_nodes(bootstrap_nodes_);
    }
    const std::optional<TimePoint> deadline = lookup.query_closest_nodes();
    if (!deadline && !(lacks_replies && lookup.has_pending_names())) {
      break;
    }
    co_await lookup.wait_for_reply(deadline.value_or(no_deadline), stop);
  }
  lookup.announce_host();
  co_return lookup.count_replies();
}

}  // namespace playhead
