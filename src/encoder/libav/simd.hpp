#pragma once

#include <array>
#include <cstdint>
#include <cstring>

namespace playhead {

// Integer SIMD in the compiler's portable vector types, so every processor computes the same result.

using Uint8x8 = std::uint8_t __attribute__((vector_size(8)));
using Int16x8 = std::int16_t __attribute__((vector_size(16)));
using Int32x4 = std::int32_t __attribute__((vector_size(16)));
using Int32x8 = std::int32_t __attribute__((vector_size(32)));

inline constexpr int int16_lane_count = 8;
inline constexpr int int32_lane_count = 4;

/// Loads eight samples of 16 bits. `address` need not be aligned.
inline Int16x8 load_vector(const void* address) {
  Int16x8 vector;
  std::memcpy(&vector, address, sizeof(vector));
  return vector;
}

/// Stores the lower byte of each lane.
inline void store_bytes(Int16x8 vector, std::uint8_t* address) {
  const Uint8x8 bytes = __builtin_convertvector(vector, Uint8x8);
  std::memcpy(address, &bytes, sizeof(bytes));
}

/// Returns four partial sums of the dot product of `left` and `right`. On x86 this is one `pmaddwd`.
inline Int32x4 multiply_add(Int16x8 left, Int16x8 right) {
  const Int32x8 products = __builtin_convertvector(left, Int32x8) * __builtin_convertvector(right, Int32x8);
  return __builtin_shufflevector(products, products, 0, 2, 4, 6) +
         __builtin_shufflevector(products, products, 1, 3, 5, 7);
}

/// Returns a vector whose lane `i` is the sum of the lanes of `vectors[i]`.
inline Int32x4 sum_lanes(const std::array<Int32x4, int32_lane_count>& vectors) {
  const auto add_pairs = [](Int32x4 left, Int32x4 right) {
    return __builtin_shufflevector(left, right, 0, 2, 4, 6) + __builtin_shufflevector(left, right, 1, 3, 5, 7);
  };
  return add_pairs(add_pairs(vectors[0], vectors[1]), add_pairs(vectors[2], vectors[3]));
}

}  // namespace playhead
