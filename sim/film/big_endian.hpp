#pragma once

#include <cstdint>
#include <string>

#include <boost/endian/buffers.hpp>

namespace playhead::sim {

/// Returns the concatenation of `values`, each as a big-endian integer of `Size` bytes.
template <std::size_t Size, typename... Integers>
std::string encode_big_endian(Integers... values) {
  std::string bytes;
  for (const std::uint64_t value : {static_cast<std::uint64_t>(values)...}) {
    const boost::endian::endian_buffer<boost::endian::order::big, std::uint64_t, Size * 8> buffer(value);
    bytes.append(reinterpret_cast<const char*>(buffer.data()), Size);
  }
  return bytes;
}

}  // namespace playhead::sim
