#include "jobs/remuxing_segments.hpp"

#include "core/hash.hpp"
#include "core/log.hpp"
#include "core/track_profile.hpp"

namespace playhead {
namespace {

constexpr Duration request_timeout = 3s;
constexpr Duration unsaved_transfer_timeout = 10s;
/// A segment takes milliseconds, and a worker that must first open the film about a tenth of a second.
constexpr Duration hedge_delay = 400ms;
/// A hedge of this host's own job opens the film in a second worker, and takes of that holder's link.
constexpr Duration local_hedge_delay = 1s;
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
      hedging_(rpc),
      refused_films_(rpc.get_loop(), refusal_lifetime),
      refused_segments_(rpc.get_loop(), refusal_lifetime),
      failing_films_(rpc.get_loop(), refusal_lifetime),
      demoted_hosts_(rpc.get_loop(), demotion_lifetime),
      received_segments_(rpc.get_loop(), received_segment_bytes, received_segment_lifetime) {}

Task<std::optional<Bytes>> RemuxingSegments::fetch(SegmentKey key, FetchOptions options) {
  if (should_request(key)) {
    if (std::optional<Bytes> segment = received_segments_.find(key)) {
      co_return segment;
    }
    if (std::optional<Bytes> segment = co_await request_from_holders(key, options)) {
      co_return segment;
    }
  }
  co_return co_await saved_.fetch(std::move(key), std::move(options));
}

Task<std::optional<Bytes>> RemuxingSegments::request_from_holders(SegmentKey key, FetchOptions options) {
  const FilmId& film = key.track.film;
  // Concurrent rounds fail from one cause, so they count once.
  const bool follows_failure = failing_films_.contains(film);
  const auto round = std::make_shared<Round>(key, options, list_remux_hosts(key));
  std::vector<HostAttempt<Bytes>> attempts;
  for (const HostId& host : round->hosts) {
    attempts.emplace_back(host, std::bind_front(&RemuxingSegments::request_segment, this, host, round));
  }
  const bool is_local = !round->hosts.empty() && round->hosts.front() == rpc_.get_local_host();
  std::optional<Bytes> segment = co_await hedging_.search_hosts(
      std::move(attempts), {.min_delay = is_local ? local_hedge_delay : hedge_delay, .stop = options.stop});
  if (segment) {
    failing_films_.erase(film);
  } else if (round->is_over_capacity || follows_failure || round->hosts.empty()) {
    refused_films_.insert(film);
  } else {
    failing_films_.insert(film);
    refused_segments_.insert(key);
  }
  co_return segment;
}

Task<> RemuxingSegments::prefetch(SegmentKey key) {
  if (!should_request(key)) {
    co_await saved_.prefetch(std::move(key));
  }
}

bool RemuxingSegments::should_request(const SegmentKey& key) const {
  const auto film = catalogue_.find_film(key.track.film);
  return film && key.index != init_segment_index && film->get_track_profile() == key.track.profile &&
         is_made_on_request(*film, key.track.rendition) && !refused_films_.contains(key.track.film) &&
         !refused_segments_.contains(key);
}

std::vector<HostId> RemuxingSegments::list_remux_hosts(const SegmentKey& key) {
  std::vector<HostId> hosts = sources_.list_holders(key.track.film);
  const ProfileId profile = get_encoder_profile(key.track.profile);
  std::erase_if(hosts, [&](const HostId& host) {
    const auto entry = membership_.get_hosts().find(host);
    return entry == membership_.get_hosts().end() || entry->second.profile != profile;
  });
  // An edge stays with one host, whose workers have the film open. The edges spread a film's viewers over its holders.
  if (!hosts.empty()) {
    const std::size_t first = compute_checksum(key.track.film.value + rpc_.get_local_host().value) % hosts.size();
    std::ranges::rotate(hosts, hosts.begin() + static_cast<std::ptrdiff_t>(first));
  }
  std::multimap<std::pair<bool, bool>, HostId> hosts_by_penalty;
  for (const HostId& host : membership_.sort_by_proximity(hosts)) {
    hosts_by_penalty.emplace(
        std::pair(membership_.get_hosts().at(host).is_impaired(), demoted_hosts_.contains({key.track.film, host})),
        host);
  }
  std::ranges::move(std::views::values(hosts_by_penalty), hosts.begin());
  return hosts;
}

Task<std::optional<Bytes>> RemuxingSegments::request_segment(HostId host, std::shared_ptr<Round> round,
                                                             std::stop_token stop) {
  const SegmentKey& key = round->key;
  const FetchOptions& options = round->options;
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
    round->has_succeeded = true;
    co_return segment;
  } catch (const Error& error) {
    if (options.stop.stop_requested() && !round->has_succeeded) {
      co_return std::nullopt;
    }
    round->is_over_capacity |= error.get_code() == ErrorCode::over_capacity;
    if (host == round->hosts.front()) {
      demoted_hosts_.insert({key.track.film, host});
    }
    // A host that another has overtaken may be lost, and would then delay the first request for each further film.
    if (is_remote && error.get_code() == ErrorCode::cancelled && host == round->hosts.front()) {
      membership_.report_failure(host);
    } else if (is_remote) {
      membership_.report_call_error(host, error);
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
                   {.timeout = request_timeout,
                    .stop = std::move(stop),
                    .traffic = TrafficClass::bulk,
                    .transfer_timeout = unsaved_transfer_timeout});
}

}  // namespace playhead
