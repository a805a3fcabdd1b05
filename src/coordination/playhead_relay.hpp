#pragma once

#include "coordination/owner_router.hpp"
#include "core/future.hpp"

namespace playhead {

/// Merges the playhead batches of many edges, so that a film's owner has at most one call in flight from this host.
///
/// Each edge gets the owner's own acknowledgement or error, so the relay keeps nothing that its failure could lose.
class PlayheadRelay {
 public:
  PlayheadRelay(EventLoop& loop, Rpc& rpc, OwnerRouter& router);

 private:
  struct MergedCall {
    Future<PlayheadAcknowledgement> reply;
    PlayheadBatches batches;
  };

  Task<PlayheadAcknowledgement> enqueue_batches(OwnerRequest<PlayheadBatches> request);
  Task<> forward_batches(FilmId film);

  EventLoop& loop_;
  OwnerRouter& router_;
  /// Has an entry for each running forward_batches().
  std::map<FilmId, MergedCall> next_calls_;
};

}  // namespace playhead
