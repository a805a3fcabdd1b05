#include "media/container/timing/timestamp_jumps.hpp"

#include <numeric>

#include "media/container/demux/backward_seek.hpp"
#include "media/container/timing/video_timing.hpp"

namespace playhead {
namespace {

/// FFmpeg's own limit for a forward jump.
constexpr double maximum_gap_s = 10;
constexpr double maximum_overlap_s = 0.5;
constexpr int initial_interval_count = 8;
/// An interval of up to this size is read instead of bisected.
constexpr std::int64_t scan_size = 256 << 10;
constexpr std::int64_t maximum_margin_size = 8 << 20;
constexpr std::int64_t probe_size = 32 << 10;
constexpr std::int64_t head_sample_size = 64 << 10;
constexpr std::size_t minimum_head_frame_count = 6;
/// Adjacent intervals are suspect if their bit rates differ by more than this factor.
constexpr double maximum_rate_ratio = 2.5;
/// Bounds the work on a file whose timestamps are noise.
constexpr std::size_t maximum_probe_count = 20'000;
/// Without a suspect interval, a round bisects those whose durations are furthest from what their sizes imply at the
/// median bit rate. A jump keeps its whole deviation in one half, so it stays in front.
constexpr std::size_t speculative_interval_count = 2;
constexpr double minimum_deviation_s = 1.5;
/// Those rounds have a budget, which each jump renews: one probe for this size of the file, up to this count.
constexpr std::int64_t size_per_speculative_probe = 6 << 20;
constexpr std::int64_t maximum_speculative_probe_count = 20;
/// Continuous audio frames stay on one grid of times, and most jumps shift its phase by more than a rounding error.
constexpr double phase_tolerance_s = 0.0015;
/// The budget for bisecting the intervals with such a shift, which each jump renews. A gap in the sound has one too.
constexpr std::int64_t maximum_phase_probe_count = 24;
/// A probe reads up to this duration of video to find an audio packet.
constexpr double maximum_probe_duration_s = 1;
/// A forward jump is followed by this many frames in quick succession, unlike a slide or a damaged timestamp.
constexpr std::ptrdiff_t confirming_frame_count = 4;
constexpr double maximum_confirming_duration_s = 3;

/// Returns the inverse bit rate of the consecutive records `video` after their last jump, or 0 if it is unknown. It
/// omits the largest frame, because a keyframe can be most of a sample that is shorter than a keyframe interval.
double measure_seconds_per_byte(std::span<const PacketRecord> video) {
  for (auto jump = video.begin(); (jump = std::ranges::adjacent_find(video, is_timestamp_jump)) != video.end();) {
    video = {std::next(jump), video.end()};
  }
  if (video.size() < 3) {
    return 0;
  }
  std::int64_t largest_size = 0;
  for (std::size_t index = 1; index < video.size(); ++index) {
    largest_size = std::max(largest_size, video[index].offset - video[index - 1].offset);
  }
  const std::int64_t size = video.back().offset - video.front().offset - largest_size;
  return size <= 0 ? 0 : (video.back().decoding_time_s - video[1].decoding_time_s) / static_cast<double>(size);
}

/// Returns at least `minimum_head_frame_count` video records, which span the first `head_sample_size` bytes.
std::vector<PacketRecord> read_first_video_records(Demuxer& demuxer) {
  const int video_index = demuxer.get_video_stream().index;
  const PacketSample sample = read_sample_at(demuxer, 0, [=](const PacketSample& partial) {
    return partial.records.back().stream_index == video_index && partial.records.back().offset >= head_sample_size &&
           partial.select_stream(video_index).size() >= minimum_head_frame_count;
  });
  return sample.select_stream(video_index);
}

/// Whether reordering cannot explain the difference between the presentation and the decoding time of `record`.
bool has_conflicting_times(const PacketRecord& record, double frame_duration_s) {
  return std::abs(record.time_s - record.decoding_time_s) >
         maximum_gap_s + maximum_reordered_frame_count * frame_duration_s;
}

/// Whether the late presentation time of `record` can end a still picture. Damage to a byte changes a timestamp by a
/// multiple of 2^15 ticks if by seconds, so its lower bits still put the frame a few intervals after its decoding time.
bool can_end_still_picture(const PacketRecord& record, double frame_duration_s) {
  constexpr double tick_s = 1.0 / 90'000;
  constexpr double maximum_still_duration_s = 600;
  const double delay_s = record.time_s - record.decoding_time_s;
  for (std::size_t count = 0; count <= maximum_reordered_frame_count; ++count) {
    if (std::abs(std::remainder(delay_s - static_cast<double>(count) * frame_duration_s, (1 << 15) * tick_s)) <
        2 * tick_s) {
      return false;
    }
  }
  return delay_s > 0 && delay_s < maximum_still_duration_s;
}

/// Returns the end time of `video`, which are the records of `sample` before a jump. It ignores damaged timestamps.
double measure_end_before_jump_s(const PacketSample& sample, std::span<const PacketRecord> video,
                                 double frame_duration_s) {
  std::vector<PacketRecord> intact;
  std::ranges::copy_if(video, std::back_inserter(intact), [&](const PacketRecord& frame) {
    // A late frame also ends a still picture if the sound lasts until its time.
    return !has_conflicting_times(frame, frame_duration_s) || can_end_still_picture(frame, frame_duration_s) ||
           std::ranges::any_of(sample.records, [&](const PacketRecord& record) {
             return record.stream_index != frame.stream_index &&
                    std::abs(record.time_s - frame.time_s) < maximum_gap_s / 4;
           });
  });
  return find_intact_video_end_s(intact.empty() ? video : intact, frame_duration_s);
}

class JumpSearch {
 public:
  JumpSearch(Demuxer& demuxer, const PacketSample& tail, double frame_duration_s)
      : demuxer_(demuxer),
        last_record_(tail.select_stream(demuxer.get_video_stream().index).back()),
        frame_duration_s_(frame_duration_s),
        head_seconds_per_byte_(measure_seconds_per_byte(read_first_video_records(demuxer))),
        tail_seconds_per_byte_(measure_seconds_per_byte(tail.select_stream(demuxer.get_video_stream().index))) {
    for (const PacketRecord& record : tail.records) {
      if (const double rate = demuxer.get_initial_stream(record.stream_index).codecpar->sample_rate;
          rate * record.duration_s >= 1 && record.stream_index <= audio_index_.value_or(record.stream_index)) {
        audio_index_ = record.stream_index;
        audio_frame_duration_s_ = std::round(rate * record.duration_s) / rate;
        audio_times_s_[last_record_.offset] = record.time_s;
      }
    }
  }

