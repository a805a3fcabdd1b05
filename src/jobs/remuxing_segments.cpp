#include "jobs/remuxing_segments.hpp"

#include "cluster/hedged_search.hpp"
#include "cluster/membership/rendezvous.hpp"
#include "coordination/ownership.hpp"
#include "core/hash.hpp"
#include "core/log.hpp"
#include "core/track_profile.hpp"

namespace playhead {
namespace {

constexpr Duration request_timeout = 3s;
/// A segment takes milliseconds, and a worker that must first open the film about a tenth of a second.
constexpr Duration hedge_delay = 400ms;
constexpr Duration received_segment_lifetime = 10s;
constexpr Duration refusal_lifetime = 10s;
constexpr Duration demotion_lifetime = 30s;
constexpr std::size_t received_segment_bytes = 24 << 20;
/// A link of 100 Mbit/s takes as long for it as one of 1 Gbit/s takes for the rest of a segment in 2160p.
constexpr std::int64_t head_size = 512 << 10;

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
      attempts.emplace_back(
          std::bind_front(&RemuxingSegments::request_segment, this, host, attempts.empty(), key, options));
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

bool RemuxingSegments::is_owner_impaired(const FilmId& film) const {
  const auto summary = catalogue_.find_summary(film);
  return summary && membership_.get_hosts().at(find_film_owner(membership_, *summary)).is_impaired();
}

std::vector<HostId> RemuxingSegments::list_remux_hosts(const SegmentKey& key) {
  std::vector<HostId> hosts = sources_.list_holders(key.track.film);
  const ProfileId profile = get_encoder_profile(key.track.profile);
  std::erase_if(hosts, [&](const HostId& host) {
    const auto entry = membership_.get_hosts().find(host);
    // Without a healthy host, the owner would be no better, and needs the disk space that a holder does not.
    return entry == membership_.get_hosts().end() || entry->second.profile != profile ||
           (entry->second.is_impaired() && !is_owner_impaired(key.track.film));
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

Task<std::optional<Bytes>> RemuxingSegments::request_segment(HostId host, bool is_first_host, SegmentKey key,
                                                             FetchOptions options, std::stop_token stop) {
  const bool is_remote = host != rpc_.get_local_host();
  const auto film = is_remote && options.on_head ? catalogue_.find_film(key.track.film) : nullptr;
  try {
    Bytes segment;
    if (film && should_request(key) && estimate_segment_size(*film, key.track.rendition) > 2 * head_size) {
      segment = co_await request_in_parts(host, key, options, std::move(stop));
    } else {
      segment = (co_await request_part(host, {key, options.is_viewer_waiting}, std::move(stop))).payload;
    }
    if (is_remote) {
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

Task<Bytes> RemuxingSegments::request_in_parts(HostId host, SegmentKey key, const FetchOptions& options,
                                               std::stop_token stop) {
  const auto start_request = [&](ByteRange range) {
    return start_task(rpc_.get_loop(), request_part(host, {key, options.is_viewer_waiting, range}, stop));
  };
  // The host replies in this order, from one job.
  const auto head_reply = start_request({0, head_size});
  const auto rest_reply = start_request({head_size, UnsavedSegmentRequest::no_end});
  const auto [size, head] = co_await head_reply.get();
  if (!size) {
    co_return head;
  }
  options.on_head(head, *size);
  const Bytes rest = (co_await rest_reply.get()).payload;
  if (std::ssize(head) + std::ssize(rest) != size) {
    throw Error(ErrorCode::malformed_message,
                fmt::format("the parts of a segment of size {} have sizes {} and {}", *size, head.size(), rest.size()));
  }
  std::string segment;
  segment.reserve(*size);
  co_return Bytes(std::move(segment.append(head.view()).append(rest.view())));
}

Task<UnsavedSegmentPart> RemuxingSegments::request_part(HostId host, UnsavedSegmentRequest request,
                                                        std::stop_token stop) {
  return rpc_.call(std::move(host), make_unsaved_segment_method, std::move(request),
                   {request_timeout, std::move(stop), TrafficClass::bulk});
}

}  // namespace playhead
