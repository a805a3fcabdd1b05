#include "jobs/remuxing_segments.hpp"

#include "cluster/hedged_search.hpp"
#include "cluster/membership/rendezvous.hpp"
#include "core/hash.hpp"
#include "core/log.hpp"
#include "core/track_profile.hpp"

namespace playhead {
namespace {

constexpr Duration request_timeout = 3s;
/// A segment takes milliseconds, and a worker that must first open the film about a tenth of a second.
constexpr Duration hedge_delay = 400ms;
constexpr Duration received_segment_lifetime = 30s;
constexpr Duration refusal_lifetime = 10s;
constexpr Duration demotion_lifetime = 30s;
constexpr std::size_t received_segment_bytes = 24 << 20;

}  // namespace

RemuxingSegments::RemuxingSegments(Rpc& rpc, Membership& membership, Catalogue& catalogue, FilmSourceManager& sources,
                                   SegmentService& saved)
    : rpc_(rpc),
      membership_(membership),
      catalogue_(catalogue),
      sources_(sources),
      saved_(saved),
      refused_films_(rpc.get_loop(), refusal_lifetime),
      demoted_hosts_(rpc.get_loop(), demotion_lifetime),
      received_segments_(rpc.get_loop(), received_segment_bytes, received_segment_lifetime) {}

Task<std::optional<Bytes>> RemuxingSegments::fetch(SegmentKey key, FetchOptions options) {
  if (should_request(key)) {
    if (std::optional<Bytes> segment = received_segments_.find(key)) {
      co_return segment;
    }
    std::vector<SearchAttempt<Bytes>> attempts;
    for (const HostId& host : list_remux_hosts(key)) {
      attempts.emplace_back(std::bind_front(&RemuxingSegments::request_segment, this, host, attempts.empty(),
                                            UnsavedSegmentRequest{key, options.is_viewer_waiting}));
    }
    if (auto segment = co_await search_with_hedging(rpc_.get_loop(), std::move(attempts), hedge_delay)) {
      co_return segment;
    }
    refused_films_.insert(key.track.film);
  }
  co_return co_await saved_.fetch(std::move(key), std::move(options));
}

Task<> RemuxingSegments::prefetch(SegmentKey key) {
  if (!should_request(key)) {
    co_await saved_.prefetch(std::move(key));
  }
}

bool RemuxingSegments::should_request(const SegmentKey& key) const {
  const auto film = catalogue_.find_film(key.track.film);
  return film && key.index != init_segment_index && film->get_track_profile() == key.track.profile &&
         is_made_on_request(*film, key.track.rendition) && !refused_films_.contains(key.track.film);
}

std::vector<HostId> RemuxingSegments::list_remux_hosts(const SegmentKey& key) {
  std::vector<HostId> hosts = sources_.list_holders(key.track.film);
  std::erase_if(hosts, [&](const HostId& host) {
    const auto entry = membership_.get_hosts().find(host);
    return entry == membership_.get_hosts().end() || entry->second.is_impaired() ||
           entry->second.profile != get_encoder_profile(key.track.profile);
  });
  // An edge stays with one host, whose workers have the film open. The edges spread a film's viewers over its holders.
  if (!hosts.empty()) {
    const std::size_t first = compute_checksum(key.track.film.value + rpc_.get_local_host().value) % hosts.size();
    std::ranges::rotate(hosts, hosts.begin() + static_cast<std::ptrdiff_t>(first));
  }
  std::vector<HostId> ranked;
  std::vector<HostId> demoted;
  for (const HostId& host : membership_.sort_by_proximity(std::move(hosts))) {
    (demoted_hosts_.contains({key.track.film, host}) ? demoted : ranked).push_back(host);
  }
  ranked.insert(ranked.end(), demoted.begin(), demoted.end());
  return ranked;
}

Task<std::optional<Bytes>> RemuxingSegments::request_segment(HostId host, bool is_first_host,
                                                             UnsavedSegmentRequest request, std::stop_token stop) {
  const SegmentKey& key = request.key;
  try {
    Bytes segment =
        co_await rpc_.call(host, make_unsaved_segment_method, request, {request_timeout, stop, TrafficClass::bulk});
    if (host != rpc_.get_local_host()) {
      received_segments_.insert(key, segment, segment.size());
    }
    co_return segment;
  } catch (const Error& error) {
    if (is_first_host) {
      demoted_hosts_.insert({key.track.film, host});
    }
    log_debug("unsaved_segment_refused", {{"key", key}, {"host", host}, {"cause", error.to_json()}});
  }
  co_return std::nullopt;
}

}  // namespace playhead
