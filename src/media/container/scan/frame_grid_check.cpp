#include "media/container/scan/frame_grid_check.hpp"

#include <numeric>
#include <ranges>

#include "media/container/audio/frame_grid.hpp"

namespace playhead {
namespace {

/// A decoder may shorten or drop the first frames.
constexpr int decoded_packet_count = 8;
/// Timestamps that have been rounded to milliseconds twice lie within a band of this width.
constexpr double maximum_spread_s = 0.002;
/// A track that is stretched by 1001/1000 leaves that band sooner.
constexpr double minimum_run_duration_s = 5;
/// A run's timestamps do not locate its grid more precisely.
constexpr double minimum_shift_s = 0.00025;
/// For all tracks of a film, so that the shifts take at most half of `maximum_corrections_size`.
constexpr std::size_t maximum_shift_count = 96;

/// Consecutive frames on one grid. A residual is a timestamp less the track's origin and the duration of all earlier
/// frames.
struct FrameRun {
  TimeWindow times;
  /// Of the stored timestamps.
  double minimum_residual_s = 0;
  double maximum_residual_s = 0;
  /// Also of those that libavformat estimates within a lace.
  double earliest_residual_s = 0;
};

class FrameGridCheck final : public PacketCheck {
 public:
  FrameGridCheck(const ScanContext& context, RenditionId id)
      : PacketCheck(context),
        id_(std::move(id)),
        track_(context.layout.tracks.at(id_)),
        decoder_(open_probing_decoder(context.demuxer.get_initial_stream(track_.stream_index))) {}

  void add_other_packet(const AVPacket& packet) override {
    if (packet.stream_index != track_.stream_index) {
      return;
    }
    const bool is_stored = packet.pos != std::exchange(previous_offset_, packet.pos);
    const std::optional<double> time_s = get_packet_time_s(packet);
    const bool is_measured = ++packet_count_ > decoded_packet_count;
    // Only the frames of Vorbis vary in size.
    if (decoder_ && (!is_measured || decoder_->codec_id == AV_CODEC_ID_VORBIS)) {
      measure_frame(packet);
    }
    if (!is_measured || interval_s_ <= 0) {
      return;
    }
    const double counted_s =
        static_cast<double>(std::exchange(sample_count_, sample_count_ + frame_size_)) / sample_rate_;
    if (time_s) {
      const double residual_s = *time_s - track_.frame_grid_origin_s.value() - counted_s;
      if (is_stored) {
        add_timestamp(*time_s, residual_s);
      } else if (run_) {
        run_->earliest_residual_s = std::min(run_->earliest_residual_s, residual_s);
      }
    }
  }

  void finish() override {
    end_run();
    std::map<std::string, std::vector<GridShift>>& all_shifts = context_.corrections.grid_shifts;
    all_shifts.erase(id_.value);
    std::size_t count = shifts_.size();
    for (const std::vector<GridShift>& shifts : all_shifts | std::views::values) {
      count += shifts.size();
    }
    // Each segment follows a slow drift by itself, without the gap of a shift.
    const bool is_drifting = gradual_end_count_ > std::max(abrupt_end_count_, 1L);
    if (!shifts_.empty() && !is_drifting && count <= maximum_shift_count) {
      all_shifts[id_.value] = shifts_;
    }
  }

 private:
  void measure_frame(const AVPacket& packet) {
    const Frame frame(av_frame_alloc());
    if (avcodec_send_packet(decoder_.get(), &packet) == 0) {
      while (avcodec_receive_frame(decoder_.get(), frame.get()) == 0 && frame->sample_rate > 0) {
        sample_rate_ = frame->sample_rate;
        frame_size_ = frame->nb_samples;
        interval_s_ = get_grid_interval_s(decoder_->codec_id, *frame);
      }
    }
  }

  void add_timestamp(double time_s, double residual_s) {
    const double step_s = std::abs(residual_s - std::exchange(previous_residual_s_, residual_s));
    if (run_ &&
        std::max(run_->maximum_residual_s - residual_s, residual_s - run_->minimum_residual_s) > maximum_spread_s) {
      ++(step_s < timestamp_precision_s ? gradual_end_count_ : abrupt_end_count_);
      end_run();
    }
    if (!run_) {
      run_ = {{time_s, time_s}, residual_s, residual_s, residual_s};
    }
    run_ = {{run_->times.begin_s, time_s},
            std::min(run_->minimum_residual_s, residual_s),
            std::max(run_->maximum_residual_s, residual_s),
            std::min(run_->earliest_residual_s, residual_s)};
  }

  /// Adds a shift for the current run unless the grid before it serves it too.
  void end_run() {
    const std::optional<FrameRun> run = std::exchange(run_, std::nullopt);
    const bool is_first_run = std::exchange(is_first_run_, false);
    if (!run || run->times.end_s - run->times.begin_s < minimum_run_duration_s) {
      return;
    }
    const double applied_s = shifts_.empty() ? 0 : shifts_.back().shift_s;
    const double shift_s = std::remainder(std::midpoint(run->minimum_residual_s, run->maximum_residual_s), interval_s_);
    // Each segment estimates a point of an unresolved grid from several timestamps, which suffices for the first one.
    const bool has_grid_points = interval_s_ < minimum_resolved_grid_interval_s
                                     ? is_first_run
                                     : find_grid_point_s(run->earliest_residual_s - applied_s, interval_s_) &&
                                           find_grid_point_s(run->maximum_residual_s - applied_s, interval_s_);
    if (!has_grid_points && std::abs(std::remainder(shift_s - previous_shift_s_, interval_s_)) > minimum_shift_s) {
      shifts_.push_back({run->times.begin_s, std::round(shift_s * sample_rate_) / sample_rate_});
    } else if (!is_first_run) {
      return;
    }
    previous_shift_s_ = shift_s;
  }

  const RenditionId id_;
  const SourceTrack& track_;
  CodecContext decoder_;
  int sample_rate_ = 0;
  int frame_size_ = 0;
  std::int64_t sample_count_ = 0;
  double interval_s_ = 0;
  std::int64_t packet_count_ = 0;
  std::int64_t previous_offset_ = -1;
  double previous_residual_s_ = 0;
  std::optional<FrameRun> run_;
  bool is_first_run_ = true;
  /// Of the first run, or of the latest in `shifts_`.
  double previous_shift_s_ = 0;
  std::int64_t gradual_end_count_ = 0;
  std::int64_t abrupt_end_count_ = 0;
  std::vector<GridShift> shifts_;
};

}  // namespace

std::unique_ptr<PacketCheck> make_frame_grid_check(const ScanContext& context, const RenditionId& track) {
  return std::make_unique<FrameGridCheck>(context, track);
}

}  // namespace playhead
