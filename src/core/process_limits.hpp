#pragma once

#include <sys/resource.h>

#include "core/error.hpp"

namespace playhead {

/// Raises the limit on open file descriptors to the hard limit.
inline void raise_descriptor_limit() {
  rlimit limit{};
  check_system_call(::getrlimit(RLIMIT_NOFILE, &limit), "getrlimit");
  limit.rlim_cur = limit.rlim_max;
  check_system_call(::setrlimit(RLIMIT_NOFILE, &limit), "setrlimit");
}

}  // namespace playhead
