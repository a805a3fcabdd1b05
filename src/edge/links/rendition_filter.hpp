#pragma once

#include "catalogue/catalogue.hpp"
#include "coordination/owner_client.hpp"
#include "core/future.hpp"
#include "core/lru_cache.hpp"
#include "replication/segment_service.hpp"

namespace playhead {

/// Keeps an adaptive link from offering a rendition in which its player would stall whatever its connection.
class RenditionFilter {
 public:
  RenditionFilter(EventLoop& loop, OwnerClient& owners, SegmentService& segments)
      : loop_(loop), owners_(owners), segments_(segments) {}

  /// Returns the video renditions that no encoder makes in real time and that are not saved whole, except the one with
  /// the lowest bit rate. Returns none if the film's owner does not answer in 300 ms.
  Task<std::set<RenditionId>> list_unsustainable(std::shared_ptr<const FilmRecord> film);

 private:
  struct Verdict {
    Future<std::set<RenditionId>> unsustainable;
    TimePoint expires_at;
  };

  Task<std::set<RenditionId>> fetch_unsustainable(std::shared_ptr<const FilmRecord> film);

  EventLoop& loop_;
  OwnerClient& owners_;
  SegmentService& segments_;
  /// A premiere's links cost its owner one call from each host in 10 s.
  LruCache<FilmId, Verdict> verdicts_{1000};
};

}  // namespace playhead
