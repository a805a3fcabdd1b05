#pragma once

#include <optional>
#include <vector>

#include "encoder/backend.hpp"
#include "encoder/libav/segment_context.hpp"
#include "media/container/video_bitstream.hpp"

namespace playhead {

// The packets of a segment of `source_rendition`.
//
// In decoding order, a seek point begins with its keyframe, and any other segment with the first packet that is shown
// at or after its start. So each packet is in exactly one segment. The B-frames that end a segment's time may be in the
// next segment, with the frame that they depend on.

/// No frame is shown further than this from its segment, because no keyframe interval is longer than half of it.
inline constexpr double maximum_frame_distance_s = 60;
/// If a seek point has no packet with the keyframe flag, it begins with the first packet that is this much later.
inline constexpr double keyframe_search_duration_s = 0.5;

/// What reading from the preceding keyframe has found at the first packet of a segment. It saves reading that again.
struct ResumePoint {
  PacketPosition position;
  std::int64_t first_timestamp = 0;
  /// See TimestampRepairer::get_history().
  std::vector<std::int64_t> history;
};

struct SourcePackets {
  /// They have AV_PKT_FLAG_CORRUPT from a corrupt one up to the next intact keyframe.
  std::vector<Packet> packets;
  /// The source time at which the last frame ends. Without packets, that of the next one or of the film's end.
  double end_s = 0;
  /// For the next segment. It is absent at a seek point and after damage.
  std::optional<ResumePoint> resume_point;
};

/// The result is the same with and without `resume_point`. Throws ErrorCode::source_damaged if the packets are too
/// large.
SourcePackets read_source_packets(const SegmentContext& segment, const VideoBitstream& bitstream,
                                  const std::optional<ResumePoint>& resume_point, EncodeMonitor& monitor);

inline double get_time_s(const SegmentContext& segment, const AVPacket& packet) {
  return to_source_time_s(packet.pts, segment.demuxer.get_video_stream());
}
inline bool has_keyframe_flag(const AVPacket& packet) { return (packet.flags & AV_PKT_FLAG_KEY) != 0; }
inline bool has_corrupt_flag(const AVPacket& packet) { return (packet.flags & AV_PKT_FLAG_CORRUPT) != 0; }

}  // namespace playhead
