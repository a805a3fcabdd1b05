#include "edge/admin/status_api.hpp"

#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/trim.hpp>

#include "core/failure_policy.hpp"
#include "core/hash.hpp"
#include "core/info_hash.hpp"
#include "core/metrics.hpp"
#include "edge/local_host.hpp"

namespace playhead {
namespace {

/// The reply is the host's entry in /v1/hosts.
constexpr RpcMethod<NoMessage, Json> describe_host_method{"edge.describe_host"};
/// Enough that one of them outlives a failure which the fleet survives.
constexpr std::size_t listed_server_count = 6;
constexpr std::int64_t default_status_page_size = 50;
constexpr std::int64_t max_status_page_size = 200;

}  // namespace

StatusApi::StatusApi(Rpc& rpc, Membership& membership, Catalogue& catalogue, Library& library, ViewingTable& viewings,
                     AccessControl& access, std::function<Json()> describe_placement,
                     std::function<Json()> describe_roles)
    : rpc_(rpc),
      membership_(membership),
      catalogue_(catalogue),
      library_(library),
      viewings_(viewings),
      access_(access),
      describe_placement_(std::move(describe_placement)),
      describe_roles_(std::move(describe_roles)) {
  rpc.register_method(describe_host_method,
                      [this](NoMessage /*request*/, const RpcContext& /*call*/) { return describe_host(); });
}

Task<HttpResponse> StatusApi::get_health(const ApiRequest& /*request*/) {
  if (get_local_host_info(membership_, rpc_).is_draining) {
    throw Error(ErrorCode::draining, "this host is stopping");
  }
  co_await access_.wait_until_ready();
  co_return make_json_response({{"status", "ready"}});
}

Task<HttpResponse> StatusApi::get_metrics(const ApiRequest& /*request*/) {
  get_gauge("playhead_viewings", "Viewings whose statements arrive at this host.")
      .Set(static_cast<double>(viewings_.count_attached()));
  get_gauge("playhead_held_requests", "Requests that wait for a segment or a statement.")
      .Set(static_cast<double>(count_held_requests()));
  const auto is_shared = [](const ActiveViewing& viewing) {
    return viewing.address_count >= shared_link_address_count;
  };
  get_gauge("playhead_shared_links", "Viewings and links that many client addresses use on this host.")
      .Set(static_cast<double>(std::ranges::count_if(list_active_viewings(), is_shared)));
  co_return HttpResponse{
      200, {{"Content-Type", "text/plain; version=0.0.4; charset=utf-8"}}, Bytes(serialize_metrics())};
}

Task<HttpResponse> StatusApi::get_placement(const ApiRequest& /*request*/) const {
  co_return make_json_response(describe_placement_());
}

Task<HttpResponse> StatusApi::list_servers(const ApiRequest& request) const {
  Json urls = Json::array();
  // The key spreads the pages of a failed host over the fleet.
  for (const HostId& host : membership_.rank_hosts(generate_random_bytes(8), listed_server_count)) {
    urls.push_back(membership_.get_hosts().at(host).public_url);
  }
  co_return make_json_response(
      {{"role", request.claims.role == Role::admin ? "admin" : "viewer"}, {"server_urls", std::move(urls)}});
}

Task<HttpResponse> StatusApi::list_hosts(const ApiRequest& request) {
  PageSelector page(request, default_status_page_size, max_status_page_size);
  // An address is no list of words: 127.0.0.2 must not match 127.0.0.1:8082.
  const std::string query = boost::trim_copy(request.get_query("query"));
  std::vector<HostId> hosts;
  for (const auto& [host, info] : membership_.get_hosts()) {
    if (boost::icontains(host.value, query) && page.select_match()) {
      hosts.push_back(host);
    }
  }
  const ParallelCalls<Json> calls(rpc_, membership_);
  calls.start_calls(hosts, describe_host_method, {});
  co_await calls.wait_for_hosts(hosts);
  Json descriptions = Json::array();
  for (const HostId& host : hosts) {
    descriptions.push_back(calls.get_replies().contains(host)
                               ? calls.get_replies().at(host)
                               : Json{{"host", host}, {"error", calls.get_failure(host).to_json()}});
  }
  co_return make_json_response({{"hosts", std::move(descriptions)}, {"total_count", page.get_match_count()}});
}

HealthReport StatusApi::report_health(const std::optional<std::string>& viewing_query) const {
  HealthReport report = HealthReport::from_host(describe_host());
  const SearchQuery query(viewing_query.value_or(""));
  for (const ActiveViewing& viewing : list_active_viewings()) {
    if (viewing.address_count >= shared_link_address_count) {
      report.add_problem({ProblemKind::link_shared, viewing.host, viewing.film,
                          fmt::format("{} addresses use a link of {}", viewing.address_count,
                                      viewing.member.empty() ? "a token without a member name" : viewing.member)});
    }
    const auto film = catalogue_.find_film(viewing.film);
    const bool is_named = viewing_query == viewing.film.value || viewing_query == get_info_hash(viewing.film);
    if (viewing_query && film && (is_named || query.matches(fold_searched_text(viewing.member + " " + film->title)))) {
      ++report.counts["viewings"];
      report.viewings.push_back(viewing);
    }
  }
  return report;
}

std::vector<ActiveViewing> StatusApi::list_active_viewings() const {
  std::vector<ActiveViewing> viewings;
  for (const auto& [key, viewing] : viewings_.get_viewings()) {
    const ViewingClaims& claims = viewing->id.claims;
    if (viewing->is_attached) {
      viewings.push_back({.member = claims.member_name,
                          .member_key = Revocation::make_member_key(claims.member.value),
                          .viewing_key = make_revocation_key(claims),
                          .film = claims.film,
                          .host = rpc_.get_local_host(),
                          .is_link = claims.is_link(),
                          .state = viewing->playhead.statement.state,
                          .rendition = viewing->playhead.statement.rendition,
                          .position_s = viewing->playhead.get_position_s(rpc_.get_loop().now()),
                          .address_count = access_.count_addresses(key),
                          .client_address = access_.find_latest_address(key),
                          .expires_at_s = claims.expires_at_s});
    }
  }
  return viewings;
}

std::int64_t StatusApi::count_held_requests() const {
  std::int64_t count = 0;
  for (const auto& [key, viewing] : viewings_.get_viewings()) {
    count += viewing->held_request_count;
  }
  return count;
}

Json StatusApi::describe_host() const {
  const HostInfo& host = get_local_host_info(membership_, rpc_);
  Json description = describe_roles_();
  description.update({{"host", host.id},
                      {"public_url", host.public_url},
                      {"profile", host.profile},
                      {"site", host.site},
                      {"rack", host.rack},
                      {"is_draining", host.is_draining},
                      {"viewing_count", viewings_.count_attached()},
                      {"held_request_count", count_held_requests()},
                      {"library", library_.summarize_owned_films()},
                      {"defect_count", get_defect_count()}});
  return description;
}

}  // namespace playhead
