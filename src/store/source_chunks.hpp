#pragma once

#include <map>

#include "core/interval_set.hpp"
#include "core/segment_key.hpp"
#include "core/track_profile.hpp"
#include "store/source_id.hpp"

// The library stores verified source bytes in chunks of a file of the film's torrent. A chunk has a SegmentKey, whose
// profile is "source+<source id>".
namespace playhead {

inline constexpr std::int64_t source_chunk_size = 1 << 20;
/// No encoder has this profile.
inline const ProfileId source_chunk_profile("source");

/// Returns how many whole copies of each film a fleet of `host_count` hosts keeps.
constexpr std::size_t get_copy_count(std::size_t host_count) {
  return host_count >= 10 ? 3 : std::min<std::size_t>(host_count, 2);
}

/// Names one host's copy of one source of a film, with the files beside it.
struct CopyKey {
  FilmId film;
  /// Empty for an unidentified copy, which an earlier release has stored.
  SourceId source;

  ProfileId get_profile() const { return make_track_profile(source_chunk_profile, source.value); }
  auto operator<=>(const CopyKey&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CopyKey, film, source)

/// The chunks of a copy, by the `rendition` of their track.
using CopyChunks = std::map<RenditionId, SegmentSet>;

inline bool is_source_track(const TrackKey& track) {
  return get_encoder_profile(track.profile) == source_chunk_profile;
}

inline CopyKey get_copy_key(const TrackKey& track) { return {track.film, SourceId(get_source_tag(track.profile))}; }

/// `file_index` is absent for the file that a torrent's description selects by default.
inline TrackKey make_source_track(const CopyKey& copy, std::optional<int> file_index, std::int64_t file_size) {
  return {copy.film, copy.get_profile(),
          RenditionId(fmt::format("file-{}-{}", file_index ? std::to_string(*file_index) : "default", file_size))};
}

std::vector<SegmentKey> list_chunk_keys(const CopyKey& copy, const CopyChunks& chunks);
/// Returns the source that consists only of the file `name`, if that is a whole file of the torrent.
SourceId make_single_file_source_id(const FilmId& film, const RenditionId& name);
/// Both derive the size from the name of the file, which ends in the file's size.
std::int64_t sum_chunk_sizes(const RenditionId& name, SegmentRange chunks);
std::int64_t sum_chunk_sizes(const CopyChunks& chunks);

/// Returns the chunks that overlap `range`, which must not be empty.
inline SegmentRange find_source_chunks(ByteRange range) {
  return {SegmentIndex(range.begin / source_chunk_size), SegmentIndex((range.end - 1) / source_chunk_size + 1)};
}

inline ByteRange get_source_chunk_range(SegmentRange chunks, std::int64_t file_size) {
  return {chunks.begin.value * source_chunk_size, std::min(chunks.end.value * source_chunk_size, file_size)};
}

}  // namespace playhead
