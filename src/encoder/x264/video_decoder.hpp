#pragma once

#include <deque>
#include <mutex>
#include <set>

#include "media/container/demuxer.hpp"
#include "media/container/source_layout.hpp"

namespace playhead {

/// Decodes the video packets that follow one keyframe. It never outputs a frame that depends on damaged data, because
/// concealment varies with thread timing: it throws ErrorCode::source_damaged instead.
class VideoDecoder : private DamageListener {
 public:
  /// Frames that a later frame before `first_needed_number` supersedes may be skipped.
  VideoDecoder(const Demuxer& demuxer, const SourceLayout& layout, std::int64_t first_needed_number);

  void decode_packet(const AVPacket& packet);
  /// Outputs the frames that are held back. No packet may follow.
  void drain();

  bool has_started_at(const AVPacket& keyframe) const {
    return keyframe.pos == keyframe_offset_ && keyframe.pts == keyframe_pts_;
  }
  bool is_drained() const { return is_drained_; }
  std::int64_t get_packet_count() const { return packet_count_; }
  /// The frames that the caller has not removed yet, in display order. Each `pts` is a source frame number.
  std::deque<Frame>& get_frames() { return frames_; }

 private:
  void on_damage(std::int64_t packet_number) override;
  void classify_packet(const AVPacket& packet);
  void receive_frames(std::int64_t last_finished_packet_number);
  void assign_frame_number(AVFrame& frame);

  const SourceLayout& layout_;
  const AVStream& stream_;
  const std::int64_t first_needed_number_;
  const bool can_skip_frames_;
  std::int64_t packet_count_ = 0;
  std::int64_t keyframe_offset_ = 0;
  std::int64_t keyframe_pts_ = AV_NOPTS_VALUE;
  std::int64_t latest_preroll_pts_ = AV_NOPTS_VALUE;
  std::int64_t previous_frame_number_ = -1;
  bool is_drained_ = false;
  std::deque<Frame> frames_;
  /// The leading frames of an open GOP, which lack their references and are never shown.
  std::set<std::int64_t> leading_packet_numbers_;
  std::mutex damage_mutex_;
  std::set<std::int64_t> damaged_packet_numbers_;
  /// Declared last, so that its threads stop first.
  CodecContext context_;
};

}  // namespace playhead
