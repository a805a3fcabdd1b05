#pragma once

#include <functional>
#include <map>

#include "catalogue/catalogue.hpp"
#include "cluster/membership.hpp"
#include "indexing/viewer_poll.hpp"
#include "library/library.hpp"
#include "media/scan_result.hpp"
#include "net/rpc/rpc.hpp"
#include "replication/segment_service.hpp"

namespace playhead {

/// Has each kept film that this host owns scanned once under each profile, by a host that holds it. A corrected
/// film does not wait for its move to a new profile, because that profile's scan may revoke its corrections.
///
/// If the scan confirms the index, only the record changes. Otherwise the film moves to the corrected index, whose
/// segments have other keys, once that is durable and the film has no viewer. The catalogue is the only durable state,
/// so after a restart or a change of owner an unfinished scan begins again.
class FilmScanner {
 public:
  struct Dependencies {
    Rpc& rpc;
    Membership& membership;
    Catalogue& catalogue;
    SegmentService& segments;
    const Library& library;
    std::function<bool(const FilmId&)> has_viewers;
  };

  /// A film is scanned once it has been kept for `delay`.
  FilmScanner(Dependencies host, Duration delay);

 private:
  struct Candidate {
    TimePoint due_time;
    Duration retry_delay;
    /// Set while the film waits for its viewers to leave.
    bool is_moving = false;
  };

  Task<> scan_due_films();
  /// Returns the profile under which this host should have `film` scanned, if any.
  std::optional<ProfileId> find_scan_profile(const FilmSummary& film) const;
  /// Returns the hosts that can scan `film`, the best first; none unless this host should have it scanned.
  std::vector<HostId> list_scanning_hosts(const FilmSummary& film) const;
  Task<> scan_film(std::shared_ptr<const FilmRecord> film, ProfileId profile, HostId holder);
  Task<FilmRecord> build_corrected_index(std::shared_ptr<const FilmRecord> film, ProfileId profile, ScanResult result);
  Task<> move_when_idle(std::shared_ptr<const FilmRecord> film, FilmRecord target);
  void postpone_film(const FilmId& film, const Error& cause);

  EventLoop& loop_;
  Dependencies host_;
  Duration delay_;
  ViewerPoll viewers_;
  std::map<FilmId, Candidate> candidates_;
};

}  // namespace playhead
