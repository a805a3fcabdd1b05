#include "indexing/torrent_indexer.hpp"

#include "core/linked_stop_source.hpp"
#include "core/log.hpp"
#include "media/release/film_files.hpp"
#include "media/release/release_name.hpp"
#include "media/release/sidecar_files.hpp"
#include "source/whole_file.hpp"

namespace playhead {
namespace {

/// How long the source must be SwarmState::dead for lack of audio files before they are left out.
constexpr Duration audio_file_timeout = 10s;
constexpr Duration availability_poll_interval = 500ms;

/// One of the files that are concatenated to a film's source.
struct SourcePart {
  ReleaseFile file;
  bool is_audio = false;
  std::shared_ptr<FilmSource> source;
};

const ReleaseFile& get_file(const TorrentContents& contents, int index) {
  return *std::ranges::find(contents.files, index, &ReleaseFile::index);
}

/// Opens each file by itself, because the status of their concatenation does not say which one is unavailable.
std::vector<SourcePart> open_parts(FilmSourceManager& source_manager, const FilmId& film,
                                   const TorrentContents& contents, const ReleaseFile& film_file,
                                   const TorrentDescription& torrent) {
  std::vector<SourcePart> parts{{film_file, false, source_manager.open_file(film, torrent, film_file.index)}};
  for (const int index : torrent.appended_file_indexes) {
    const ReleaseFile& file = get_file(contents, index);
    parts.push_back({file, guess_file_kind(file) == FileKind::audio, source_manager.open_file(film, torrent, index)});
  }
  return parts;
}

/// Returns the audio files that the connected peers lack; nothing unless all the other `parts` are available.
ReleaseFiles list_unavailable_audio_files(const std::vector<SourcePart>& parts) {
  ReleaseFiles files;
  for (const auto& [file, is_audio, source] : parts) {
    const SwarmStatus status = source->get_status();
    if (status.is_fully_available || status.verified.contains({0, file.size})) {
      continue;
    }
    if (!is_audio || status.peer_count == 0) {
      return {};
    }
    files.push_back(file);
  }
  return files;
}

bool is_unplayable(const Error& error) {
  return error.get_code() == ErrorCode::unsupported_media || error.get_code() == ErrorCode::source_damaged;
}

}  // namespace

Task<IndexedFilm> TorrentIndexer::build_index(std::stop_token stop) {
  const TorrentContents contents = co_await fetch_contents(stop);
  const ReleaseFiles candidates = co_await run_blocking(loop_, [&] {
    return film_.is_file_undecided ? list_film_candidates(contents.list_selected_files())
                                   : ReleaseFiles{contents.source_file.value()};
  });
  std::optional<Error> first_failure;
  for (const ReleaseFile& file : candidates) {
    try {
      TorrentDescription torrent = co_await run_blocking(loop_, [&] { return describe_file(contents, file); });
      IndexedFilm indexed = co_await index_available_files(contents, file, torrent, stop);
      is_torrent_changed_ = is_torrent_changed_ || file.index != contents.source_file->index ||
                            torrent.appended_file_indexes != torrent_.appended_file_indexes;
      torrent_ = std::move(torrent);
      title_ = co_await run_blocking(loop_, [&] {
        const bool is_main_film = film_.id == contents.make_film_id(std::nullopt);
        return apply_title_tag(make_film_title(contents, file, is_main_film), indexed.info.title);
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

Task<TorrentContents> TorrentIndexer::fetch_contents(std::stop_token stop) {
  const bool is_magnet = torrent_.metainfo.empty();
  if (is_magnet) {
    source_ = source_manager_.open_source(film_.id, torrent_);
    torrent_.metainfo = (co_await source_->wait_for_metadata(stop)).metainfo;
    is_torrent_changed_ = true;
  }
  TorrentContents contents = co_await run_blocking(loop_, [this] { return inspect_torrent(torrent_); });
  try {
    if (is_magnet && film_.is_file_undecided) {
      co_await library_.add_other_episodes(torrent_);
    }
  } catch (const Error& error) {
    if (is_retryable(error.get_code())) {
      throw;
    }
    log_warning("episodes_not_added", {{"film", film_.id}, {"reason", error.what()}});
  }
  co_return contents;
}

bool TorrentIndexer::can_change_source(const TorrentContents& contents) const {
  // An episode's file is decided when it is added, so its record does not show whether it has been indexed before.
  const bool is_episode = film_.id != contents.make_film_id(std::nullopt);
  return film_.is_file_undecided || (is_episode && film_.state != FilmState::ready && !film_.was_kept);
}

Task<IndexedFilm> TorrentIndexer::index_available_files(const TorrentContents& contents, const ReleaseFile& file,
                                                        TorrentDescription& torrent, std::stop_token stop) {
  const auto is_audio = [&](int index) { return guess_file_kind(get_file(contents, index)) == FileKind::audio; };
  while (can_change_source(contents) && std::ranges::any_of(torrent.appended_file_indexes, is_audio)) {
    std::vector<SourcePart> parts;
    ReleaseFiles unavailable_files;
    const std::stop_source timeout;
    TimePoint deadline = no_deadline;
    Subscription poll_timer;
    const std::function<void()> poll_availability = [&] {
      const bool is_blocked = source_ && source_->get_status().state == SwarmState::dead;
      if (is_blocked && parts.empty()) {
        parts = open_parts(source_manager_, film_.id, contents, file, torrent);
      }
      unavailable_files = is_blocked ? list_unavailable_audio_files(parts) : ReleaseFiles();
      deadline = unavailable_files.empty() ? no_deadline : std::min(deadline, loop_.now() + audio_file_timeout);
      if (loop_.now() >= deadline) {
        timeout.request_stop();
      } else {
        poll_timer = loop_.schedule(loop_.now() + availability_poll_interval, poll_availability);
      }
    };
    poll_timer = loop_.schedule(loop_.now() + availability_poll_interval, poll_availability);
    try {
      const LinkedStopSource stop_or_timeout(stop, timeout.get_token());
      co_return co_await index_file(contents, file, torrent, stop_or_timeout.get_token());
    } catch (const Error&) {
      if (stop.stop_requested() || !timeout.stop_requested()) {
        throw;
      }
    }
    for (const ReleaseFile& audio_file : unavailable_files) {
      log_warning("audio_file_unavailable", {{"film", film_.id}, {"file", audio_file.path.string()}});
      std::erase(torrent.appended_file_indexes, audio_file.index);
    }
  }
  co_return co_await index_file(contents, file, torrent, stop);
}

Task<IndexedFilm> TorrentIndexer::index_file(const TorrentContents& contents, const ReleaseFile& file,
                                             const TorrentDescription& torrent, std::stop_token stop) {
  // FFmpeg can find packets in an uncompressed volume, and would play a damaged part of the film.
  if (film_.is_file_undecided && guess_file_kind(file) == FileKind::archive) {
    throw Error(ErrorCode::unsupported_media, "a film inside an archive cannot be streamed");
  }
  const std::int64_t source_size = co_await open_source(torrent, stop);
  SidecarFiles sidecars{
      co_await run_blocking(loop_, [&] { return find_sidecars(contents.files, file, torrent.appended_file_indexes); })};
  for (const Sidecar& sidecar : sidecars.sidecars) {
    if (sidecar.data_file_index) {
      sidecars.contents[sidecar.file_index] = co_await read_whole_file(
          source_manager_.open_file(film_.id, torrent_, sidecar.file_index), {{}, Urgency::waiting, loop_.now()}, stop);
    }
  }
  co_return co_await builder_.build_index(film_.id, source_size, sidecars, stop);
}

TorrentDescription TorrentIndexer::describe_file(const TorrentContents& contents, const ReleaseFile& file) const {
  // A film whose metadata has just been fetched has no stored source, unless only its torrent was lost.
  const bool is_new = film_.is_file_undecided || (is_torrent_changed_ && !film_.was_kept);
  return {torrent_.metainfo, torrent_.magnet,
          file.index == contents.source_file->index ? torrent_.file_index : file.index,
          is_new ? list_appended_file_indexes(contents.files, file) : torrent_.appended_file_indexes};
}

Task<std::int64_t> TorrentIndexer::open_source(const TorrentDescription& torrent, std::stop_token stop) {
  // The previous source keeps the peers connected meanwhile.
  const auto previous_source = std::exchange(source_, source_manager_.open_source(film_.id, torrent));
  co_return (co_await source_->wait_for_metadata(stop)).size;
}

}  // namespace playhead