  std::vector<TimestampJump> find_jumps(const SourceLayout& layout) {
    std::vector<std::int64_t> offsets(initial_interval_count);
    for (int index = 0; index < initial_interval_count; ++index) {
      offsets[index] = last_record_.offset / initial_interval_count * index;
    }
    probes_[last_record_.offset] = {last_record_};
    for (const auto& [previous_offset, next_offset] : layout.corrections.jump_offsets) {
      scan_frames(previous_offset, previous_offset, next_offset);
    }
    for (const ByteRange& range : layout.parts.ranges) {
      scan_frames(range.begin, range.begin - probe_size, range.begin + probe_size);
    }
    while (probes_.size() < maximum_probe_count) {
      probe_offsets(std::exchange(offsets, {}));
      std::vector<ByteRange> suspects = list_suspect_intervals();
      if (suspects.empty() && audio_index_ && phase_probe_count_ < maximum_phase_probe_count) {
        suspects = list_shifted_intervals();
        phase_probe_count_ += std::ssize(suspects);
      }
      if (suspects.empty() && speculative_probe_count_ < std::min(last_record_.offset / size_per_speculative_probe,
                                                                  maximum_speculative_probe_count)) {
        suspects = list_deviating_intervals();
        speculative_probe_count_ += std::ssize(suspects);
      }
      if (suspects.empty()) {
        break;
      }
      for (const ByteRange& interval : suspects) {
        if (interval.size() > scan_size) {
          offsets.push_back(std::midpoint(interval.begin, interval.end));
        } else {
          scan_interval(interval);
        }
      }
    }
    std::vector<TimestampJump> jumps;
    for (const auto& [offset, step] : steps_) {
      const double shift_s = step.shift_s + (jumps.empty() ? 0 : jumps.back().shift_s);
      jumps.push_back({{step.position.time_s + shift_s, offset}, shift_s});
    }
    return jumps;
  }

