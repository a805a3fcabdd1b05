#pragma once

#include <map>

#include "catalogue/catalogue.hpp"
#include "cluster/membership.hpp"
#include "replication/segment_service.hpp"

namespace playhead {

/// Finds the prepared films of this owner that have lost segments, as by eviction.
class PreparedFilmChecker {
 public:
  PreparedFilmChecker(EventLoop& loop, HostId local_host, Membership& membership, Catalogue& catalogue,
                      SegmentService& segments);

  /// Returns [{"film", "saved_count", "total_count"}].
  Json describe_incomplete_films() const;

 private:
  bool is_checked(const FilmId& film) const;
  Task<> check_periodically();
  Task<> check_film(std::shared_ptr<const FilmRecord> film);

  EventLoop& loop_;
  HostId local_host_;
  Membership& membership_;
  Catalogue& catalogue_;
  SegmentService& segments_;
  /// Each with the record that was checked, because a result does not hold for a later one.
  std::map<FilmId, std::pair<std::shared_ptr<const FilmRecord>, Json>> incomplete_films_;
};

}  // namespace playhead
