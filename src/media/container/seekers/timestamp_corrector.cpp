#include "media/container/seekers/timestamp_corrector.hpp"

namespace playhead {
namespace {

/// The other streams make a jump within this time of the video's.
constexpr double maximum_jump_skew_s = 2;

}  // namespace

void TimestampCorrector::correct_packet(AVPacket& packet, bool is_video, std::span<const TimestampJump> jumps) {
  offset_ = packet.pos >= 0 ? packet.pos : offset_;
  const auto time_s = get_packet_time_s(packet);
  if (jumps.empty() || !time_s) {
    return;
  }
  const auto next = std::ranges::upper_bound(jumps, offset_, {}, [](const auto& jump) { return jump.position.offset; });
  const auto get_shift_before_s = [&](auto jump) { return jump == jumps.begin() ? 0 : std::prev(jump)->shift_s; };
  double shift_s = get_shift_before_s(next);
  const auto consider_shift = [&](const TimestampJump& jump, double candidate_s) {
    if (std::abs(jump.position.time_s - *video_time_s_) < maximum_jump_skew_s &&
        std::abs(*time_s + candidate_s - *video_time_s_) < std::abs(*time_s + shift_s - *video_time_s_)) {
      shift_s = candidate_s;
    }
  };
  if (is_video) {
    video_time_s_ = *time_s + shift_s;
  } else if (video_time_s_) {
    if (next != jumps.end()) {
      consider_shift(*next, next->shift_s);
    }
    if (next != jumps.begin()) {
      consider_shift(*std::prev(next), get_shift_before_s(std::prev(next)));
    }
  }
  for (std::int64_t* timestamp : {&packet.pts, &packet.dts}) {
    *timestamp += *timestamp == AV_NOPTS_VALUE ? 0 : std::llround(shift_s / av_q2d(packet.time_base));
  }
}

}  // namespace playhead
