#include "indexing/torrent_indexer.hpp"

#include <ranges>
#include <variant>

#include "catalogue/entry_commands.hpp"
#include "core/linked_stop_source.hpp"
#include "core/log.hpp"
#include "core/scope_exit.hpp"
#include "indexing/source_choice.hpp"
#include "indexing/source_timeout.hpp"
#include "media/release/film_files.hpp"
#include "media/release/release_name.hpp"
#include "media/release/sidecar_files.hpp"
#include "source/whole_file.hpp"

namespace playhead {
namespace {

/// How long a file beside the film may stall after the swarm has supplied a piece of the video. Peers rotate their
/// upload slots every 30 s.
constexpr Duration dead_file_timeout = 10s;
constexpr Duration choked_file_timeout = 65s;

/// Files that indexing can do without.
struct OptionalFiles {
  std::shared_ptr<FilmSource> source;
  /// Their ranges in `source`, by file index.
  std::map<int, ByteRange> ranges;
};

/// Returns the index of the first of `files` that the swarm does not supply although it supplies `video_range` of
/// `video`, and requests `interruption`.
Task<int> wait_for_stalled_file(EventLoop& loop, OptionalFiles files, std::shared_ptr<FilmSource> video,
                                ByteRange video_range, std::stop_source interruption, std::stop_token stop) {
  std::vector<ByteRange> stalled_gaps;
  const Condition status_changed(loop);
  const Subscription subscription = files.source->subscribe_status([&status_changed] { status_changed.notify_all(); });
  for (TimePoint stall_time, deadline = no_deadline;;) {
    co_await status_changed.wait(std::exchange(deadline, no_deadline), stop);
    const SwarmStatus status = files.source->get_status();
    const auto file = std::ranges::find_if(
        files.ranges, [&](const auto& entry) { return files.source != video || entry.second == status.state_range; });
    if (status.state == SwarmState::no_peers) {
      stalled_gaps.clear();
    }
    if (file == files.ranges.end() || (status.state != SwarmState::dead && status.state != SwarmState::choked)) {
      continue;
    }
    const std::vector<ByteRange> gaps = status.verified.find_gaps(file->second);
    if (std::exchange(stalled_gaps, gaps) != gaps) {
      if (const auto video_gaps = video->get_status().verified.find_gaps(video_range); !video_gaps.empty()) {
        const std::int64_t offset = video_gaps.front().begin;
        // It must precede the stalled read, which can occupy the only peer's request queue.
        co_await video->read({{offset, offset + 1}, Urgency::waiting, loop.now() - 24h}, false, stop);
      }
      stall_time = loop.now();
      // The status may have changed during the read.
      deadline = stall_time;
      continue;
    }
    deadline = stall_time + (status.state == SwarmState::dead ? dead_file_timeout : choked_file_timeout);
    if (loop.now() >= deadline) {
      interruption.request_stop();
      co_return file->first;
    }
  }
}

/// Returns the result of `run`, or else the index of the one of `files` on which it has stalled.
template <typename Result>
Task<std::variant<Result, int>> run_unless_stalled(EventLoop& loop, std::function<Task<Result>(std::stop_token)> run,
                                                   OptionalFiles files, std::shared_ptr<FilmSource> video,
                                                   ByteRange video_range, std::stop_token stop) {
  const std::stop_source interruption;
  const ScopeExit end_of_watch([&interruption] { interruption.request_stop(); });
  const LinkedStopSource attempt(stop, interruption.get_token());
  const Future<int> stalled_file = start_task(
      loop, wait_for_stalled_file(loop, std::move(files), video, video_range, interruption, attempt.get_token()));
  try {
    co_return co_await run(attempt.get_token());
  } catch (const Error&) {
    if (!interruption.stop_requested()) {
      throw;
    }
  }
  co_return co_await stalled_file.get();
}

/// Returns what the names say about `file`, also if its title does not show that it is an episode.
FilmMetadata describe_names(const TorrentContents& contents, const ReleaseFile& file, bool is_main_film) {
  FilmMetadata metadata = parse_title_metadata(make_film_title(contents, file, is_main_film));
  const std::optional<EpisodeNumber> number = find_episode_number(file.path.stem().string());
  if (!metadata.is_episode() && number && contents.files.size() > 1 &&
      std::ranges::count(list_episodes(contents.files), file.index, &ReleaseFile::index) > 0) {
    const std::string pack = clean_release_name(contents.name);
    const FilmMetadata named = parse_title_metadata(pack + " - 01");
    metadata = {.year = metadata.year,
                .series = named.series.empty() ? pack : named.series,
                .season = number->season > 0 ? number->season : named.season,
                .episode = number->episode};
  }
  return metadata;
}

/// Runs `addition`. Only a retryable error of it interrupts the indexing of `main_film`.
Task<> try_add_episodes(FilmId main_film, Task<> addition) {
  try {
    co_await std::move(addition);
  } catch (const Error& error) {
    if (is_retryable(error.get_code())) {
      throw;
    }
    log_warning("episodes_not_added", {{"film", main_film}, {"reason", error.what()}});
  }
}

/// Returns whether an addition that is removed and not purged has chosen `file`.
bool is_in_trash(const FilmEntry& entry, const ReleaseFile& file) {
  return std::ranges::any_of(std::views::values(entry.additions), [&file](const Addition& addition) {
    return !addition.is_live() && addition.get_status() != PinStatus::purged &&
           find_source_choice(addition).value_or(SourceChoice()).file_index == file.index;
  });
}

/// The swarm may be dead, and would then never show that an earlier candidate is unplayable.
void prefer_trashed_file(const std::shared_ptr<const FilmEntry>& entry, ReleaseFiles& candidates) {
  const auto chosen = std::ranges::find_if(
      candidates, [&entry](const ReleaseFile& file) { return entry && is_in_trash(*entry, file); });
  if (chosen != candidates.end()) {
    std::ranges::rotate(candidates.begin(), chosen, std::next(chosen));
  }
}

bool is_unplayable(const Error& error) {
  return error.get_code() == ErrorCode::unsupported_media || error.get_code() == ErrorCode::source_damaged;
}

}  // namespace

Task<IndexedFilm> TorrentIndexer::build_index(std::stop_token stop) {
  const TorrentContents contents = co_await fetch_contents(stop);
  ReleaseFiles candidates = co_await run_blocking(loop_, [&] {
    return film_.is_file_undecided ? list_main_film_candidates(contents, film_.expected_film_size)
                                   : ReleaseFiles{contents.source_file.value()};
  });
  prefer_trashed_file(catalogue_.find_entry(film_.id), candidates);
  std::optional<Error> first_failure;
  for (const ReleaseFile& file : candidates) {
    try {
      omitted_file_indexes_ = film_.source.value_or(SourceChoice()).omitted_file_indexes;
      TorrentDescription torrent = co_await run_blocking(loop_, [&] { return describe_file(contents, file); });
      IndexedFilm indexed = co_await index_file(contents, file, torrent, stop);
      is_torrent_changed_ =
          file.index != contents.source_file->index || torrent.appended_file_indexes != torrent_.appended_file_indexes;
      torrent_ = std::move(torrent);
      title_ = co_await run_blocking(loop_, [&] {
        const bool is_main_film = contents.is_main_film(film_.id);
        choice_ = {torrent_.file_index, torrent_.appended_file_indexes, inspect_torrent(torrent_).source_size,
                   compute_source_tag(file.index, torrent_.appended_file_indexes, omitted_file_indexes_),
                   omitted_file_indexes_};
        if (omitted_file_indexes_.empty() &&
            !(film_.is_new() ? has_several_sources(contents, file, is_main_film) : is_torrent_changed_)) {
          choice_.tag.clear();
        }
        // Another release may read the same names differently.
        const bool was_ready =
            !film_.is_new() && (previous_index_ || film_.source || !film_.previous_profile.value.empty());
        metadata_ = was_ready ? std::nullopt : std::optional(describe_names(contents, file, is_main_film));
        return was_ready ? film_.title
                         : apply_title_tag(make_film_title(contents, file, is_main_film), indexed.info.title);
      });
      co_return indexed;
    } catch (const Error& error) {
      if (!is_unplayable(error) || contents.files.size() == 1) {
        throw;
      }
      log_info("file_unplayable", {{"film", film_.id}, {"file_index", file.index}, {"reason", error.what()}});
      first_failure = first_failure.value_or(
          Error(error.get_code(), fmt::format("{}: {}", file.path.filename().string(), error.what())));
    }
  }
  throw Error(first_failure.value());
}

SourceChoice TorrentIndexer::get_source_choice() const {
  SourceChoice choice = film_.source.value_or(choice_);
  choice.omitted_file_indexes.insert(unkept_file_indexes_.begin(), unkept_file_indexes_.end());
  return choice;
}

Task<TorrentContents> TorrentIndexer::fetch_contents(std::stop_token stop) {
  const bool is_magnet = torrent_.metainfo.empty();
  if (is_magnet) {
    source_ = source_manager_.open_source(film_.id, torrent_);
    torrent_.metainfo = (co_await source_->wait_for_metadata(stop)).metainfo;
  }
  TorrentContents contents = co_await run_blocking(loop_, [this] { return inspect_torrent(torrent_); });
  // Another request may have supplied the metainfo.
  if ((is_magnet || film_.has_pending_episodes) && film_.state != FilmState::ready) {
    co_await store_metadata(contents);
  }
  co_return contents;
}

Task<> TorrentIndexer::store_metadata(const TorrentContents& contents) {
  if (film_.is_file_undecided) {
    co_await try_add_episodes(film_.id, importer_.add_other_episodes(torrent_, film_.addition_version));
  }
  // An earlier release does not mark an episode as new. One without metainfo has no stored source, unless only its
  // torrent was lost.
  film_.is_source_undecided = can_change_source(contents);
  std::set<std::set<int>> added_selections{contents.selected_indexes};
  std::vector<std::set<int>> missing_selections;
  const auto mark_source = [&](FilmRecord& record) {
    missing_selections.clear();
    if (record.addition_version != film_.addition_version || record.state == FilmState::ready ||
        record.source != film_.source) {
      return false;
    }
    std::ranges::set_difference(record.pending_selections, added_selections, std::back_inserter(missing_selections));
    record.pending_selections.clear();
    record.info_hashes = contents.list_hybrid_hashes();
    record.is_source_undecided = film_.is_source_undecided;
    record.has_pending_episodes = false;
    return missing_selections.empty();
  };
  do {
    co_await catalogue_.modify_film(film_.id, mark_source, torrent_);
    for (const std::set<int>& selection : missing_selections) {
      co_await try_add_episodes(film_.id, importer_.add_selection(torrent_, selection, film_.addition_version));
      added_selections.insert(selection);
    }
  } while (!missing_selections.empty());
}

bool TorrentIndexer::can_change_source(const TorrentContents& contents) const {
  // An earlier release's record of an episode does not show whether it has been indexed before.
  const bool is_episode = !contents.is_main_film(film_.id);
  return film_.is_new() || (!film_.source && is_episode && film_.state != FilmState::ready && !film_.was_kept);
}

Task<IndexedFilm> TorrentIndexer::index_file(const TorrentContents& contents, const ReleaseFile& file,
                                             TorrentDescription& torrent, std::stop_token stop) {
  // FFmpeg can find packets in an uncompressed volume, and would play a damaged part of the film.
  if (film_.is_file_undecided && guess_file_kind(file) == FileKind::archive) {
    throw Error(ErrorCode::unsupported_media, "a film inside an archive cannot be streamed");
  }
  if (const auto part = can_change_source(contents) ? find_missing_part(contents.files, file) : std::nullopt) {
    throw Error(ErrorCode::unsupported_media, fmt::format("the DVD title is incomplete: the torrent lacks {}", *part));
  }
  while (true) {
    const std::int64_t source_size = co_await open_source(torrent, stop);
    const SidecarFiles sidecars = co_await fetch_sidecars(contents, file, torrent, stop);
    sidecars_ = sidecars.sidecars;
    if (torrent.appended_file_indexes.empty() || !can_change_source(contents)) {
      const auto timeout = move_options_ ? std::optional(move_options_->source_timeout) : std::nullopt;
      co_return co_await builder_.build_index(film_.id, {source_size, film_.index_corrections}, sidecars, timeout,
                                              stop);
    }
    OptionalFiles audio_files{source_};
    for (const Sidecar& sidecar : sidecars.sidecars) {
      if (sidecar.kind == SidecarKind::audio) {
        audio_files.ranges[sidecar.file_index] = sidecar.source_range;
      }
    }
    const auto build = [&](std::stop_token attempt) {
      return builder_.build_index(film_.id, {source_size, film_.index_corrections}, sidecars, std::nullopt,
                                  std::move(attempt));
    };
    auto outcome = co_await run_unless_stalled<IndexedFilm>(loop_, build, audio_files, source_, {0, file.size}, stop);
    if (IndexedFilm* indexed = std::get_if<IndexedFilm>(&outcome)) {
      co_return std::move(*indexed);
    }
    const auto audio_file = std::ranges::find(contents.files, std::get<int>(outcome), &ReleaseFile::index);
    log_warning("audio_file_unavailable", {{"film", film_.id}, {"file", audio_file->path.string()}});
    std::erase(torrent.appended_file_indexes, audio_file->index);
  }
}

Task<std::optional<Bytes>> TorrentIndexer::fetch_vobsub_index(const TorrentContents& contents, const ReleaseFile& file,
                                                              const ReleaseFile& index_file, std::stop_token stop) {
  OptionalFiles files{source_manager_.open_file(film_.id, torrent_, index_file.index)};
  const auto read = [&](std::stop_token attempt) {
    return read_whole_file(files.source, {{}, Urgency::waiting, loop_.now()}, std::move(attempt));
  };
  if (move_options_) {
    try {
      co_return co_await read_with_timeout(loop_, read, move_options_->source_timeout, stop);
    } catch (const Error& error) {
      // An earlier release may have matched other files to the film.
      const FilmInfo& info = previous_index_ ? previous_index_->info : film_.info;
      if (error.get_code() != ErrorCode::swarm_unavailable ||
          std::ranges::any_of(info.renditions, &Rendition::is_bitmap)) {
        throw;
      }
    }
    co_return std::nullopt;
  }
  if (!film_.source && can_change_source(contents)) {
    files.ranges[index_file.index] = {0, index_file.size};
  }
  const auto outcome = co_await run_unless_stalled<Bytes>(loop_, read, files, source_, {0, file.size}, stop);
  const Bytes* content = std::get_if<Bytes>(&outcome);
  co_return content != nullptr ? std::optional(*content) : std::nullopt;
}

Task<SidecarFiles> TorrentIndexer::fetch_sidecars(const TorrentContents& contents, const ReleaseFile& file,
                                                  const TorrentDescription& torrent, std::stop_token stop) {
  SidecarFiles sidecars{
      co_await run_blocking(loop_, [&] { return find_sidecars(contents.files, file, torrent.appended_file_indexes); })};
  const std::optional<std::set<int>> kept_file_indexes = co_await run_blocking(loop_, [this] {
    const bool are_files_final = film_.was_kept || (move_options_ && move_options_->is_index_stored);
    return are_files_final && previous_index_ ? list_track_file_indexes(*previous_index_) : std::nullopt;
  });
  // The numbers of the tracks of a later .idx file depend on the content of the earlier ones.
  for (bool has_omission = false; Sidecar& sidecar : sidecars.sidecars) {
    const int index = sidecar.file_index;
    if (sidecar.kind == SidecarKind::subtitles && kept_file_indexes && !kept_file_indexes->contains(index)) {
      unkept_file_indexes_.insert(index);
    }
    sidecar.is_omitted = omitted_file_indexes_.contains(index) || unkept_file_indexes_.contains(index);
    if (!sidecar.data_file_index || sidecar.is_omitted) {
      continue;
    }
    if (!has_omission) {
      const ReleaseFile& index_file = *std::ranges::find(contents.files, index, &ReleaseFile::index);
      if (const std::optional<Bytes> content = co_await fetch_vobsub_index(contents, file, index_file, stop)) {
        sidecars.contents[index] = *content;
        continue;
      }
      log_warning("subtitle_file_unavailable", {{"film", film_.id}, {"file", index_file.path.string()}});
    }
    has_omission = sidecar.is_omitted = true;
    (move_options_ ? unkept_file_indexes_ : omitted_file_indexes_).insert(index);
  }
  co_return sidecars;
}

TorrentDescription TorrentIndexer::describe_file(const TorrentContents& contents, const ReleaseFile& file) const {
  return {torrent_.metainfo, torrent_.magnet,
          file.index == contents.source_file->index ? torrent_.file_index : file.index,
          film_.is_new() ? list_appended_file_indexes(contents.files, file) : torrent_.appended_file_indexes};
}

Task<std::int64_t> TorrentIndexer::open_source(const TorrentDescription& torrent, std::stop_token stop) {
  // The previous source keeps the peers connected meanwhile.
  const auto previous_source = std::exchange(source_, source_manager_.open_source(film_.id, torrent));
  co_return (co_await source_->wait_for_metadata(stop)).size;
}

}  // namespace playhead
