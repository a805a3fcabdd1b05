#pragma once

#include "core/future.hpp"
#include "owner/coordination_protocol.hpp"

namespace playhead {

/// Merges the playhead batches of many edges, so that a film's owner has at most one call in flight from this host.
///
/// Each edge gets the owner's own acknowledgement or error, so the relay keeps nothing that its failure could lose.
class PlayheadRelay {
 public:
  /// Calls `update_playheads_method` on the owner of the film.
  using OwnerCall = std::function<Task<RpcMessage>(const FilmId&, Json request)>;

  PlayheadRelay(EventLoop& loop, Rpc& rpc, OwnerCall call_owner);

 private:
  struct MergedCall {
    Future<RpcMessage> reply;
    Json::array_t batches;
  };

  Task<RpcMessage> enqueue_batches(Json request);
  Task<> forward_batches(FilmId film);

  EventLoop& loop_;
  OwnerCall call_owner_;
  /// Has an entry for each running forward_batches().
  std::map<FilmId, MergedCall> next_calls_;
};

}  // namespace playhead
