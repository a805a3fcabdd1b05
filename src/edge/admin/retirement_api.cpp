#include "edge/admin/retirement_api.hpp"

#include "library/handover.hpp"

namespace playhead {
namespace {

constexpr RpcMethod<NoMessage, Json> retire_method{"edge.retire_host"};
/// Counting the segments takes a call to each of their replica hosts.
constexpr Duration retire_timeout = 25s;
/// Longer than the interval of a player's heartbeats, and than a keyframe interval.
constexpr Duration viewer_silence_timeout = 15s;
/// By DataKind.
constexpr std::array count_names{"uncopied_film_count",    "uncopied_trash_count",   "uncopied_torrent_count",
                                 "uncopied_poster_count",  "uncopied_segment_count", "uncopied_member_shard_count",
                                 "unpublished_entry_count"};
static_assert(count_names.size() == data_kind_count);

}  // namespace

RetirementApi::RetirementApi(Rpc& rpc, Membership& membership, Handover* handover, std::function<Json()> describe_roles)
    : rpc_(rpc),
      membership_(membership),
      handover_(handover),
      describe_roles_(std::move(describe_roles)),
      recent_viewers_(rpc.get_loop(), viewer_silence_timeout) {
  rpc.register_method(retire_method,
                      [this](NoMessage /*request*/, const RpcContext& /*call*/) { return retire_local_host(); });
}

Task<HttpResponse> RetirementApi::retire_host(const ApiRequest& request) const {
  const HostId host(request.path_parameters.at("host"));
  if (!membership_.get_hosts().contains(host)) {
    throw Error(ErrorCode::not_found, fmt::format("the fleet has no running host '{:.100}'", host));
  }
  co_return make_json_response(co_await rpc_.call(host, retire_method, {}, {retire_timeout}));
}

Task<HttpResponse> RetirementApi::track_and_handle(AccessControl::Handler handler, const ApiRequest& request) {
  const ViewerKey key = request.viewing.value().key;
  recent_viewers_.insert(key);
  HttpResponse response = co_await handler(request);
  if (response.stream) {
    const auto entry = std::make_shared<Subscription>(
        [viewers = streaming_viewers_, position = streaming_viewers_->insert(key)] { viewers->erase(position); });
    response.stream->write_parts = [entry, write_parts = std::move(response.stream->write_parts)](
                                       BodyStream::Writer write) { return write_parts(std::move(write)); };
  }
  co_return response;
}

Task<Json> RetirementApi::retire_local_host() {
  co_await handover_->begin_retirement();
  // The roles come first, because each can still add to this host's stored data.
  const Json roles = describe_roles_();
  Json progress = {{"owned_film_count", roles.at("films").size()}, {"run_count", roles.at("load").at("run_count")}};
  for (const auto& [kind, count] : co_await handover_->count_uncopied_data()) {
    progress[count_names.at(static_cast<std::size_t>(kind))] = count;
  }
  progress["viewer_count"] = count_dependent_viewers();
  progress["is_complete"] = std::ranges::all_of(progress, [](const Json& count) { return count == 0; });
  co_return progress;
}

std::int64_t RetirementApi::count_dependent_viewers() const {
  const HostInfo& local = membership_.get_local_host();
  const auto shares_url = [&](const HostInfo& host) {
    return !host.is_draining && host.public_url == local.public_url;
  };
  if (!membership_.rank_eligible_hosts(local.id.value, 1, shares_url).empty()) {
    // The load balancer sends their next requests to another host.
    return 0;
  }
  const std::set streaming(streaming_viewers_->begin(), streaming_viewers_->end());
  return std::ssize(recent_viewers_) +
         std::ranges::count_if(streaming, [this](const ViewerKey& key) { return !recent_viewers_.contains(key); });
}

}  // namespace playhead
