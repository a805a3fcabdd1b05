#pragma once

#include "media/container/demux/block_cache.hpp"

namespace playhead {

/// A packet of an MPEG transport stream (ISO/IEC 13818-1, 2.4.3.2).
struct TransportPacket {
  std::int64_t offset = 0;
  int packet_id = 0;
  /// The `stream_id` of the PES packet that begins here, or 0 if none does.
  int stream_id = 0;
  /// The bytes after that PES packet's header.
  std::string payload;
  /// Its presentation time, if it has one.
  std::optional<double> time_s;

  bool begins_video() const { return stream_id >> 4 == 0xE; }
};

/// Reads the packets of all PIDs, whether or not a program map table lists them.
class TransportReader {
 public:
  /// `packet_size` is 188, 192 or 204.
  TransportReader(BlockCache& source, std::int64_t packet_size, ByteRange range)
      : source_(source), packet_size_(packet_size), range_(range.intersect({0, source.get_size()})) {}

  /// Skips damaged bytes. Returns nullopt at the end of the range.
  std::optional<TransportPacket> read_packet();

 private:
  bool has_sync_byte(std::int64_t offset);

  BlockCache& source_;
  std::int64_t packet_size_;
  /// The unread bytes.
  ByteRange range_;
  bool is_synchronized_ = false;
};

}  // namespace playhead
