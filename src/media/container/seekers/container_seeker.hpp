#pragma once

#include "media/container/demux/format_input.hpp"
#include "media/container/source_layout.hpp"

namespace playhead {

/// Of an MPEG program stream.
inline constexpr std::string_view pack_start_code{"\0\0\1\xBA", 4};

/// A file whose header has been read, and whose video stream has been chosen. The referenced objects outlive a seeker.
struct OpenContainer {
  FormatInput& input;
  const SourceLayout& layout;
  AVStream& video;
  /// Leaves out the streams that libavformat discovers later, whose indexes depend on what was read.
  int stream_count = 0;
  /// How far libavformat read to open the file.
  std::int64_t header_end_offset = 0;
};

/// Where reading can continue with a packet that has been read before.
struct PacketPosition {
  /// Of an MP4 sample, or of the element of a Matroska block.
  std::int64_t offset = 0;
  /// The decoding time of that sample, or the timestamp of the block's cluster.
  std::int64_t timestamp = 0;
  std::int64_t cluster_end_offset = 0;
};

/// Positions and reads one container format for a Demuxer, which documents the functions. Each format supports either
/// seek_to_time() or seek_to_offset().
class ContainerSeeker {
 public:
  explicit ContainerSeeker(const OpenContainer& container) : container_(container) {}
  virtual ~ContainerSeeker() = default;

  const SeekPoint& get_start() const { return start_; }
  const std::vector<SeekPoint>& get_keyframes() const { return keyframes_; }
  const std::string& get_first_palette() const { return first_palette_; }
  bool has_presentation_times() const {
    return has_presentation_times_ && !container_.layout.has_false_presentation_times;
  }
  virtual bool has_timestamps() const { return true; }
  virtual bool has_plain_video_track() const { return false; }

  virtual double estimate_entry_time_s(const AVStream& stream, const AVIndexEntry& entry) const {
    return to_source_time_s(entry.timestamp, stream);
  }
  virtual double get_presentation_time_s(const AVIndexEntry& entry) const {
    return estimate_entry_time_s(container_.video, entry);
  }
  /// In the unit of the timestamps of the index.
  virtual std::int64_t estimate_entry_duration(const AVStream& stream, const AVIndexEntry& entry) const;

  virtual void seek_to_time(const AVStream& stream, double time_s);
  virtual std::int64_t seek_to_offset(std::int64_t offset, const Overlay& overlay);
  virtual void seek_to_block(ByteRange block);
  virtual std::optional<PacketPosition> locate_packet(const AVPacket& /*packet*/) const { return std::nullopt; }
  virtual void seek_to_packet(const PacketPosition& /*position*/) {}
  virtual void set_reads_subtitles(bool /*reads_subtitles*/) {}
  Packet read_packet();
  Packet read_video_packet();

 protected:
  /// Returns the next packet of any stream, or null at the end.
  virtual Packet read_stored_packet() { return container_.input.read_packet(); }

  /// Sets the keyframes to those of libavformat's index of the video that have at least `minimum_timestamp`.
  void collect_keyframes(std::int64_t minimum_timestamp = std::numeric_limits<std::int64_t>::min());
  /// Removes the keyframes whose times are out of order, and so damaged. They must be in decoding order.
  void remove_misplaced_keyframes();
  /// Reads up to the first video keyframe with a timestamp, and sets the start to its time. `first` is the first video
  /// packet. Throws ErrorCode::unsupported_media.
  Packet read_start_keyframe(Packet first);
  /// The same from the first keyframe of a packet index.
  Packet read_indexed_start_keyframe();
  /// Adds the entries of SourceLayout::scanned_entries to the index of `format`.
  void restore_scanned_entries(AVFormatContext& format) const;
  BlockCache& get_source() const { return container_.input.get_source(); }

  const OpenContainer container_;
  SeekPoint start_;
  std::vector<SeekPoint> keyframes_;
  bool has_presentation_times_ = true;
  std::string first_palette_;
};

// These read the index and the time of the first frame. They throw ErrorCode::unsupported_media.
std::unique_ptr<ContainerSeeker> make_matroska_seeker(const OpenContainer& container);
std::unique_ptr<ContainerSeeker> make_mp4_seeker(const OpenContainer& container);
std::unique_ptr<ContainerSeeker> make_fragmented_mp4_seeker(const OpenContainer& container);
std::unique_ptr<ContainerSeeker> make_avi_seeker(const OpenContainer& container);
std::unique_ptr<ContainerSeeker> make_mpeg_seeker(const OpenContainer& container, bool is_program_stream);
std::unique_ptr<ContainerSeeker> make_multipart_seeker(const OpenContainer& container);
std::unique_ptr<ContainerSeeker> make_generic_seeker(const OpenContainer& container);

}  // namespace playhead
