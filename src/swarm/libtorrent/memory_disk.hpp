#pragma once

#include <map>

#include <libtorrent/disk_interface.hpp>
#include <libtorrent/io_context.hpp>

#include "swarm/torrent_layout.hpp"

namespace playhead {

/// The pieces that libtorrent's own picker is assembling, by the save path of their torrent.
using PieceBuffers = std::map<std::string, std::map<PieceIndex, std::string>>;

/// Returns a disk for libtorrent that writes to `buffers` and opens no file, so names in a torrent never become paths.
std::unique_ptr<lt::disk_interface> make_memory_disk(lt::io_context& context, PieceBuffers& buffers);

}  // namespace playhead
