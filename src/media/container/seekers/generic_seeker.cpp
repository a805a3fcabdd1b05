#include "media/container/seekers/container_seeker.hpp"

namespace playhead {
namespace {

/// Uses libavformat's own seek. A new context for each makes the packets independent of earlier reads, whatever state
/// the format's demuxer keeps.
class GenericSeeker final : public ContainerSeeker {
 public:
  explicit GenericSeeker(const OpenContainer& container) : ContainerSeeker(container) {
    // This yields the packets that probing buffered, with inferred timestamps like those after a seek.
    Packet packet = read_video_packet();
    if (packet && !get_packet_time_s(*packet)) {
      const AVRational rate = av_guess_frame_rate(container.input.get_format(), &container.video, nullptr);
      counted_frame_duration_ = av_rescale_q(1, rate.num > 0 ? av_inv_q(rate) : AVRational{1, 25}, packet->time_base);
      has_presentation_times_ = false;
      packet->dts = 0;
      next_frame_index_ = 1;
    }
    read_start_keyframe(std::move(packet));
  }

  bool has_timestamps() const override { return !counted_frame_duration_; }

  void seek_to_time(const AVStream& stream, double time_s) override {
    FormatInput& input = input_.emplace(get_source());
    check_libav_call(input.open_format(*container_.input.get_format()->iformat, 0), "read the header again");
    input.probe_streams();
    next_frame_index_ = 0;
    if (time_s <= start_.time_s) {
      return;
    }
    if (!has_timestamps()) {
      seek_to_scanned_entry(time_s);
      return;
    }
    restore_scanned_entries(*input.get_format());
    if (input.seek_to_time(container_.video, time_s) < 0) {
      seek_to_time(stream, start_.time_s);
    }
  }

 private:
  void seek_to_scanned_entry(double time_s) {
    const std::vector<ScannedEntry>& entries = container_.layout.scanned_entries;
    const auto next = std::ranges::upper_bound(entries, time_s, {}, [this](const ScannedEntry& entry) {
      return to_source_time_s(entry.timestamp * *counted_frame_duration_, container_.video);
    });
    if (next != entries.begin() &&
        input_->check_source(av_seek_frame(input_->get_format(), -1, std::prev(next)->offset, AVSEEK_FLAG_BYTE)) >= 0) {
      next_frame_index_ = std::prev(next)->timestamp;
    }
  }

  Packet read_stored_packet() override {
    Packet packet = (input_ ? *input_ : container_.input).read_packet();
    if (packet && packet->stream_index == container_.video.index && counted_frame_duration_) {
      packet->dts = next_frame_index_++ * *counted_frame_duration_;
    }
    return packet;
  }

  std::optional<FormatInput> input_;
  /// Present for an elementary stream, whose packets get consecutive decoding times.
  std::optional<std::int64_t> counted_frame_duration_;
  std::int64_t next_frame_index_ = 0;
};

}  // namespace

std::unique_ptr<ContainerSeeker> make_generic_seeker(const OpenContainer& container) {
  return std::make_unique<GenericSeeker>(container);
}

}  // namespace playhead
