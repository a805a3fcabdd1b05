#pragma once

#include "media/container/demux/container_kind.hpp"
#include "media/container/seekers/container_seeker.hpp"

namespace playhead {

/// libavformat over a BlockCache. The packets that follow a seek depend only on the file and on that seek's arguments,
/// never on earlier reads. Times are source times. Any function may throw the exception that the source threw.
class Demuxer {
 public:
  /// Reads the header, the index and the time of the first frame. Throws ErrorCode::unsupported_media. Of `layout`,
  /// which must outlive this, it uses the scanned entries, the late streams and what indexing found about the
  /// timestamps, the parts and Dolby Vision. With `part`, it reads only that range, which must be MPEG-TS.
  Demuxer(BlockCache& source, const SourceLayout& layout, std::optional<ByteRange> part = {});
  Demuxer(const Demuxer&) = delete;
  Demuxer& operator=(const Demuxer&) = delete;

  BlockCache& get_source() const { return input_.get_source(); }
  /// The part of the file that get_format() and the streams describe.
  ByteRange get_format_range() const { return input_.get_range(); }
  Container get_container() const { return container_; }
  const AVFormatContext& get_format() const { return *input_.get_format(); }
  /// Leaves out the streams that libavformat discovers after the header, whose indexes depend on what was read.
  std::span<AVStream*> get_streams() const { return list_streams(get_format()).first(stream_count_); }
  const AVStream& get_stream(int stream_index) const { return *list_streams(get_format())[stream_index]; }
  /// Returns a copy of a stream's codec parameters and time base as they were when the file was opened. Those of
  /// get_stream() follow the packets that were read last.
  const AVStream& get_initial_stream(int stream_index) const { return *list_streams(*initial_streams_)[stream_index]; }
  const AVStream& get_video_stream() const { return *video_stream_; }
  /// The time of the first video frame, and the offset at which packets begin.
  const SeekPoint& get_start() const { return seeker_->get_start(); }
  /// Returns the time at which the header says that the film ends, or a time after any film's end.
  double get_stated_end_s() const;
  /// Empty if the file has no index, and for Container::other.
  const std::vector<SeekPoint>& get_keyframes() const { return seeker_->get_keyframes(); }
  /// libavformat attaches the palette of the container's header only to the first video packet that it reads.
  const std::string& get_first_palette() const { return seeker_->get_first_palette(); }

  /// Whether the index lists every packet.
  bool has_packet_index() const { return container_ == Container::mp4 || container_ == Container::avi; }
  /// Whether the container stores whole frames with their timestamps, so that no parser has to find them.
  bool has_framed_packets() const { return container_ <= Container::fragmented_mp4; }
  bool can_seek_to_offset() const { return !has_packet_index() && container_ != Container::other; }
  /// False for an elementary stream, whose packets get consecutive decoding times here.
  bool has_timestamps() const { return seeker_->has_timestamps(); }
  /// If false, no video packet has a `pts`. If true, some may still lack both timestamps.
  bool has_presentation_times() const { return seeker_->has_presentation_times(); }
  /// Whether the video is Matroska or MP4 with one codec configuration, and no edit but for trimming its end.
  bool has_plain_video_track() const { return seeker_->has_plain_video_track(); }
  /// Returns the time of `entry`. For reordered video, that ascends with the entries, and so can be off by a few
  /// frames.
  double estimate_entry_time_s(const AVStream& stream, const AVIndexEntry& entry) const {
    return seeker_->estimate_entry_time_s(stream, entry);
  }
  /// Returns the time at which `entry`, an element of the video's index, is shown. It is exact for a plain video track.
  double get_presentation_time_s(const AVIndexEntry& entry) const { return seeker_->get_presentation_time_s(entry); }
  /// Returns the time at which the audio of `entry`, an element of the index of `stream`, ends.
  double estimate_entry_end_s(const AVStream& stream, const AVIndexEntry& entry) const;

  /// Unless can_seek_to_offset(). Continues from a keyframe near `time_s`: with the packets of `stream` alone if there
  /// is a packet index, and otherwise with those of all streams.
  void seek_to_time(const AVStream& stream, double time_s) { seeker_->seek_to_time(stream, time_s); }
  /// If can_seek_to_offset(). Continues at the first cluster, fragment, pack or transport packet at or after `offset`.
  /// Returns the offset that it skipped to. For Matroska, `overlay` applies until the next seek.
  std::int64_t seek_to_offset(std::int64_t offset, const Overlay& overlay = {}) {
    return seeker_->seek_to_offset(offset, overlay);
  }
  /// Continues with the first video packet, and unless there is a packet index with those of all streams.
  void seek_to_start();
  /// For Matroska. The next packet is that of the element `block`, with a meaningless timestamp.
  void seek_to_block(ByteRange block) { seeker_->seek_to_block(block); }
  /// Returns the position of `packet`, which has been read since the last seek, if it is Matroska or the video of MP4.
  std::optional<PacketPosition> locate_packet(const AVPacket& packet) const { return seeker_->locate_packet(packet); }
  /// Continues with that packet, or with the first of its lace, and reads none of the bytes before it.
  void seek_to_packet(const PacketPosition& position) { seeker_->seek_to_packet(position); }
  /// Unless this is set, subtitle packets may be skipped, of which a second can have thousands. While it is set, the
  /// packets of a program stream after a seek are not joined into frames.
  void set_reads_subtitles(bool reads_subtitles) { seeker_->set_reads_subtitles(reads_subtitles); }
  /// Returns null at the end.
  Packet read_packet() { return seeker_->read_packet(); }
  Packet read_video_packet() { return seeker_->read_video_packet(); }

 private:
  FormatInput input_;
  Container container_;
  AVStream* video_stream_ = nullptr;
  int stream_count_ = 0;
  StreamOwner initial_streams_{avformat_alloc_context()};
  std::unique_ptr<ContainerSeeker> seeker_;
};

}  // namespace playhead
