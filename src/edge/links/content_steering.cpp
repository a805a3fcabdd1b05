#include "edge/links/content_steering.hpp"

#include <numeric>
#include <ranges>

#include <boost/algorithm/string/split.hpp>

#include "edge/links/link_playlists.hpp"
#include "edge/viewing/media_api.hpp"
#include "planner/original_file.hpp"

namespace playhead {
namespace {

constexpr std::size_t max_pathway_count = 3;
/// Enough to find hosts in other sites, and behind other load balancers.
constexpr std::size_t pathway_candidate_count = 16;
/// With the second that detects a failure, this is well within the 10 s after which players repeat a request.
constexpr std::chrono::seconds poll_interval = 4s;
constexpr Duration monitor_lifetime = 3 * poll_interval;

std::vector<HostId> parse_pathway_hosts(const ApiRequest& request) {
  std::vector<std::string> names;
  boost::split(names, request.get_query("hosts"), [](char character) { return character == ','; });
  if (names.size() < 2 || names.size() > max_pathway_count) {
    throw Error(ErrorCode::bad_request, fmt::format("the query parameter hosts must name 2 to {} hosts, not {}",
                                                    max_pathway_count, names.size()));
  }
  return {names.begin(), names.end()};
}

}  // namespace

Pathways ContentSteering::list_pathways(const ViewingId& id) const {
  const HostInfo& local = membership_.get_local_host();
  std::vector<HostId> hosts{local.id};
  std::set<std::string> public_urls{local.public_url};
  const auto has_other_url = [&](const HostInfo& host) {
    return host.public_url != local.public_url && can_serve_viewers(host);
  };
  for (const HostId& host : membership_.rank_eligible_hosts(id.key.value, pathway_candidate_count, has_other_url)) {
    if (public_urls.insert(membership_.get_hosts().at(host).public_url).second) {
      hosts.push_back(host);
    }
  }
  hosts = membership_.spread_hosts(id.key.value, std::move(hosts));
  hosts.resize(std::min(hosts.size(), max_pathway_count));
  Pathways pathways;
  for (const HostId& host : hosts | std::views::drop(1)) {
    pathways.base_urls.push_back(make_base_url(membership_.get_hosts().at(host), id));
  }
  if (hosts.size() > 1) {
    pathways.steering_url = make_steering_url(hosts[1], id, hosts);
  }
  return pathways;
}

Task<HttpResponse> ContentSteering::get_steering_manifest(const ApiRequest& request) {
  const std::vector<HostId> hosts = parse_pathway_hosts(request);
  std::string current = request.get_query("_HLS_pathway");
  std::erase(current, '"');
  const auto is_usable = [&](std::size_t index) { return is_serving_viewers(membership_, hosts[index]); };
  std::vector<std::size_t> order(hosts.size());
  std::iota(order.begin(), order.end(), 0);
  // A player stays where it is while it can, because each move makes it load playlists and init segments again.
  std::ranges::sort(order, {}, [&](std::size_t index) {
    return std::tuple(!membership_.is_reachable(hosts[index]), !is_usable(index), std::to_string(index) != current,
                      index);
  });
  renew_monitor(hosts[order[0]]);
  Json manifest = {{"VERSION", 1}, {"TTL", poll_interval.count()}};
  for (const std::size_t index : order) {
    manifest["PATHWAY-PRIORITY"].push_back(std::to_string(index));
  }
  if (const HostId& server = hosts[order[is_usable(order[1]) ? 1 : 0]]; membership_.is_reachable(server)) {
    manifest["RELOAD-URI"] = make_steering_url(server, request.viewing.value(), hosts);
  }
  co_return make_json_response(manifest);
}

Task<HttpResponse> ContentSteering::redirect_or_handle(AccessControl::Handler handler,
                                                       const ApiRequest& request) const {
  const HostInfo& local = membership_.get_local_host();
  if (const ViewingId& id = request.viewing.value(); local.is_draining && id.claims.is_link()) {
    const HostInfo& home = membership_.get_hosts().at(homes_.find_home(id));
    if (!home.is_draining && home.public_url != local.public_url) {
      const std::string url = home.public_url + request.http.target;
      if (id.claims.plain_rendition != original_rendition) {
        co_return make_temporary_redirect(
            request.get_query("redirected").empty() ? append_query_parameter(url, "redirected", "true") : url);
      }
      const PlayerTraits player = identify_player(request.http);
      const std::string_view range = get_header(request.http.headers, "range");
      if (player.follows_media_redirects &&
          (player.follows_redirect_after_seek || range.empty() || range == "bytes=0-")) {
        // At each seek, libavformat returns to the first URL unless it may cache the redirect.
        co_return HttpResponse{
            307, {{"Location", url}, {"Cache-Control", player.is_libavformat ? "private, max-age=86400" : "no-store"}}};
      }
    }
  }
  co_return co_await handler(request);
}

std::string ContentSteering::make_steering_url(const HostId& server, const ViewingId& id,
                                               const std::vector<HostId>& hosts) const {
  std::string names;
  for (const HostId& host : hosts) {
    names += (names.empty() ? "" : ",") + encode_url_component(host.value);
  }
  return fmt::format("{}/steering.json?hosts={}", make_base_url(membership_.get_hosts().at(server), id), names);
}

void ContentSteering::renew_monitor(const HostId& host) {
  if (!membership_.get_hosts().contains(host) || host == membership_.get_local_host().id) {
    return;
  }
  const auto [entry, is_new] = monitors_.try_emplace(host);
  if (is_new) {
    entry->second.probes = membership_.monitor_host(host);
  }
  entry->second.expiry_timer = loop_.schedule(loop_.now() + monitor_lifetime, [this, host] { monitors_.erase(host); });
}

}  // namespace playhead
