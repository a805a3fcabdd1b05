#include "cluster/membership/token_exchange.hpp"

#include "cluster/etcd/etcd_gateway.hpp"

namespace playhead {
namespace {

constexpr RpcMethod<Etcd::TokenRequest, std::string> share_token_method{"cluster.share_etcd_token"};
constexpr std::size_t min_issuer_count = 2;
constexpr std::size_t max_attempt_count = 3;
/// If the issuers get no token, about this many hosts of the fleet try to log in themselves.
constexpr double fallback_login_count = 16;
constexpr Duration token_call_timeout = etcd_request_timeout + 500ms;

}  // namespace

TokenExchange::TokenExchange(Rpc& rpc, HostDirectory& hosts, Etcd& etcd) : loop_(rpc.get_loop()), hosts_(hosts) {
  rpc.register_method(share_token_method, [&etcd](Etcd::TokenRequest request, const RpcContext&) {
    return etcd.share_token(std::move(request));
  });
  etcd.set_token_fetcher(std::bind_front(&TokenExchange::fetch_token, this));
}

Task<std::string> TokenExchange::fetch_token(Etcd::TokenRequest request) {
  const HostId local_host = hosts_.get_local_host().id;
  const std::vector<HostId> issuers =
      hosts_.rank_eligible_hosts(issuer_key, min_issuer_count + hosts_.get_hosts().size() / hosts_per_issuer,
                                 [](const HostInfo& host) { return host.fleet_version >= current_fleet_version; });
  if (std::ranges::count(issuers, local_host) > 0) {
    co_return "";
  }
  bool has_failed = false;
  for (const HostId& issuer : RendezvousHash(issuers).rank_hosts(local_host.value, max_attempt_count)) {
    const auto token = co_await hosts_.try_call(issuer, share_token_method, request, {token_call_timeout});
    if (token && !token->empty()) {
      co_return *token;
    }
    has_failed = has_failed || !token;
  }
  // etcd may be overloaded, and the logins of all hosts would keep it so.
  if (has_failed && loop_.draw_uniform() * static_cast<double>(hosts_.get_fleet_size()) > fallback_login_count) {
    throw Error(ErrorCode::catalogue_unavailable, "the hosts that log in for this one have got no token");
  }
  co_return "";
}

}  // namespace playhead