 private:
  struct Probe {
    /// The first video packet after the probe's offset.
    PacketRecord record;
    /// Whether the bytes up to the next probe have been read.
    bool is_scanned = false;
  };

  struct ProbeInterval {
    ByteRange offsets;
    double size = 0;
    double duration_s = 0;
    bool is_scanned = false;
    bool has_jump = false;
  };

  /// The probes of one call download together.
  void probe_offsets(const std::vector<std::int64_t>& offsets) {
    for (const std::int64_t offset : offsets) {
      demuxer_.get_source().prefetch_range(offset, probe_size);
    }
    const int video_index = demuxer_.get_video_stream().index;
    for (const std::int64_t offset : offsets) {
      demuxer_.get_source().trim();
      const PacketSample sample = read_sample_at(
          demuxer_, offset, [=](const PacketSample& partial) { return partial.has_stream(video_index); });
      probes_[offset] = {sample.has_stream(video_index) ? sample.records.back() : last_record_};
    }
  }

  /// The durations leave out the jumps that have been found.
  std::vector<ProbeInterval> list_intervals() const {
    std::vector<ProbeInterval> intervals;
    for (auto left = probes_.begin(), right = std::next(left); right != probes_.end(); left = right++) {
      const PacketRecord& first = left->second.record;
      const PacketRecord& last = right->second.record;
      double duration_s = last.decoding_time_s - first.decoding_time_s;
      for (auto step = steps_.upper_bound(first.offset); step != steps_.end() && step->first <= last.offset; ++step) {
        duration_s += step->second.shift_s;
      }
      if (last.offset > first.offset) {
        intervals.push_back({{left->first, right->first},
                             static_cast<double>(last.offset - first.offset),
                             duration_s,
                             left->second.is_scanned,
                             steps_.upper_bound(first.offset) != steps_.upper_bound(last.offset)});
      }
    }
    return intervals;
  }

  static bool is_inconsistent(const ProbeInterval& interval, const ProbeInterval& neighbor) {
    const auto [shorter_s, longer_s] =
        std::minmax({interval.duration_s, neighbor.duration_s * interval.size / neighbor.size});
    return neighbor.duration_s > 0 && longer_s > maximum_rate_ratio * shorter_s &&
           longer_s - shorter_s > maximum_gap_s / 2;
  }

  /// Whether the interval at `index` is the first or the last, and would last half of the film at the bit rate of that
  /// end of the file. It can then hold a whole recording, whose duration cancels the backward jump beside it.
  bool can_hide_recording(const std::vector<ProbeInterval>& intervals, std::size_t index) const {
    if (index > 0 && index + 1 < intervals.size()) {
      return false;
    }
    const double film_duration_s = std::transform_reduce(intervals.begin(), intervals.end(), 0.0, std::plus(),
                                                         std::mem_fn(&ProbeInterval::duration_s));
    return intervals[index].size * (index == 0 ? head_seconds_per_byte_ : tail_seconds_per_byte_) > film_duration_s / 2;
  }

