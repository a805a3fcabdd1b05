#pragma once

#include <cmath>

#include "media/container/demux/block_cache.hpp"
#include "media/container/index_corrections.hpp"
#include "media/container/stream_headers.hpp"
#include "media/film_info.hpp"

namespace playhead {

/// Source times in seconds.
struct TimeWindow {
  double begin_s = 0;
  double end_s = 0;
};

/// An offset to which a Demuxer can seek, and the time of the first packet of a stream that follows it.
struct SeekPoint {
  double time_s = 0;
  std::int64_t offset = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SeekPoint, time_s, offset)

/// Returns the last of `points` at or before `time_s`, or else the first. `points` must not be empty.
const SeekPoint& find_seek_point(const std::vector<SeekPoint>& points, double time_s);

/// Where the packets of an audio stream are. The default value stands for an unknown extent.
struct AudioExtent {
  SeekPoint first{std::numeric_limits<double>::lowest()};
  /// The last packet that has a timestamp. Unless `is_interleaved`, the offset is that of the packet before it.
  SeekPoint last{std::numeric_limits<double>::max()};
  /// The source time at which the last packet ends.
  double end_s = std::numeric_limits<double>::max();
  /// Whether the packets are stored within a few seconds of the video that has their time.
  bool is_interleaved = true;
  /// Whether probes have found a bound, or no packet at all, so that packets can lie outside the extent.
  bool is_estimated = false;

  bool is_empty() const { return end_s <= first.time_s; }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(AudioExtent, first, last, end_s, is_interleaved, is_estimated)

/// How an audio file beside the film is sought. Its times are its own, and its offsets count from its start.
struct AudioFileLayout {
  /// Where the file is in the film's source.
  ByteRange range;
  /// The time that is played at the film's start.
  double start_s = 0;
  /// Empty unless the file is an elementary stream. Then these are frames from all over it, or just the first.
  std::vector<SeekPoint> seek_points;
  /// The mean size of a frame if it is an elementary stream with a constant bit rate, or else 0.
  double frame_size = 0;
  double frame_duration_s = 0;
  /// The time of the track's first packet, and the duration that the file states or implies; 0 if that is unknown.
  double first_time_s = 0;
  double end_s = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(AudioFileLayout, range, start_s, seek_points, frame_size,
                                                frame_duration_s, first_time_s, end_s)

/// The frames of a track's rendition in FilmInfo::alternate_audio.
struct AlternateAudioFormat {
  int sample_rate = 0;
  int frame_size = 0;
  /// The film time of frame 0 in samples, which is within half a frame of 0.
  std::int64_t first_sample = 0;
  /// For a copy, the AudioSpecificConfig of AAC, or the `dac3` or `dec3` box, in base64.
  std::string configuration;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(AlternateAudioFormat, sample_rate, frame_size, first_sample, configuration)

/// The stream from which an audio or subtitle rendition is made.
struct SourceTrack {
  int stream_index = 0;
  /// For audio whose timestamps are rounded to milliseconds, the source time of any one frame.
  std::optional<double> frame_grid_origin_s;
  /// As in Sidecar, for a track beside the film. `stream_index` then counts the tracks of that file.
  std::optional<int> file_index;
  std::optional<int> data_file_index;
  AudioExtent extent;
  std::optional<AudioFileLayout> audio_file;
  /// Sorted. For an audio file, the offsets count from its start.
  std::vector<StreamHeaders> headers;
  /// From 1 to 4 for closed captions, whose `stream_index` is that of the video; otherwise 0.
  int caption_channel = 0;
  std::optional<AlternateAudioFormat> alternate;
  /// As in IndexCorrections. The shifts are sorted.
  bool is_damaged = false;
  std::vector<GridShift> grid_shifts;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SourceTrack, stream_index, frame_grid_origin_s, file_index,
                                                data_file_index, extent, audio_file, headers, caption_channel,
                                                alternate, is_damaged, grid_shifts)

/// A discontinuity in the timestamps of an MPEG transport or program stream.
struct TimestampJump {
  /// The first video packet after the discontinuity, with its corrected time.
  SeekPoint position;
  /// What is added to the stored timestamps from there to the next discontinuity.
  double shift_s = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TimestampJump, position, shift_s)

/// From `begin_s` on, a time that is at least `fraction` of a frame interval past a point of the frame grid belongs to
/// the next point.
struct RoundingThreshold {
  double begin_s = 0;
  double fraction = 0.5;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RoundingThreshold, begin_s, fraction)

/// An entry of libavformat's index that was found by reading the whole file. It is stored as these bytes.
struct ScannedEntry {
  std::int64_t offset = 0;
  std::int64_t timestamp = 0;
  std::int32_t size = 0;
  std::int16_t stream_index = 0;
  std::int16_t flags = 0;
};

/// The ranges of MPEG-TS between which its streams move to other PIDs, or its video changes its codec.
struct StreamParts {
  /// Consecutive. Empty if the file has no such change.
  std::vector<ByteRange> ranges;
  /// The part whose picture size and tracks the film has.
  std::size_t primary_index = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StreamParts, ranges, primary_index)

/// How a player must display a picture of the source. The ladder shows the same, but tone-maps HDR.
struct PictureFormat {
  int width = 0;
  int height = 0;
  int bit_depth = 8;
  int pixel_aspect_numerator = 1;
  int pixel_aspect_denominator = 1;
  /// Code points of ITU-T H.273. They are unspecified only in Dolby Vision without a compatible base layer.
  int matrix = 1;
  int primaries = 1;
  int transfer = 1;
  bool is_full_range = false;

