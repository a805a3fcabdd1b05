#pragma once

#include <map>
#include <set>
#include <span>

#include "catalogue/film_entry.hpp"
#include "store/source_chunks.hpp"
#include "swarm/torrent_description.hpp"

// What hosts hold of one film, and what follows from that. Nothing here does I/O.
namespace playhead {

/// A file of a film's torrent, as the library stores it.
struct SourceFile {
  /// Absent for the file that the torrent's description selects by default.
  std::optional<int> index;
  std::int64_t size = 0;
  /// The film plays without this file: a poster, a font, or subtitles that the film's index leaves out.
  bool is_optional = false;
  /// The Sidecar::file_index of the sidecar to which this file belongs.
  int sidecar_index = -1;
  /// Set if further files are appended to this one. Otherwise `index` alone identifies its bytes.
  SourceId concatenation;

  TrackKey make_track(const CopyKey& copy) const { return make_source_track(copy, index, size); }
  RenditionId get_name() const { return make_track({}).rendition; }
  SegmentRange get_chunks() const { return find_source_chunks({0, size}); }
  ByteRange get_range(SegmentIndex chunk) const { return get_source_chunk_range({chunk, chunk + 1}, size); }
  bool operator==(const SourceFile& other) const {
    return index == other.index && size == other.size && concatenation == other.concatenation;
  }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SourceFile, index, size, concatenation)

/// Returns the film's file and then the files beside it that it needs; nothing for a magnet link without metadata.
/// It parses the torrent, so it may take milliseconds.
std::vector<SourceFile> list_film_files(const FilmId& film, const TorrentDescription& torrent);
/// Returns the file `torrent.file_index`, or nullopt for a magnet link without metadata. It parses the torrent too.
std::optional<SourceFile> find_source_file(const FilmId& film, const TorrentDescription& torrent);
std::int64_t sum_sizes(std::span<const SourceFile> files);
/// Returns nullopt until indexing has recorded the film's files.
std::optional<SourceId> find_source_id(const FilmSummary& record);

/// One host's account of one film.
struct HostCopy {
  /// By SourceFile::get_name().
  CopyChunks chunks;
  /// The chunks are in the trash or may be evicted, so they can be read but count as no copy.
  bool is_cached = false;
  bool is_reserved = false;
  /// The host's library can hold the whole film; one that has not been kept yet, if necessary in place of its trash.
  bool has_room = false;
  /// The host has just started, and does not know yet whether it has room.
  bool is_loading = false;
  /// The host's disk fails or hangs. Its chunks are worth reading, but count as no copy.
  bool is_disk_failing = false;
  /// Only in a reply to `verify_copy_method`: each of `chunks` has been read and is intact.
  bool is_verified = false;
  /// The repair of other films may need the room.
  bool is_room_claimed = false;
  /// What the host's library would have left with the whole film and its trash.
  std::int64_t remaining_bytes = INT64_MAX;
  /// The size of the films on this host that need space for a copy elsewhere.
  std::int64_t degraded_bytes = 0;
  /// See HostDirectory::get_peak_fleet_size().
  std::size_t peak_host_count = 0;
  /// The source of `chunks`. Absent from a host of the previous release, which has neither source ids nor pins.
  std::optional<SourceId> source;
  /// The pins that the copy's manifest has on disk.
  std::set<PinId> pins;

  /// Returns null unless the host has chunks with the bytes of `file`.
  const SegmentSet* find_chunks(const SourceFile& file) const;
  bool contains(const SourceFile& file, SegmentIndex chunk) const;
  bool has_pins(const std::set<PinId>& required) const { return !source || std::ranges::includes(pins, required); }
  /// Returns whether the host's library has all of `files`.
  bool is_whole(std::span<const SourceFile> files) const;
  bool uses_library() const { return is_reserved || (!chunks.empty() && !is_cached); }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(HostCopy, chunks, is_cached, is_reserved, has_room, is_loading,
                                                is_disk_failing, is_verified, is_room_claimed, remaining_bytes,
                                                degraded_bytes, peak_host_count, source, pins)

using HostCopies = std::map<HostId, HostCopy>;
using HostFilter = std::function<bool(const HostId&)>;

/// Returns the chunks of `file` that a host which `is_reachable` has, in its library or its cache.
SegmentSet list_readable_chunks(const HostCopies& copies, const SourceFile& file, const HostFilter& is_reachable);

struct Coverage {
  /// The size of the chunks that have a copy.
  std::int64_t stored_bytes = 0;
  /// That of the chunk with the fewest.
  std::size_t copy_count = 0;
  /// The same among the chunks that have a copy.
  std::size_t partial_copy_count = SIZE_MAX;
};

/// Counts the copies of `files` in the libraries of the hosts that are reachable.
Coverage measure_coverage(const HostCopies& copies, std::span<const SourceFile> files, const HostFilter& is_reachable);

/// Returns `files` without the optional ones that no reachable host has whole, provided that the others are whole. The
/// files of `kept_indexes` have been whole, so they are not optional.
std::vector<SourceFile> drop_missing_optional_files(const HostCopies& copies, const std::vector<SourceFile>& files,
                                                    const std::set<int>& kept_indexes, const HostFilter& is_reachable);

struct Placement {
  /// The hosts that should have the whole film.
  std::vector<HostId> targets;
  /// The hosts whose copies can be deleted once the others have been verified.
  std::vector<HostId> surplus;
  /// A new target is nearly full, and was chosen among several hosts with room.
  bool is_contested = false;
};

/// What the fleet's failure domains add to plan_placement().
struct DomainRules {
  /// Membership::spread_hosts() for the film.
  std::function<std::vector<HostId>(std::vector<HostId>)> spread_hosts = std::identity();
  /// The number of copies that are on silent hosts, and are not to be replaced yet.
  std::size_t awaited_copy_count = 0;
};

/// Places a film on the hosts of `ranking` that have it whole or nearly so, and then on the first with ample room.
/// Among nearly full hosts it prefers the one whose space other films can use least. A film that has all its copies
/// moves towards the start of `ranking`, but only onto ample room. In each case, a host of a further site or rack
/// comes first, even if it is nearly full.
///
/// `ranking` has hosts of `copies` in the film's rendezvous order, and the fleet has `host_count` hosts.
///
/// A whole copy is surplus only if enough hosts before it in that order, once spread, have one, for the largest fleet
/// that any of the hosts remembers. The order is the same in every view of the fleet, so owners that disagree never
/// delete all copies between them.
Placement plan_placement(const HostCopies& copies, std::span<const SourceFile> files, std::span<const HostId> ranking,
                         std::size_t host_count, const DomainRules& domains = {});

/// Returns whether a host is nearly full: beside `files`, it has room for only a few films of their size.
bool is_nearly_full(const HostCopy& copy, std::span<const SourceFile> files);

}  // namespace playhead
