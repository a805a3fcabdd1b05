#pragma once

#include "cluster/etcd/etcd.hpp"
#include "cluster/membership/host_directory.hpp"

namespace playhead {

/// Lets a few hosts log in to etcd for all others that have the same credentials. A restarted etcd forgets its simple
/// tokens, and a login by each of 3,000 hosts would take it 200 s of CPU time.
class TokenExchange {
 public:
  static constexpr std::size_t hosts_per_issuer = 200;
  /// The issuers are the first hosts in the rendezvous order of this key.
  static constexpr std::string_view issuer_key = "etcd-token";

  TokenExchange(Rpc& rpc, HostDirectory& hosts, Etcd& etcd);

 private:
  /// Returns an empty string if this host should log in itself, and throws if it should try again later.
  Task<std::string> fetch_token(Etcd::TokenRequest request);

  EventLoop& loop_;
  HostDirectory& hosts_;
};

}  // namespace playhead
