#pragma once

#include "core/future.hpp"
#include "net/rpc/rpc_dispatcher.hpp"

namespace playhead {

/// Hides the handshake of a connection to another site, which takes three round trips. Meanwhile a call also goes
/// through the host of that site that was connected last, whose own handshake stays within the site. Only a reply
/// counts: every failure of a call is that of its direct connection. See journal/first-calls.md.
class CallForwarder {
 public:
  /// Returns the site of a host that is not in the local host's site, and otherwise an empty string.
  using RemoteSiteFinder = std::function<std::string(const HostId&)>;

  /// If `find_remote_site` is empty, this host forwards only the calls of others.
  CallForwarder(RpcDispatcher& rpc, RemoteSiteFinder find_remote_site);

  void on_connected(const HostId& host, TrafficClass traffic);
  /// Returns the host that can forward a call to `host`. Its connection may have closed.
  std::optional<HostId> find_forwarding_host(const HostId& host, const RpcCallOptions& options) const;
  /// Sets `reply` if the call to `host` through `forwarding_host` succeeds.
  Task<> forward_call(HostId forwarding_host, HostId host, std::string method, RpcMessage request,
                      RpcCallOptions options, Future<RpcMessage> reply);

 private:
  Task<RpcMessage> serve_call(RpcMessage message, RpcContext context);

  RpcDispatcher& rpc_;
  RemoteSiteFinder find_remote_site_;
  /// By site and traffic class.
  std::map<std::pair<std::string, TrafficClass>, HostId> forwarding_hosts_;
};

}  // namespace playhead
