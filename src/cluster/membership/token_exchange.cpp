#include "cluster/membership/token_exchange.hpp"

#include <ranges>

#include "cluster/etcd/etcd_gateway.hpp"

namespace playhead {
namespace {

constexpr RpcMethod<Etcd::TokenRequest, std::string> share_token_method{"cluster.share_etcd_token"};
constexpr std::size_t min_issuer_count = 2;
constexpr std::size_t max_attempt_count = 3;
constexpr Duration call_timeout = etcd_request_timeout + 500ms;

}  // namespace

TokenExchange::TokenExchange(Rpc& rpc, HostDirectory& hosts, Etcd& etcd) : hosts_(hosts) {
  rpc.register_method(share_token_method, [&etcd](Etcd::TokenRequest request, const RpcContext&) {
    return etcd.share_token(std::move(request));
  });
  etcd.set_token_fetcher(std::bind_front(&TokenExchange::fetch_token, this));
}

Task<std::string> TokenExchange::fetch_token(Etcd::TokenRequest request) {
  const HostId local_host = hosts_.get_local_host().id;
  const std::vector<HostId> issuers =
      hosts_.rank_eligible_hosts("etcd-token", min_issuer_count + hosts_.get_hosts().size() / hosts_per_issuer,
                                 [](const HostInfo& host) { return host.fleet_version >= current_fleet_version; });
  if (std::ranges::count(issuers, local_host) > 0) {
    co_return "";
  }
  for (const HostId& issuer : RendezvousHash(issuers).rank_hosts(local_host.value, max_attempt_count)) {
    const auto token = co_await hosts_.try_call(issuer, share_token_method, request, {call_timeout});
    if (token && !token->empty()) {
      co_return *token;
    }
  }
  co_return "";
}

}  // namespace playhead
