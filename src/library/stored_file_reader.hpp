#pragma once

#include "library/chunk_reader.hpp"

namespace playhead {

/// Reads films' files from the library on any host. For chunks that this host lacks, it asks the film's owner where
/// they are, and remembers that.
class StoredFileReader {
 public:
  StoredFileReader(const LibraryContext& context, ChunkReader& reader);

  /// See FilmSourceManager::read_stored().
  Task<Bytes> read_range(FilmId film, ByteRange range, std::stop_token stop);
  /// See FilmSourceManager::list_holders().
  std::vector<HostId> list_holders(const FilmId& film);
  /// See FilmSourceManager::is_stored().
  Task<bool> is_stored(FilmId film);

 private:
  struct CachedLocation {
    Future<std::shared_ptr<const FilmLocation>> location;
    TimePoint time;
  };

  Task<Bytes> read_at(const FilmId& film, const FilmLocation& location, ByteRange range, std::stop_token stop);
  /// Returns the reachable hosts of `location` that have all of the file.
  std::vector<HostId> list_whole_copies(const FilmLocation& location) const;
  /// Returns the reachable hosts on which the film's copies belong, in the order of list_whole_copies().
  std::vector<HostId> list_placed_hosts(const FilmId& film) const;
  /// Returns the cached location, or asks the owner if there is none or it is older than `maximum_age`.
  Future<std::shared_ptr<const FilmLocation>> locate_film(const FilmId& film, Duration maximum_age);
  Task<std::shared_ptr<const FilmLocation>> ask_owner(FilmId film);
  /// Replaces the cached location once the owner has named a newer one.
  Task<> refresh_location(FilmId film);

  const LibraryContext& context_;
  ChunkReader& reader_;
  LruCache<FilmId, CachedLocation> locations_;
  Subscription catalogue_subscription_;
};

}  // namespace playhead
