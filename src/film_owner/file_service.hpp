#pragma once

#include "film_owner/owner_dependencies.hpp"

namespace playhead {

/// Registers `read_file_method`, with which edges read a film's file, or a file beside it, from the film's swarm.
void register_file_service(Rpc& rpc, Catalogue& catalogue, FilmSourceManager& source_manager);

}  // namespace playhead
