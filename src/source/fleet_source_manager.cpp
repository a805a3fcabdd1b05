#include "source/fleet_source_manager.hpp"

#include <ranges>

namespace playhead {
namespace {

/// Each session in a swarm holds up to a few hundred connections.
constexpr std::size_t maximum_lingering_count = 4;
constexpr std::int64_t idle_prefetch_size = 32 << 20;
constexpr Duration update_interval = 400ms;

std::int64_t measure_verified_size(const FilmSource& source) {
  std::int64_t size = 0;
  std::ranges::for_each(source.get_status().verified, [&size](ByteRange range) { size += range.size(); });
  return size;
}

bool is_same_file(const TorrentDescription& left, const TorrentDescription& right) {
  return left.file_index == right.file_index && left.appended_file_indexes == right.appended_file_indexes;
}

}  // namespace

FleetSourceManager::FleetSourceManager(const Dependencies& dependencies)
    : library_context_(dependencies.library),
      holder_(library_context_, dependencies.source_store, dependencies.library_space, dependencies.state_files,
              dependencies.trash_retention),
      metadata_holder_(library_context_, dependencies.segment_store, dependencies.source_store, holder_),
      keeper_(library_context_, dependencies.load_media_index, dependencies.trash_retention),
      reader_(library_context_, dependencies.source_store),
      writer_(library_context_, keeper_, reader_, dependencies.repair_bytes_per_second),
      posters_(library_context_, dependencies.state_files),
      context_{library_context_, dependencies.swarm,           dependencies.quota, keeper_, reader_,
               writer_,          dependencies.load_media_index},
      downloads_(library_context_, keeper_,
                 {.start = std::bind_front(&FleetSourceManager::start_download, this),
                  .measure = std::bind_front(&FleetSourceManager::measure_download, this),
                  .stop = std::bind_front(&FleetSourceManager::request_update, this)}),
      catalogue_subscription_(
          context_.catalogue.subscribe(std::bind_front(&FleetSourceManager::handle_film_change, this))) {
  context_.swarm.set_piece_use_query(std::bind_front(&FleetSourceManager::get_piece_use, this));
}

void FleetSourceManager::start() {
  holder_.start();
  metadata_holder_.start();
  keeper_.start();
  posters_.start();
  // A crash may have interrupted the removal.
  for (const FilmId& film : context_.catalogue.list_removed_films()) {
    context_.swarm.remove_film(film);
  }
}

PieceUse FleetSourceManager::get_piece_use(const FilmId& film) const {
  const auto session = sessions_.find(film);
  return {.is_watched = session != sessions_.end() && !session->second.positions.value_or(SegmentSet()).empty(),
          .is_awaited_by_library = keeper_.awaits_pieces(film)};
}

std::shared_ptr<FilmSource> FleetSourceManager::open_source(const FilmId& film, const TorrentDescription& torrent) {
  Session& session = open_session(film, torrent);
  std::shared_ptr<FilmSource> handle = session.handle.lock();
  if (!handle) {
    handle = {session.source.get(), [this, film, source = session.source](FilmSource*) mutable {
                release_handle(film, *std::exchange(source, nullptr));
              }};
    session.handle = handle;
    session.linger_timer = {};
    lingering_.remove(film);
  }
  return handle;
}

std::shared_ptr<FilmSource> FleetSourceManager::open_file(const FilmId& film, const TorrentDescription& torrent,
                                                          int file_index) {
  return open_library_source(film, {torrent.metainfo, torrent.magnet, file_index}, false);
}

Task<bool> FleetSourceManager::is_file_omitted(FilmId film, int file_index, std::stop_token stop) {
  const auto record = context_.catalogue.find_film(film);
  if (!record || !record->was_kept || downloads_.is_downloading(film)) {
    co_return false;
  }
  const std::shared_ptr<LibraryFilm> stored = keeper_.open_film(film);
  const Condition changed(context_.loop);
  const Subscription subscription = stored->change_callbacks.subscribe([&changed] { changed.notify_all(); });
  while (!stored->is_surveyed()) {
    co_await changed.wait(no_deadline, stop);
  }
  const auto file = std::ranges::find(stored->torrent_files, std::optional(file_index), &SourceFile::index);
  co_return file != stored->torrent_files.end() &&
      drop_missing_optional_files(stored->copies, {stored->torrent_files.front(), *file}, record->kept_optional_files,
                                  context_.make_reachability_filter())
              .back() != *file;
}

std::shared_ptr<FilmSource> FleetSourceManager::find_source(const FilmId& film) {
  const auto session = sessions_.find(film);
  if (session == sessions_.end()) {
    return nullptr;
  }
  // An attempt to index the film may have opened other files than the attempt that succeeded.
  const auto record = context_.catalogue.find_film(film);
  const bool is_other_source =
      record && record->source &&
      !is_same_file(session->second.source->get_torrent(),
                    {{}, {}, record->source->file_index, record->source->appended_file_indexes});
  return is_other_source ? nullptr : session->second.handle.lock();
}

std::vector<std::shared_ptr<FilmSource>> FleetSourceManager::list_open_files(const FilmId& film) const {
  std::vector<std::shared_ptr<FilmSource>> files;
  for (auto [entry, end] = sources_.equal_range(film); entry != end; ++entry) {
    if (const std::shared_ptr<LibrarySource> source = entry->second.lock(); source && !source->is_film_file()) {
      files.push_back(source);
    }
  }
  return files;
}

void FleetSourceManager::require_source_tag(const FilmId& film, const std::optional<std::string>& tag) const {
  if (tag) {
    context_.catalogue.require_source_tag(film, *tag);
  }
}

void FleetSourceManager::set_viewer_positions(const FilmId& film, const SegmentSet& positions) {
  if (find_source(film) && std::exchange(sessions_.at(film).positions, positions) != positions) {
    request_update(film);
  }
}

Task<Bytes> FleetSourceManager::read_stored(FilmId film, ByteRange range, std::stop_token stop) {
  return stored_files_.read_range(std::move(film), range, std::move(stop));
}

std::shared_ptr<LibrarySource> FleetSourceManager::open_library_source(const FilmId& film,
                                                                       const TorrentDescription& torrent,
                                                                       bool is_film_file) {
  std::erase_if(sources_, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<LibrarySource> source;
  for (auto [entry, end] = sources_.equal_range(film); entry != end && !source; ++entry) {
    const std::shared_ptr<LibrarySource> candidate = entry->second.lock();
    if (candidate->is_film_file() == is_film_file && is_same_file(candidate->get_torrent(), torrent)) {
      source = candidate;
    }
  }
  if (!source) {
    source = std::make_shared<LibrarySource>(context_, film, is_film_file);
    sources_.emplace(film, source);
  }
  source->set_torrent(torrent);
  return source;
}

FleetSourceManager::Session& FleetSourceManager::open_session(const FilmId& film, const TorrentDescription& torrent) {
  const std::shared_ptr<LibrarySource> source = open_library_source(film, torrent, true);
  if (const auto previous = sessions_.find(film); previous != sessions_.end() && previous->second.source != source) {
    close_session(film);
  }
  Session& session = sessions_[film];
  if (!session.source) {
    const auto on_change = [this, film] { request_update(film); };
    session.source = source;
    session.prefetcher.emplace(context_, source, on_change);
    session.source_subscription = source->subscribe_status(on_change);
    if (torrent.metainfo.empty()) {
      context_.loop.spawn(replace_magnet_link(film, source));
    }
  }
  request_update(film);
  return session;
}

void FleetSourceManager::close_session(const FilmId& film) {
  lingering_.remove(film);
  // The node keeps the session alive until the table is consistent again.
  std::ignore = sessions_.extract(film);
}

void FleetSourceManager::release_handle(const FilmId& film, LibrarySource& source) {
  source.set_demands({}, 0);
  const auto found = sessions_.find(film);
  if (found == sessions_.end() || found->second.source.get() != &source) {
    return;
  }
  Session& session = found->second;
  session.is_waiting_for_swarm = false;
  session.positions.reset();
  session.idle_verified_limit.reset();
  const Duration linger_time = context_.options.linger_time;
  if (linger_time > 0s && source.is_in_swarm() && !source.get_status().verified.empty()) {
    if (lingering_.size() >= maximum_lingering_count) {
      stop_lingering(FilmId(lingering_.front()));
    }
    lingering_.push_back(film);
    session.linger_timer =
        context_.loop.schedule(context_.loop.now() + linger_time, [this, film] { stop_lingering(FilmId(film)); });
  }
  request_update(film);
}

void FleetSourceManager::stop_lingering(const FilmId& film) {
  lingering_.remove(film);
  sessions_.at(film).linger_timer = {};
  request_update(film);
}

void FleetSourceManager::request_update(const FilmId& film) {
  if (const auto session = sessions_.find(film); session != sessions_.end() && !session->second.update_timer) {
    session->second.update_timer =
        context_.loop.schedule(std::max(context_.loop.now(), session->second.next_update_time),
                               [this, film] { update_session(FilmId(film)); });
  }
}

void FleetSourceManager::update_session(const FilmId& film) {
  Session& session = sessions_.at(film);
  session.update_timer = {};
  remove_leftover_pieces(session);
  const bool is_downloading = downloads_.is_downloading(film);
  // The owner needs the swarm's bandwidth, and behind one address also the one connection that each peer accepts.
  if (const auto record = context_.catalogue.find_summary(film);
      session.linger_timer && record && !context_.is_owned(*record)) {
    lingering_.remove(film);
    session.linger_timer = {};
  }
  if (session.handle.expired() && !is_downloading && !(session.linger_timer && session.source->is_in_swarm())) {
    close_session(film);
    return;
  }
  session.is_waiting_for_swarm = session.source->is_waiting_for_swarm();
  std::int64_t size_limit = 0;
  if (session.positions || (is_downloading && has_spare_bandwidth())) {
    size_limit = std::numeric_limits<std::int64_t>::max();
  } else if (context_.options.fetch_without_viewers && has_spare_bandwidth()) {
    const std::int64_t verified_size = measure_verified_size(*session.source);
    session.idle_verified_limit = session.idle_verified_limit.value_or(verified_size + idle_prefetch_size);
    size_limit = *session.idle_verified_limit - verified_size;
  }
  const auto is_in_swarm = [](const Session& other) { return other.source->is_in_swarm(); };
  const std::int64_t film_count = std::ranges::count_if(std::views::values(sessions_), is_in_swarm);
  if (session.prefetcher->update_demands(session.positions.value_or(SegmentSet()), size_limit, film_count)) {
    session.next_update_time = context_.loop.now() + update_interval;
  }
  update_sidecars(session, is_downloading || (session.positions && context_.options.prefetch_whole_film));
}

void FleetSourceManager::remove_leftover_pieces(Session& session) {
  const LibraryFilm& film = *session.source->get_film();
  const auto [first, last] = sources_.equal_range(film.id);
  const bool is_in_swarm = std::any_of(first, last, [](const auto& entry) {
    const std::shared_ptr<LibrarySource> source = entry.second.lock();
    return source && source->is_in_swarm();
  });
  if (std::exchange(session.was_in_swarm, is_in_swarm) && !is_in_swarm && film.status && film.status->copy_count > 0) {
    context_.swarm.remove_film(film.id);
  }
}

void FleetSourceManager::update_sidecars(Session& session, bool should_fetch) {
  const LibraryFilm& film = *session.source->get_film();
  if (!should_fetch || film.targets.empty()) {
    session.sidecars.clear();
    return;
  }
  const TorrentDescription& torrent = session.source->get_torrent();
  const std::vector<SourceFile> files = film.list_download_files();
  for (const SourceFile& file : files | std::views::drop(1)) {
    if (!session.sidecars.contains(file.index) && !film.is_readable(file, context_.make_reachability_filter())) {
      const auto sidecar = open_library_source(film.id, {torrent.metainfo, torrent.magnet, file.index}, false);
      sidecar->set_prefetch_demands({{{0, file.size}, Urgency::speculative, sidecar_prefetch_order}});
      session.sidecars.emplace(file.index, sidecar);
    }
  }
}

bool FleetSourceManager::has_spare_bandwidth() const {
  return std::ranges::none_of(std::views::values(sessions_), &Session::is_waiting_for_swarm);
}

Task<> FleetSourceManager::start_download(FilmId film) {
  const TorrentDescription torrent = co_await context_.catalogue.load_torrent(film);
  if (downloads_.is_downloading(film)) {
    open_session(film, torrent);
  }
}

DownloadQueue::Progress FleetSourceManager::measure_download(const FilmId& film) const {
  const auto found = sessions_.find(film);
  if (found == sessions_.end()) {
    return {};
  }
  const Session& session = found->second;
  DownloadQueue::Progress progress{measure_verified_size(*session.source), !has_spare_bandwidth(),
                                   session.source->get_status(), session.source->is_in_swarm()};
  for (const std::shared_ptr<LibrarySource>& sidecar : std::views::values(session.sidecars)) {
    progress.verified_size += measure_verified_size(*sidecar);
    if (sidecar->is_in_swarm() && !session.source->is_in_swarm()) {
      progress.status = sidecar->get_status();
      progress.is_in_swarm = true;
    }
  }
  return progress;
}

void FleetSourceManager::handle_film_change(const FilmId& film) {
  if (context_.catalogue.find_film(film)) {
    if (sessions_.contains(film)) {
      context_.loop.spawn(update_torrent(film));
      request_update(film);
    }
    return;
  }
  context_.swarm.remove_film(film);
  close_session(film);
  while (const auto entry = sources_.extract(film)) {
    if (const std::shared_ptr<LibrarySource> source = entry.mapped().lock()) {
      source->fail({ErrorCode::not_found, fmt::format("film {} was removed", film)});
    }
  }
}

Task<> FleetSourceManager::replace_magnet_link(FilmId film, std::weak_ptr<LibrarySource> source) {
  const auto lacks_metainfo = [&source] {
    const std::shared_ptr<LibrarySource> open_source = source.lock();
    return open_source && open_source->get_torrent().metainfo.empty();
  };
  ExponentialBackoff backoff(250ms, 8s);
  for (co_await backoff.wait(context_.loop); lacks_metainfo(); co_await backoff.wait(context_.loop)) {
    try {
      co_await update_torrent(film);
    } catch (const Error& error) {
      log_debug("torrent_not_reloaded", {{"film", film}, {"reason", error.what()}});
    }
  }
}

Task<> FleetSourceManager::update_torrent(FilmId film) {
  TorrentDescription torrent;
  try {
    torrent = co_await context_.catalogue.load_torrent(film);
  } catch (const Error& error) {
    // The film may have been removed meanwhile, which ends its session.
    if (error.get_code() != ErrorCode::not_found) {
      throw;
    }
    co_return;
  }
  const auto session = sessions_.find(film);
  if (session != sessions_.end()) {
    // During indexing, the session has files that the catalogue does not name yet.
    torrent.file_index = session->second.source->get_torrent().file_index;
    torrent.appended_file_indexes = session->second.source->get_torrent().appended_file_indexes;
    session->second.source->set_torrent(std::move(torrent));
  }
}

}  // namespace playhead
