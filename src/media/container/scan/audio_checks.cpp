#include "media/container/scan/audio_checks.hpp"

#include <numeric>

#include "media/container/audio/aac_verifier.hpp"
#include "media/container/audio/alternate_audio.hpp"
#include "media/container/audio/audio_file.hpp"
#include "media/container/audio/audio_packets.hpp"
#include "media/container/audio/dolby_audio.hpp"
#include "media/container/scan/frame_grid_check.hpp"

namespace playhead {
namespace {

/// Finds the format with the most channels among consecutive frames of AC-3 or E-AC-3.
class ChannelTracker {
 public:
  void add_frame(const DolbyAudioFormat& frame, double film_time_s) {
    if (const Channels channels(frame.channel_count, std::min(frame.object_count, maximum_object_count));
        channels != run_.channels) {
      run_ = {channels};
    }
    if (++run_.frame_count == confirming_frame_count / 2) {
      run_.time_s = film_time_s;
    }
    if (run_.frame_count == confirming_frame_count && run_.channels > widest_.channels) {
      widest_ = run_;
    }
  }

  /// Adds a correction for `track` if that format has more channels than `rendition` declares.
  void report_wider_format(const Rendition& rendition, const RenditionId& track, IndexCorrections& corrections) const {
    if (widest_.channels > Channels(rendition.channel_count, rendition.audio_object_count)) {
      corrections.audio_format_times_s[track.value] = widest_.time_s;
    }
  }

 private:
  /// Damage can imitate a header.
  static constexpr int confirming_frame_count = 16;
  static constexpr int maximum_object_count = 16;

  /// The numbers of channels and of objects.
  using Channels = std::pair<int, int>;
  struct ChannelRun {
    Channels channels;
    int frame_count = 0;
    /// The film time of a frame in the middle of the first `confirming_frame_count`.
    double time_s = 0;
  };

  ChannelRun run_;
  ChannelRun widest_;
};

/// Measures a copied audio rendition, and finds its undecodable frames and the format with the most channels.
class CopyAnalyzer {
 public:
  /// The arguments must outlive this.
  CopyAnalyzer(const Rendition& copy, const SourceLayout& layout, const Timeline& timeline)
      : copy_(copy), layout_(layout), timeline_(timeline), format_(layout.get_track(copy).alternate.value()) {}

  void add_packet(const AVStream& stream, const AVPacket& packet) {
    time_s_ = get_packet_time_s(packet).value_or(time_s_ + get_frame_duration_s() + layout_.start_s) - layout_.start_s;
    if (const std::optional<double> time_s = get_packet_time_s(packet);
        time_s && (packet.flags & estimated_time_flag) == 0) {
      ++timed_packet_count_;
      off_grid_packet_count_ += find_audio_frame_number(format_, layout_, *time_s) ? 0 : 1;
    }
    if (!can_copy_audio_packet(format_, stream, packet)) {
      return;
    }
    if (is_aac(format_)) {
      has_undecodable_frames_ = has_undecodable_frames_ || !verifier_.verify_frame(get_packet_data(packet));
    } else {
      channels_.add_frame(parse_dolby_audio(get_packet_data(packet)).value(), time_s_);
    }
    if (const double end_s = time_s_ + get_frame_duration_s(); end_s > 0 && time_s_ < timeline_.get_duration_s()) {
      CopiedFrames& frames = segments_.at(timeline_.find_segment(std::min(end_s, get_last_start_s())).value);
      ++frames.count;
      frames.size += packet.size;
    }
  }

