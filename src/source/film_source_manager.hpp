#pragma once

#include "swarm/swarm.hpp"

namespace playhead {

/// The source files of all films, as one host reaches them. It decides where a byte is read from, when a swarm is
/// joined and left, and what is fetched with spare throughput.
class FilmSourceManager {
 public:
  virtual ~FilmSourceManager() = default;

  /// Opens the film's file, or returns the source that is already open. A source that was opened with another
  /// `file_index` stops being the film's.
  virtual std::shared_ptr<FilmSource> open_source(const FilmId& film, const TorrentDescription& torrent) = 0;
  /// Like open_source(), for any file of the film's torrent.
  virtual std::shared_ptr<FilmSource> open_file(const FilmId& film, const TorrentDescription& torrent,
                                                int file_index) = 0;
  /// Returns whether the library has kept the film without this font or poster, which its swarm did not supply.
  virtual Task<bool> is_file_omitted(FilmId /*film*/, int /*file_index*/, std::stop_token /*stop*/) { co_return false; }
  /// Returns null unless a caller holds the result of open_source() for the files that the catalogue names.
  virtual std::shared_ptr<FilmSource> find_source(const FilmId& film) = 0;
  /// Returns the results of open_file() that are still open.
  virtual std::vector<std::shared_ptr<FilmSource>> list_open_files(const FilmId& /*film*/) const { return {}; }
  /// Calls Catalogue::require_source_tag() if `tag` is set.
  virtual void require_source_tag(const FilmId& /*film*/, const std::optional<std::string>& /*tag*/) const {}

  /// Tells the prefetch of an open film the segments at which its viewers are.
  virtual void set_viewer_positions(const FilmId& film, const SegmentSet& positions) = 0;

  /// Returns a verified prefix of `range` of the film's file, straight from a host that stores it, and reads ahead in
  /// the rest of `range`. The result is empty if the library lacks the first byte. It works on any host, and joins no
  /// swarm.
  virtual Task<Bytes> read_stored(FilmId film, ByteRange range, std::stop_token stop) = 0;
  /// Returns the reachable hosts that are known to store all of the film's file. While the film's owner has yet to name
  /// them, or if this host is one, it includes the hosts on which the copies belong.
  virtual std::vector<HostId> list_holders(const FilmId& /*film*/) { return {}; }
  /// Asks the film's owner whether a reachable host stores all of the film's file.
  virtual Task<bool> is_stored(FilmId /*film*/) { co_return true; }
};

}  // namespace playhead
