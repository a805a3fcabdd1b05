#pragma once

#include "swarm/swarm.hpp"

namespace playhead {

/// Returns the verified content of a file beside a film. The range of `precedence` is ignored. Throws
/// ErrorCode::source_damaged if the file is larger than `maximum_sidecar_size`.
Task<Bytes> read_whole_file(std::shared_ptr<FilmSource> file, ByteDemand precedence, std::stop_token stop);

}  // namespace playhead
