#include "media/container/scan/packet_checks.hpp"

#include <algorithm>
#include <map>
#include <numeric>
#include <ranges>

#include "media/container/caption_data.hpp"
#include "media/container/scan/audio_checks.hpp"
#include "media/container/scan/mpeg_checks.hpp"
#include "media/container/video_bitstream.hpp"

namespace playhead {
namespace {

bool is_keyframe(const AVPacket& packet) { return (packet.flags & AV_PKT_FLAG_KEY) != 0; }

/// Compares the in-band headers that a decoder from the start has at each keyframe with those that a seek gives it.
class HeaderCheck final : public PacketCheck {
 public:
  using PacketCheck::PacketCheck;

  void add_video_packet(const AVPacket& packet) override {
    // A later part of MPEG-TS gets no headers from the index.
    if (get_part_stream(packet)) {
      return;
    }
    const AVCodecParameters& codec = *context_.demuxer.get_initial_stream(packet.stream_index).codecpar;
    headers_.update_from_packet(codec, packet);
    if (!is_keyframe(packet) || has_sequence_header(codec, packet)) {
      return;
    }
    const StreamHeaders indexed = find_stream_headers(context_.layout.video_headers, packet.pos);
    const std::string_view extradata = headers_.extradata.empty() ? get_extradata(codec) : headers_.extradata;
    context_.corrections.needs_all_headers |= !std::ranges::all_of(headers_.units, [&](const std::string& unit) {
      return indexed.units.empty() ? extradata.find(unit) != std::string_view::npos
                                   : std::ranges::count(indexed.units, unit) > 0;
    });
  }

 private:
  StreamHeaders headers_;
};

class CaptionCheck final : public PacketCheck {
 public:
  using PacketCheck::PacketCheck;

  void add_video_packet(const AVPacket& packet) override {
    for (const CaptionPair& pair : extract_caption_pairs(packet, 0)) {
      // Damage can imitate one command, and encoders send each twice.
      if (const std::optional<int> channel = get_resumed_caption_channel(pair); channel && ++counts_[*channel] == 2) {
        context_.corrections.caption_channels.insert(*channel);
      }
    }
  }

 private:
  std::map<int, std::int64_t> counts_;
};

/// Finds the keyframes of the container's index that are missing, or at which a player cannot start.
class KeyframeCheck final : public PacketCheck {
 public:
  using PacketCheck::PacketCheck;

  void add_video_packet(const AVPacket& packet) override {
    const std::optional<double> time_s = get_packet_time_s(packet);
    if (time_s && is_keyframe(packet)) {
      const VideoBitstream bitstream(*context_.demuxer.get_video_stream().codecpar);
      const bool is_random_access = bitstream.is_random_access_point(packet);
      keyframes_[context_.layout.get_frame_number(*time_s)] = {
          is_random_access, !is_random_access && bitstream.is_recovery_point(packet)};
    }
  }

  void finish() override {
    const SourceLayout& layout = context_.layout;
    const std::vector<SeekPoint>& listed = context_.demuxer.get_keyframes();
    // Chromium cannot start at a recovery point, so a few of them are better dropped than declared.
    bool has_recovery_points = layout.remux_format.value().has_recovery_points;
    if (!has_recovery_points &&
        2 * std::ranges::count(keyframes_ | std::views::values, true, &Keyframe::is_recovery_point) >
            std::ssize(keyframes_)) {
      has_recovery_points = context_.corrections.has_recovery_points = true;
    }
    const auto can_start_at = [=](Keyframe keyframe) {
      return keyframe.is_random_access_point || (has_recovery_points && keyframe.is_recovery_point);
    };
    std::set<std::size_t> indexes;
    for (std::size_t index = 1; index < listed.size(); ++index) {
      // The remuxer begins a seek point with that packet too.
      const auto found = keyframes_.lower_bound(layout.get_frame_number(listed[index].time_s));
      if (found != keyframes_.end() &&
          (!can_start_at(found->second) ||
           found->first > layout.get_frame_number(listed[index].time_s + maximum_delay_s))) {
        indexes.insert(index);
      }
    }
    if (indexes.size() <= maximum_false_count) {
      context_.corrections.false_keyframe_indexes.merge(indexes);
    }
  }

