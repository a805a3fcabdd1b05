#include "coordination/rpc_owner_client.hpp"

#include "coordination/file_protocol.hpp"
#include "core/log.hpp"

namespace playhead {
namespace {

constexpr Duration seek_point_timeout = 300ms;
constexpr Duration recovery_timeout = 4s;
constexpr Duration file_read_timeout = 4s;
constexpr Duration operator_call_timeout = 5s;

}  // namespace

RpcOwnerClient::RpcOwnerClient(EventLoop& loop, Rpc& rpc, Membership& membership, Catalogue& catalogue,
                               SegmentService& segments, FragmentExchange& fragments)
    : loop_(loop),
      segments_(segments),
      fragments_(fragments),
      router_(rpc, membership, catalogue),
      forwarder_(loop, rpc.get_local_host(), membership, catalogue, router_),
      poller_(loop, rpc, router_, forwarder_),
      relay_(loop, rpc, router_),
      seek_points_(loop, rpc, router_, find_seek_point_method, {"edge.relay_seek_point", Forwarding::allowed},
                   seek_point_timeout),
      wait_reasons_(loop, rpc, router_, explain_wait_method, {"edge.relay_wait_reason"}),
      slow_renditions_(loop, rpc, router_, list_slow_renditions_method, {"edge.relay_slow_renditions"}),
      encoder_hosts_(loop, rpc, router_, find_encoder_method, {"edge.relay_encoder"}, poll_duration + 1s) {}

Task<Bytes> RpcOwnerClient::wait_for_segment(SegmentKey key, TimePoint deadline, std::stop_token stop) {
  for (ExponentialBackoff backoff = make_coordination_backoff();; co_await backoff.wait(loop_, stop)) {
    std::vector<HostId> hosts = co_await poller_.wait_until_saved(key, deadline, stop);
    const auto fetching = start_task(loop_, fetch_or_recover(key, std::move(hosts)));
    if (std::optional<Bytes> bytes = co_await fetching.get(deadline, stop)) {
      co_return *std::move(bytes);
    }
  }
}

std::shared_ptr<const PartialSegment> RpcOwnerClient::follow_encoder(const SegmentKey& key, const RenditionId& video) {
  const SegmentKey video_key{{key.track.film, key.track.profile, video}, key.index};
  return fragments_.follow_segment(
      key, [this, video_key] { return encoder_hosts_.send_query(video_key.track.film, video_key); });
}

Task<Bytes> RpcOwnerClient::read_file(FilmId film, const FileRead& read, TimePoint deadline, std::stop_token stop) {
  const Duration timeout = std::min(deadline - loop_.now(), file_read_timeout);
  return router_.call_owner(std::move(film), read_file_method, read, {timeout, std::move(stop), TrafficClass::bulk});
}

Task<bool> RpcOwnerClient::admit_reader(FilmId film, const FileReader& reader) {
  return router_.call_owner(std::move(film), admit_reader_method, reader);
}

Task<std::optional<SegmentIndex>> RpcOwnerClient::find_seek_point(FilmId film, SeekQuery query) {
  return seek_points_.send_query(film, query);
}

Task<Json> RpcOwnerClient::explain_wait(SegmentKey key) { return wait_reasons_.send_query(key.track.film, key); }

Task<std::vector<RenditionId>> RpcOwnerClient::list_slow_renditions(FilmId film) {
  return slow_renditions_.send_query(film, {});
}

Task<Json> RpcOwnerClient::describe_film(FilmId film) {
  return router_.call_owner(std::move(film), describe_film_method, {}, {operator_call_timeout});
}

Task<Json> RpcOwnerClient::prepare_film(FilmId film, std::vector<RenditionId> renditions) {
  return router_.call_owner(std::move(film), prepare_film_method, std::move(renditions), {operator_call_timeout});
}

Task<std::optional<Bytes>> RpcOwnerClient::fetch_or_recover(SegmentKey key, std::vector<HostId> hosts) {
  if (std::optional<Bytes> bytes = co_await segments_.fetch(key, {std::move(hosts)})) {
    co_return bytes;
  }
  try {
    Bytes recovered = co_await router_.call_owner(key.track.film, recover_segment_method, key,
                                                  {.timeout = recovery_timeout, .traffic = TrafficClass::bulk});
    if (!recovered.empty()) {
      co_return recovered;
    }
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::source_damaged) {
      throw;
    }
    log_debug("segment_recovery_failed", error.to_json());
  }
  co_return std::nullopt;
}

}  // namespace playhead
