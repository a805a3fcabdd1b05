#pragma once

#include <set>

#include "cluster/catalogue.hpp"
#include "cluster/membership.hpp"
#include "indexing/film_indexes.hpp"
#include "source/replicating_swarm.hpp"

namespace playhead {

/// Downloads the source of the ready films that this host owns until the fleet has all of it: one film at a time, at
/// `source.bytes_per_second` at most, and only with spare bandwidth and spare space. The film that was added or watched
/// last comes first. Its state is soft, because the replica hosts know what is done.
class SourcePrefetcher {
 public:
  SourcePrefetcher(EventLoop& loop, HostId local_host, Membership& membership, Catalogue& catalogue,
                   SegmentService& segments, FilmIndexes& indexes, ReplicatingSwarm& swarm,
                   const SourceOptions& options);

 private:
  enum class Outcome { complete, preempted, stalled };
  struct Request {
    /// TimePoint::min() for a film that a sweep has found.
    TimePoint time;
    FilmId film;

    auto operator<=>(const Request&) const = default;
  };

  void enqueue_film(const FilmId& film, TimePoint time);
  void enqueue_all_films();
  bool is_owned(const FilmId& film) const;
  Task<> prefetch_films();
  Task<Outcome> prefetch_film(std::shared_ptr<const FilmRecord> film);
  Task<Outcome> download_source(std::shared_ptr<const FilmRecord> film, std::shared_ptr<const MediaIndex> index,
                                TorrentDescription torrent);

  EventLoop& loop_;
  HostId local_host_;
  Membership& membership_;
  Catalogue& catalogue_;
  SegmentService& segments_;
  FilmIndexes& indexes_;
  ReplicatingSwarm& swarm_;
  SourceOptions options_;
  std::set<Request> queue_;
  std::map<FilmId, TimePoint> request_times_;
  /// Sweeps pass over a film until its time here.
  std::map<FilmId, TimePoint> next_check_times_;
  bool had_space_ = true;
  Condition film_enqueued_{loop_};
  Subscription catalogue_subscription_;
  Subscription swarm_subscription_;
};

}  // namespace playhead
