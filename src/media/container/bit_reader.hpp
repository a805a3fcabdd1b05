#pragma once

#include <cstdint>
#include <string_view>

namespace playhead {

/// Reads big-endian bit fields. The bits past the end of its input are zeros.
class BitReader {
 public:
  explicit BitReader(std::string_view bytes) : bytes_(bytes) {}

  /// `count` is at most 31.
  int read_bits(int count) {
    int value = 0;
    for (; count > 0; --count, ++position_) {
      const auto byte = static_cast<std::uint8_t>(position_ / 8 < bytes_.size() ? bytes_[position_ / 8] : 0);
      value = value << 1 | (byte >> (7 - position_ % 8) & 1);
    }
    return value;
  }
  bool read_flag() { return read_bits(1) != 0; }
  void skip_bits(int count) { position_ += count; }
  /// Reads a flag, and skips `count` bits if it is set.
  void skip_optional_bits(int count) { skip_bits(read_flag() ? count : 0); }

 private:
  std::string_view bytes_;
  std::size_t position_ = 0;
};

}  // namespace playhead
