#pragma once

#include "core/interval_set.hpp"
#include "core/segment_key.hpp"

// The library stores verified source bytes in the files of segments, in chunks of a file of the film's torrent.
namespace playhead {

inline constexpr std::int64_t source_chunk_size = 1 << 20;
/// No encoder has this profile.
inline constexpr std::string_view source_chunk_profile = "source";

/// Returns how many whole copies of each film a fleet of `host_count` hosts keeps.
constexpr std::size_t get_copy_count(std::size_t host_count) {
  return host_count >= 10 ? 3 : std::min<std::size_t>(host_count, 2);
}

inline bool is_source_track(const TrackKey& track) { return track.profile.value == source_chunk_profile; }

/// `file_index` is absent for the file that a torrent's description selects by default.
inline TrackKey make_source_track(const FilmId& film, std::optional<int> file_index, std::int64_t file_size) {
  return {film, ProfileId(std::string(source_chunk_profile)),
          RenditionId(fmt::format("file-{}-{}", file_index ? std::to_string(*file_index) : "default", file_size))};
}

/// Returns the chunks that overlap `range`, which must not be empty.
inline SegmentRange find_source_chunks(ByteRange range) {
  return {SegmentIndex(range.begin / source_chunk_size), SegmentIndex((range.end - 1) / source_chunk_size + 1)};
}

inline ByteRange get_source_chunk_range(SegmentRange chunks, std::int64_t file_size) {
  return {chunks.begin.value * source_chunk_size, std::min(chunks.end.value * source_chunk_size, file_size)};
}

}  // namespace playhead
