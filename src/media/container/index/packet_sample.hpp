#pragma once

#include <functional>

#include "media/container/demux/demuxer.hpp"

namespace playhead {

/// At most this many frames are stored after the one that is shown last.
inline constexpr std::size_t maximum_reordered_frame_count = 8;

/// A packet that has a timestamp, and the following ones of its stream that have none.
struct PacketRecord {
  int stream_index = 0;
  /// The presentation time if there is one.
  double time_s = 0;
  double decoding_time_s = 0;
  /// That of one packet, or 0 if it is unknown.
  double duration_s = 0;
  std::int64_t offset = 0;
  int packet_count = 1;
};

/// The timing of consecutive packets of a file.
struct PacketSample {
  /// The argument of Demuxer::seek_to_offset() that leads to the packets.
  std::int64_t offset = 0;
  std::vector<PacketRecord> records;

  std::vector<PacketRecord> select_stream(int stream_index) const;
  bool has_stream(int stream_index) const;
};

/// Is called after each new record, and returns whether the sample is complete.
using SamplePredicate = std::function<bool(const PacketSample&)>;

/// Reads from the demuxer's position, which `offset` describes, until `is_complete` or the end of the file.
PacketSample read_sample(Demuxer& demuxer, std::int64_t offset, const SamplePredicate& is_complete);
/// For a demuxer that can seek to `offset`.
PacketSample read_sample_at(Demuxer& demuxer, std::int64_t offset, const SamplePredicate& is_complete);

/// For a demuxer without a packet index. They return the first or the last packets of the file: some of the video, and
/// as many more as it takes to include each of `audio_indexes`, up to a limit of some megabytes.
PacketSample read_head_sample(Demuxer& demuxer, std::span<const int> audio_indexes);
PacketSample read_tail_sample(Demuxer& demuxer, std::span<const int> audio_indexes);

}  // namespace playhead
