#include "library/chunk_tree.hpp"

#include "cluster/relay_selection.hpp"
#include "library/library_protocol.hpp"

namespace playhead {
namespace {

constexpr std::size_t max_direct_request_count = 6;
constexpr Duration demand_window = 60s;
constexpr std::size_t tracked_chunk_count = 1024;
constexpr Duration popular_film_lifetime = 20s;
constexpr std::size_t hosts_per_group = 32;
constexpr std::size_t relayed_chunk_count = 16;
constexpr Duration call_timeout = 10s;
constexpr Duration chunk_transfer_timeout = 30s;
constexpr Duration holder_hedge_delay = 300ms;
/// A relay may be sending the chunk to its whole group.
constexpr Duration relay_hedge_delay = 1s;

RpcCallOptions make_chunk_call_options(TrafficClass traffic, std::stop_token stop) {
  return {
      .timeout = call_timeout, .stop = std::move(stop), .traffic = traffic, .transfer_timeout = chunk_transfer_timeout};
}

}  // namespace

ChunkTree::ChunkTree(const LibraryContext& context, SourceStore& store)
    : context_(context),
      store_(store),
      holder_hedging_(context.rpc),
      relay_hedging_(context.rpc),
      popular_films_(context.loop, popular_film_lifetime),
      demands_(tracked_chunk_count),
      relayed_chunks_(context.loop, relayed_chunk_count, demand_window) {
  context.rpc.register_method(share_method,
                              [this](Request request, const RpcContext&) { return serve_request(std::move(request)); });
}

Task<OptionalSegment> ChunkTree::read_chunk(SegmentKey key, std::vector<Holder> holders) {
  const auto is_remote_copy = [&](const Holder& holder) {
    return holder.source && holder.source == holders.front().source && !context_.hosts.is_local(holder.host);
  };
  if (holders.empty() || !std::ranges::all_of(holders, is_remote_copy)) {
    co_return co_await read_from_holders(key, holders);
  }
  key.track.profile = CopyKey{key.track.film, *holders.front().source}.get_profile();
  Request request{std::move(key)};
  std::ranges::transform(holders, std::back_inserter(request.holders), &Holder::host);
  const FilmId& film = request.key.track.film;
  if (!popular_films_.contains(film)) {
    std::vector<HostAttempt<ChecksummedBytes>> attempts;
    attempts.reserve(request.holders.size());
    for (const HostId& holder : request.holders) {
      attempts.emplace_back(holder, std::bind_front(&ChunkTree::ask_host, this, holder, Request{request.key}));
    }
    OptionalSegment chunk = co_await holder_hedging_.search_hosts(std::move(attempts), {holder_hedge_delay});
    if (chunk || !popular_films_.contains(film)) {
      co_return chunk;
    }
  }
  request.level = Level::group;
  co_return co_await read_through_relay(request);
}

Task<SegmentReply> ChunkTree::serve_request(Request request) {
  const HostId& local_host = context_.rpc.get_local_host();
  if (request.level == Level::holder) {
    co_return admit_request(request.key)
        ? co_await context_.rpc.call(local_host, read_chunk_method, request.key, {call_timeout})
        : SegmentReply{{.redirect = local_host}};
  }
  const std::pair entry(request.key, request.level);
  std::optional<Future<OptionalSegment>> read = relayed_chunks_.find(entry);
  if (!read) {
    const Level next_level = request.level == Level::group ? Level::site : Level::holder;
    read = start_task(context_.loop, read_through_relay({request.key, request.holders, next_level}));
    relayed_chunks_.insert(entry, *read, 1);
  }
  const OptionalSegment chunk = co_await read->get();
  if (!chunk) {
    relayed_chunks_.erase(entry);
  }
  co_return chunk ? send_segment(request.key, *chunk) : SegmentReply();
}

bool ChunkTree::admit_request(const SegmentKey& key) {
  const TimePoint now = context_.loop.now();
  const std::optional<Demand> earlier = demands_.find(key);
  Demand demand = earlier && now < earlier->since + demand_window ? *earlier : Demand{now};
  ++demand.request_count;
  demands_.insert(key, demand, 1);
  return demand.request_count <= max_direct_request_count;
}

std::optional<HostId> ChunkTree::find_relay(const SegmentKey& key, Level level) const {
  const std::string name = fmt::format("{}/chunk/{}", key.track.film, key.index);
  return level == Level::group ? select_site_relay(context_.hosts, name, hosts_per_group)
                               : select_site_host(context_.hosts, name);
}

Task<OptionalSegment> ChunkTree::read_through_relay(const Request& request) {
  std::vector<HostAttempt<ChecksummedBytes>> attempts;
  for (const Level level : {Level::group, Level::site}) {
    if (const auto relay = level >= request.level && attempts.empty() ? find_relay(request.key, level) : std::nullopt) {
      attempts.emplace_back(
          *relay, std::bind_front(&ChunkTree::ask_host, this, *relay, Request{request.key, request.holders, level}));
    }
  }
  std::vector<Holder> holders;
  for (const HostId& host : context_.hosts.sort_by_proximity(request.holders)) {
    holders.push_back({host, get_copy_key(request.key.track).source});
  }
  attempts.emplace_back(
      HostId(), [this, key = request.key, holders](const std::stop_token&) { return read_from_holders(key, holders); });
  return relay_hedging_.search_hosts(std::move(attempts), {relay_hedge_delay});
}

Task<OptionalSegment> ChunkTree::read_from_holders(const SegmentKey& key, const std::vector<Holder>& holders) {
  std::vector<HostAttempt<ChecksummedBytes>> attempts;
  attempts.reserve(holders.size());
  for (const Holder& holder : holders) {
    attempts.emplace_back(holder.host,
                          std::bind_front(&ChunkTree::read_from_holder, this, key, holder, TrafficClass::bulk));
  }
  return holder_hedging_.search_hosts(std::move(attempts), {holder_hedge_delay});
}

Task<OptionalSegment> ChunkTree::read_from_holder(SegmentKey key, Holder holder, TrafficClass traffic,
                                                  std::stop_token stop) {
  key.track.profile = CopyKey{key.track.film, holder.source.value_or(SourceId())}.get_profile();
  // CopyHolder finds the copy that a key without a source means.
  if (context_.hosts.is_local(holder.host) && key.track.profile != source_chunk_profile) {
    try {
      co_return co_await store_.read_chunk(key);
    } catch (const std::system_error&) {
      // The store has logged it.
      co_return std::nullopt;
    }
  }
  const RpcCallOptions options = make_chunk_call_options(traffic, std::move(stop));
  const auto reply = co_await (holder.source ? context_.hosts.try_call(holder.host, read_chunk_method, key, options)
                                             : context_.hosts.try_call(holder.host, copy_method, {key, true}, options));
  co_return reply ? co_await receive_segment(context_.loop, key, *reply) : std::nullopt;
}

Task<OptionalSegment> ChunkTree::ask_host(HostId host, Request request, std::stop_token stop) {
  if (request.level == Level::holder && popular_films_.contains(request.key.track.film)) {
    // Another holder has refused.
    co_return std::nullopt;
  }
  const RpcCallOptions options = make_chunk_call_options(TrafficClass::bulk, std::move(stop));
  const auto reply = co_await context_.hosts.try_call(host, share_method, request, options);
  if (reply && reply->body.redirect) {
    popular_films_.insert(request.key.track.film);
    co_return std::nullopt;
  }
  co_return reply ? co_await receive_segment(context_.loop, request.key, *reply) : std::nullopt;
}

}  // namespace playhead
