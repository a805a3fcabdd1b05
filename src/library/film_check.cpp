#include "library/film_check.hpp"

#include <ranges>

#include "library/film_placer.hpp"
#include "library/source_status.hpp"
#include "swarm/torrent_validation.hpp"

namespace playhead {
namespace {

/// The film's chunks stay, because they may be right and the only ones.
Task<> mark_failed(Catalogue& catalogue, std::shared_ptr<const FilmSummary> record, Error cause) {
  const auto fail = [&](FilmRecord& current) {
    if (current.addition_version != record->addition_version || current.state != FilmState::ready) {
      return false;
    }
    current.state = FilmState::failed;
    current.failure = cause.to_json();
    current.info = {};
    current.preparation.reset();
    return true;
  };
  try {
    co_await catalogue.modify_film(record->id, fail, std::nullopt);
  } catch (const Error& error) {
    log_warning("film_not_marked_failed", {{"film", record->id}, {"reason", error.what()}});
  }
}

Task<> load_files(const LibraryContext& context, LibraryFilm& film, std::shared_ptr<const FilmSummary> record) {
  // An upload or a restore chooses and keeps the film's files before indexing, which then reads them from the library.
  const bool is_indexed =
      record->state == FilmState::ready || record->was_kept ||
      (record->state == FilmState::indexing && record->source && (record->is_new() || record->keep == true));
  if (!film.source && (is_indexed || film.open_count > 0)) {
    TorrentDescription torrent;
    try {
      torrent = co_await context.catalogue.load_torrent(film.id);
      co_await run_blocking(context.loop, [&] { validate_stored_metainfo(torrent.metainfo); });
      film.torrent_failure.clear();
    } catch (const Error& error) {
      if (!is_indexed) {
        throw;
      }
      film.torrent_failure = error.what();
      if (error.get_code() == ErrorCode::invalid_torrent && record->state == FilmState::ready) {
        context.loop.spawn(mark_failed(context.catalogue, record, error));
      }
      co_return;
    }
    if (record->source) {
      torrent.file_index = record->source->file_index;
      torrent.appended_file_indexes = record->source->appended_file_indexes;
    }
    film.torrent_files = co_await run_blocking(context.loop, [&] { return list_film_files(film.id, torrent); });
    film.files = film.torrent_files;
    if (is_indexed && !film.files.empty()) {
      film.source = make_source_id(film.id, torrent.file_index, torrent.appended_file_indexes);
    }
    film.torrent_load_time = context.loop.now();
  }
}

/// Updates `film.torrent_failure` after load_files(). The film's files stay known, so its copies are still repaired.
Task<> verify_torrent(const LibraryContext& context, LibraryFilm& film) {
  if (film.torrent_failure.empty() &&
      context.loop.now() < film.torrent_load_time + context.options.check_interval / 2) {
    co_return;
  }
  try {
    const TorrentDescription torrent = co_await context.catalogue.load_torrent(film.id);
    film.torrent_failure = torrent.metainfo.empty() ? magnet_fallback_reason : "";
    film.torrent_load_time = context.loop.now();
  } catch (const Error& error) {
    film.torrent_failure = error.what();
  }
}

/// The release that has kept the film may have matched fewer subtitle files to it. Its index tells those from lost
/// ones.
Task<> load_track_files(const LibraryContext& context, const MediaIndexLoader& load_media_index, LibraryFilm& film,
                        std::shared_ptr<const FilmSummary> record) {
  if (record->state != FilmState::ready || film.track_profile == record->get_track_profile()) {
    co_return;
  }
  film.track_file_indexes.reset();
  film.track_profile = {};
  const auto is_missing_subtitle_file = [&](const SourceFile& file) {
    return file.sidecar_index >= 0 && !file.is_optional &&
           measure_coverage(film.copies, {&file, 1}, context.make_reachability_filter()).copy_count == 0;
  };
  // Without the film's own file, the index may be lost too, and it could not make the film whole.
  if (!record->was_kept || !context.is_owned(*record) ||
      std::ranges::none_of(film.torrent_files, is_missing_subtitle_file) ||
      !film.is_readable(film.torrent_files.front(), context.make_reachability_filter())) {
    co_return;
  }
  try {
    const std::shared_ptr<const MediaIndex> index = co_await load_media_index(film.id, record->get_track_profile());
    film.track_file_indexes = co_await run_blocking(context.loop, [&index] { return list_track_file_indexes(*index); });
    film.track_profile = record->get_track_profile();
  } catch (const Error& error) {
    log_debug("track_files_unknown", {{"film", film.id}, {"reason", error.what()}});
  }
}

/// Returns the film's `torrent_files`, of which the subtitles that give it no track are optional.
std::vector<SourceFile> mark_unused_subtitles(const LibraryFilm& film, const FilmSummary& record) {
  std::vector<SourceFile> files = film.torrent_files;
  for (SourceFile& file : files | std::views::drop(1)) {
    file.is_optional = file.is_optional ||
                       (record.source && record.source->omitted_file_indexes.contains(file.sidecar_index)) ||
                       (film.track_file_indexes && !film.track_file_indexes->contains(file.sidecar_index));
  }
  return files;
}

void update_late_files(LibraryFilm& film, const FilmSummary& record, const std::vector<SourceFile>& files) {
  // A restored film was kept, and may have no `kept_optional_files`.
  if ((!record.was_kept && !film.was_whole()) ||
      (film.download_state == DownloadState::running && !record.has_abandoned_optional_files)) {
    film.late_files = files;
    std::erase_if(film.late_files,
                  [&film](const SourceFile& file) { return std::ranges::count(film.files, file) > 0; });
  }
}

}  // namespace

Task<bool> survey_and_place(const LibraryContext& context, const MediaIndexLoader& load_media_index, LibraryFilm& film,
                            bool needs_survey, std::size_t host_count) {
  std::shared_ptr<const FilmSummary> record = context.catalogue.find_summary(film.id);
  CopySurvey survey;
  const std::int64_t hosts_version = context.hosts.get_version();
  if (record && needs_survey) {
    co_await load_files(context, film, record);
    if (film.source && context.is_owned(*record)) {
      co_await verify_torrent(context, film);
    }
    if (!film.files.empty()) {
      survey = co_await survey_copies(context, film, record->was_kept || film.was_whole(), host_count);
      co_await load_track_files(context, load_media_index, film, record);
    }
  }
  record = context.catalogue.find_summary(film.id);
  if (!record || !context.is_owned(*record)) {
    film.targets.clear();
    set_status(film, std::nullopt);
    co_return true;
  }
  if (!film.source) {
    set_status(film, derive_status(context, film, *record, host_count));
    co_return record->state != FilmState::ready;
  }
  if (!record->upload_digest.empty()) {
    // It has no download, so only its upload keeps its reservations.
    film.stall_time = std::min(film.stall_time, context.loop.now());
  }
  const bool is_kept = should_keep(context, *record);
  const std::vector<SourceFile> files = mark_unused_subtitles(film, *record);
  film.files = record->was_kept || film.was_whole() || !film.download_problem.empty()
                   ? drop_missing_optional_files(film.copies, files, record->kept_optional_files,
                                                 context.make_reachability_filter())
                   : files;
  const auto is_whole = [&](std::span<const SourceFile> files) {
    return measure_coverage(film.copies, files, context.make_reachability_filter()).copy_count > 0;
  };
  update_late_files(film, *record, files);
  const auto update_completion = [&] {
    film.completion = std::max(film.completion, is_whole(film.files) ? Completion::whole : Completion::never_whole);
  };
  update_completion();
  if (!is_kept) {
    film.completion = Completion::never_whole;
  }
  // Release 0.2.0 stored a film's file without some of the files beside it.
  const bool has_whole_file = film.was_whole() || is_whole({film.files.data(), 1});
  FilmPlacer placer(context, film, std::move(survey), hosts_version);
  bool is_settled = false;
  if (!is_kept) {
    is_settled = co_await placer.release_copies();
  } else if (!record->was_kept && !has_whole_file && film.has_stalled_for_long(context.loop.now())) {
    is_settled = co_await placer.place_stored_part();
  } else {
    is_settled = co_await placer.place_copies(record->was_kept || has_whole_file);
    // A reservation takes a refused film's chunks back from the cache.
    update_completion();
  }
  set_status(film, derive_status(context, film, *record, host_count));
  co_return is_settled&& film.torrent_failure.empty();
}

}  // namespace playhead
