#include "indexing/move_indexer.hpp"

#include "catalogue/catalogue_maintenance.hpp"
#include "coordination/ownership.hpp"
#include "coordination/publication.hpp"
#include "core/log.hpp"
#include "indexing/previous_index.hpp"
#include "indexing/source_timeout.hpp"
#include "indexing/torrent_indexer.hpp"

namespace playhead {
namespace {

constexpr RpcMethod<MoveIndexRequest, FilmRecord> index_method{"owner.index_for_move"};
/// A job fails when a read has waited for this long.
constexpr Duration source_timeout = 30s;
/// A job is cancelled this long after the last request for it.
constexpr Duration job_lifetime = 1min;
/// Keeps the source open until the move is recorded, for the initial backfill and for a viewer who waits.
constexpr Duration linger_time = 2s;
constexpr std::int64_t read_ahead_size = 16 << 20;

/// Returns the size of the prefix of `demand.range` that it has read.
Task<std::int64_t> read_prefix(EventLoop& loop, FilmSource& source, ByteDemand demand, std::stop_token stop) {
  const auto read = std::bind_front(&FilmSource::read, &source, demand, false);
  co_return std::ssize((co_await read_with_timeout(loop, read, source_timeout, std::move(stop))).bytes);
}

Task<> check_source(EventLoop& loop, std::shared_ptr<FilmSource> source, SourceCheck check, std::stop_token stop) {
  const auto read_metadata = std::bind_front(&FilmSource::wait_for_metadata, source);
  const std::int64_t size = (co_await read_with_timeout(loop, read_metadata, source_timeout, stop)).size;
  if (check == SourceCheck::none) {
    co_return;
  }
  const auto make_bulk_demand = [&loop](std::int64_t begin, std::int64_t end) {
    return ByteDemand{{begin, std::min(begin + read_ahead_size, end)}, Urgency::playback, loop.now() + source_timeout};
  };
  const bool trusts_peers = check == SourceCheck::available;
  const ByteSet listed = trusts_peers ? ByteSet() : source->get_status().verified;
  for (std::int64_t offset = source->get_status().verified.find_first_missing(0); offset < size;) {
    // A viewer may be waiting for the first byte, which shows that the peers do not merely announce pieces.
    const ByteDemand demand =
        trusts_peers ? ByteDemand{{offset, offset + 1}, Urgency::waiting, loop.now()} : make_bulk_demand(offset, size);
    offset += co_await read_prefix(loop, *source, demand, stop);
    const SwarmStatus status = source->get_status();
    if (trusts_peers && status.is_fully_available) {
      co_return;
    }
    offset = status.verified.find_first_missing(offset);
  }
  // Only a read detects a damaged chunk.
  for (ByteRange range : listed) {
    while (!range.empty()) {
      range.begin += co_await read_prefix(loop, *source, make_bulk_demand(range.begin, range.end), stop);
    }
  }
}

Task<> check_subtitle_files(EventLoop& loop, FilmSourceManager& source_manager, FilmId film, TorrentDescription torrent,
                            std::vector<Sidecar> sidecars, std::stop_token stop) {
  for (const Sidecar& sidecar : sidecars) {
    if (sidecar.kind == SidecarKind::subtitles && !sidecar.is_omitted) {
      const std::set file_indexes{sidecar.file_index, sidecar.data_file_index.value_or(sidecar.file_index)};
      for (const int file_index : file_indexes) {
        co_await check_source(loop, source_manager.open_file(film, torrent, file_index), SourceCheck::intact, stop);
      }
    }
  }
}

/// A large piece of a slow swarm outlasts the timeouts. Its bytes remain for the next attempt while the source is open.
Task<IndexedFilm> build_while_receiving(TorrentIndexer& indexer, FilmSourceManager& source_manager, FilmId film,
                                        std::stop_token stop) {
  while (true) {
    try {
      co_return co_await indexer.build_index(stop);
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::swarm_unavailable || !is_receiving(source_manager, film)) {
        throw;
      }
    }
  }
}

}  // namespace

Task<std::optional<FilmRecord>> poll_move_target(Rpc& rpc, const Membership& membership, MoveIndexRequest request,
                                                 ProfileId profile, Duration timeout, std::stop_token stop) {
  const std::vector<HostId> hosts = rank_film_owners(membership, profile, request.film.id, 1);
  if (hosts.empty()) {
    throw Error(ErrorCode::host_unreachable, fmt::format("the last host of profile {} has left the fleet", profile));
  }
  const RpcCallOptions options{timeout, std::move(stop)};
  try {
    co_return co_await rpc.call(hosts.front(), index_method, std::move(request), options);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::timeout) {
      throw;
    }
  }
  co_return std::nullopt;
}

MoveIndexer::MoveIndexer(Rpc& rpc, const Membership& membership, Catalogue& catalogue, SegmentService& segments,
                         FilmSourceManager& source_manager, IndexBuilder& builder, WorkerLauncher& launcher)
    : loop_(rpc.get_loop()),
      membership_(membership),
      catalogue_(catalogue),
      segments_(segments),
      source_manager_(source_manager),
      builder_(builder),
      launcher_(launcher),
      catalogue_subscription_(catalogue.subscribe([this](const FilmId& film) {
        if (!catalogue_.find_summary(film)) {
          remove_jobs([&film](const Job& job) { return job.request.film.id == film; });
        }
      })) {
  rpc.register_method(index_method, std::bind_front(&MoveIndexer::handle_request, this));
}

