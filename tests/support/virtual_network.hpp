#pragma once

#include <map>
#include <random>
#include <set>

#include "net/rpc/rpc.hpp"

namespace playhead {

/// Connects hosts whose loops share one VirtualTime. Every fault comes from the seed, so a run replays exactly.
class VirtualNetwork {
 public:
  struct Conditions {
    Duration minimum_delay = 100us;
    Duration maximum_delay = 1ms;
    double loss_probability = 0;
    double duplication_probability = 0;
  };

  using DelayFunction = std::function<Duration(const HostId&, const HostId&)>;

  explicit VirtualNetwork(std::uint64_t seed = 1) : random_(seed) {}

  /// Calls to `host` fail as unreachable once the result is destroyed. Adding it again models a restart.
  std::unique_ptr<Rpc> add_host(EventLoop& loop, const HostId& host);

  void set_conditions(const Conditions& conditions) { conditions_ = conditions; }
  /// `get_delay`, if set, returns what a message from its first host to its second takes beyond the conditions' delay.
  void set_added_delay(DelayFunction get_delay) { get_added_delay_ = std::move(get_delay); }
  /// A blocked link silently drops what `sender` sends to `receiver`.
  void set_link_blocked(const HostId& sender, const HostId& receiver, bool is_blocked);
  /// Drops the calls that `caller` makes, but not its replies, as a firewall for outgoing connections does.
  void set_calls_blocked(const HostId& caller, bool is_blocked) { are_calls_blocked_[caller] = is_blocked; }

  /// The number of messages that hosts have sent to other hosts.
  std::int64_t get_message_count() const { return message_count_; }

 private:
  class Endpoint;

  std::mt19937_64 random_;
  Conditions conditions_;
  DelayFunction get_added_delay_;
  std::map<HostId, Endpoint*> endpoints_;
  std::set<std::pair<HostId, HostId>> blocked_links_;
  std::map<HostId, bool> are_calls_blocked_;
  std::int64_t message_count_ = 0;
};

}  // namespace playhead
