#include "swarm/session.hpp"

#include <libtorrent/ip_filter.hpp>
#include <libtorrent/session_params.hpp>

namespace playhead {
namespace {

using Pack = lt::settings_pack;

/// Connects to a whole swarm at once, and follows its churn.
void configure_connections(Pack& pack) {
  pack.set_int(Pack::connections_limit, 4000);
  pack.set_int(Pack::num_want, 500);
  pack.set_int(Pack::torrent_connect_boost, 255);  // libtorrent stores it in 8 bits.
  pack.set_int(Pack::connection_speed, 2000);
  pack.set_bool(Pack::smooth_connects, false);
  pack.set_int(Pack::tick_interval, 100);
  pack.set_int(Pack::min_reconnect_time, 2);
  pack.set_int(Pack::min_announce_interval, 5);
  pack.set_bool(Pack::announce_to_all_tiers, true);
  pack.set_bool(Pack::announce_to_all_trackers, true);
  pack.set_bool(Pack::close_redundant_connections, false);
  pack.set_bool(Pack::allow_multiple_connections_per_ip, true);
  pack.set_bool(Pack::enable_outgoing_utp, false);
}

/// Keeps the queues of libtorrent's own picker short, so that it follows a seek.
void configure_picker(Pack& pack) {
  pack.set_bool(Pack::strict_end_game_mode, false);
  pack.set_int(Pack::request_queue_time, 1);
  pack.set_int(Pack::max_out_request_queue, 8);
  pack.set_int(Pack::piece_timeout, 1);
  pack.set_int(Pack::request_timeout, 1);
  pack.set_int(Pack::whole_pieces_threshold, 0);
}

void confine_to_loopback(lt::session_params& params) {
  Pack& pack = params.settings;
  pack.set_str(Pack::listen_interfaces, "127.0.0.1:0");
  pack.set_str(Pack::dht_bootstrap_nodes, "");
  for (const int key : {Pack::enable_dht, Pack::enable_lsd, Pack::enable_upnp, Pack::enable_natpmp}) {
    pack.set_bool(key, false);
  }
  const auto add_rule = [&params](const char* first, const char* last, std::uint32_t flags) {
    params.ip_filter.add_rule(lt::make_address(first), lt::make_address(last), flags);
  };
  add_rule("::", "ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff", lt::ip_filter::blocked);
  add_rule("0.0.0.0", "255.255.255.255", lt::ip_filter::blocked);
  add_rule("127.0.0.0", "127.255.255.255", 0);
}

lt::session_params make_session_params(const SwarmOptions& options, PieceBuffers& buffers) {
  lt::session_params params;
  params.settings.set_int(Pack::alert_mask, 0);
  configure_connections(params.settings);
  configure_picker(params.settings);
  if (options.loopback_only) {
    confine_to_loopback(params);
  }
  params.disk_io_constructor = [&buffers](lt::io_context& context, const lt::settings_interface&, lt::counters&) {
    return make_memory_disk(context, buffers);
  };
  return params;
}

}  // namespace

Session::Session(const SwarmOptions& options) : session_(make_session_params(options, buffers_)) {}

}  // namespace playhead
