#pragma once

#include "encoder/libav/damage_detector.hpp"
#include "media/container/demux/demuxer.hpp"
#include "media/container/video_bitstream.hpp"

namespace playhead {

enum class DecodingMode {
  /// Uses frame threads if the codec has them. Their concealment would vary with timing, so it flags damage instead.
  parallel,
  /// Uses one thread and initialized buffers, so that concealed frames are reproducible.
  concealing
};

struct DecodedFrame {
  Frame picture;
  /// On the grid of SourceLayout::get_frame_number().
  std::int64_t number = 0;
  /// Whether the frame follows damage that was not concealed. It must be decoded again in the other mode.
  bool is_damaged = false;
};

/// Decodes the video packets that follow one keyframe.
class VideoDecoder {
 public:
  /// `headers` are those at the keyframe. Frames that a later frame before `first_needed_number` supersedes may be
  /// skipped.
  VideoDecoder(const Demuxer& demuxer, const SourceLayout& layout, StreamHeaders headers,
               std::int64_t first_needed_number, DecodingMode mode);

  /// Makes H.264 output the frames of an intra refresh that precede its completion.
  void show_unrecovered_frames() { context_->flags2 |= AV_CODEC_FLAG2_SHOW_ALL; }
  void decode_packet(const AVPacket& packet);
  /// Outputs the frames that are held back. No packet may follow.
  void drain();

  /// Whether `packet` equals the one that was decoded at `packet_index`.
  bool has_decoded(std::int64_t packet_index, const AVPacket& packet) const;
  /// Returns the offset of the first packet if the first frame is damaged.
  std::optional<std::int64_t> get_damaged_keyframe_offset() const {
    return is_first_frame_damaged_ == true && packets_.front().offset >= 0 ? std::optional(packets_.front().offset)
                                                                           : std::nullopt;
  }
  /// Returns whether the first packet has turned out to be no keyframe, or nullopt until that is known.
  std::optional<bool> has_false_keyframe() const { return has_false_keyframe_; }
  bool has_intact_first_frame() const { return is_first_frame_damaged_ == false; }
  /// Whether a packet so far is a field of H.264, or a frame with a field order. A frame may then take two packets.
  bool has_fields() const { return has_fields_; }
  bool is_drained() const { return is_drained_; }
  std::int64_t get_packet_count() const { return std::ssize(packets_); }
  /// The frames that the caller has not removed yet, in display order.
  std::deque<DecodedFrame>& get_frames() { return frames_; }

 private:
  struct PacketIdentity {
    std::int64_t offset = 0;
    std::int64_t pts = 0;
    std::int64_t dts = 0;
    int size = 0;

    bool operator==(const PacketIdentity&) const = default;
  };

  void open_context(const AVStream& stream, bool has_framed_packets);
  /// Drains the decoder, and replaces it with one for the part of MPEG-TS that `stream` describes.
  void start_part(const AVStream& stream);
  static int allocate_buffer(AVCodecContext* context, AVFrame* frame, int flags);
  void mark_buffer(const AVFrame& frame);
  void initialize_buffer(AVFrame& frame);
  AVDiscard choose_skipped_frames(const AVPacket& packet);
  /// Appends to `preferred_transfers_`, and voids the SEI message in `packet`.
  void take_preferred_transfer(AVPacket& packet);
  void send_packet(const AVPacket* packet);
  AVColorTransferCharacteristic find_transfer(const AVFrame& frame) const;
  AVRational find_pixel_aspect(const AVFrame& frame) const;
  std::optional<std::int64_t> find_frame_number(const AVFrame& frame);

  const SourceLayout& layout_;
  const AVStream& stream_;
  const AVCodecParameters& initial_codec_;
  const StreamHeaders headers_;
  const bool has_presentation_times_;
  const std::int64_t first_needed_number_;
  const DecodingMode mode_;
  /// The result of get_part_stream() for the packets of `context_`, and the index of the first of them.
  const AVStream* part_stream_ = nullptr;
  std::int64_t first_packet_index_ = 0;
  bool is_parallel_ = false;
  bool can_skip_frames_ = false;
  /// Present if the packets have NAL units with lengths, and frames can be skipped.
  std::optional<VideoBitstream> bitstream_;
  /// Present for H.264.
  std::optional<PictureParser> parser_;
  bool has_fields_ = false;
  bool has_failed_ = false;
  bool is_drained_ = false;
  std::optional<bool> is_first_frame_damaged_;
  std::optional<bool> has_false_keyframe_;
  /// The decoder gets a packet's index here in place of both timestamps. Its threads read this under `packets_mutex_`.
  std::vector<PacketIdentity> packets_;
  std::mutex packets_mutex_;
  /// For each packet, the alternative transfer characteristics that have been stated since its keyframe. libavcodec
  /// would keep them only in the frame thread that has decoded the message.
  std::vector<std::uint8_t> preferred_transfers_;
  std::int64_t latest_preroll_pts_ = AV_NOPTS_VALUE;
  std::optional<std::int64_t> previous_frame_number_;
  /// Without presentation times, the packet whose decoding time the previous frame got.
  std::int64_t previous_packet_index_ = -1;
  std::deque<DecodedFrame> frames_;
  DamageDetector damage_detector_;
  Frame previous_buffer_;
  /// Declared last, so that its threads stop first.
  CodecContext context_;
};

}  // namespace playhead
