#include "indexing/indexing_status.hpp"

#include "coordination/ownership.hpp"
#include "core/future.hpp"

namespace playhead {
namespace {

using IndexingStatuses = std::map<FilmId, IndexingStatus>;

constexpr RpcMethod<std::vector<FilmId>, IndexingStatuses> describe_indexing_method{"owner.describe_indexing"};
constexpr Duration call_timeout = 500ms;

IndexingStatus describe_swarm(const SwarmStatus& status) {
  static const std::map<SwarmState, std::pair<const char*, const char*>> descriptions{
      {SwarmState::connecting, {"connecting", "looking for peers"}},
      {SwarmState::healthy, {"downloading", "downloading the film's index"}},
      {SwarmState::no_peers, {"no_peers", "no peer has been found"}},
      {SwarmState::choked, {"choked", "waiting for a peer to grant an upload slot"}},
      {SwarmState::dead, {"dead", "no connected peer supplies the film's index"}}};
  const auto [reason, message] = descriptions.at(status.state);
  return {reason, status.peer_count, message, status.detail};
}

/// Indexing may wait for a file beside the film.
SwarmStatus find_worst_status(const FilmSource& source, const std::vector<std::shared_ptr<FilmSource>>& files) {
  SwarmStatus status = source.get_status();
  for (const std::shared_ptr<FilmSource>& file : files) {
    status = std::ranges::max(status, file->get_status(), {}, &SwarmStatus::state);
  }
  return status;
}

}  // namespace

void register_indexing_status_method(Rpc& rpc, FilmSourceManager& source_manager) {
  rpc.register_method(describe_indexing_method, [&source_manager](const std::vector<FilmId>& films, const RpcContext&) {
    IndexingStatuses statuses;
    for (const FilmId& film : films) {
      const auto source = source_manager.find_source(film);
      statuses[film] = source ? describe_swarm(find_worst_status(*source, source_manager.list_open_files(film)))
                              : IndexingStatus{"queued", 0, "waiting while other films are indexed"};
    }
    return statuses;
  });
}

Task<IndexingStatuses> fetch_indexing_statuses(Rpc& rpc, const Membership& membership,
                                               std::vector<std::shared_ptr<const FilmRecord>> films) {
  IndexingStatuses statuses;
  std::map<HostId, std::vector<FilmId>> films_by_owner;
  for (const auto& film : films) {
    if (film->state == FilmState::indexing) {
      statuses[film->id] = {"no_owner", 0, "no host that can index the film answers"};
      films_by_owner[find_film_owner(membership, *film)].push_back(film->id);
    }
  }
  std::vector<Future<IndexingStatuses>> replies;
  replies.reserve(films_by_owner.size());
  for (const auto& [owner, owned_films] : films_by_owner) {
    replies.push_back(
        start_task(rpc.get_loop(), rpc.call(owner, describe_indexing_method, owned_films, {call_timeout})));
  }
  for (const Future<IndexingStatuses>& reply : replies) {
    try {
      for (const auto& [film, status] : co_await reply.get()) {
        statuses[film] = status;
      }
    } catch (const Error&) {
      continue;
    }
  }
  for (const auto& film : films) {
    if (const auto status = statuses.find(film->id);
        status != statuses.end() && !film->upload_digest.empty() &&
        ((film->is_new() && status->second.reason != "queued") || status->second.reason == "connecting" ||
         status->second.reason == "no_peers")) {
      status->second = {"uploading", 0, "waiting for the rest of its upload"};
    }
  }
  co_return statuses;
}

}  // namespace playhead
