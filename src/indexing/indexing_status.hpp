#pragma once

#include "catalogue/catalogue.hpp"
#include "cluster/membership.hpp"
#include "net/rpc/rpc.hpp"
#include "source/film_source_manager.hpp"

namespace playhead {

/// Why a film is still in state `indexing`.
struct IndexingStatus {
  /// "queued", "connecting", "no_peers", "choked", "dead", "downloading" or "no_owner".
  std::string reason;
  std::int64_t peer_count = 0;
  std::string message;
  /// See SwarmStatus::detail.
  std::string detail;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(IndexingStatus, reason, peer_count, message, detail)

/// Makes this host answer fetch_indexing_statuses() from its swarm sessions.
void register_indexing_status_method(Rpc& rpc, FilmSourceManager& source_manager);

/// Asks the owners of those of `films` that are being indexed. It starts no work, and returns within a second.
Task<std::map<FilmId, IndexingStatus>> fetch_indexing_statuses(Rpc& rpc, const Membership& membership,
                                                               std::vector<std::shared_ptr<const FilmRecord>> films);

}  // namespace playhead
