#pragma once

#include <map>
#include <set>
#include <vector>

#include "core/json.hpp"

namespace playhead {

/// A stream of an MPEG program or transport stream that begins after libavformat's probe.
struct LateStream {
  /// For a subpicture stream that only a DVD's navigation packets show.
  static constexpr std::int64_t unknown_offset = -1;

  int id = 0;
  /// Of one of its packets.
  std::int64_t offset = 0;
  /// The PID of the audio that has moved to this stream, which is then no track of its own; 0 if there is none.
  int continued_id = 0;

  bool operator==(const LateStream&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(LateStream, id, offset, continued_id)

/// From the source time `begin_s` on, an audio track's frames are `shift_s` later than the grid of its first frame.
struct GridShift {
  double begin_s = 0;
  double shift_s = 0;

  bool operator==(const GridShift&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(GridShift, begin_s, shift_s)

/// Where a scan of the whole file has found something that the samples of indexing miss. Indexing reads those parts
/// too. The catalogue stores this as JSON, and it applies under other encoder profiles until their scan replaces it.
struct IndexCorrections {
  /// For each timestamp jump, the offsets of a video packet shortly before it and of the one after it.
  std::set<std::pair<std::int64_t, std::int64_t>> jump_offsets;
  /// In MPEG-TS, the offsets of video packets that may follow a part with other streams.
  std::set<std::int64_t> part_end_offsets;
  std::vector<LateStream> late_streams;
  /// A keyframe depends on in-band headers that are neither in it nor at the start of the film.
  bool needs_all_headers = false;
  /// The indexes in Demuxer::get_keyframes() of those at which a player of `source` cannot start.
  std::set<std::size_t> false_keyframe_indexes;
  /// Most keyframes are recovery points of open GOPs.
  bool has_recovery_points = false;
  /// The CEA-608 channels, from 1 to 4, that have captions.
  std::set<int> caption_channels;
  /// The indexes of the audio files whose bit rate changes.
  std::set<int> variable_rate_file_indexes;

  // These name a track by the id of its stereo rendition.
  /// The copied tracks that have undecodable AAC frames, or parts that the scan could not read.
  std::set<std::string> damaged_audio_tracks;
  /// The tracks that are not copied, because most of their timestamps are off the grid of their frames.
  std::set<std::string> off_grid_audio_tracks;
  /// For a track of AC-3 or E-AC-3 that gains channels after its start, the film time of a frame that has the most.
  std::map<std::string, double> audio_format_times_s;
  std::map<std::string, std::vector<GridShift>> grid_shifts;

  bool operator==(const IndexCorrections&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(IndexCorrections, jump_offsets, part_end_offsets, late_streams,
                                                needs_all_headers, false_keyframe_indexes, has_recovery_points,
                                                caption_channels, variable_rate_file_indexes, damaged_audio_tracks,
                                                off_grid_audio_tracks, audio_format_times_s, grid_shifts)

/// `text` is ScanResult::corrections.
inline IndexCorrections parse_index_corrections(const std::string& text) {
  return text.empty() ? IndexCorrections() : Json::parse(text).get<IndexCorrections>();
}

}  // namespace playhead