  std::vector<ByteRange> list_suspect_intervals() const {
    const std::vector<ProbeInterval> intervals = list_intervals();
    // The probes of such a file have read much of it already.
    const bool is_small_file = last_record_.offset <= initial_interval_count * scan_size * 2;
    std::vector<ByteRange> suspects;
    for (std::size_t index = 0; index < intervals.size(); ++index) {
      const ProbeInterval& interval = intervals[index];
      if (!interval.is_scanned &&
          (is_small_file || interval.duration_s < -maximum_overlap_s || can_hide_recording(intervals, index) ||
           (index > 0 && is_inconsistent(interval, intervals[index - 1])) ||
           (index + 1 < intervals.size() && is_inconsistent(interval, intervals[index + 1])))) {
        suspects.push_back(interval.offsets);
      }
    }
    return suspects;
  }

  /// Returns the time of the first audio packet after the probe at `offset`, if there is one nearby.
  std::optional<double> read_audio_time_s(std::int64_t offset) {
    const auto [entry, is_new] = audio_times_s_.try_emplace(offset);
    if (is_new) {
      const PacketRecord& video = probes_.at(offset).record;
      read_sample_at(demuxer_, offset, [&, &time_s = entry->second](const PacketSample& partial) {
        const PacketRecord& record = partial.records.back();
        time_s = record.stream_index == audio_index_ ? std::optional(record.time_s) : std::nullopt;
        return time_s || (record.stream_index == video.stream_index &&
                          std::abs(record.time_s - video.time_s) > maximum_probe_duration_s);
      });
    }
    return entry->second;
  }

  /// `intervals` are consecutive.
  bool has_phase_shift(std::span<const ProbeInterval> intervals) {
    const std::optional<double> first_s = read_audio_time_s(intervals.front().offsets.begin);
    const std::optional<double> last_s = read_audio_time_s(intervals.back().offsets.end);
    return first_s && last_s &&
           std::abs(std::remainder(*last_s - *first_s, audio_frame_duration_s_)) > phase_tolerance_s;
  }

  /// Returns an interval in which the phase of the audio shifts from each part between the scanned ones that has one.
  std::vector<ByteRange> list_shifted_intervals() {
    const std::vector<ProbeInterval> intervals = list_intervals();
    std::vector<ByteRange> shifted;
    for (auto begin = intervals.begin(); begin != intervals.end();) {
      const auto end = std::ranges::find_if(begin, intervals.end(), [](const ProbeInterval& interval) {
        return interval.has_jump || interval.is_scanned;
      });
      std::span part(begin, end);
      while (part.size() > 1 && has_phase_shift(part)) {
        const std::span first_half = part.first(part.size() / 2);
        part = has_phase_shift(first_half) ? first_half : part.subspan(first_half.size());
      }
      if (part.size() == 1 && has_phase_shift(part)) {
        shifted.push_back(part.front().offsets);
      }
      begin = std::ranges::next(end, 1, intervals.end());
    }
    return shifted;
  }

  std::vector<ByteRange> list_deviating_intervals() const {
    std::vector<ProbeInterval> intervals = list_intervals();
    std::ranges::sort(intervals, {}, [](const ProbeInterval& interval) { return interval.duration_s / interval.size; });
    double seconds_per_byte = 0;
    for (double size = 0; const ProbeInterval& interval : intervals) {
      if (2 * std::exchange(size, size + interval.size) <= static_cast<double>(last_record_.offset)) {
        seconds_per_byte = interval.duration_s / interval.size;
      }
    }
    const auto get_deviation_s = [=](const ProbeInterval& interval) {
      return interval.is_scanned ? 0 : std::abs(interval.duration_s - interval.size * seconds_per_byte);
    };
    std::ranges::sort(intervals, std::greater(), get_deviation_s);
    std::vector<ByteRange> deviating;
    for (const ProbeInterval& interval : intervals) {
      if (deviating.size() < speculative_interval_count && get_deviation_s(interval) > minimum_deviation_s) {
        deviating.push_back(interval.offsets);
      }
    }
    return deviating;
  }

