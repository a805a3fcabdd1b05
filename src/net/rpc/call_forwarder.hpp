#pragma once

#include <set>

#include "core/future.hpp"
#include "net/rpc/rpc_dispatcher.hpp"

namespace playhead {

/// Hides the handshake of a connection to another site, which takes three round trips. Meanwhile a call also goes
/// through the host of that site that was connected last, whose own handshake stays within the site. Only a reply
/// counts: every failure of a call is that of its direct connection. See journal/first-calls.md.
class CallForwarder {
 public:
  struct Options {
    /// Returns the site of a host that is not in the local host's site, and otherwise an empty string.
    std::function<std::string(const HostId&)> find_remote_site;
    /// Only these methods are forwarded. A slow call runs twice at once, and either reply may be taken.
    std::set<std::string> methods;
  };

  CallForwarder(RpcDispatcher& rpc, Options options);

  void on_connected(const HostId& host, TrafficClass traffic);
  /// Returns the host that can forward a call to `host`. Its connection may have closed.
  std::optional<HostId> find_forwarding_host(const HostId& host, const std::string& method, TrafficClass traffic) const;
  /// Sets `reply` if the call to `host` through `forwarding_host` succeeds.
  Task<> forward_call(HostId forwarding_host, HostId host, std::string method, RpcMessage request,
                      RpcCallOptions options, Future<RpcMessage> reply);

 private:
  Task<RpcMessage> serve_call(RpcMessage message, RpcContext context);

  RpcDispatcher& rpc_;
  Options options_;
  /// By site and traffic class.
  std::map<std::pair<std::string, TrafficClass>, HostId> forwarding_hosts_;
};

}  // namespace playhead