Task<FilmRecord> MoveIndexer::handle_request(MoveIndexRequest request, RpcContext context) {
  const std::shared_ptr<const FilmRecord> record = co_await fetch_ready_film(catalogue_, request.film.id);
  // The caller has yet to learn of a move to this host's profile.
  if (record->profile == launcher_.get_profile() && record->profile != request.film.profile) {
    co_return *record;
  }
  require_same_index(*record, request.film);
  if (request.index_corrections.empty() && !request.replaces_corrections) {
    request.index_corrections = record->index_corrections;
  }
  const auto [entry, is_new] = jobs_.try_emplace({record->id, request.source_check, request.index_corrections},
                                                 std::make_shared<Job>(request, Future<FilmRecord>(loop_)));
  const std::shared_ptr<Job> job = entry->second;
  const auto remove_job = [this, removed = job.get()] {
    remove_jobs([removed](const Job& other) { return &other == removed; });
  };
  job->expiry = loop_.schedule(loop_.now() + job_lifetime, remove_job);
  if (is_new) {
    loop_.spawn(run_job(job));
  }
  try {
    co_await job->target.get(no_deadline, context.stop);
  } catch (const Error&) {
    if (context.stop.stop_requested()) {
      throw;
    }
  }
  remove_job();
  FilmRecord target = job->target.get_result();
  // The previous release would store the record without the members of FilmInfo that it does not know. So it moves the
  // film in state `indexing`, and the film's new owner stores them.
  if (const auto caller = membership_.get_hosts().find(context.caller);
      caller != membership_.get_hosts().end() && caller->second.fleet_version < current_fleet_version) {
    target = {{.profile = target.profile}};
  }
  co_return target;
}

void MoveIndexer::remove_jobs(const std::function<bool(const Job&)>& predicate) {
  std::erase_if(jobs_, [&predicate](const auto& entry) {
    const bool is_removed = predicate(*entry.second);
    if (is_removed) {
      entry.second->cancellation.request_stop();
    }
    return is_removed;
  });
}

Task<> MoveIndexer::run_job(std::shared_ptr<Job> job) {
  try {
    job->target.set_value(co_await index_film(*job));
  } catch (const std::exception& exception) {
    const Error error = Error::from_exception(exception);
    if (error.get_origin() == FailureOrigin::host || error.get_code() == ErrorCode::profile_mismatch) {
      launcher_.report_failure();
    }
    job->target.set_error(error);
  }
  co_await loop_.sleep_for(linger_time);
  job->source.reset();
}

Task<FilmRecord> MoveIndexer::index_film(Job& job) {
  const auto previous_film = std::make_shared<const FilmRecord>(job.request.film);
  const auto film = std::make_shared<FilmRecord>(job.request.film);
  film->index_corrections = job.request.index_corrections;
  const std::stop_token stop = job.cancellation.get_token();
  const ProfileId profile = launcher_.get_profile();
  const TorrentDescription torrent = co_await catalogue_.load_torrent(film->id);
  job.source = source_manager_.open_source(film->id, torrent);
  co_await check_source(loop_, job.source, job.request.source_check, stop);

  const TimePoint start_time = loop_.now();
  // A stored index is never replaced, so the one from an earlier attempt decides which files are omitted.
  std::optional<MediaIndex> previous_index = co_await fetch_previous_index(loop_, segments_, film, {profile});
  const TorrentIndexer::MoveOptions options{source_timeout, previous_index.has_value()};
  if (!previous_index) {
    previous_index = co_await fetch_previous_index(loop_, segments_, previous_film, {film->profile});
  }
  FilmImporter importer(loop_, catalogue_, segments_, profile);
  TorrentIndexer indexer(loop_, source_manager_, catalogue_, importer, builder_, *film, torrent,
                         std::move(previous_index), options);
  const IndexedFilm indexed = co_await build_while_receiving(indexer, source_manager_, film->id, stop);
  if (job.request.source_check == SourceCheck::intact_with_subtitles) {
    co_await check_subtitle_files(loop_, source_manager_, film->id, torrent, indexer.get_sidecars(), stop);
  }
  if (stop.stop_requested()) {
    throw Error(ErrorCode::cancelled, fmt::format("indexing of film {} was cancelled", film->id));
  }
  FilmRecord target{{.id = film->id,
                     .state = FilmState::ready,
                     .profile = profile,
                     .source = indexer.get_source_choice(),
                     .index_corrections = film->index_corrections},
                    indexed.info};
  // Every host keeps the entry in memory.
  target.info.timeline.cuts.reset();
  co_await publish_outputs(loop_, segments_, make_media_index_key(film->id, target.get_track_profile()),
                           indexed.outputs);
  log_info("film_indexed", {{"film", film->id}, {"duration_s", loop_.now() - start_time}});
  co_return target;
}

}  // namespace playhead
