#include "encoder/libav/source_packets.hpp"

#include <algorithm>

#include "encoder/libav/timestamp_repair.hpp"
#include "media/container/demux/backward_seek.hpp"

namespace playhead {
namespace {

constexpr std::int64_t maximum_segment_size = 60 << 20;

/// Returns the first output frame at or after the presentation time of `packet`.
std::int64_t get_output_frame(const SegmentContext& segment, const AVPacket& packet) {
  const SourceLayout& layout = segment.layout;
  return (layout.get_frame_number(get_time_s(segment, packet)) + layout.frame_step - 1) / layout.frame_step;
}

/// The first packet for which this holds begins `segment` and ends the one before.
bool reaches_segment(const SegmentContext& segment, const AVPacket& packet) {
  const auto& [demuxer, layout, timeline, index] = segment;
  if (!timeline.is_seek_point(index)) {
    return index < timeline.get_end() && get_output_frame(segment, packet) >= segment.get_frames().begin;
  }
  // The timeline was cut at the keyframe's time in the index, rounded to an output frame. Other packets can be shown
  // between that cut and the keyframe.
  const double keyframe_time_s = find_seek_point(demuxer.get_keyframes(), segment.get_seek_time_s()).time_s;
  const double time_s = get_time_s(segment, packet);
  return has_keyframe_flag(packet) ? layout.get_frame_number(time_s) >= layout.get_frame_number(keyframe_time_s)
                                   : time_s > keyframe_time_s + keyframe_search_duration_s;
}

/// Whether `packet` is malformed, or ends in zeros that continue after it, as in a hole of an incomplete download.
/// Browsers end playback at such a frame.
bool is_corrupt(const SegmentContext& segment, const VideoBitstream& bitstream, const AVPacket& packet) {
  constexpr std::int64_t zero_count = 16;
  const std::string zeros(zero_count, '\0');
  if (!bitstream.is_well_formed(packet)) {
    return true;
  }
  if (!get_packet_data(packet).ends_with(zeros)) {
    return false;
  }
  BlockCache& source = segment.demuxer.get_source();
  std::int64_t offset = packet.pos + packet.size;
  if (segment.demuxer.has_packet_index()) {
    // No header separates a frame's padding from silent PCM, so the zeros must reach the next frame.
    const std::span entries = list_index_entries(segment.demuxer.get_video_stream());
    const auto next = std::ranges::upper_bound(entries, packet.pos, {}, &AVIndexEntry::pos);
    offset = next == entries.end() ? source.get_size() : next->pos;
  }
  return source.read_range({offset, offset + zero_count}) == zeros;
}

/// Reads the packets that are shown. It sets AV_PKT_FLAG_CORRUPT from a corrupt one up to the next intact keyframe.
class ShownPacketReader {
 public:
  ShownPacketReader(const SegmentContext& segment, const VideoBitstream& bitstream, EncodeMonitor& monitor,
                    std::vector<std::int64_t> history = {})
      : segment_(segment), bitstream_(bitstream), repairer_(segment, monitor, std::move(history)) {}

  /// Returns the repairer's history before the last packet, unless an earlier one of its interval was damaged.
  const std::optional<std::vector<std::int64_t>>& get_previous_history() const { return previous_history_; }

  /// Skips the packets that an edit cuts off, and those that precede the first keyframe. Returns null at the end.
  Packet read_packet() {
    previous_history_ = is_corrupt_ ? std::nullopt : repairer_.get_history();
    while (Packet packet = repairer_.read_packet()) {
      if (segment_.layout.get_frame_number(get_time_s(segment_, *packet)) >= 0) {
        is_corrupt_ = (is_corrupt_ && !has_keyframe_flag(*packet)) || is_corrupt(segment_, bitstream_, *packet);
        packet->flags |= is_corrupt_ ? AV_PKT_FLAG_CORRUPT : 0;
        return packet;
      }
    }
    return nullptr;
  }

