#pragma once

#include "net/rpc/rpc.hpp"
#include "source/film_source_manager.hpp"

namespace playhead {

/// The host from which a film's source is read, and the priority of those reads in its swarm session.
struct SourceRoute {
  HostId host;
  Urgency urgency = Urgency::playback;
  TimePoint deadline;
  /// The SourceChoice::tag that the reader expects. Unset for indexing, which has opened the source itself.
  std::optional<std::string> source_tag;

  bool operator==(const SourceRoute&) const = default;
};

/// Gives every host access to the FilmSource that one host has open.
///
/// A call that waits for the swarm throws ErrorCode::timeout after a few seconds and may be repeated. A call to a host
/// that does not have the source open throws ErrorCode::not_owner.
class SourceService {
 public:
  SourceService(Rpc& rpc, FilmSourceManager& source_manager);

  /// See FilmSource::read(). Bytes that the library has do not pass through another host than the one that stores them.
  Task<SourceChunk> read_range(FilmId film, SourceRoute route, ByteRange range, bool allow_unverified,
                               std::stop_token stop);
  /// See FilmSource::verify().
  Task<bool> verify_reads(FilmId film, const SourceRoute& route, std::vector<ReadChecksum> read_checksums,
                          std::stop_token stop);

 private:
  Rpc& rpc_;
  FilmSourceManager& source_manager_;
};

}  // namespace playhead
