#include "replication/segment_fetcher.hpp"

#include "cluster/hedged_search.hpp"
#include "cluster/relay_selection.hpp"
#include "core/scope_exit.hpp"

namespace playhead {
namespace {

/// With the copies for two replicas, this leaves room to replace six failed recipients within 16 copies.
constexpr std::size_t max_recipient_count = 8;
constexpr Duration recipient_lifetime = 30s;
constexpr std::size_t max_call_count = 24;
constexpr Duration call_timeout = 4s;
constexpr Duration arrival_timeout = 2s;
constexpr Duration min_hedge_delay = 30ms;
constexpr Duration max_hedge_delay = 400ms;
constexpr Duration silent_replica_timeout = 100ms;
constexpr std::size_t hosts_per_relay = 32;
constexpr Duration hot_film_lifetime = 20s;
constexpr Duration miss_lifetime = 500ms;

}  // namespace

SegmentFetcher::SegmentFetcher(EventLoop& loop, Rpc& rpc, HostDirectory& hosts, LocalSegments& local,
                               SegmentReplica& replica)
    : loop_(loop),
      hosts_(hosts),
      local_(local),
      replica_(replica),
      hot_films_(loop, hot_film_lifetime),
      recent_misses_(loop, miss_lifetime) {
  rpc.register_method(fetch_method, std::bind_front(&SegmentFetcher::serve_request, this));
}

Task<OptionalSegment> SegmentFetcher::fetch_segment(SegmentKey key, FetchOptions options) {
  if (auto segment = co_await local_.read_segment(key)) {
    co_return segment;
  }
  const bool may_be_unreadable = local_.get_store().may_have_segment(key);
  const std::optional<HostId> relay = options.is_exhaustive ? std::nullopt : find_relay(key.track);
  TransferKey transfer_key{std::move(key), std::move(options.providers), relay};
  if (options.is_background && !transfers_.contains(transfer_key)) {
    transfer_key.traffic = TrafficClass::background;
  }
  const Transfer& transfer = join_transfer(std::move(transfer_key));
  const Future<OptionalSegment> segment = options.is_exhaustive ? transfer.outcome : transfer.result;
  const std::shared_ptr<const bool> has_failed_source = transfer.has_failed_source;
  OptionalSegment result = co_await segment.get();
  if (!result && options.requires_certain_miss && (may_be_unreadable || *has_failed_source)) {
    throw Error(ErrorCode::host_unreachable, "a host that may have the file has not sent it, or cannot read it");
  }
  co_return result;
}

std::optional<HostId> SegmentFetcher::find_relay(const TrackKey& track) const {
  const std::size_t relay_count = hosts_.get_hosts().size() / hosts_per_relay;
  if (relay_count < 2 || !hot_films_.contains(track.film)) {
    return std::nullopt;
  }
  const HostId& local_host = hosts_.get_local_host().id;
  const HostId relay = select_relay(hosts_, local_host, fmt::format("{}/{}", track.film, track.rendition), relay_count);
  return relay == local_host ? std::nullopt : std::optional(relay);
}

const SegmentFetcher::Transfer& SegmentFetcher::join_transfer(TransferKey transfer_key) {
  const auto [transfer, is_new] =
      transfers_.try_emplace(std::move(transfer_key), Future<OptionalSegment>(loop_), Future<OptionalSegment>(loop_));
  if (is_new) {
    loop_.spawn(run_transfer(transfer->first));
  }
  return transfer->second;
}

Task<> SegmentFetcher::run_transfer(TransferKey transfer_key) {
  OptionalSegment segment;
  const ScopeExit on_exit([&] {
    const auto transfer = transfers_.extract(transfer_key);
    transfer.mapped().result.set_value(segment);
    transfer.mapped().outcome.set_value(segment);
  });
  if (transfer_key.relay) {
    segment = co_await fetch_through(*transfer_key.relay, transfer_key, {});
  }
  // A relay that reports a miss has asked the replicas.
  if (!segment && !transfers_.at(transfer_key).miss_timer) {
    segment = co_await search_sources(transfer_key);
  }
  if (segment) {
    local_.cache_segment(transfer_key.key, *segment);
  }
}

Task<OptionalSegment> SegmentFetcher::search_sources(TransferKey transfer_key) {
  const SegmentKey& key = transfer_key.key;
  std::vector<HostId> sources = transfer_key.providers;
  std::ranges::copy(hosts_.find_replica_hosts(SegmentShard(key)), std::back_inserter(sources));
  std::ranges::copy(replica_.find_providers(key), std::back_inserter(sources));
  std::vector<SearchAttempt<ChecksummedBytes>> attempts;
  for (std::set seen_hosts{hosts_.get_local_host().id}; const HostId& source : sources) {
    if (seen_hosts.insert(source).second) {
      attempts.emplace_back(std::bind_front(&SegmentFetcher::fetch_through, this, source, transfer_key));
    }
  }
  // Hedging a source that is only busy multiplies its load. A named provider has just shown that it is alive.
  const Duration hedge_delay = transfer_key.providers.empty()
                                   ? std::clamp(4 * mean_transfer_time_, min_hedge_delay, max_hedge_delay)
                                   : max_hedge_delay;
  const TimePoint start_time = loop_.now();
  const OptionalSegment segment = co_await search_with_hedging(loop_, std::move(attempts), hedge_delay);
  if (segment) {
    mean_transfer_time_ += (loop_.now() - start_time - mean_transfer_time_) / 8;
  }
  co_return segment;
}

Task<OptionalSegment> SegmentFetcher::fetch_through(HostId source, TransferKey transfer_key, std::stop_token stop) {
  const RpcCallOptions options{call_timeout, std::move(stop), transfer_key.traffic};
  Request request{transfer_key.key};
  std::vector<HostId> path{std::move(source)};
  for (std::size_t call_count = 0; !path.empty() && call_count < max_call_count; ++call_count) {
    request.is_redirected = path.size() > 1;
    request.providers = path.back() == transfer_key.relay ? std::optional(transfer_key.providers) : std::nullopt;
    const auto reply = co_await hosts_.try_call(path.back(), fetch_method, request, options);
    if (reply && reply->body.redirect) {
      path.push_back(*reply->body.redirect);
      hot_films_.insert(request.key.track.film);
      continue;
    }
    if (auto segment = reply ? co_await receive_segment(loop_, request.key, *reply) : std::nullopt) {
      co_return segment;
    }
    if (const auto transfer = transfers_.find(transfer_key);
        transfer != transfers_.end() && (!reply || reply->body.checksum || reply->body.may_be_unreadable)) {
      *transfer->second.has_failed_source = true;
    }
    request.failed_hosts.insert(path.back());
    path.pop_back();
    if (reply && path.empty()) {
      start_miss_timer(transfer_key);
    }
  }
  co_return std::nullopt;
}

void SegmentFetcher::start_miss_timer(const TransferKey& transfer_key) {
  // A caller that names providers knows that the segment exists, and is better served by waiting.
  if (const auto transfer = transfers_.find(transfer_key);
      transfer != transfers_.end() && transfer_key.providers.empty()) {
    transfer->second.miss_timer = loop_.schedule(loop_.now() + silent_replica_timeout,
                                                 [result = transfer->second.result] { result.set_value(); });
  }
}

Task<SegmentReply> SegmentFetcher::serve_request(Request request, RpcContext context) {
  const OptionalSegment segment = co_await (request.providers ? fetch_for_group(request.key, *request.providers)
                                                              : find_for_request(request, context.stop));
  if (segment) {
    const auto recipient = assign_recipient(request, context.caller);
    co_return recipient ? SegmentReply{{.redirect = recipient}} : send_segment(request.key, *segment);
  }
  for (const HostId& provider : replica_.find_providers(request.key)) {
    if (provider != context.caller && !request.failed_hosts.contains(provider) && !request.is_redirected) {
      co_return SegmentReply{{.redirect = provider}};
    }
  }
  co_return SegmentReply{{.may_be_unreadable = local_.get_store().may_have_segment(request.key)}};
}

Task<OptionalSegment> SegmentFetcher::fetch_for_group(SegmentKey key, std::vector<HostId> providers) {
  OptionalSegment segment = co_await local_.read_segment(key);
  if (segment || (providers.empty() && recent_misses_.contains(key))) {
    co_return segment;
  }
  segment = co_await join_transfer({key, std::move(providers)}).result.get();
  if (!segment) {
    recent_misses_.insert(key);
  }
  co_return segment;
}

Task<OptionalSegment> SegmentFetcher::find_for_request(Request request, std::stop_token stop) {
  std::vector<Future<OptionalSegment>> arrivals;
  for (auto transfer = transfers_.lower_bound({request.key, {}});
       request.is_redirected && transfer != transfers_.end() && transfer->first.key == request.key; ++transfer) {
    arrivals.push_back(transfer->second.outcome);
  }
  const TimePoint deadline = loop_.now() + arrival_timeout;
  OptionalSegment segment = co_await local_.read_segment(request.key);
  for (; !segment && !arrivals.empty(); arrivals.pop_back()) {
    segment = co_await arrivals.back().get(deadline, stop);
  }
  co_return segment;
}

std::optional<HostId> SegmentFetcher::assign_recipient(const Request& request, const HostId& caller) {
  auto& [recipients, redirect_count, expiry_timer] = recipients_[request.key];
  expiry_timer =
      loop_.schedule(loop_.now() + recipient_lifetime, [this, key = request.key] { recipients_.erase(key); });
  std::erase_if(recipients, [&](const HostId& host) { return request.failed_hosts.contains(host); });
  std::vector<HostId> others = recipients;
  std::erase(others, caller);
  if (recipients.size() < max_recipient_count || others.empty()) {
    recipients.push_back(caller);
    return std::nullopt;
  }
  return others[redirect_count++ % others.size()];
}

}  // namespace playhead
