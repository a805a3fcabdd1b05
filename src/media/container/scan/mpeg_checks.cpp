#include "media/container/scan/mpeg_checks.hpp"

#include <algorithm>
#include <map>
#include <set>

#include "media/container/scan/moved_audio_check.hpp"
#include "media/container/timing/timestamp_jumps.hpp"

namespace playhead {
namespace {

/// These keep the corrections within their size limit.
constexpr std::size_t maximum_scanned_jump_count = 256;
constexpr std::size_t maximum_part_end_count = 128;

/// Returns nullopt if `packet` has no timestamp.
std::optional<PacketRecord> make_record(const AVPacket& packet) {
  const std::optional<double> time_s = get_packet_time_s(packet);
  if (!time_s) {
    return std::nullopt;
  }
  const double decoding_time_s =
      packet.dts == AV_NOPTS_VALUE ? *time_s : static_cast<double>(packet.dts) * av_q2d(packet.time_base);
  return PacketRecord{packet.stream_index, *time_s, decoding_time_s, 0, packet.pos};
}

/// Finds the timestamp jumps that the index has not removed.
class JumpCheck final : public PacketCheck {
 public:
  using PacketCheck::PacketCheck;

  void add_video_packet(const AVPacket& packet) override {
    const std::optional<PacketRecord> record = make_record(packet);
    if (!record) {
      return;
    }
    if (++frames_since_jump_ > maximum_damaged_frame_count) {
      finish();
    }
    if (previous_ && is_timestamp_jump(*previous_, *record) && !is_gap(*previous_, *record)) {
      // Damaged timestamps jump away and back, which the decoder tolerates.
      if (jump_ && !is_timestamp_jump(jump_->first, *record)) {
        jump_.reset();
      } else {
        finish();
        jump_ = {*previous_, *record};
        // A seek drops the first frame that it finds.
        jump_->first.offset = earlier_offset_;
        frames_since_jump_ = 0;
      }
    }
    earlier_offset_ = previous_ ? previous_->offset : 0;
    previous_ = record;
    audio_.records.clear();
  }

  void add_other_packet(const AVPacket& packet) override {
    const std::optional<PacketRecord> record = make_record(packet);
    if (record && context_.demuxer.get_stream(packet.stream_index).codecpar->codec_type == AVMEDIA_TYPE_AUDIO &&
        (audio_.records.empty() || record->time_s > audio_.records.back().time_s + 1)) {
      audio_.records.push_back(*record);
    }
  }

  void finish() override {
    auto& offsets = context_.corrections.jump_offsets;
    if (const auto jump = std::exchange(jump_, std::nullopt); jump && offsets.size() < maximum_scanned_jump_count) {
      offsets.emplace(jump->first.offset, jump->second.offset);
    }
  }

 private:
  static constexpr int maximum_damaged_frame_count = 8;

  /// Whether the step is a still picture with sound, or a hole in the file.
  bool is_gap(const PacketRecord& previous, const PacketRecord& next) const {
    return has_audio_between(audio_, previous, next) ||
           is_file_hole(context_.layout, context_.demuxer.get_source().get_size(), previous, next);
  }

  std::optional<PacketRecord> previous_;
  /// Of the frame before that one.
  std::int64_t earlier_offset_ = 0;
  /// One record for each second of the audio since `previous_`.
  PacketSample audio_;
  /// The records around the latest jump, until it is confirmed.
  std::optional<std::pair<PacketRecord, PacketRecord>> jump_;
  std::int64_t frames_since_jump_ = 0;
};

/// Finds the ranges without a packet of the film's streams, which may hold a part with other PIDs or another codec.
class PartCheck final : public PacketCheck {
 public:
  using PacketCheck::PacketCheck;

  void add_video_packet(const AVPacket& packet) override {
    // A parser joins the video of another codec to one packet.
    const auto size = static_cast<double>(packet.pos - std::exchange(previous_offset_, packet.pos));
    const std::optional<PacketRecord> record = make_record(packet);
    const bool has_time_gap =
        record && previous_time_s_ && std::abs(record->decoding_time_s - *previous_time_s_) > minimum_part_duration_s;
    previous_time_s_ = record ? record->decoding_time_s : previous_time_s_;
    // A keyframe is large too.
    const bool follows_keyframe = std::exchange(is_previous_keyframe_, (packet.flags & AV_PKT_FLAG_KEY) != 0);
    const double keyframe_size = std::exchange(previous_size_, packet.size) * (follows_keyframe ? 1.1 : 0);
    if (has_time_gap || size - keyframe_size > minimum_part_frame_count * mean_size_) {
      offsets_by_size_.emplace(size, packet.pos);
    }
    if (offsets_by_size_.size() > maximum_part_end_count) {
      offsets_by_size_.erase(offsets_by_size_.begin());
    }
    mean_size_ = std::lerp(mean_size_, size, 1 / minimum_part_frame_count);
  }

  void finish() override {
    for (const auto& [size, offset] : offsets_by_size_) {
      context_.corrections.part_end_offsets.insert(offset);
    }
  }

 private:
  static constexpr double minimum_part_duration_s = 0.5;
  static constexpr double minimum_part_frame_count = 8;

  std::int64_t previous_offset_ = 0;
  std::optional<double> previous_time_s_;
  int previous_size_ = 0;
  bool is_previous_keyframe_ = false;
  /// Of the distances between the latest frames. The first value keeps the film's start from counting as a gap.
  double mean_size_ = 64 << 10;
  /// The largest gaps.
  std::multimap<double, std::int64_t> offsets_by_size_;
};

}  // namespace

PacketChecks make_mpeg_checks(const ScanContext& context) {
  const Container container = context.demuxer.get_container();
  PacketChecks checks;
  if (container == Container::mpegts || container == Container::mpegps) {
    checks.push_back(std::make_unique<JumpCheck>(context));
  }
  if (container == Container::mpegts) {
    checks.push_back(std::make_unique<PartCheck>(context));
    checks.push_back(make_moved_audio_check(context));
  }
  return checks;
}

}  // namespace playhead