  void finish(IndexCorrections& corrections, ScanResult& result) const {
    if (has_undecodable_frames_) {
      corrections.damaged_audio_tracks.insert(copy_.stereo_rendition.value);
    }
    if (2 * off_grid_packet_count_ > timed_packet_count_) {
      corrections.off_grid_audio_tracks.insert(copy_.stereo_rendition.value);
    }
    channels_.report_wider_format(copy_, copy_.stereo_rendition, corrections);
    double bit_count = 0;
    double peak = 0;
    for (SegmentIndex index; const CopiedFrames& frames : segments_) {
      const double duration_s = timeline_.get_segment_duration_s(index);
      // One frame more or less is the rounding of the segment's bounds. Silence in AAC takes almost no bits.
      const double filled_s =
          is_aac(format_) ? 0
                          : std::max(duration_s - static_cast<double>(frames.count + 1) * get_frame_duration_s(), 0.0);
      const double segment_bit_count =
          8 * static_cast<double>(frames.size + frames.count * sample_overhead_size + segment_overhead_size) +
          filled_s * static_cast<double>(get_filling_bit_rate(copy_));
      bit_count += segment_bit_count;
      peak = std::max(peak, segment_bit_count / std::max(duration_s, minimum_peak_duration_s));
      ++index;
    }
    const double mean = bit_count / timeline_.get_duration_s();
    result.audio_bit_rates[copy_.id.value] = {std::llround(mean), std::llround(std::max(peak, mean))};
  }

 private:
  /// For the boxes of fMP4.
  static constexpr std::int64_t sample_overhead_size = 4;
  static constexpr std::int64_t segment_overhead_size = 120;
  /// Only a film's last segment is shorter.
  static constexpr double minimum_peak_duration_s = 0.5;

  struct CopiedFrames {
    std::int64_t count = 0;
    std::int64_t size = 0;
  };

  double get_frame_duration_s() const { return 1.0 * format_.frame_size / format_.sample_rate; }
  double get_last_start_s() const {
    return std::midpoint(timeline_.get_segment_start_s(timeline_.get_end() - 1), timeline_.get_duration_s());
  }

  const Rendition& copy_;
  const SourceLayout& layout_;
  const Timeline& timeline_;
  const AlternateAudioFormat& format_;
  AacVerifier verifier_{format_, copy_.channel_count};
  std::vector<CopiedFrames> segments_ = std::vector<CopiedFrames>(timeline_.get_segment_count());
  /// The film time of the latest packet.
  double time_s_ = 0;
  bool has_undecodable_frames_ = false;
  std::int64_t timed_packet_count_ = 0;
  std::int64_t off_grid_packet_count_ = 0;
  ChannelTracker channels_;
};

class CopyCheck final : public PacketCheck {
 public:
  CopyCheck(const ScanContext& context, const Rendition& copy)
      : PacketCheck(context),
        stream_index_(context.layout.get_track(copy).stream_index),
        analyzer_(copy, context.layout, context.info.timeline) {}

  void add_other_packet(const AVPacket& packet) override {
    if (packet.stream_index == stream_index_) {
      analyzer_.add_packet(context_.demuxer.get_initial_stream(stream_index_), packet);
    }
  }

  void finish() override { analyzer_.finish(context_.corrections, context_.result); }

 private:
  int stream_index_;
  CopyAnalyzer analyzer_;
};

/// Finds surround sound in a track of AC-3 or E-AC-3 that begins in stereo and cannot be copied.
class SurroundCheck final : public PacketCheck {
 public:
  SurroundCheck(const ScanContext& context, const Rendition& stereo) : PacketCheck(context), stereo_(stereo) {}

  void add_other_packet(const AVPacket& packet) override {
    if (packet.stream_index == context_.layout.get_track(stereo_).stream_index) {
      time_s_ = get_packet_time_s(packet).value_or(time_s_);
      if (const std::optional<DolbyAudioFormat> frame = parse_dolby_audio(get_packet_data(packet))) {
        channels_.add_frame(*frame, time_s_ - context_.layout.start_s);
      }
    }
  }

  void finish() override { channels_.report_wider_format(stereo_, stereo_.id, context_.corrections); }