  void scan_interval(ByteRange interval) {
    probes_.at(interval.begin).is_scanned = true;
    scan_frames(interval.begin, probes_.at(interval.begin).record.offset, probes_.at(interval.end).record.offset);
  }

  /// Records the jumps before the video frames after `begin_offset`, up to the first at or after `end_offset`.
  void scan_frames(std::int64_t seek_offset, std::int64_t begin_offset, std::int64_t end_offset,
                   std::int64_t margin_size = scan_size) {
    const int video_index = demuxer_.get_video_stream().index;
    // The margin holds the frames that are stored before a jump but shown last.
    const std::int64_t offset = std::max(seek_offset - margin_size, 0L);
    demuxer_.get_source().trim();
    demuxer_.get_source().prefetch_range(offset, end_offset + probe_size - offset);
    const PacketSample sample = read_sample_at(demuxer_, offset, [&](const PacketSample& partial) {
      const PacketRecord& record = partial.records.back();
      // The next frame shows which of two conflicting times is damaged.
      return record.stream_index == video_index &&
             record.offset >= end_offset + (has_conflicting_times(record, frame_duration_s_) ? 1 : 0);
    });
    const std::vector<PacketRecord> video = sample.select_stream(video_index);
    for (std::size_t first = 0, index = 1; index < video.size(); ++index) {
      const PacketRecord& next = video[index];
      if (!is_timestamp_jump(video[index - 1], next) || has_audio_between(sample, video[index - 1], next)) {
        continue;
      }
      if (next.offset > begin_offset) {
        if (first == 0 && index <= maximum_reordered_frame_count && offset > 0 && margin_size < maximum_margin_size) {
          scan_frames(seek_offset, begin_offset, end_offset, 2 * margin_size);
          return;
        }
        const double end_s =
            measure_end_before_jump_s(sample, std::span(video).subspan(first, index - first), frame_duration_s_);
        const bool is_time_damaged = has_conflicting_times(next, frame_duration_s_) && index + 1 < video.size() &&
                                     !is_timestamp_jump(next, video[index + 1]) &&
                                     !has_conflicting_times(video[index + 1], frame_duration_s_);
        const double begin_s = is_time_damaged ? next.decoding_time_s : next.time_s;
        steps_[next.offset] = {{begin_s, next.offset}, end_s - begin_s};
        speculative_probe_count_ = phase_probe_count_ = 0;
      }
      first = index;
    }
  }

