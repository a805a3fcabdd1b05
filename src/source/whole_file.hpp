#pragma once

#include "swarm/swarm.hpp"

namespace playhead {

/// Returns the verified content of a file beside a film. The range of `read_priority` is ignored. Throws
/// ErrorCode::source_damaged if the file is larger than `maximum_sidecar_size`.
Task<Bytes> read_whole_file(std::shared_ptr<FilmSource> file, ByteDemand read_priority, std::stop_token stop);

}  // namespace playhead
