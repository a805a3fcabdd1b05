#pragma once

#include "core/bytes.hpp"

namespace playhead {

/// Copies `bytes`, which must not be empty, into an anonymous file. The result can be sent with sendfile, and unlike
/// the pages of a file on disk it cannot change while a socket still refers to it. Throws std::system_error.
Bytes copy_to_memory_file(const Bytes& bytes);

}  // namespace playhead
