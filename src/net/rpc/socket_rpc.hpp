#pragma once

#include <list>

#include "core/file.hpp"
#include "core/semaphore.hpp"
#include "net/rpc/call_forwarder.hpp"
#include "net/rpc/rpc_handshake.hpp"

namespace playhead {

/// Carries calls over one connection for each host and traffic class, opened on demand and closed when idle.
class SocketRpc : public RpcDispatcher {
 public:
  SocketRpc(EventLoop& loop, const HostId& local_host, const Secrets& secrets,
            CallForwarder::RemoteSiteFinder find_remote_site = {});
  SocketRpc(const SocketRpc&) = delete;
  SocketRpc& operator=(const SocketRpc&) = delete;
  ~SocketRpc() override;

  TimePoint get_last_receive_time(const HostId& host, TrafficClass traffic) const override;

  /// Answers a request for rpc_path that is no upgrade, with the refusal that carries a challenge.
  HttpResponse refuse_plain_request(const HttpRequest& request) const;
  /// See HttpHandlers::accept_upgrade.
  void accept_upgrade(const HttpRequest& request, FileDescriptor socket);
  /// Authenticates later calls with the current secrets, and disconnects callers whose secret has been removed.
  void on_secrets_changed();

  /// Without this call, every connection needs TLS.
  void allow_plaintext(RpcHandshake::HostFilter lacks_tls) { handshake_.allow_plaintext(std::move(lacks_tls)); }

  /// Returns the bytes per second at which a background payload is sent, or nullopt for no limit.
  using RateLimit = std::function<std::optional<std::int64_t>()>;
  /// Below the link's rate, such a payload builds no queue in front of viewers' packets; see journal/uploads.md.
  void limit_background_rate(RateLimit get_rate) { get_background_rate_ = std::move(get_rate); }

 protected:
  Task<RpcMessage> call_remote(HostId host, std::string method, RpcMessage request, RpcCallOptions options) override;

 private:
  class OutgoingConnection;
  class IncomingConnection;

  bool is_connected(const HostId& host, TrafficClass traffic) const;
  void schedule_sweep();

  RpcHandshake handshake_;
  CallForwarder forwarder_;
  Semaphore background_turns_;
  RateLimit get_background_rate_ = [] { return std::nullopt; };
  /// A connection that has left this map lives until its pending calls have ended.
  std::map<std::pair<HostId, TrafficClass>, std::shared_ptr<OutgoingConnection>> outgoing_;
  std::list<std::shared_ptr<IncomingConnection>> incoming_;
  Subscription sweep_timer_;
};

}  // namespace playhead
