#pragma once

#include <filesystem>

#include "store/disk_quota.hpp"
#include "swarm/swarm.hpp"
#include "swarm/swarm_options.hpp"

namespace playhead {

/// Returns a BitTorrent client that keeps its pieces below `data_directory`/source. It starts no thread and opens no
/// socket until a source is opened. Every FilmSource must be released before the result is destroyed. `failpoint` is
/// that of the swarm's own loop. Throws ErrorCode::bad_request for invalid `options`.
std::unique_ptr<Swarm> make_swarm(EventLoop& loop, DiskQuota& quota, const std::filesystem::path& data_directory,
                                  SwarmOptions options, EventLoop::Failpoint failpoint = {});

}  // namespace playhead