  Demuxer& demuxer_;
  const PacketRecord last_record_;
  const double frame_duration_s_;
  const double head_seconds_per_byte_;
  const double tail_seconds_per_byte_;
  /// The first audio stream that the end of the file has.
  std::optional<int> audio_index_;
  double audio_frame_duration_s_ = 0;
  /// The results of read_audio_time_s().
  std::map<std::int64_t, std::optional<double>> audio_times_s_;
  std::int64_t phase_probe_count_ = 0;
  std::int64_t speculative_probe_count_ = 0;
  std::map<std::int64_t, Probe> probes_;
  /// By offset, with the stored time and the shift of that jump alone.
  std::map<std::int64_t, TimestampJump> steps_;
};

bool can_have_jumps(const Demuxer& demuxer) {
  return demuxer.get_container() == Container::mpegts || demuxer.get_container() == Container::mpegps;
}

}  // namespace

bool has_audio_between(const PacketSample& sample, const PacketRecord& previous, const PacketRecord& next) {
  // In a program stream, the second frame can begin in the last PES packet of the first, and end after the sound.
  const auto following = std::ranges::find_if(sample.records, [&](const PacketRecord& record) {
    return record.stream_index == next.stream_index && record.offset > next.offset;
  });
  return std::ranges::any_of(sample.records, [&](const PacketRecord& record) {
    return record.stream_index != next.stream_index && record.offset > previous.offset &&
           (following == sample.records.end() || record.offset < following->offset) &&
           record.time_s > previous.decoding_time_s + maximum_gap_s / 4 &&
           record.time_s < next.decoding_time_s - maximum_gap_s / 4;
  });
}

bool is_file_hole(const SourceLayout& layout, std::int64_t file_size, const PacketRecord& previous,
                  const PacketRecord& next) {
  const double step_s = next.decoding_time_s - previous.decoding_time_s;
  return step_s > 0 &&
         maximum_rate_ratio * static_cast<double>(next.offset - previous.offset) * (layout.end_s - layout.start_s) >
             step_s * static_cast<double>(file_size);
}

bool is_timestamp_jump(const PacketRecord& previous, const PacketRecord& next) {
  const double step_s = next.decoding_time_s - previous.decoding_time_s;
  return step_s < -maximum_overlap_s || step_s > maximum_gap_s;
}

std::vector<TimestampJump> find_timestamp_jumps(Demuxer& demuxer, const SourceLayout& layout, const PacketSample& tail,
                                                double frame_duration_s) {
  return can_have_jumps(demuxer) && tail.has_stream(demuxer.get_video_stream().index)
             ? JumpSearch(demuxer, tail, frame_duration_s).find_jumps(layout)
             : std::vector<TimestampJump>();
}

void require_no_missed_jump(Demuxer& demuxer, const SourceLayout& layout, double seek_time_s, TimeWindow window) {
  // Unless the sound jumps too, a gap in the video is a still picture.
  const auto spans_window = [window](const auto& entry) {
    const AudioExtent& extent = entry.second.extent;
    return extent.end_s < AudioExtent().end_s && extent.first.time_s < window.begin_s && extent.end_s > window.end_s;
  };
  if (!can_have_jumps(demuxer) || std::ranges::none_of(layout.tracks, spans_window)) {
    return;
  }
  const AVStream& stream = demuxer.get_video_stream();
  const BackwardSeek seek(demuxer, layout, stream, seek_time_s);
  std::ptrdiff_t late_count = 0;
  const PacketSample sample = read_sample(demuxer, 0, [&](const PacketSample& partial) {
    const PacketRecord& record = partial.records.back();
    return record.decoding_time_s >= window.begin_s &&
           (record.decoding_time_s < window.end_s ||
            (record.stream_index == stream.index && ++late_count == confirming_frame_count));
  });
  const std::vector<PacketRecord> video = sample.select_stream(stream.index);
  if (late_count < confirming_frame_count || std::ssize(video) == late_count) {
    return;
  }
  const PacketRecord& previous = video.end()[-late_count - 1];
  const PacketRecord& next = video.end()[-late_count];
  // The frame that ends a still picture can be decoded at that picture's start.
  const double shown_until_s =
      std::ranges::max(std::span(video).first(video.size() - late_count), {}, &PacketRecord::time_s).time_s;
  const double step_s = next.decoding_time_s - std::max(previous.decoding_time_s, shown_until_s);
  const bool is_hole = is_file_hole(layout, demuxer.get_source().get_size(), previous, next);
  // The sample can begin after that frame, which indexing has included in the shift of a jump that it has found.
  const bool is_known = std::ranges::any_of(layout.timestamp_jumps, [&](const TimestampJump& jump) {
    return jump.position.offset > previous.offset && jump.position.offset <= next.offset;
  });
  if (step_s > maximum_gap_s && !is_known && !is_hole && !has_audio_between(sample, previous, next) &&
      std::abs(video.back().decoding_time_s - next.decoding_time_s) < maximum_confirming_duration_s) {
    throw Error(ErrorCode::source_damaged,
                fmt::format("the file has no picture or sound here: its timestamps jump from {:.1f} s to {:.1f} s",
                            previous.time_s - layout.start_s, next.time_s - layout.start_s));
  }
}

}  // namespace playhead