 private:
  const SegmentContext& segment_;
  const VideoBitstream& bitstream_;
  TimestampRepairer repairer_;
  bool is_corrupt_ = false;
  std::optional<std::vector<std::int64_t>> previous_history_;
};

struct SegmentPackets {
  std::vector<Packet> packets;
  /// The first packet after them, or null at the end of the film.
  Packet next;
};

/// Returns nullopt if the demuxer may be past the segment's first packet.
std::optional<SegmentPackets> read_packets(const SegmentContext& segment, bool is_at_start, ShownPacketReader& reader) {
  const auto& [demuxer, layout, timeline, index] = segment;
  const SegmentContext next_segment{demuxer, layout, timeline, index + 1};
  SegmentPackets result;
  std::int64_t size = 0;
  // The first source frame that get_output_frame() assigns to the segment.
  const std::int64_t first_number = (segment.get_frames().begin - 1) * layout.frame_step + 1;
  bool has_keyframe = is_at_start;
  while ((result.next = reader.read_packet())) {
    const AVPacket& packet = *result.next;
    // No packet before a keyframe is shown after it.
    has_keyframe |=
        has_keyframe_flag(packet) &&
        (layout.get_frame_number(get_time_s(segment, packet)) <= first_number || timeline.is_seek_point(index));
    const bool is_past_end = reaches_segment(next_segment, packet);
    if (result.packets.empty() && !is_past_end && !reaches_segment(segment, packet)) {
      demuxer.get_source().trim();
      continue;
    }
    if (!has_keyframe) {
      return std::nullopt;
    }
    if (is_past_end) {
      break;
    }
    size += packet.size;
    if (size > maximum_segment_size) {
      throw Error(ErrorCode::source_damaged,
                  fmt::format("segment {} of the source exceeds {} MiB", index, maximum_segment_size >> 20));
    }
    result.packets.push_back(std::move(result.next));
  }
  return result;
}

/// Returns the source time at which the frame of `last_time_s` ends, where `next` is the packet after its segment. It
/// reads the frames that are stored after `next` but shown before it, until one leaves no room for another.
double find_end_s(const SegmentContext& segment, double last_time_s, Packet next, ShownPacketReader& reader) {
  const auto& [demuxer, layout, timeline, index] = segment;
  while (next && has_corrupt_flag(*next) && get_time_s(segment, *next) < last_time_s + maximum_frame_distance_s / 2) {
    next = reader.read_packet();
  }
  double end_s = next ? get_time_s(segment, *next) : layout.start_s + timeline.get_duration_s();
  for (const double anchor_s = end_s; next && end_s - last_time_s > 1.5 / layout.frames_per_second;) {
    next = reader.read_packet();
    if (!next || get_time_s(segment, *next) > anchor_s) {
      break;
    }
    end_s = has_corrupt_flag(*next) ? end_s : std::min(end_s, get_time_s(segment, *next));
  }
  return end_s;
}

SourcePackets finish_segment(const SegmentContext& segment, SegmentPackets found, ShownPacketReader& reader) {
  SourcePackets result{std::move(found.packets)};
  if (found.next && reader.get_previous_history() && !segment.timeline.is_seek_point(segment.index + 1)) {
    if (const std::optional<PacketPosition> position = segment.demuxer.locate_packet(*found.next)) {
      result.resume_point = {*position, found.next->pts, *reader.get_previous_history()};
    }
  }
  double last_time_s = segment.layout.start_s;
  for (const Packet& packet : result.packets) {
    last_time_s = std::max(last_time_s, get_time_s(segment, *packet));
  }
  result.end_s = result.packets.empty() && found.next ? get_time_s(segment, *found.next)
                                                      : find_end_s(segment, last_time_s, std::move(found.next), reader);
  return result;
}

}  // namespace

SourcePackets read_source_packets(const SegmentContext& segment, const VideoBitstream& bitstream,
                                  const std::optional<ResumePoint>& resume_point, EncodeMonitor& monitor) {
  Demuxer& demuxer = segment.demuxer;
  if (resume_point) {
    demuxer.seek_to_packet(resume_point->position);
    ShownPacketReader reader(segment, bitstream, monitor, resume_point->history);
    SegmentPackets found = read_packets(segment, true, reader).value();
    if (const Packet& first = found.packets.empty() ? found.next : found.packets.front();
        first && first->pts == resume_point->first_timestamp) {
      return finish_segment(segment, std::move(found), reader);
    }
  }
  for (BackwardSeek seek(demuxer, segment.layout, demuxer.get_video_stream(), segment.get_seek_time_s());;
       seek.step_back()) {
    ShownPacketReader reader(segment, bitstream, monitor);
    if (std::optional<SegmentPackets> found = read_packets(segment, seek.is_at_start(), reader)) {
      return finish_segment(segment, std::move(*found), reader);
    }
  }
}

}  // namespace playhead
