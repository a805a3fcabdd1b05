#pragma once

#include "swarm/swarm.hpp"

namespace playhead {

/// Returns the source that consists of `parts`, in order. They are files of one torrent.
std::shared_ptr<FilmSource> concatenate_sources(EventLoop& loop, std::vector<std::shared_ptr<FilmSource>> parts);

}  // namespace playhead
