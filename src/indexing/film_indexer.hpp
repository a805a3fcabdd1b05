#pragma once

#include <set>

#include "catalogue/catalogue.hpp"
#include "cluster/membership.hpp"
#include "indexing/film_importer.hpp"
#include "indexing/index_builder.hpp"
#include "indexing/indexing_queue.hpp"
#include "net/rpc/rpc.hpp"
#include "replication/segment_service.hpp"

namespace playhead {

/// Brings each film that this host owns from state `indexing` to `ready` or `failed`. Its only state is the catalogue,
/// so the work resumes after a restart and follows a change of owner. A film is `ready` only once its index and init
/// segments are durable. A film that is not `ready`, and whose profile no host has, is indexed under its owner's
/// profile.
class FilmIndexer {
 public:
  FilmIndexer(Rpc& rpc, Membership& membership, Catalogue& catalogue, SegmentService& segments,
              FilmSourceManager& source_manager, IndexBuilder& builder, WorkerLauncher& launcher);

  /// Makes and publishes the film's objects again, or joins the work in progress. That work outlasts `stop` by a
  /// minute, so that a retry finds it done.
  Task<RenditionBytes> rebuild_objects(FilmRecord film, std::stop_token stop);
  /// Slows the start of new films for a while, so that an import leaves the cores to the encoders.
  void throttle() { queue_.throttle(); }

 private:
  struct Indexing {
    FilmId film;
    Future<RenditionBytes> outputs;
    std::stop_source cancellation;
    /// Set while rebuild_objects() keeps the work alive.
    Subscription rebuild_expiry;
    /// The film's owner has asked for it after its own workers crashed.
    bool is_second_attempt = false;
    /// The film's files had been chosen when the work began.
    bool has_source = false;
  };

  Task<NoMessage> handle_second_attempt(FilmId film, RpcContext context);
  /// Has another host index a film on which this host's workers have crashed. Returns only if that fails too, or if the
  /// profile has no other host.
  Task<> confirm_crashes(FilmId film, std::stop_token stop);
  void handle_film_change(const FilmId& film);
  void handle_membership_change();
  bool is_indexable(const FilmSummary& film) const;
  /// Keeps the film in the queue exactly while it is unindexed and this host owns it.
  void update_queue(const FilmId& film);
  /// Starts or cancels the film's indexing, as the queue and any rebuild require.
  void reconcile_film(const FilmId& film);
  Indexing& start_indexing(const FilmId& film);
  Task<> run_indexing(std::shared_ptr<Indexing> indexing);
  Task<> index_film(const Indexing& indexing);
  /// Stores the state, title, info, source and failure of `outcome`, unless the film has left state
  /// `indexing` or has been added again.
  Task<> record_outcome(FilmId film, FilmRecord outcome, std::optional<TorrentDescription> torrent);

  EventLoop& loop_;
  Rpc& rpc_;
  Membership& membership_;
  Catalogue& catalogue_;
  SegmentService& segments_;
  FilmSourceManager& source_manager_;
  HostId local_host_;
  ProfileId profile_;
  WorkerLauncher& launcher_;
  IndexBuilder& builder_;
  /// The films in state `indexing`, and those that failed under another profile, whoever owns them.
  std::set<FilmId> unindexed_films_;
  std::map<FilmId, std::shared_ptr<Indexing>> indexings_;
  IndexingQueue queue_;
  Subscription ranking_timer_;
  Subscription catalogue_subscription_;
  Subscription membership_subscription_;
};

}  // namespace playhead
