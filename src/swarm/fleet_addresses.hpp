#pragma once

#include <deque>
#include <map>
#include <set>

#include "core/future.hpp"
#include "swarm/transport/endpoint.hpp"

namespace playhead {

/// Resolves the addresses of etcd and of the fleet's hosts for the address filter, on the host's loop. Names are
/// resolved again periodically, because the fleet's own connections follow a changed DNS record.
class FleetAddresses {
 public:
  /// It may block, and throws Error if the name has no address.
  using NameLookup = std::function<std::vector<IpAddress>(const std::string& name)>;

  /// Without `look_up_name`, it uses the system's resolver and routes, as the fleet's own connections do.
  FleetAddresses(EventLoop& loop, std::function<void(std::set<Endpoint>)> on_change, NameLookup look_up_name = {});

  /// Each address is a URL or "host:port". Nothing is resolved before the first call of resolve(). Earlier
  /// addresses are retained, because a host that has lost its registration still serves its API.
  void set_addresses(std::vector<std::string> addresses);
  /// Returns once `on_change` has the present addresses, or after a second. A slow name follows later.
  Task<> resolve();

 private:
  void start_resolution();
  Task<> resolve_new_names();
  Task<> refresh_periodically();
  Task<> resolve_name(std::string name);
  /// Calls `on_change_` if the endpoints have changed.
  void publish_endpoints();

  EventLoop& loop_;
  std::function<void(std::set<Endpoint>)> on_change_;
  NameLookup look_up_name_;
  std::set<std::string> addresses_;
  std::vector<std::string> new_addresses_;
  /// The hosts that are not numeric, each with its ports. One lookup serves all of those.
  std::map<std::string, std::set<std::uint16_t>> ports_by_name_;
  /// The names with a port for which no lookup has begun.
  std::deque<std::string> new_names_;
  bool is_refreshing_ = false;
  std::set<Endpoint> numeric_endpoints_;
  /// By name, when each endpoint was last in an answer.
  std::map<std::string, std::map<Endpoint, TimePoint>> answer_times_;
  bool has_unpublished_change_ = false;
  std::optional<Future<>> resolution_;
  TimePoint deadline_;
};

}  // namespace playhead
