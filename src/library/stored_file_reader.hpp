#pragma once

#include "library/chunk_reader.hpp"

namespace playhead {

/// Reads films' files from the library on any host. It asks a film's owner where the chunks are, and remembers that.
class StoredFileReader {
 public:
  StoredFileReader(const LibraryContext& context, ChunkReader& reader);

  /// See FilmSourceManager::read_stored().
  Task<Bytes> read_range(FilmId film, ByteRange range, std::stop_token stop);

 private:
  struct CachedLocation {
    Future<std::shared_ptr<const FilmLocation>> location;
    TimePoint time;
  };

  /// Returns the cached location, or asks the owner if there is none or it is older than `maximum_age`.
  Future<std::shared_ptr<const FilmLocation>> locate_film(const FilmId& film, Duration maximum_age);
  Task<std::shared_ptr<const FilmLocation>> ask_owner(FilmId film);

  const LibraryContext& context_;
  ChunkReader& reader_;
  LruCache<FilmId, CachedLocation> locations_;
  Subscription catalogue_subscription_;
};

}  // namespace playhead
