#pragma once

#include <libtorrent/add_torrent_params.hpp>
#include <libtorrent/torrent_info.hpp>

#include "swarm/torrent_description.hpp"
#include "swarm/torrent_layout.hpp"

namespace playhead {

// Failures are ErrorCode::invalid_torrent.

lt::add_torrent_params parse_torrent(const TorrentDescription& torrent);

/// Returns the file with `file_index`, or else the largest file with a video extension, or else the largest file.
/// Stored torrents without a `file_index` depend on this rule, so it must not change.
lt::file_index_t select_file(const lt::torrent_info& info, std::optional<int> file_index);
TorrentLayout make_layout(const lt::torrent_info& info, lt::file_index_t file);
/// Returns the layout whose `file` spans all files.
TorrentLayout make_torrent_layout(const lt::torrent_info& info);

}  // namespace playhead
