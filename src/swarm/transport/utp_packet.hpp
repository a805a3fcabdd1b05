#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace playhead {

/// A packet of the Micro Transport Protocol (BEP 29). Its views refer to the datagram, or to the sender's buffers.
struct UtpPacket {
  enum class Type : std::uint8_t { data, fin, state, reset, syn };

  Type type = Type::state;
  std::uint16_t connection_id = 0;
  std::uint32_t timestamp_us = 0;
  /// The receive time of the latest packet from the other side, minus its timestamp; 0 if there was none.
  std::uint32_t delay_us = 0;
  std::uint32_t window_size = 0;
  std::uint16_t sequence = 0;
  std::uint16_t acknowledged = 0;
  /// Bit i, counted from the lowest bit of the first byte, acknowledges the packet `acknowledged` + 2 + i.
  std::string_view selective_ack;
  std::string_view payload;

  static std::optional<UtpPacket> parse(std::string_view datagram);
  std::string encode() const;
};

}  // namespace playhead
