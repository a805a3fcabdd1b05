#include "media/container/timing/video_timing.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

#include "media/container/timing/timestamp_jumps.hpp"

namespace playhead {
namespace {

constexpr std::array<AVRational, 11> standard_rates{{{24000, 1001},
                                                     {24, 1},
                                                     {25, 1},
                                                     {30000, 1001},
                                                     {30, 1},
                                                     {48000, 1001},
                                                     {48, 1},
                                                     {50, 1},
                                                     {60000, 1001},
                                                     {60, 1},
                                                     {120, 1}}};
/// The rate of a film that has a single frame.
constexpr AVRational default_rate{25, 1};
/// Irregular frames whose typical rate is below the first, as in a screen recording, are placed on a grid of the
/// second.
constexpr double minimum_variable_rate = 20;
constexpr AVRational fine_rate{30, 1};
/// A rate below the first may be that of a still picture, and is checked at this many positions. Another low rate is
/// checked at the ends of the film.
constexpr double maximum_still_rate = 6;
constexpr int still_rate_sample_count = 16;
/// A rate is variable if a sample's is this many times as high.
constexpr double maximum_sampled_rate_ratio = 1.4;
/// A higher rate in a header is the timestamp resolution of a variable-rate stream.
constexpr double maximum_plausible_rate = 241;
/// Enough to tell 23.976 from 24 frames per second with timestamps in milliseconds.
constexpr std::size_t sampled_frame_count = 72;
/// Fewer frames say nothing about the rate.
constexpr std::size_t minimum_frame_count = 12;
/// A stream that may be reordered, but is not within this many frames, is believed.
constexpr std::size_t reordering_frame_count = 12;
/// The relative error of a measured rate.
constexpr double rate_tolerance = 0.01;
/// The distance, in frame intervals, that a rounding threshold keeps from frames. It exceeds a jitter of 1 ms.
constexpr double threshold_margin = 0.07;
/// A time that is this far after those of all other frames may be damaged, in up to this many frames.
constexpr double minimum_damaged_distance_s = 0.5;
constexpr std::ptrdiff_t maximum_damaged_frame_count = 300;
/// No codec stores a frame ahead of more frames that are shown before it.
constexpr std::ptrdiff_t maximum_overtaken_frame_count = 16;
/// The order of the last frames is decoded only if their keyframe is within this many frames and bytes of the end.
constexpr std::size_t maximum_decoded_frame_count = 600;
constexpr std::int64_t maximum_decoded_size = 32 << 20;
/// In the order of preference.
constexpr std::array threshold_fractions{0.5, 0.35, 0.65};

bool is_near_rate(AVRational first, AVRational second) {
  return std::abs(av_q2d(first) / av_q2d(second) - 1) < rate_tolerance;
}

/// Returns the simple rate, round frame duration or NTSC rate that `rate` equals within a precise measurement's error.
std::optional<AVRational> find_exact_rate(double rate) {
  constexpr double maximum_error = 1e-5;
  const auto round_term = [](double value) { return static_cast<int>(std::clamp(std::round(value), 1.0, 1e5)); };
  for (const AVRational candidate : {av_d2q(rate, 100), AVRational{1000, round_term(1000 / rate)},
                                     AVRational{1000 * round_term(rate * 1.001), 1001}}) {
    if (std::abs(av_q2d(candidate) / rate - 1) < maximum_error) {
      return av_mul_q(candidate, {1, 1});
    }
  }
  return std::nullopt;
}

/// `is_precise` says that `rate` is stated, or measured over the whole film.
AVRational snap_frame_rate(double rate, bool is_precise = false) {
  const auto get_error = [rate](AVRational candidate) { return std::abs(av_q2d(candidate) / rate - 1); };
  const AVRational nearest = std::ranges::min(standard_rates, {}, get_error);
  double rounded_rate = std::max(std::round(rate * 100), 1.0) / 100;
  if (rate < 1) {
    // A slide show has a round rate, such as 0.3, or a round frame duration, such as 7 s.
    rounded_rate = std::ranges::min(rounded_rate, 100 / std::min(std::round(100 / rate), 10'000.0), {},
                                    [rate](double candidate) { return std::abs(candidate - rate); });
  } else if (is_precise && rate < minimum_variable_rate) {
    // A slower grid would drop slides.
    rounded_rate = av_q2d(av_d2q(rate, 10'000));
  }
  return get_error(nearest) < rate_tolerance ? nearest
                                             : find_exact_rate(rate).value_or(av_d2q(rounded_rate, 1'000'000));
}

/// Averages the intervals near the median. That cancels timestamp rounding and 3:2 pulldown, and ignores gaps.
AVRational estimate_frame_rate(std::vector<double> times_s, bool is_whole_film = false) {
  std::ranges::sort(times_s);
  std::vector<double> intervals_s;
  for (std::size_t index = 1; index < times_s.size(); ++index) {
    if (times_s[index] > times_s[index - 1]) {
      intervals_s.push_back(times_s[index] - times_s[index - 1]);
    }
  }
  if (intervals_s.empty()) {
    return default_rate;
  }
  std::ranges::sort(intervals_s);
  const double median_s = intervals_s[intervals_s.size() / 2];
  const bool has_pulldown = intervals_s[intervals_s.size() * 2 / 3] > 1.4 * intervals_s[intervals_s.size() / 3];
  const double maximum_ratio = has_pulldown ? 1.55 : 1.15;
  std::erase_if(intervals_s,
                [=](double value) { return std::max(value / median_s, median_s / value) > maximum_ratio; });
  const double rate = static_cast<double>(intervals_s.size()) / std::reduce(intervals_s.begin(), intervals_s.end());
  return snap_frame_rate(std::min(rate, maximum_plausible_rate), is_whole_film);
}

/// Returns the rate of the frames after the last timestamp jump in `records`, if there are at least `minimum_count`.
std::optional<AVRational> estimate_sample_rate(std::span<const PacketRecord> records, std::size_t minimum_count) {
  std::vector<double> times_s;
  std::size_t frame_count = 0;
  for (const PacketRecord& record : records) {
    if (&record != records.data() && is_timestamp_jump(*std::prev(&record), record)) {
      times_s.clear();
      frame_count = 0;
    }
    times_s.push_back(record.time_s);
    frame_count += record.packet_count;
  }
  if (frame_count < minimum_count || times_s.size() < 2) {
    return std::nullopt;
  }
  if (frame_count == times_s.size()) {
    return estimate_frame_rate(std::move(times_s));
  }
  const double duration_s = records.back().decoding_time_s - records.last(times_s.size()).front().decoding_time_s;
  const auto interval_count = static_cast<double>(frame_count - records.back().packet_count);
  return snap_frame_rate(std::min(interval_count / std::max(duration_s, 1e-3), maximum_plausible_rate));
}

/// Reads `frame_count` frames from about `fraction` of the film on.
std::vector<PacketRecord> read_frames(Demuxer& demuxer, const PacketRecord& last_record, double fraction,
                                      std::size_t frame_count) {
  const AVStream& stream = demuxer.get_video_stream();
  const std::vector<SeekPoint>& keyframes = demuxer.get_keyframes();
  const auto scale_value = [fraction](std::int64_t value) {
    return static_cast<std::int64_t>(fraction * static_cast<double>(value));
  };
  if (!demuxer.can_seek_to_offset()) {
    demuxer.seek_to_time(stream, std::lerp(demuxer.get_start().time_s, last_record.time_s, fraction));
  } else {
    demuxer.seek_to_offset(keyframes.empty() || fraction == 0
                               ? scale_value(last_record.offset)
                               : keyframes[scale_value(std::ssize(keyframes) - 1)].offset);
  }
  std::size_t count = 0;
  const auto is_complete = [&](const PacketSample& sample) {
    return sample.records.back().stream_index == stream.index && ++count == frame_count;
  };
  return read_sample(demuxer, 0, is_complete).select_stream(stream.index);
}

std::optional<AVRational> get_stated_rate(const AVStream& stream) {
  for (const AVRational rate : {stream.avg_frame_rate, stream.r_frame_rate}) {
    if (rate.num > 0 && av_q2d(rate) < maximum_plausible_rate) {
      return snap_frame_rate(av_q2d(rate), true);
    }
  }
  return std::nullopt;
}

/// Returns the stated rate, or what it implies, if the measurement confirms it. A header states the field rate, or the
/// rate after 3:2 pulldown, more precisely than a few timestamps show the frame rate.
std::optional<AVRational> match_stated_rate(AVRational stated_rate, AVRational measured_rate) {
  for (const AVRational factor : std::array<AVRational, 4>{{{1, 1}, {1, 2}, {4, 5}, {2, 5}}}) {
    if (const AVRational rate = av_mul_q(stated_rate, factor); is_near_rate(rate, measured_rate)) {
      return rate;
    }
  }
  return std::nullopt;
}

/// Whether nine in ten intervals between the sorted `times_s` are a whole number of frames at `rate`, and the grid of
/// that rate would drop hardly any frame.
bool fits_frame_grid(const std::vector<double>& times_s, AVRational rate) {
  std::size_t misfit_count = 0;
  std::size_t dropped_count = 0;
  for (std::size_t index = 1; index < times_s.size(); ++index) {
    const double frame_count = (times_s[index] - times_s[index - 1]) * av_q2d(rate);
    misfit_count += std::abs(frame_count - std::max(std::round(frame_count), 1.0)) > 0.1 ? 1 : 0;
    dropped_count += frame_count > 0 && frame_count < 0.6 ? 1 : 0;
  }
  return 10 * misfit_count <= times_s.size() && dropped_count < minimum_frame_count;
}

bool is_standard_rate(AVRational rate) {
  return std::ranges::any_of(standard_rates, [=](AVRational candidate) { return av_cmp_q(candidate, rate) == 0; });
}

/// For a demuxer without a packet index.
AVRational sample_frame_rate(Demuxer& demuxer, const PacketSample& tail) {
  const AVStream& stream = demuxer.get_video_stream();
  const auto stated_rate = get_stated_rate(stream);
  const std::vector<PacketRecord> last_frames = tail.select_stream(stream.index);
  if (last_frames.empty()) {
    return stated_rate.value_or(default_rate);
  }
  // MPEG-2 switches pulldown on and off within a film, and credits often have none.
  if (stated_rate && stream.codecpar->codec_id != AV_CODEC_ID_MPEG2VIDEO) {
    const auto tail_rate = estimate_sample_rate(last_frames, minimum_frame_count);
    if (tail_rate ? is_near_rate(*stated_rate, *tail_rate) : demuxer.has_framed_packets()) {
      return *stated_rate;
    }
  }
  // A short film is sampled from its start.
  const double fraction = last_frames.back().time_s - demuxer.get_start().time_s < 10 ? 0 : 0.5;
  const auto measured_rate =
      estimate_sample_rate(read_frames(demuxer, last_frames.back(), fraction, sampled_frame_count), 0);
  if (!measured_rate || !stated_rate) {
    return measured_rate.value_or(stated_rate.value_or(default_rate));
  }
  // A lower, unusual rate is that of a sparse stretch of variable-rate video.
  const bool is_credible = is_standard_rate(*measured_rate) || av_cmp_q(*measured_rate, *stated_rate) > 0;
  const auto matched_rate = match_stated_rate(*stated_rate, *measured_rate);
  return is_credible ? matched_rate.value_or(*measured_rate) : *stated_rate;
}

/// Whether the header states `rate`, and frames from all over a film without a packet index have it.
bool is_rate_constant(Demuxer& demuxer, const PacketSample& tail, AVRational rate) {
  const std::vector<PacketRecord> last_frames = tail.select_stream(demuxer.get_video_stream().index);
  const std::optional<AVRational> stated_rate = get_stated_rate(demuxer.get_video_stream());
  if (!stated_rate || !match_stated_rate(*stated_rate, rate)) {
    return false;
  }
  const auto has_rate = [rate](const std::vector<PacketRecord>& records) {
    const std::optional<AVRational> sample_rate = estimate_sample_rate(records, 0);
    return !sample_rate || av_q2d(*sample_rate) < maximum_sampled_rate_ratio * av_q2d(rate);
  };
  const int sample_count = av_q2d(rate) < maximum_still_rate ? still_rate_sample_count : 1;
  for (int index = 0; index < sample_count && !last_frames.empty(); ++index) {
    if (!has_rate(read_frames(demuxer, last_frames.back(), 1.0 * index / sample_count, minimum_frame_count))) {
      return false;
    }
  }
  return has_rate(last_frames);
}

/// Whether the sorted `times_s` around `index` have a constant rate, but for gaps of up to `frame_count` frames in all.
bool has_vacancy(std::span<const double> times_s, std::ptrdiff_t index, std::ptrdiff_t frame_count,
                 double frame_duration_s) {
  // The first times of a sample lack those of the frames that are stored before it.
  constexpr std::ptrdiff_t first_complete_index = 4;
  std::vector<std::int64_t> steps;
  for (std::ptrdiff_t next = std::max(index - maximum_overtaken_frame_count, first_complete_index);
       next < std::min(index + maximum_overtaken_frame_count, std::ssize(times_s)); ++next) {
    steps.push_back(std::llround((times_s[next] - times_s[next - 1]) / frame_duration_s));
  }
  return std::erase(steps, 1) >= minimum_frame_count && !steps.empty() && std::ranges::min(steps) > 1 &&
         std::reduce(steps.begin(), steps.end()) - std::ssize(steps) <= frame_count;
}

/// Returns ahead of how many earlier frames one of the last `times_s` up to `limit_s` is stored at most.
std::ptrdiff_t measure_reordering(std::span<const double> times_s, double limit_s) {
  std::ptrdiff_t count = 0;
  for (times_s = times_s.last(std::min(times_s.size(), sampled_frame_count)); !times_s.empty();
       times_s = times_s.subspan(1)) {
    if (const double time_s = times_s.front(); time_s <= limit_s) {
      count = std::max(count, std::ranges::count_if(times_s, [=](double other_s) { return other_s < time_s; }));
    }
  }
  return count;
}

/// Returns the latest of the times of the film's last frames, which are in the order of the file. It ignores a few
/// that are far after the others if their positions show that they are damaged, and do not end a still picture.
/// It ignores a longer run if the frames that are stored after it reach `earliest_end_s`.
double find_latest_intact_time_s(const std::vector<double>& times_s, double frame_duration_s,
                                 double earliest_end_s = std::numeric_limits<double>::infinity()) {
  std::vector<double> sorted = times_s;
  std::ranges::sort(sorted);
  const std::ptrdiff_t maximum_count =
      std::max(maximum_damaged_frame_count, sorted.end() - std::ranges::lower_bound(sorted, earliest_end_s) - 1);
  for (std::ptrdiff_t count = std::min(maximum_count, std::ssize(sorted) - 1); count > 0; --count) {
    const std::span intact = std::span(sorted).first(sorted.size() - count);
    std::ptrdiff_t intact_count = 0;
    const auto is_explained = [&](double time_s) {
      intact_count += time_s <= intact.back() ? 1 : 0;
      const std::ptrdiff_t overtaken_count = std::ssize(intact) - intact_count;
      return time_s <= intact.back() || overtaken_count > maximum_overtaken_frame_count ||
             (overtaken_count > measure_reordering(times_s, intact.back()) &&
              has_vacancy(intact, intact_count, count, frame_duration_s));
    };
    if (sorted[intact.size()] - intact.back() > minimum_damaged_distance_s + 2 * frame_duration_s &&
        std::ranges::all_of(times_s, is_explained)) {
      return intact.back();
    }
  }
  return sorted.back();
}

/// Returns the video packets from the last keyframe at or before `time_s` to the end, or none if they are too many.
std::vector<Packet> read_last_packets(Demuxer& demuxer, double time_s) {
  const std::int64_t file_size = demuxer.get_source().get_size();
  std::vector<Packet> packets;
  double margin_s = 0;
  for (std::int64_t size = 256 << 10; packets.empty() && size <= maximum_decoded_size; size *= 2) {
    if (demuxer.can_seek_to_offset()) {
      demuxer.get_source().prefetch_range(file_size - size, size);
      demuxer.seek_to_offset(std::max(file_size - size, 0L));
    } else {
      demuxer.seek_to_time(demuxer.get_video_stream(), time_s - std::exchange(margin_s, 2 * margin_s + 1));
    }
    for (std::int64_t read_size = 0; Packet packet = demuxer.read_video_packet();) {
      const bool is_start = (packet->flags & AV_PKT_FLAG_KEY) != 0 && get_packet_time_s(*packet) <= time_s;
      packets.resize(is_start ? 0 : packets.size());
      read_size += packet->size;
      if (read_size > maximum_decoded_size || packets.size() == maximum_decoded_frame_count) {
        return {};
      }
      if (is_start || !packets.empty()) {
        packets.push_back(std::move(packet));
      }
    }
  }
  return packets;
}

/// Returns the times of the frames of `packets` in the order in which a decoder outputs them.
std::vector<double> decode_frame_times_s(const AVStream& stream, std::vector<Packet> packets) {
  const CodecContext decoder = open_probing_decoder(stream);
  const Frame frame(av_frame_alloc());
  std::vector<double> times_s;
  // A null packet drains the decoder.
  packets.resize(decoder ? packets.size() + 1 : 0);
  for (const Packet& packet : packets) {
    for (avcodec_send_packet(decoder.get(), packet.get()); avcodec_receive_frame(decoder.get(), frame.get()) == 0;) {
      if (frame->pts != AV_NOPTS_VALUE) {
        times_s.push_back(to_source_time_s(frame->pts, stream));
      }
    }
  }
  return times_s;
}

/// Returns the time of the frame that is shown last. Frames after a final pause end a still picture, unless the order
/// of the decoder's output, or a Matroska header's duration, shows that their timestamps are damaged.
double find_last_time_s(Demuxer& demuxer, std::vector<double> times_s, double frame_duration_s) {
  // The last keyframe may be damaged too.
  const std::vector<SeekPoint>& keyframes = demuxer.get_keyframes();
  const double latest_s = keyframes.size() < 2 ? find_latest_intact_time_s(times_s, frame_duration_s)
                                               : find_latest_intact_time_s(times_s, frame_duration_s,
                                                                           keyframes[keyframes.size() - 2].time_s);
  // The film's first frame is not adjacent to a sample of its end.
  std::erase_if(times_s, [&](double time_s) { return time_s > latest_s || time_s <= demuxer.get_start().time_s; });
  std::ranges::sort(times_s, std::greater());
  times_s.resize(std::min(std::ssize(times_s), maximum_overtaken_frame_count));
  std::optional<std::vector<double>> shown_times_s;
  for (std::ptrdiff_t index = std::ssize(times_s) - 1; index > 0 && demuxer.has_presentation_times(); --index) {
    const double intact_s = times_s[index];
    if (times_s[index - 1] - intact_s <= minimum_damaged_distance_s + 2 * frame_duration_s) {
      continue;
    }
    if (!shown_times_s) {
      shown_times_s = decode_frame_times_s(demuxer.get_video_stream(), read_last_packets(demuxer, intact_s));
    }
    const auto is_late = [=](double time_s) { return time_s > intact_s + minimum_damaged_distance_s; };
    const std::ptrdiff_t trailing_count =
        std::find_if_not(shown_times_s->rbegin(), shown_times_s->rend(), is_late) - shown_times_s->rbegin();
    const double repaired_s = intact_s + static_cast<double>(trailing_count) * frame_duration_s;
    if (std::ranges::count_if(*shown_times_s, is_late) > trailing_count ||
        (demuxer.get_container() == Container::matroska &&
         std::abs(demuxer.get_stated_end_s() - repaired_s - frame_duration_s) < minimum_damaged_distance_s / 2)) {
      return repaired_s;
    }
  }
  return latest_s;
}

/// Returns the time at which the consecutive video `records` end, without those that are later than `last_time_s`.
double get_video_end_s(std::vector<PacketRecord> records, double last_time_s, double frame_duration_s) {
  std::erase_if(records, [=](const PacketRecord& record) { return record.time_s > last_time_s; });
  // A reordered stream shows a frame after its last decoding time, but MPEG-PS may not state that frame's time.
  if (!records.empty() && (records.back().packet_count > 1 || records.back().decoding_time_s == last_time_s)) {
    const PacketRecord& last = records.back();
    const bool is_reordered =
        std::ranges::any_of(records, [](const PacketRecord& record) { return record.time_s > record.decoding_time_s; });
    const int following_count = last.packet_count - (is_reordered ? 0 : 1);
    last_time_s = std::max(last_time_s, last.decoding_time_s + following_count * frame_duration_s);
  }
  return last_time_s + frame_duration_s;
}

}  // namespace

AVRational measure_frame_rate(Demuxer& demuxer, const PacketSample& tail) {
  const AVStream& stream = demuxer.get_video_stream();
  if (!demuxer.has_packet_index()) {
    const AVRational rate = sample_frame_rate(demuxer, tail);
    return av_q2d(rate) < minimum_variable_rate && !is_rate_constant(demuxer, tail, rate) ? fine_rate : rate;
  }
  std::vector<double> times_s;
  for (const AVIndexEntry& entry : list_index_entries(stream)) {
    times_s.push_back(to_source_time_s(entry.timestamp, stream));
  }
  const AVRational rate = estimate_frame_rate(times_s, true);
  return av_q2d(rate) < minimum_variable_rate && !fits_frame_grid(times_s, rate) ? fine_rate : rate;
}

bool has_false_presentation_times(Demuxer& demuxer) {
  const AVStream& stream = demuxer.get_video_stream();
  if (!demuxer.has_framed_packets() || !demuxer.has_presentation_times() ||
      (avcodec_descriptor_get(stream.codecpar->codec_id)->props & AV_CODEC_PROP_REORDER) == 0) {
    return false;
  }
  const CodecContext decoder = open_probing_decoder(stream);
  demuxer.seek_to_start();
  std::vector<std::int64_t> stored_times;
  std::vector<std::int64_t> shown_times;
  const Frame frame(av_frame_alloc());
  for (bool has_packet = decoder != nullptr; has_packet;) {
    const Packet packet = stored_times.size() < reordering_frame_count ? demuxer.read_video_packet() : nullptr;
    has_packet = packet != nullptr;
    if (has_packet) {
      stored_times.push_back(packet->pts);
    }
    if (!std::ranges::is_sorted(stored_times)) {
      return false;
    }
    for (avcodec_send_packet(decoder.get(), packet.get()); avcodec_receive_frame(decoder.get(), frame.get()) == 0;) {
      shown_times.push_back(frame->pts);
    }
    if (decoder->has_b_frames == 0) {
      return false;
    }
  }
  return !std::ranges::is_sorted(shown_times);
}

double find_intact_video_end_s(std::span<const PacketRecord> records, double frame_duration_s) {
  std::vector<double> times_s;
  std::ranges::transform(records, std::back_inserter(times_s), &PacketRecord::time_s);
  return get_video_end_s({records.begin(), records.end()}, find_latest_intact_time_s(times_s, frame_duration_s),
                         frame_duration_s);
}

double measure_video_end_s(Demuxer& demuxer, const PacketSample& tail, double frame_duration_s) {
  const AVStream& stream = demuxer.get_video_stream();
  std::vector times_s{demuxer.get_start().time_s};
  if (!demuxer.has_packet_index()) {
    std::vector<PacketRecord> records = tail.select_stream(stream.index);
    std::ranges::transform(records, std::back_inserter(times_s), &PacketRecord::time_s);
    return get_video_end_s(std::move(records), find_last_time_s(demuxer, times_s, frame_duration_s), frame_duration_s);
  }
  for (const AVIndexEntry& entry : list_index_entries(stream)) {
    if ((entry.flags & AVINDEX_DISCARD_FRAME) == 0 && entry.pos < demuxer.get_source().get_size()) {
      times_s.push_back(demuxer.get_presentation_time_s(entry));
    }
  }
  return find_last_time_s(demuxer, std::move(times_s), frame_duration_s) + frame_duration_s;
}

std::vector<RoundingThreshold> choose_rounding_thresholds(const SourceLayout& layout, std::vector<double> times_s) {
  std::ranges::sort(times_s);
  std::vector<RoundingThreshold> thresholds;
  for (auto first = times_s.begin(); first != times_s.end();) {
    const auto find_conflict = [&](double fraction) {
      return std::find_if(first, times_s.end(), [&](double time_s) {
        const double position = (time_s - layout.start_s) * layout.frames_per_second;
        return std::abs(position - std::floor(position) - fraction) < threshold_margin;
      });
    };
    // A time conflicts with at most one fraction, so the loop advances.
    const double fraction = std::ranges::max(threshold_fractions, {}, find_conflict);
    thresholds.push_back({*first - 0.01 / layout.frames_per_second, fraction});
    first = find_conflict(fraction);
  }
  return thresholds;
}

}  // namespace playhead