  bool operator==(const PictureFormat&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PictureFormat, width, height, bit_depth, pixel_aspect_numerator,
                                   pixel_aspect_denominator, matrix, primaries, transfer, is_full_range)

/// What the init segment of `source_rendition` states.
struct RemuxFormat {
  PictureFormat picture;
  /// The result of VideoBitstream::read_configuration(), in base64.
  std::string configuration;
  /// The result of encode_hdr_boxes(), in base64.
  std::string hdr_boxes;
  /// As in Rendition.
  bool has_recovery_points = false;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RemuxFormat, picture, configuration, hdr_boxes, has_recovery_points)

/// What indexing measured that the container's header does not state.
struct SourceLayout {
  /// The source times at which the film begins and ends. They cover the video and every audio track.
  double start_s = 0;
  double end_s = 0;
  /// The source's nominal frame rate, which is `frame_step` times the output's.
  double frames_per_second = 0;
  std::int64_t frame_step = 1;
  /// The frame numbers that the video covers. Before and after them, the nearest frame is shown.
  Interval<std::int64_t> video_frames{0, std::numeric_limits<int>::max()};
  /// The video is reordered, and the timestamps that the container gives as presentation times are decoding times.
  bool has_false_presentation_times = false;
  /// Sorted.
  std::vector<StreamHeaders> video_headers;
  /// Whether `video_headers` and SourceTrack::headers come from the whole file, and not only from its first packets.
  bool has_all_headers = false;
  /// Whether the first keyframe has a sequence header of its own. It matters only without `has_all_headers`.
  bool has_in_band_headers = false;
  std::map<RenditionId, SourceTrack> tracks;
  /// The audio and subtitle streams that give no track, each with its index among the file's streams of that kind.
  std::vector<std::pair<RenditionKind, int>> omitted_streams;
  std::optional<int> poster_file_index;
  std::vector<int> font_file_indexes;
  /// Present if the film has `source_rendition`.
  std::optional<RemuxFormat> remux_format;
  /// The level of Dolby Vision 5 whose container has no configuration record; otherwise 0.
  int undeclared_dolby_vision_level = 0;
  /// The container has a Dolby Vision record, but the video has no reference processing units of that profile.
  bool has_false_dolby_vision_record = false;
  /// Both are sorted.
  std::vector<TimestampJump> timestamp_jumps;
  std::vector<RoundingThreshold> rounding_thresholds;
  /// Empty unless the file can be sought neither by its own index nor by its timestamps.
  std::vector<ScannedEntry> scanned_entries;
  std::vector<LateStream> late_streams;
  StreamParts parts;
  /// An input of indexing, which is not stored.
  IndexCorrections corrections;

  const SourceTrack& get_track(const Rendition& rendition) const {
    return tracks.at(rendition.is_alternate_audio() ? rendition.stereo_rendition : rendition.id);
  }
  TimeWindow get_segment_window(const Timeline& timeline, SegmentIndex index) const {
    return {start_s + timeline.get_segment_start_s(index), start_s + timeline.get_segment_start_s(index + 1)};
  }
  /// Returns the source time at which the earliest stream begins. Players start an audio or subtitle file there.
  double find_sidecar_origin_s() const;
  /// Rounds a source time to the nominal frame grid, on which output frame n has the number n * `frame_step`.
  std::int64_t get_frame_number(double time_s) const;
  /// Returns a source time just below the latest that has `frame_number`.
  double get_latest_time_s(std::int64_t frame_number) const;
  /// Returns the number of the source frame that an output frame shows, if the source has a frame with every number.
  std::int64_t get_source_frame_number(std::int64_t output_frame_index) const {
    return std::clamp(output_frame_index * frame_step, video_frames.begin, video_frames.end - 1);
  }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SourceLayout, start_s, end_s, frames_per_second, frame_step,
                                                video_frames, tracks, timestamp_jumps, rounding_thresholds,
                                                omitted_streams, poster_file_index, font_file_indexes, remux_format,
                                                has_false_presentation_times, video_headers, has_all_headers,
                                                has_in_band_headers, late_streams, parts, undeclared_dolby_vision_level,
                                                has_false_dolby_vision_record)

/// The content of MediaIndex::container_state.
struct ContainerState {
  SourceLayout layout;
  /// Every block that constructing a Demuxer reads.
  SourceBlocks header_blocks;
};

Bytes serialize_container_state(const ContainerState& state);
ContainerState parse_container_state(const Bytes& serialized);

}  // namespace playhead
