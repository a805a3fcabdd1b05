#pragma once

#include <vector>

#include "media/container/format_input.hpp"

namespace playhead {

enum class Container { matroska, mp4, fragmented_mp4, avi, mpegts };

/// A position that the container's index lists.
struct SeekPoint {
  double time_s = 0;
  std::int64_t offset = 0;
};

/// libavformat over a BlockCache. The packets that follow a seek depend only on the file and on that seek's arguments,
/// never on earlier reads. Times are source times. Any function may throw the exception that the source threw.
class Demuxer {
 public:
  /// Reads the header, the index and the time of the first frame. Throws ErrorCode::unsupported_media.
  explicit Demuxer(BlockCache& source);
  Demuxer(const Demuxer&) = delete;
  Demuxer& operator=(const Demuxer&) = delete;

  BlockCache& get_source() const { return source_; }
  Container get_container() const { return container_; }
  const AVFormatContext& get_format() const { return *format_; }
  const AVStream& get_stream(int stream_index) const { return *list_streams(*format_)[stream_index]; }
  const AVStream& get_video_stream() const { return *video_stream_; }
  /// The time of the first video frame, and the offset at which packets begin.
  const SeekPoint& get_start() const { return start_; }
  /// Returns the indexed keyframes of the video stream, or the indexed cues of a subtitle stream.
  const std::vector<SeekPoint>& get_seek_points(const AVStream& stream) const { return seek_points_[stream.index]; }
  const std::vector<SeekPoint>& get_keyframes() const { return get_seek_points(*video_stream_); }

  /// Whether the index lists every packet.
  bool has_packet_index() const { return container_ == Container::mp4 || container_ == Container::avi; }
  /// Whether the container stores whole frames with their timestamps, so that no parser has to find them.
  bool has_framed_packets() const { return container_ != Container::avi && container_ != Container::mpegts; }
  /// Returns the presentation time of `entry`. An MP4 index has only decoding times, so it can be a few frames early.
  double estimate_entry_time_s(const AVStream& stream, const AVIndexEntry& entry) const;

  /// For containers with a packet index. Continues with the packets of `stream` alone, from a keyframe near `time_s`.
  void seek_to_time(const AVStream& stream, double time_s);
  /// For the other containers. Continues at the first cluster, fragment or transport packet at or after `offset`.
  /// Returns the offset that it skipped to. `overlay` applies until the next seek.
  std::int64_t seek_to_offset(std::int64_t offset, Overlay overlay = {});
  /// For Matroska. The next packet is that of the element `block`, with a meaningless timestamp.
  void seek_to_block(ByteRange block);
  /// Returns null at the end. AV_PKT_FLAG_CORRUPT marks a video packet that is damaged or follows skipped bytes.
  Packet read_packet();
  Packet read_video_packet();

 private:
  void open_container();
  void probe_streams();
  void select_video_stream();
  void collect_seek_points();
  void read_start_time();
  void seek_to_cluster(std::int64_t offset);
  void seek_frame(int stream_index, std::int64_t target, int flags);

  BlockCache& source_;
  FormatInput input_;
  /// A fragmented MP4 file is opened again at each seek, with the preceding fragments hidden.
  std::optional<FormatInput> fragment_input_;
  std::int64_t first_fragment_offset_ = 0;
  std::int64_t seek_offset_ = 0;
  AVFormatContext* format_ = nullptr;
  Container container_ = Container::matroska;
  AVStream* video_stream_ = nullptr;
  std::vector<std::vector<SeekPoint>> seek_points_;
  SeekPoint start_;
  /// The presentation time minus the decoding time of an MP4 file's first video packet.
  double reorder_delay_s_ = 0;
};

/// The result is valid until the next read or seek.
std::span<const AVIndexEntry> list_index_entries(const AVStream& stream);

}  // namespace playhead
