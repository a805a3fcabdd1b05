#include "indexing/film_indexer.hpp"

#include "catalogue/catalogue_maintenance.hpp"
#include "catalogue/film_metadata_view.hpp"
#include "coordination/ownership.hpp"
#include "coordination/publication.hpp"
#include "core/exponential_backoff.hpp"
#include "core/log.hpp"
#include "indexing/previous_index.hpp"
#include "indexing/source_timeout.hpp"
#include "indexing/torrent_indexer.hpp"

namespace playhead {
namespace {

constexpr RpcMethod<FilmId, NoMessage> second_attempt_method{"owner.index_after_crashes"};
constexpr Duration second_attempt_poll_timeout = 10s;
constexpr Duration rebuild_lifetime = 1min;
/// A change of membership ranks the fleet for each unindexed film, so changes are batched for this long per film.
constexpr Duration ranking_delay_per_film = 500us;

/// An edit before the torrent's metadata had arrived could not know the episode.
void complete_episode(FilmRecord& record, const FilmMetadata& indexed) {
  FilmMetadata edited = get_film_metadata(record);
  if (record.is_new() && record.upload_digest.empty() && !edited.episode && indexed.is_episode()) {
    edited.series = edited.series.empty() ? indexed.series : edited.series;
    edited.season = edited.season ? edited.season : indexed.season;
    edited.episode = indexed.episode;
    record.metadata = std::move(edited);
  }
}

}  // namespace

FilmIndexer::FilmIndexer(Rpc& rpc, Membership& membership, Catalogue& catalogue, SegmentService& segments,
                         FilmSourceManager& source_manager, IndexBuilder& builder, WorkerLauncher& launcher)
    : loop_(rpc.get_loop()),
      rpc_(rpc),
      membership_(membership),
      catalogue_(catalogue),
      segments_(segments),
      source_manager_(source_manager),
      local_host_(rpc.get_local_host()),
      profile_(membership.get_local_host().profile),
      launcher_(launcher),
      builder_(builder),
      queue_(loop_, std::bind_front(&FilmIndexer::reconcile_film, this),
             std::bind_front(&is_receiving, std::ref(source_manager))),
      catalogue_subscription_(catalogue.subscribe(std::bind_front(&FilmIndexer::handle_film_change, this))),
      membership_subscription_(membership.subscribe([this] { handle_membership_change(); })) {
  rpc.register_method(second_attempt_method, std::bind_front(&FilmIndexer::handle_second_attempt, this));
  for (const auto& [film, record] : catalogue.get_films()) {
    handle_film_change(film);
  }
}

Task<RenditionBytes> FilmIndexer::rebuild_objects(FilmRecord film, std::stop_token stop) {
  require_profile(profile_, film.profile);
  Indexing& indexing = start_indexing(film.id);
  indexing.rebuild_expiry = loop_.schedule(loop_.now() + rebuild_lifetime, [this, &indexing] {
    indexing.rebuild_expiry = {};
    reconcile_film(indexing.film);
  });
  co_return co_await indexing.outputs.get(no_deadline, std::move(stop));
}

Task<NoMessage> FilmIndexer::handle_second_attempt(FilmId film, RpcContext context) {
  const std::shared_ptr<const FilmRecord> record = co_await catalogue_.fetch_film(film);
  if (record && record->state == FilmState::indexing) {
    require_profile(profile_, record->profile);
    start_indexing(film).is_second_attempt = true;
    co_await rebuild_objects(*record, context.stop);
  }
  co_return NoMessage();
}

Task<> FilmIndexer::confirm_crashes(FilmId film, std::stop_token stop) {
  std::vector<HostId> hosts = rank_profile_hosts(membership_, profile_, film.value, 2);
  std::erase(hosts, local_host_);
  while (!hosts.empty()) {
    try {
      co_await rpc_.call(hosts.front(), second_attempt_method, film, {second_attempt_poll_timeout, stop});
      break;
    } catch (const Error& error) {
      if (error.get_origin() == FailureOrigin::source) {
        co_return;
      }
      if (error.get_code() != ErrorCode::timeout) {
        throw;
      }
    }
  }
  if (!hosts.empty()) {
    // That host records the film, which cancels this wait.
    co_await loop_.sleep_for(second_attempt_poll_timeout, stop);
    throw Error(ErrorCode::not_owner,
                fmt::format("host {} has indexed film {}, and not recorded it", hosts.front(), film));
  }
}

void FilmIndexer::handle_film_change(const FilmId& film) {
  const auto record = catalogue_.find_summary(film);
  if (record && record->state != FilmState::ready &&
      (record->state == FilmState::indexing || record->profile != profile_)) {
    unindexed_films_.insert(film);
  } else {
    unindexed_films_.erase(film);
  }
  if (const auto running = indexings_.find(film);
      running != indexings_.end() && !running->second->has_source && record && record->is_new() && record->source) {
    // An upload has chosen the film's files, and the running attempt may wait for others.
    queue_.remove_film(film);
    reconcile_film(film);
  }
  update_queue(film);
}

void FilmIndexer::handle_membership_change() {
  if (!ranking_timer_) {
    ranking_timer_ = loop_.schedule(loop_.now() + ranking_delay_per_film * std::ssize(unindexed_films_), [this] {
      ranking_timer_ = {};
      std::ranges::for_each(unindexed_films_, std::bind_front(&FilmIndexer::update_queue, this));
    });
  }
}

bool FilmIndexer::is_indexable(const FilmSummary& film) const {
  return film.profile == profile_ ? film.state == FilmState::indexing
                                  : film.state != FilmState::ready && !has_profile_host(membership_, film.profile);
}

void FilmIndexer::update_queue(const FilmId& film) {
  const auto record = catalogue_.find_summary(film);
  if (record && is_indexable(*record) && find_film_owner(membership_, *record) == local_host_) {
    queue_.add_film(film);
  } else {
    queue_.remove_film(film);
    reconcile_film(film);
  }
}

void FilmIndexer::reconcile_film(const FilmId& film) {
  const auto running = indexings_.find(film);
  if (queue_.is_admitted(film)) {
    start_indexing(film);
  } else if (running != indexings_.end() && (!catalogue_.find_summary(film) || !running->second->rebuild_expiry)) {
    running->second->cancellation.request_stop();
    running->second->outputs.set_error({ErrorCode::cancelled, fmt::format("indexing of film {} was cancelled", film)});
    indexings_.erase(running);
  }
}

FilmIndexer::Indexing& FilmIndexer::start_indexing(const FilmId& film) {
  std::shared_ptr<Indexing>& indexing = indexings_[film];
  if (!indexing) {
    indexing = std::make_shared<Indexing>(film, Future<RenditionBytes>(loop_));
    const auto record = catalogue_.find_summary(film);
    indexing->has_source = record && record->source;
    loop_.supervise(
        "owner.index_film", [this, indexing] { return run_indexing(indexing); }, indexing->cancellation.get_token());
  }
  return *indexing;
}

Task<> FilmIndexer::run_indexing(std::shared_ptr<Indexing> indexing) {
  const std::stop_token stop = indexing->cancellation.get_token();
  for (ExponentialBackoff backoff(250ms, 10s);; co_await backoff.wait(loop_, stop)) {
    try {
      co_await index_film(*indexing);
      break;
    } catch (const Error& error) {
      if (!stop.stop_requested()) {
        log_warning("indexing_interrupted", {{"film", indexing->film}, {"reason", error.what()}});
      }
    }
  }
  if (!stop.stop_requested()) {
    indexings_.erase(indexing->film);
  }
}

Task<> FilmIndexer::index_film(const Indexing& indexing) {
  const FilmId& film = indexing.film;
  const std::stop_token stop = indexing.cancellation.get_token();
  const TimePoint start_time = loop_.now();
  const TorrentDescription torrent = co_await catalogue_.load_torrent(film);
  const std::shared_ptr<const FilmRecord> record = catalogue_.find_film(film);
  if (!record) {
    throw make_missing_film_error(film);
  }
  FilmRecord outcome{
      {.id = film, .state = FilmState::ready, .profile = profile_, .index_corrections = record->index_corrections}};
  std::optional<MediaIndex> previous_index;
  if (!record->is_new() && record->state != FilmState::ready) {
    previous_index = co_await fetch_previous_index(loop_, segments_, record, {record->previous_profile});
  }
  FilmImporter importer(loop_, catalogue_, segments_, profile_);
  // The source stays open until the record is updated, so that a viewer who waits for the film finds its peers
  // connected.
  TorrentIndexer indexer(loop_, source_manager_, catalogue_, importer, builder_, *record, torrent,
                         std::move(previous_index));
  std::optional<Error> failure;
  try {
    const IndexedFilm indexed = co_await indexer.build_index(stop);
    outcome.source = indexer.get_source_choice();
    try {
      co_await publish_outputs(loop_, segments_, make_media_index_key(film, outcome.get_track_profile()),
                               indexed.outputs);
    } catch (const Error& error) {
      // The objects of a ready film are only made again, so they may be used unsaved.
      if (error.get_code() != ErrorCode::disk_full || record->state != FilmState::ready) {
        throw;
      }
    }
    indexing.outputs.set_value(indexed.outputs);
    if (record->is_new() && !record->upload_digest.empty() && !co_await source_manager_.is_stored(film)) {
      // It has no swarm that could supply the rest to a viewer.
      log_info("upload_awaited", {{"film", film}});
      for (ExponentialBackoff backoff(10ms, 500ms); !co_await source_manager_.is_stored(film);) {
        co_await backoff.wait(loop_, stop);
      }
    }
    outcome.info = indexed.info;
    // The catalogue keeps every record in memory.
    outcome.info.timeline.cuts.reset();
    outcome.title = indexer.get_title();
    outcome.metadata = indexer.get_metadata();
    log_info("film_indexed", {{"film", film}, {"duration_s", loop_.now() - start_time}});
  } catch (const Error& error) {
    if (error.get_origin() == FailureOrigin::host || error.get_code() == ErrorCode::profile_mismatch) {
      launcher_.report_failure();
      throw;
    }
    // A removal fails the source of the attempt that it cancels, which says nothing about a later film of that id.
    if (is_retryable(error.get_code()) || stop.stop_requested()) {
      throw;
    }
    failure = error;
  }
  if (failure) {
    if (failure->get_details().contains(crash_count_field) && record->state == FilmState::indexing &&
        record->profile == profile_ && !indexing.is_second_attempt) {
      co_await confirm_crashes(film, stop);
    }
    indexing.outputs.set_error(*failure);
    outcome = {{.state = FilmState::failed, .failure = failure->to_json()}};
    log_warning("indexing_failed", {{"film", film}, {"reason", failure->what()}});
  }
  outcome.addition_version = record->addition_version;
  co_await record_outcome(film, std::move(outcome), indexer.get_changed_torrent());
}

Task<> FilmIndexer::record_outcome(FilmId film, FilmRecord outcome, std::optional<TorrentDescription> torrent) {
  const auto store_outcome = [&](FilmRecord& record) {
    if (!is_indexable(record) || record.addition_version != outcome.addition_version ||
        (record.source && outcome.source && record.source != outcome.source)) {
      return false;
    }
    record.profile = profile_;
    record.state = outcome.state;
    record.info = outcome.info;
    record.failure = outcome.failure;
    if (record.state == FilmState::ready) {
      record.title = record.has_custom_title ? record.title : outcome.title;
      // A title tag may lack the year or the episode that the file's name has.
      if (!record.metadata && !record.has_custom_title && outcome.metadata.value_or(FilmMetadata()) != FilmMetadata() &&
          outcome.metadata != parse_title_metadata(record.title)) {
        record.metadata = outcome.metadata;
      }
      complete_episode(record, outcome.metadata.value_or(FilmMetadata()));
      record.source = outcome.source;
      record.is_file_undecided = record.is_source_undecided = false;
      record.previous_profile = {};
      record.expected_film_size = 0;
      drop_unknown_renditions(record);
    }
    return true;
  };
  if (unindexed_films_.contains(film)) {
    co_await catalogue_.modify_film(film, store_outcome, torrent);
  }
}

}  // namespace playhead
