#pragma once

#include "cluster/membership/host_placement.hpp"
#include "sim/check/reference_film.hpp"
#include "sim/fleet/fleet.hpp"
#include "sim/swarm/torrent.hpp"
#include "sim/viewer/viewer_context.hpp"
#include "store/segment_files.hpp"

namespace playhead::sim {

/// Places films and segments on hosts as the fleet does, and writes presaved segments. It is thread-safe.
class Presaver {
 public:
  Presaver(const Fleet& fleet, bool is_isolated, Recorder& recorder);

  /// Writes the film's presaved segments to their local replica_hosts, or to every host if they are isolated, and
  /// records `presaved`. The copies of a segment are hard links to one file.
  void presave_film(const ViewedFilm& film, const ReferenceFilm& reference) const;
  /// Writes the source chunks that cover `ranges` to their local library hosts. If the film `is_kept`, each other chunk
  /// is a sparse file of zeros with a valid checksum. Returns the bytes of the chunks that the fleet then has.
  ByteSet presave_source(const FilmId& film, SourceReader& content, const ByteSet& ranges, bool is_kept) const;
  const FleetHost& find_owner(const FilmId& film) const;
  std::vector<const FleetHost*> list_local_library_hosts(const FilmId& film) const;

 private:
  std::vector<const FleetHost*> rank_storage_hosts(std::string_view key, std::size_t count) const;

  std::vector<HostId> host_ids_;
  std::map<HostId, const FleetHost*> hosts_;
  HostPlacement placement_;
  bool is_isolated_;
  Recorder& recorder_;
};

std::vector<SegmentKey> list_stored_segments(const SegmentFiles& files);

/// Records the segments that are intact on each host's disk as `store_contents`.
void record_store_contents(const std::vector<const FleetHost*>& hosts, Recorder& recorder);

}  // namespace playhead::sim
