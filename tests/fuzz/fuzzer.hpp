#pragma once

#include <cstdint>
#include <cstdlib>
#include <string>

#include "core/error.hpp"

namespace playhead {

/// Each fuzzer defines it. It may reject `input` with an Error; any other exception is a finding.
void fuzz_input(const std::string& input);

inline void require_property(bool holds) {
  if (!holds) {
    std::abort();
  }
}

}  // namespace playhead

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  try {
    playhead::fuzz_input({data, data + size});
  } catch (const playhead::Error& error) {
    playhead::require_property(!playhead::dump_json(error.to_json()).empty());
  }
  return 0;
}
