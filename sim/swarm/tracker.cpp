#include "sim/swarm/tracker.hpp"

#include <charconv>

#include "core/hash.hpp"
#include "sim/swarm/listen_port.hpp"
#include "sim/swarm/wire.hpp"

namespace playhead::sim {
namespace {

constexpr Duration response_latency = 100ms;
constexpr int announce_interval_s = 1800;

template <typename Number>
Number parse_number(std::string_view text, Number default_value) {
  std::from_chars(text.begin(), text.end(), default_value);
  return default_value;
}

}  // namespace

Tracker::Tracker(EventLoop& loop, const SwarmNetworkOptions& options, std::size_t max_listener_count)
    : loop_(loop),
      max_listener_count_(max_listener_count),
      server_(loop, {options.bind_address, find_listen_port(options)}, {.thread_count = 1}),
      url_(fmt::format("http://{}:{}/announce",
                       options.advertise_address.empty() ? options.bind_address : options.advertise_address,
                       server_.get_address().port)) {
  server_.start({
      .handle_request = [this](HttpRequest request,
                               const std::stop_token&) { return handle_request(std::move(request)); },
      .allows_upload = [](const HttpRequest&) { return false; },
      .accept_upgrade = [](const HttpRequest&,
                           FileDescriptor) { throw Error(ErrorCode::bad_request, "the tracker accepts no upgrade"); },
  });
}

void Tracker::add_swarm(SimulatedSwarm& swarm) {
  for (const std::string& info_hash : swarm.get_state().torrent->get_info_hashes()) {
    if (!swarms_by_info_hash_.emplace(info_hash, &swarm).second) {
      throw Error(ErrorCode::conflict, fmt::format("torrent {} already has a swarm", encode_hex(info_hash)));
    }
  }
}

Task<HttpResponse> Tracker::handle_request(HttpRequest request) {
  co_await loop_.sleep_for(response_latency);
  co_return HttpResponse{.body = Bytes(answer_announce(parse_target(request.target), request.remote_address))};
}

std::string Tracker::answer_announce(ParsedTarget target, const std::string& client_address) {
  lt::entry reply;
  const auto found = swarms_by_info_hash_.find(target.query["info_hash"]);
  if (target.path_segments != std::vector<std::string>{"announce"} || found == swarms_by_info_hash_.end()) {
    reply["failure reason"] = "expected /announce with a known info_hash";
    return encode_entry(reply);
  }
  reply["interval"] = announce_interval_s;
  reply["min interval"] = std::llround(found->second->get_spec().tracker_min_interval_s);
  std::string& compact_peers = reply["peers"].string();
  const Announce announce{
      .info_hash = found->first,
      .peer_id = target.query["peer_id"],
      .endpoint = {boost::asio::ip::make_address(client_address), parse_number<std::uint16_t>(target.query["port"], 0)},
      .max_peer_count = parse_number(target.query["numwant"], Announce().max_peer_count),
      .is_stopped = target.query["event"] == "stopped"};
  for (const Tcp::endpoint& peer : found->second->handle_announce(announce)) {
    compact_peers += encode_big_endian<4>(peer.address().to_v4().to_uint()) + encode_big_endian<2>(peer.port());
  }
  listening_swarms_.remove(found->second);
  listening_swarms_.push_back(found->second);
  stop_idle_swarms();
  return encode_entry(reply);
}

void Tracker::stop_idle_swarms() {
  std::size_t listener_count = 0;
  for (const SimulatedSwarm* swarm : listening_swarms_) {
    listener_count += swarm->get_listener_count();
  }
  for (SimulatedSwarm* swarm : listening_swarms_) {
    if (listener_count > max_listener_count_ && swarm->get_state().counters.connection_count == 0 &&
        swarm->get_last_announce_time() + min_listening_time < loop_.now()) {
      listener_count -= swarm->get_listener_count();
      swarm->stop_listening();
    }
  }
  listening_swarms_.remove_if([](const SimulatedSwarm* swarm) { return swarm->get_listener_count() == 0; });
}

}  // namespace playhead::sim
