#pragma once

#include "core/future.hpp"
#include "core/lru_cache.hpp"
#include "swarm/transport/address_filter.hpp"
#include "swarm/transport/socket_binding.hpp"

namespace playhead {

/// Looks up the names of trackers, web seeds and DHT nodes, in /etc/hosts and by DNS. Lookups use no thread, so any
/// number of them can time out without delaying another.
class Resolver {
 public:
  /// `dns_servers` replace those of /etc/resolv.conf, unless it is empty.
  Resolver(EventLoop& loop, const AddressFilter& filter, SocketBinding binding, std::vector<std::string> dns_servers);

  /// Returns the endpoints of `name` that the filter allows, at least one. Throws the filter's refusal, or
  /// ErrorCode::host_unreachable.
  Task<std::vector<Endpoint>> resolve(HostAndPort name, std::stop_token stop);

 private:
  struct CacheEntry {
    Future<std::vector<IpAddress>> addresses;
    TimePoint expiry;
  };

  Task<std::vector<IpAddress>> find_addresses(std::string host, std::stop_token stop);

  EventLoop& loop_;
  const AddressFilter& filter_;
  SocketBinding binding_;
  std::vector<std::string> dns_servers_;
  /// The running and the successful lookups.
  LruCache<std::string, CacheEntry> cache_;
};

/// Throws ErrorCode::bad_request unless `server` is valid for `swarm.dns_servers`.
void check_dns_server(const std::string& server);

/// Returns the elements of `endpoints` that have `version`.
std::vector<Endpoint> select_endpoints(std::vector<Endpoint> endpoints, IpVersion version);

}  // namespace playhead