 private:
  static constexpr double maximum_delay_s = 0.5;
  /// More would not fit into the film's record. The remuxer still marks each such seek point as unplayable.
  static constexpr std::size_t maximum_false_count = 1500;

  struct Keyframe {
    bool is_random_access_point = false;
    bool is_recovery_point = false;
  };

  /// By frame number.
  std::map<std::int64_t, Keyframe> keyframes_;
};

/// Adds up the size of each segment of `source_rendition`.
class BitRateMeter final : public PacketCheck {
 public:
  using PacketCheck::PacketCheck;

  void add_video_packet(const AVPacket& packet) override {
    const Timeline& timeline = context_.info.timeline;
    // A segment begins with the first packet that is shown in it. One damaged timestamp skips no more than one segment.
    const std::int64_t number =
        context_.layout.get_frame_number(get_packet_time_s(packet).value_or(context_.layout.start_s));
    const auto reaches_segment = [&](SegmentIndex index) {
      return index < timeline.get_end() && number >= timeline.get_first_frame(index) * context_.layout.frame_step;
    };
    const bool is_continuous = std::abs(number - std::exchange(previous_number_, number)) < maximum_step_count;
    for (bool is_first = true; (is_first || is_continuous) && reaches_segment(index_ + 1); is_first = false) {
      ++index_;
    }
    sizes_[index_.value] += packet.size + sample_overhead_size;
  }

  void finish() override {
    const Timeline& timeline = context_.info.timeline;
    const SourceLayout& layout = context_.layout;
    if (static_cast<double>(previous_number_) < minimum_read_fraction * static_cast<double>(layout.video_frames.end)) {
      return;
    }
    double peak = 0;
    for (SegmentIndex begin; begin < timeline.get_end(); ++begin) {
      double size = 0;
      double duration_s = 0;
      for (SegmentIndex index = begin; index < timeline.get_end() && duration_s < 2 * minimum_peak_duration_s;
           ++index) {
        size += static_cast<double>(sizes_[index.value]);
        duration_s += timeline.get_segment_duration_s(index);
        peak = duration_s < minimum_peak_duration_s ? peak : std::max(peak, 8 * size / duration_s);
      }
    }
    const double mean = 8 * static_cast<double>(std::reduce(sizes_.begin(), sizes_.end())) / timeline.get_duration_s();
    context_.result.source_bits_per_second = std::llround(mean);
    context_.result.source_peak_bits_per_second = std::llround(std::max(peak, mean));
  }

 private:
  /// Upper bounds for the boxes of fMP4.
  static constexpr std::int64_t sample_overhead_size = 28;
  static constexpr std::int64_t segment_overhead_size = 400;
  static constexpr std::int64_t maximum_step_count = 32;
  /// RFC 8216, section 4.1, rates runs of segments. A run of twice this duration consists of two that have been rated.
  static constexpr double minimum_peak_duration_s = 3;
  static constexpr double minimum_read_fraction = 0.9;

  std::vector<std::int64_t> sizes_ =
      std::vector<std::int64_t>(context_.info.timeline.get_segment_count(), segment_overhead_size);
  SegmentIndex index_;
  std::int64_t previous_number_ = 0;
};

}  // namespace

PacketChecks make_packet_checks(const ScanContext& context) {
  const AVCodecParameters& video = *context.demuxer.get_video_stream().codecpar;
  PacketChecks checks = make_mpeg_checks(context);
  std::ranges::move(make_audio_checks(context), std::back_inserter(checks));
  if (can_have_header_units(video) && !context.layout.has_all_headers) {
    checks.push_back(std::make_unique<HeaderCheck>(context));
  }
  if (can_have_captions(video)) {
    checks.push_back(std::make_unique<CaptionCheck>(context));
  }
  if (context.info.find_rendition(source_rendition)) {
    checks.push_back(std::make_unique<KeyframeCheck>(context));
    checks.push_back(std::make_unique<BitRateMeter>(context));
  }
  return checks;
}

}  // namespace playhead