 private:
  const Rendition& stereo_;
  double time_s_ = 0;
  ChannelTracker channels_;
};

/// Returns consecutive windows that cover the film, and whose packets fit into memory.
std::vector<TimeWindow> list_windows(const SourceLayout& layout) {
  constexpr double window_duration_s = 120;
  std::vector<TimeWindow> windows{{layout.start_s - 1, layout.start_s + window_duration_s}};
  while (windows.back().end_s < layout.end_s + 1) {
    windows.push_back({windows.back().end_s, windows.back().end_s + window_duration_s});
  }
  return windows;
}

/// `packets` are a result of read_audio_packets() for `window`, and so overlap those of the adjacent windows.
void add_window_packets(CopyAnalyzer& analyzer, const AVStream& stream, std::span<const Packet> packets,
                        TimeWindow window) {
  for (double time_s = window.begin_s; const Packet& packet : packets) {
    time_s = get_packet_time_s(*packet).value_or(time_s);
    if (time_s >= window.begin_s && time_s < window.end_s) {
      analyzer.add_packet(stream, *packet);
    }
  }
}

/// Calls `add_window` for each window of the film, and reports what the analyzer has found.
void check_copy(const Rendition& copy, const SourceLayout& layout, const Timeline& timeline,
                IndexCorrections& corrections, ScanResult& result,
                const std::function<void(CopyAnalyzer&, TimeWindow)>& add_window) {
  CopyAnalyzer analyzer(copy, layout, timeline);
  for (const TimeWindow window : list_windows(layout)) {
    try {
      add_window(analyzer, window);
    } catch (const Error& error) {
      if (error.get_origin() != FailureOrigin::source) {
        throw;
      }
      // A segment can read the intact part of this window, whose frames have not been verified.
      corrections.damaged_audio_tracks.insert(copy.stereo_rendition.value);
    }
  }
  analyzer.finish(corrections, result);
}

}  // namespace

PacketChecks make_audio_checks(const ScanContext& context) {
  PacketChecks checks;
  for (const Rendition& copy : context.info.alternate_audio) {
    if (copy.is_copied_audio && !context.demuxer.has_packet_index()) {
      checks.push_back(std::make_unique<CopyCheck>(context, copy));
    }
  }
  for (const auto& [id, track] : context.layout.tracks) {
    if (track.frame_grid_origin_s) {
      checks.push_back(make_frame_grid_check(context, id));
    }
    if (const Rendition& stereo = context.info.get_rendition(id);
        stereo.kind == RenditionKind::audio && !track.alternate) {
      checks.push_back(std::make_unique<SurroundCheck>(context, stereo));
    }
  }
  return checks;
}

void check_indexed_audio(Demuxer& demuxer, const ScanContext& context) {
  const SourceLayout& layout = context.layout;
  for (const Rendition& copy : context.info.alternate_audio) {
    if (!copy.is_copied_audio || !demuxer.has_packet_index()) {
      continue;
    }
    const SourceTrack& track = layout.get_track(copy);
    check_copy(copy, layout, context.info.timeline, context.corrections, context.result,
               [&](CopyAnalyzer& analyzer, TimeWindow window) {
                 add_window_packets(analyzer, demuxer.get_initial_stream(track.stream_index),
                                    read_audio_packets(demuxer, layout, track, window.begin_s, window), window);
               });
  }
}

void check_audio_files(SourceReader& source, const MediaIndex& index, IndexCorrections& corrections,
                       ScanResult& result) {
  const SourceLayout layout = parse_container_state(index.container_state).layout;
  for (const Rendition& copy : index.info.alternate_audio) {
    const SourceTrack& track = layout.get_track(copy);
    if (!copy.is_copied_audio || !track.audio_file) {
      continue;
    }
    SourceSlice slice(source, track.audio_file->range);
    BlockCache cache(slice);
    cache.set_sequential();
    check_copy(copy, layout, index.info.timeline, corrections, result, [&](CopyAnalyzer& analyzer, TimeWindow window) {
      AudioFileReader reader(cache, track, layout);
      add_window_packets(analyzer, reader.get_stream(), reader.read_packets(window), window);
    });
  }
}

}  // namespace playhead
