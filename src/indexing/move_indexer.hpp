#pragma once

#include "catalogue/catalogue.hpp"
#include "cluster/membership.hpp"
#include "indexing/index_builder.hpp"
#include "net/rpc/rpc.hpp"
#include "replication/segment_service.hpp"

namespace playhead {

/// What a move requires of a film's source, besides the bytes that indexing reads. Each includes the previous one.
enum class SourceCheck {
  none,
  /// Connected peers have every byte that the fleet lacks.
  available,
  /// The fleet has fetched every byte, and has read those that it had stored.
  intact,
  /// The same holds for the subtitle files.
  intact_with_subtitles,
};

struct MoveIndexRequest {
  FilmRecord film;
  SourceCheck source_check = SourceCheck::none;
  /// Unless this is empty, it replaces FilmRecord::index_corrections.
  std::string index_corrections;
  /// Makes an empty `index_corrections` replace them too.
  bool replaces_corrections = false;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(MoveIndexRequest, film, source_check, index_corrections,
                                                replaces_corrections)

/// Has the film's next owner index it under `profile`, and returns the `target` for move_film_to_profile(), or nullopt
/// if that takes longer than `timeout`. The work continues while the call is repeated.
Task<std::optional<FilmRecord>> poll_move_target(Rpc& rpc, const Membership& membership, MoveIndexRequest request,
                                                 ProfileId profile, Duration timeout, std::stop_token stop);

/// Indexes ready films under this host's profile, or with new corrections, and publishes their objects. It never
/// changes the catalogue, so a film plays as before meanwhile and after a failure.
class MoveIndexer {
 public:
  MoveIndexer(Rpc& rpc, const Membership& membership, Catalogue& catalogue, SegmentService& segments,
              FilmSourceManager& source_manager, IndexBuilder& builder, WorkerLauncher& launcher);

 private:
  struct Job {
    MoveIndexRequest request;
    Future<FilmRecord> target;
    std::stop_source cancellation;
    Subscription expiry;
    std::shared_ptr<FilmSource> source;
  };

  Task<FilmRecord> handle_request(MoveIndexRequest request, RpcContext context);
  void remove_jobs(const std::function<bool(const Job&)>& predicate);
  Task<> run_job(std::shared_ptr<Job> job);
  Task<FilmRecord> index_film(Job& job);

  EventLoop& loop_;
  const Membership& membership_;
  Catalogue& catalogue_;
  SegmentService& segments_;
  FilmSourceManager& source_manager_;
  IndexBuilder& builder_;
  WorkerLauncher& launcher_;
  /// The jobs whose result no caller has received yet, by film, check and corrections.
  std::map<std::tuple<FilmId, SourceCheck, std::string>, std::shared_ptr<Job>> jobs_;
  Subscription catalogue_subscription_;
};

}  // namespace playhead
