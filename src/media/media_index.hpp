#pragma once

#include <map>
#include <set>

#include "core/bytes.hpp"
#include "core/interval_set.hpp"
#include "media/film_info.hpp"

namespace playhead {

/// The part of the source file that one segment is made from.
struct SegmentSource {
  /// From the preceding keyframe to the segment's end. Where the container's index is coarser than that, it is
  /// interpolated, and a decoder may read outside it. It is empty if the container has no index.
  ByteRange range;
  /// The film time from that keyframe to the segment's start.
  double preroll_s = 0;
};

/// Everything that indexing learns about a source file. It is a pure function of the file.
struct MediaIndex {
  FilmInfo info;
  std::int64_t source_size = 0;
  /// One entry per segment.
  std::vector<SegmentSource> segments;
  /// What a worker needs to open the container without fetching its header again.
  Bytes container_state;
  /// The size of the audio files beside the film, which are the end of its source.
  std::int64_t appended_audio_size = 0;

  /// Returns the size of the film's own file, or of all files of a DVD title.
  std::int64_t get_film_size() const { return source_size - appended_audio_size; }
};

/// Throws ErrorCode::unsupported_media if a value is out of range. The timeline need not have its cuts.
void validate_film_info(const FilmInfo& info);

/// Returns the file index of each track that is in a file beside the film, or nullopt if `index` does not state them.
std::optional<std::map<RenditionId, int>> find_track_files(const MediaIndex& index);
/// Returns SourceLayout::omitted_streams, or none if `index` does not state them.
std::vector<std::pair<RenditionKind, int>> list_omitted_streams(const MediaIndex& index);
/// Returns the indexes of the files beside the film from which it has tracks. Returns nullopt if `index` does not state
/// them, or has reached the limit of subtitle tracks.
std::optional<std::set<int>> list_track_file_indexes(const MediaIndex& index);

/// The stored format, which carries a version.
Bytes serialize_media_index(const MediaIndex& index);
/// Validates `serialized`, which a process that parsed untrusted bytes wrote. Throws ErrorCode::unsupported_media.
MediaIndex parse_media_index(const Bytes& serialized);

}  // namespace playhead
