#pragma once

#include <libtorrent/add_torrent_params.hpp>
#include <libtorrent/torrent_info.hpp>

#include "swarm/info_hashes.hpp"
#include "swarm/torrent_description.hpp"

// What joining a swarm needs from libtorrent's description of a torrent. Failures are ErrorCode::invalid_torrent.
namespace playhead {

/// Like parse_torrent(), but keeps the peers of the magnet link, for which a .torrent file has no field.
lt::add_torrent_params parse_torrent_with_peers(const TorrentDescription& torrent);

InfoHashes convert_info_hashes(const lt::info_hash_t& hashes);
/// Leaves out other schemes than HTTP, HTTPS and UDP, such as the WebSocket trackers of WebTorrent.
std::vector<std::vector<std::string>> list_tracker_tiers(const lt::add_torrent_params& params);

std::shared_ptr<lt::torrent_info> parse_info_section(std::string_view info_section);
/// Returns the .torrent file of `params`, whose `ti` must be set.
Bytes write_metainfo(const lt::add_torrent_params& params);

}  // namespace playhead
