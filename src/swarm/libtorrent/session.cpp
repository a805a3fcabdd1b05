#include "swarm/libtorrent/session.hpp"

#include <libtorrent/ip_filter.hpp>
#include <libtorrent/session_params.hpp>
#include <libtorrent/version.hpp>

#include "core/error.hpp"
#include "core/hash.hpp"
#include "swarm/libtorrent/metainfo.hpp"

namespace playhead {
namespace {

using Pack = lt::settings_pack;

constexpr std::size_t remembered_peer_count = 20'000;

/// Connects to a whole swarm at once, and follows its churn.
void configure_connections(Pack& pack) {
  pack.set_int(Pack::connections_limit, 4000);
  pack.set_int(Pack::num_want, 500);
  pack.set_int(Pack::torrent_connect_boost, 255);  // libtorrent stores it in 8 bits.
  pack.set_int(Pack::connection_speed, 2000);
  pack.set_bool(Pack::smooth_connects, false);
  pack.set_int(Pack::min_reconnect_time, 2);
  pack.set_int(Pack::min_announce_interval, 5);
  pack.set_bool(Pack::announce_to_all_tiers, true);
  pack.set_bool(Pack::announce_to_all_trackers, true);
  pack.set_bool(Pack::close_redundant_connections, false);
  pack.set_bool(Pack::allow_multiple_connections_per_ip, true);
  pack.set_int(Pack::max_failcount, 20);
  pack.set_int(Pack::stop_tracker_timeout, 1);
}

void configure_addresses(Pack& pack, const SwarmOptions& options) {
  if (!options.loopback_only) {
    pack.set_str(Pack::listen_interfaces, fmt::format("0.0.0.0:{0},[::]:{0}", options.listen_port));
  } else if (options.listen_port != 0) {
    pack.set_str(Pack::listen_interfaces, fmt::format("127.0.0.1:{}", options.listen_port));
  } else {
    // libtorrent binds each connection to a port of its own, so hosts that shared an address would run out of ports.
    const std::string bytes = generate_random_bytes(2);
    const std::string address = fmt::format("127.254.{}.{}", bytes[0] & 0xff, bytes[1] & 0xff);
    pack.set_str(Pack::listen_interfaces, address + ":0");
    pack.set_str(Pack::outgoing_interfaces, address);
  }
}

void apply_options(Pack& pack, const SwarmOptions& options) {
  configure_addresses(pack, options);
  std::vector<std::string> nodes = options.dht_bootstrap_nodes;
  std::erase_if(nodes, [&](const std::string& node) { return options.loopback_only && !is_loopback_address(node); });
  pack.set_str(Pack::dht_bootstrap_nodes, fmt::to_string(fmt::join(nodes, ",")));
  pack.set_bool(Pack::enable_dht, !nodes.empty());
  pack.set_bool(Pack::enable_lsd, options.local_discovery && !options.loopback_only);
  pack.set_bool(Pack::enable_upnp, options.port_mapping && !options.loopback_only);
  pack.set_bool(Pack::enable_natpmp, options.port_mapping && !options.loopback_only);
  if (options.require_encryption) {
    pack.set_int(Pack::in_enc_policy, Pack::pe_forced);
    pack.set_int(Pack::out_enc_policy, Pack::pe_forced);
    pack.set_int(Pack::allowed_enc_level, Pack::pe_rc4);
  }
}

void confine_to_loopback(lt::session_params& params) {
  for (const int key : {Pack::dht_restrict_routing_ips, Pack::dht_restrict_search_ips}) {
    params.settings.set_bool(key, false);
  }
  const auto add_rule = [&params](const char* first, const char* last, std::uint32_t flags) {
    params.ip_filter.add_rule(lt::make_address(first), lt::make_address(last), flags);
  };
  add_rule("::", "ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff", lt::ip_filter::blocked);
  add_rule("0.0.0.0", "255.255.255.255", lt::ip_filter::blocked);
  add_rule("127.0.0.0", "127.255.255.255", 0);
}

lt::session_params make_session_params(const SwarmOptions& options, PieceBuffers& buffers) {
  if (lt::version() != std::string_view(LIBTORRENT_VERSION)) {
    throw Error(ErrorCode::internal, fmt::format("playhead was built for libtorrent {} and cannot run with {}",
                                                 LIBTORRENT_VERSION, lt::version()));
  }
  lt::session_params params;
  params.settings.set_int(Pack::alert_mask, 0);
  configure_connections(params.settings);
  apply_options(params.settings, options);
  // Uploader decides whom to serve.
  params.settings.set_int(Pack::unchoke_slots_limit, 0);
  params.settings.set_int(Pack::allowed_fast_set_size, 0);
  if (options.loopback_only) {
    confine_to_loopback(params);
  }
  params.disk_io_constructor = [&buffers](lt::io_context& context, const lt::settings_interface&, lt::counters&) {
    return make_memory_disk(context, buffers);
  };
  return params;
}

}  // namespace

Session::Session(const SwarmOptions& options)
    : upload_limit_(static_cast<double>(options.upload_limit_bytes_per_s)),
      remembered_peers_(remembered_peer_count),
      session_(make_session_params(options, buffers_)) {
  // The default classes let peers on local networks ignore unchoke_slots_limit.
  session_.set_peer_class_filter({});
  lt::post(get_context(), [] { ::pthread_setname_np(::pthread_self(), "swarm"); });
}

TimePoint Session::charge_upload(std::int64_t size, TimePoint now) {
  upload_end_ = std::max(upload_end_, now) + from_seconds(static_cast<double>(size) / upload_limit_);
  return upload_end_;
}

}  // namespace playhead
