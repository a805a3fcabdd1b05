#pragma once

#include "film_owner/owner_dependencies.hpp"

namespace playhead {

/// Returns whether a read of a film's own file at an offset gets only the swarm's spare throughput.
using YieldQuery = std::function<bool(const FilmId&, std::int64_t)>;

/// Registers `read_file_method`, with which edges read a film's file, or a file beside it, from the film's swarm.
/// `is_yielding` must outlive the calls.
void register_file_service(Rpc& rpc, Catalogue& catalogue, FilmSourceManager& source_manager,
                           const YieldQuery& is_yielding);

}  // namespace playhead
