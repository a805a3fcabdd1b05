#pragma once

#include <set>
#include <vector>

#include "media/container/avi_reader.hpp"
#include "media/container/container_kind.hpp"
#include "media/container/format_input.hpp"
#include "media/container/timestamp_corrector.hpp"

namespace playhead {

/// libavformat over a BlockCache. The packets that follow a seek depend only on the file and on that seek's arguments,
/// never on earlier reads. Times are source times. Any function may throw the exception that the source threw.
class Demuxer {
 public:
  /// Reads the header, the index and the time of the first frame. Throws ErrorCode::unsupported_media. Of `layout`,
  /// which must outlive this, it uses the scanned entries and the timestamp jumps.
  Demuxer(BlockCache& source, const SourceLayout& layout);
  Demuxer(const Demuxer&) = delete;
  Demuxer& operator=(const Demuxer&) = delete;

  BlockCache& get_source() const { return source_; }
  Container get_container() const { return container_; }
  const AVFormatContext& get_format() const { return *format_; }
  /// Leaves out the streams that libavformat discovers after the header, whose indexes depend on what was read.
  std::span<AVStream*> get_streams() const { return list_streams(*format_).first(stream_count_); }
  const AVStream& get_stream(int stream_index) const { return *list_streams(*format_)[stream_index]; }
  const AVStream& get_video_stream() const { return *video_stream_; }
  /// The time of the first video frame, and the offset at which packets begin.
  const SeekPoint& get_start() const { return start_; }
  /// Returns the time at which the header says that the film ends, or a time after any film's end.
  double get_stated_end_s() const;
  /// Empty if the file has no index, and for Container::other.
  const std::vector<SeekPoint>& get_keyframes() const { return keyframes_; }

  /// Whether the index lists every packet.
  bool has_packet_index() const { return container_ == Container::mp4 || container_ == Container::avi; }
  /// Whether the container stores whole frames with their timestamps, so that no parser has to find them.
  bool has_framed_packets() const { return container_ <= Container::fragmented_mp4; }
  bool can_seek_to_offset() const { return !has_packet_index() && container_ != Container::other; }
  /// False for an elementary stream, whose packets get consecutive decoding times here.
  bool has_timestamps() const { return !counted_frame_duration_; }
  /// If false, no video packet has a `pts`. If true, some may still lack both timestamps.
  bool has_presentation_times() const { return has_presentation_times_; }
  /// Returns the presentation time of `entry`. An MP4 index has only decoding times, so it can be a few frames early.
  double estimate_entry_time_s(const AVStream& stream, const AVIndexEntry& entry) const;
  /// Returns the time at which the audio of `entry`, an element of the index of `stream`, ends.
  double estimate_entry_end_s(const AVStream& stream, const AVIndexEntry& entry) const;

  /// Unless can_seek_to_offset(). Continues from a keyframe near `time_s`: with the packets of `stream` alone if there
  /// is a packet index, and otherwise with those of all streams.
  void seek_to_time(const AVStream& stream, double time_s);
  /// If can_seek_to_offset(). Continues at the first cluster, fragment, pack or transport packet at or after `offset`.
  /// Returns the offset that it skipped to. `overlay` applies until the next seek.
  std::int64_t seek_to_offset(std::int64_t offset, Overlay overlay = {});
  /// For Matroska. The next packet is that of the element `block`, with a meaningless timestamp.
  void seek_to_block(ByteRange block);
  /// Returns null at the end.
  Packet read_packet();
  Packet read_video_packet();

 private:
  void open_container();
  void restore_scanned_entries(AVFormatContext& format) const;
  void collect_keyframes();
  void read_start_time();
  void seek_to_cluster(std::int64_t offset);
  void reopen_at_time(double time_s);
  Packet read_stored_packet();
  void seek_frame(int stream_index, std::int64_t target, int flags);

  BlockCache& source_;
  const SourceLayout& layout_;
  FormatInput input_;
  /// Fragmented MP4, with the preceding fragments hidden, and Container::other are opened again at each seek.
  std::optional<FormatInput> reopened_input_;
  std::optional<AviReader> avi_reader_;
  TimestampCorrector corrector_;
  /// The streams whose next packet may be the end of a frame that began before the seek's offset.
  std::set<int> unsynchronized_streams_;
  std::optional<std::int64_t> counted_frame_duration_;
  std::int64_t next_frame_index_ = 0;
  bool has_presentation_times_ = true;
  std::int64_t first_fragment_offset_ = 0;
  std::int64_t seek_offset_ = 0;
  AVFormatContext* format_ = nullptr;
  Container container_ = Container::matroska;
  AVStream* video_stream_ = nullptr;
  std::size_t stream_count_ = 0;
  std::vector<SeekPoint> keyframes_;
  SeekPoint start_;
  /// The presentation time minus the decoding time of an MP4 file's first video packet.
  double reorder_delay_s_ = 0;
};

}  // namespace playhead
