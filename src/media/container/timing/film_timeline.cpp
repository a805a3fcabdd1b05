#include "media/container/timing/film_timeline.hpp"

#include "media/container/audio/audio_tracks.hpp"
#include "media/container/timing/timestamp_jumps.hpp"
#include "media/container/timing/video_timing.hpp"
#include "media/media_limits.hpp"
#include "media/timeline_cutter.hpp"

namespace playhead {
namespace {

constexpr double maximum_output_frame_rate = 30.5;
constexpr double minimum_output_frame_rate = 2;
/// Audio that begins or ends this close to the video is the padding of its encoder or muxer, and does not extend the
/// film.
constexpr double audio_padding_s = 0.25;
/// The first frame, and the first packet of each audio track.
constexpr std::int64_t typical_head_sample_size = 128 << 10;

/// Returns the union of `video` and the audio tracks that overlap it.
TimeWindow cover_audio(TimeWindow video, const SourceLayout& layout) {
  TimeWindow film = video;
  for (const auto& [id, track] : layout.tracks) {
    const double begin_s = track.extent.first.time_s;
    const double end_s = track.extent.end_s;
    if (track.extent.is_empty() || begin_s > video.end_s || end_s < video.begin_s) {
      continue;
    }
    // The bounds of an unknown extent are out of range.
    if (begin_s < video.begin_s - audio_padding_s && begin_s > video.end_s - maximum_film_duration_s / 2) {
      film.begin_s = std::min(film.begin_s, begin_s);
    }
    if (end_s > video.end_s + audio_padding_s && end_s < video.begin_s + maximum_film_duration_s / 2) {
      film.end_s = std::max(film.end_s, end_s);
    }
  }
  return film;
}

/// Returns times of video frames from all over the film, as far as they are known without further reads.
std::vector<double> list_frame_times_s(const Demuxer& demuxer, const SourceLayout& layout, const PacketSample& tail) {
  std::vector<double> times_s{demuxer.get_start().time_s};
  std::ranges::transform(demuxer.get_keyframes(), std::back_inserter(times_s), &SeekPoint::time_s);
  if (demuxer.get_keyframes().empty()) {
    const AVStream& stream = demuxer.get_video_stream();
    std::ranges::transform(tail.select_stream(stream.index), std::back_inserter(times_s), &PacketRecord::time_s);
    for (const ScannedEntry& entry : demuxer.has_timestamps() ? layout.scanned_entries : std::vector<ScannedEntry>()) {
      times_s.push_back(to_source_time_s(entry.timestamp, stream));
    }
  }
  return times_s;
}

Timeline fit_timeline(SourceLayout& layout, AVRational source_rate, TimeWindow video, std::vector<double> times_s) {
  if (const double duration_s = video.end_s - video.begin_s; duration_s <= 0 || duration_s > maximum_film_duration_s) {
    throw Error(ErrorCode::unsupported_media,
                fmt::format("the video timestamps run from {:.3f} s to {:.3f} s, which is not a duration of 0 to {} s",
                            video.begin_s, video.end_s, maximum_film_duration_s));
  }
  // A segment holds whole frames, so with a lower rate it could last over 3 s.
  if (const double rate = av_q2d(source_rate); rate < minimum_output_frame_rate && rate != 1) {
    source_rate = av_mul_q(source_rate, {static_cast<int>(std::ceil(minimum_output_frame_rate / rate)), 1});
  }
  AVRational rate = source_rate;
  for (; av_q2d(rate) > maximum_output_frame_rate; layout.frame_step *= 2) {
    rate = av_mul_q(rate, {1, 2});
  }
  const TimeWindow film = cover_audio(video, layout);
  const std::int64_t first_number =
      std::llround(std::ceil((video.begin_s - film.begin_s) * av_q2d(rate))) * layout.frame_step;
  layout.frames_per_second = av_q2d(source_rate);
  layout.start_s = video.begin_s - static_cast<double>(first_number) / layout.frames_per_second;
  layout.end_s = film.end_s;
  layout.rounding_thresholds = choose_rounding_thresholds(layout, std::move(times_s));
  layout.video_frames = {first_number, std::max(layout.get_frame_number(video.end_s), first_number + 1)};
  const std::int64_t frame_count = std::max(layout.get_frame_number(film.end_s), layout.video_frames.end);
  return {rate.num, rate.den, (frame_count + layout.frame_step - 1) / layout.frame_step};
}

void cut_at_keyframes(const Demuxer& demuxer, const SourceLayout& layout, Timeline& timeline) {
  std::vector<std::int64_t> frames;
  for (std::size_t index = 0; const SeekPoint& keyframe : demuxer.get_keyframes()) {
    if (!layout.corrections.false_keyframe_indexes.contains(index++)) {
      frames.push_back((layout.get_frame_number(keyframe.time_s) + layout.frame_step - 1) / layout.frame_step);
    }
  }
  std::ranges::sort(frames);
  if (!frames.empty()) {
    timeline.set_cuts(cut_timeline(timeline, frames));
  }
}

}  // namespace

MeasuredFilm measure_film(Demuxer& demuxer, SourceLayout& layout) {
  const std::vector<int> audio_indexes = list_audio_streams(demuxer);
  const bool needs_samples = !demuxer.has_packet_index();
  const bool needs_head = needs_samples && !audio_indexes.empty();
  if (needs_head) {
    demuxer.get_source().prefetch_range(demuxer.get_start().offset, typical_head_sample_size);
  }
  layout.has_false_presentation_times = has_false_presentation_times(demuxer);
  PacketSample tail = needs_samples ? read_tail_sample(demuxer, audio_indexes) : PacketSample();
  const AVRational frame_rate = measure_frame_rate(demuxer, tail);
  const double frame_duration_s = 1 / av_q2d(frame_rate);
  layout.timestamp_jumps = find_timestamp_jumps(demuxer, layout, tail, frame_duration_s);
  if (!layout.timestamp_jumps.empty()) {
    tail = read_tail_sample(demuxer, audio_indexes);
  }
  const PacketSample head = needs_head ? read_head_sample(demuxer, audio_indexes) : PacketSample();

  MeasuredFilm film;
  for (const auto& [rendition, track] : list_audio_tracks(demuxer, head, tail)) {
    film.audio_renditions.push_back(rendition);
    layout.tracks[rendition.id] = track;
  }
  const TimeWindow video{demuxer.get_start().time_s, measure_video_end_s(demuxer, tail, frame_duration_s)};
  film.timeline = fit_timeline(layout, frame_rate, video, list_frame_times_s(demuxer, layout, tail));
  cut_at_keyframes(demuxer, layout, film.timeline);
  return film;
}

}  // namespace playhead
