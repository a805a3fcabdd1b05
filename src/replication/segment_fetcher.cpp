#include "replication/segment_fetcher.hpp"

#include "cluster/relay_selection.hpp"
#include "core/scope_exit.hpp"

namespace playhead {
namespace {

/// With the copies for two replicas, this leaves room to replace six failed recipients within 16 copies.
constexpr std::size_t max_recipient_count = 8;
constexpr Duration recipient_lifetime = 10s;
constexpr std::size_t max_call_count = 24;
constexpr Duration call_timeout = 4s;
constexpr Duration segment_transfer_timeout = 12s;
constexpr Duration initial_import_time = 100ms;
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
      site_hedging_(rpc),
      import_hedging_(rpc, initial_import_time),
      gateway_hedging_(rpc),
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
  const std::optional<HostId> gateway = options.is_exhaustive ? std::nullopt : find_gateway(key, options.providers);
  const Transfer& transfer =
      join_transfer({std::move(key), std::move(options.providers), relay, gateway}, options.is_background);
  const Future<OptionalSegment> segment = options.is_exhaustive ? transfer.outcome : transfer.result;
  const std::shared_ptr<const bool> has_failed_source = transfer.has_failed_source;
  OptionalSegment result = co_await segment.get();
  if (!result && options.requires_certain_miss && (may_be_unreadable || *has_failed_source)) {
    throw Error(ErrorCode::host_unreachable, "a host that may have the file has not sent it, or cannot read it");
  }
  co_return result;
}

std::optional<HostId> SegmentFetcher::find_relay(const TrackKey& track) const {
  const std::optional<HostId> relay =
      hot_films_.contains(track.film)
          ? select_site_relay(hosts_, fmt::format("{}/{}", track.film, track.rendition), hosts_per_relay)
          : std::nullopt;
  return relay == hosts_.get_local_host().id ? std::nullopt : relay;
}

std::optional<HostId> SegmentFetcher::find_gateway(const SegmentKey& key, const std::vector<HostId>& providers) const {
  const auto is_near = [this](const HostId& host) {
    return hosts_.is_reachable(host) && !hosts_.is_in_other_site(host);
  };
  const std::optional<HostId> gateway =
      std::ranges::any_of(providers, is_near) ? std::nullopt : hosts_.find_site_gateway(SegmentShard(key));
  return gateway == hosts_.get_local_host().id ? std::nullopt : gateway;
}

const SegmentFetcher::Transfer& SegmentFetcher::join_transfer(TransferKey transfer_key, bool is_background) {
  if (is_background && !transfers_.contains(transfer_key)) {
    transfer_key.traffic = TrafficClass::background;
  }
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
  if (!segment && transfer_key.gateway && !transfers_.at(transfer_key).miss_timer) {
    const HostId& gateway = *transfer_key.gateway;
    std::vector<HostAttempt<ChecksummedBytes>> attempts{
        {gateway, std::bind_front(&SegmentFetcher::fetch_through, this, gateway, transfer_key)},
        {{}, [this, transfer_key](const std::stop_token&) { return search_sources(transfer_key); }}};
    segment = co_await gateway_hedging_.search_hosts(std::move(attempts),
                                                     {.min_delay = max_hedge_delay, .traffic = transfer_key.traffic});
  } else if (!segment) {
    segment = co_await search_sources(transfer_key);
  }
  if (segment) {
    local_.cache_segment(transfer_key.key, *segment);
  }
}

Task<OptionalSegment> SegmentFetcher::search_sources(TransferKey transfer_key) {
  if (const auto transfer = transfers_.find(transfer_key);
      transfer == transfers_.end() || transfer->second.miss_timer) {
    co_return std::nullopt;
  }
  const SegmentKey& key = transfer_key.key;
  std::vector<HostId> sources = transfer_key.providers;
  std::ranges::copy(hosts_.find_replica_hosts(SegmentShard(key)), std::back_inserter(sources));
  std::ranges::copy(replica_.find_providers(key), std::back_inserter(sources));
  std::erase(sources, hosts_.get_local_host().id);
  // A replica host may not have a new segment yet, so the providers stay first.
  const auto first_replica =
      sources.begin() +
      std::ranges::count_if(transfer_key.providers, [this](const HostId& host) { return !hosts_.is_local(host); });
  std::ranges::move(hosts_.sort_by_proximity({first_replica, sources.end()}), first_replica);
  if (const auto substitute = hosts_.find_substitute_replica(SegmentShard(key));
      substitute && !hosts_.is_local(*substitute)) {
    sources.push_back(*substitute);
  }
  std::vector<HostAttempt<ChecksummedBytes>> attempts;
  for (std::set<HostId> seen_hosts; const HostId& source : sources) {
    if (seen_hosts.insert(source).second) {
      attempts.emplace_back(source, std::bind_front(&SegmentFetcher::fetch_from_source, this, source, transfer_key));
    }
  }
  const bool is_import = !sources.empty() && hosts_.is_in_other_site(sources.front());
  if (OptionalSegment segment = is_import ? co_await replica_.get_imports().join_import(key) : std::nullopt) {
    co_return segment;
  }
  const std::optional<SiteImports::Import> import =
      is_import ? std::optional(replica_.get_imports().begin_import(key)) : std::nullopt;
  // A named provider has just shown that it is alive.
  const HedgingOptions options{transfer_key.providers.empty() ? min_hedge_delay : max_hedge_delay, max_hedge_delay,
                               transfer_key.traffic};
  const OptionalSegment segment =
      co_await (is_import ? import_hedging_ : site_hedging_).search_hosts(std::move(attempts), options);
  if (import) {
    import->segment.set_value(segment);
  }
  co_return segment;
}

Task<OptionalSegment> SegmentFetcher::fetch_from_source(HostId source, TransferKey transfer_key, std::stop_token stop) {
  const SegmentKey key = transfer_key.key;
  const bool is_import = hosts_.is_in_other_site(source);
  OptionalSegment segment = co_await fetch_through(std::move(source), std::move(transfer_key), std::move(stop));
  // A replica host saves its copy when it is offered the segment.
  if (segment && is_import && hosts_.find_site_gateway(SegmentShard(key)) == hosts_.get_local_host().id &&
      !hosts_.is_replica_host(SegmentShard(key))) {
    loop_.spawn(keep_import(key, *segment));
  }
  co_return segment;
}

Task<> SegmentFetcher::keep_import(SegmentKey key, ChecksummedBytes segment) {
  try {
    co_await local_.save_segment(key, std::move(segment), SegmentStore::Origin::copy);
  } catch (const std::runtime_error& error) {
    log_debug("segment_copy_failed", describe_segment(key, {{"reason", error.what()}}));
  }
}

Task<OptionalSegment> SegmentFetcher::fetch_through(HostId source, TransferKey transfer_key, std::stop_token stop) {
  const RpcCallOptions options{.timeout = call_timeout,
                               .stop = std::move(stop),
                               .traffic = transfer_key.traffic,
                               .transfer_timeout = segment_transfer_timeout};
  Request request{.key = transfer_key.key, .is_background = transfer_key.traffic == TrafficClass::background};
  std::vector<HostId> path{std::move(source)};
  for (std::size_t call_count = 0; !path.empty() && call_count < max_call_count; ++call_count) {
    request.is_redirected = path.size() > 1;
    request.is_for_gateway = path.back() == transfer_key.gateway;
    request.providers = request.is_for_gateway || path.back() == transfer_key.relay
                            ? std::optional(transfer_key.providers)
                            : std::nullopt;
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
  const OptionalSegment segment =
      co_await (request.providers ? fetch_for_group(request) : find_for_request(request, context.stop));
  if (segment) {
    const auto recipient = assign_recipient(request, context.caller);
    co_return recipient ? SegmentReply{{.redirect = recipient}} : send_segment(request.key, *segment, context.caller);
  }
  for (const HostId& provider : replica_.find_providers(request.key)) {
    if (provider != context.caller && !request.failed_hosts.contains(provider) && !request.is_redirected) {
      co_return SegmentReply{{.redirect = provider}};
    }
  }
  co_return SegmentReply{{.may_be_unreadable = local_.get_store().may_have_segment(request.key)}};
}

Task<OptionalSegment> SegmentFetcher::fetch_for_group(Request request) {
  const SegmentKey& key = request.key;
  const std::vector<HostId>& providers = *request.providers;
  OptionalSegment segment = co_await local_.read_segment(key);
  if (segment || (providers.empty() && recent_misses_.contains(key))) {
    co_return segment;
  }
  const std::optional<HostId> gateway = request.is_for_gateway ? std::nullopt : find_gateway(key, providers);
  segment = co_await join_transfer({key, providers, std::nullopt, gateway}, request.is_background).result.get();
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
  const auto get_site = [&hosts = hosts_.get_hosts()](const HostId& host) {
    return hosts.contains(host) ? std::string_view(hosts.at(host).site) : std::string_view();
  };
  std::vector<HostId> others = recipients;
  std::erase_if(others, [&](const HostId& host) { return host == caller || get_site(host) != get_site(caller); });
  // Another site gets one copy, and spreads it itself.
  if (others.empty() || (recipients.size() < max_recipient_count && !hosts_.is_in_other_site(caller))) {
    recipients.push_back(caller);
    return std::nullopt;
  }
  return others[redirect_count++ % others.size()];
}

}  // namespace playhead
