#include "indexing/film_importer.hpp"

#include "core/film_id.hpp"
#include "core/future.hpp"
#include "core/log.hpp"
#include "indexing/previous_index.hpp"
#include "media/release/film_files.hpp"
#include "media/release/release_name.hpp"
#include "media/release/sidecar_files.hpp"
#include "swarm/torrent_editing.hpp"

namespace playhead {
namespace {

constexpr std::size_t maximum_episode_count = 1000;
/// Each episode stores a copy of the torrent.
constexpr std::size_t maximum_pack_metainfo_size = 512 << 20;
constexpr std::size_t maximum_listed_video_count = 2 * maximum_episode_count;

/// Returns the file that a torrent's main film is, or that indexing will try first.
std::optional<ReleaseFile> find_main_file(const TorrentContents& contents, bool is_file_undecided,
                                          std::int64_t expected_film_size = 0) {
  return is_file_undecided && !contents.files.empty() ? list_main_film_candidates(contents, expected_film_size).front()
                                                      : contents.source_file;
}

}  // namespace

/// A torrent, and what the catalogue has of it.
struct FilmImporter::Release {
  TorrentDescription torrent;
  TorrentContents contents;
  ReleaseFiles episodes;
  /// The file of the film whose id is the info hash, if the catalogue has that film.
  std::optional<ReleaseFile> main_film_file;
  /// That of the request which is being completed; 0 for a new request.
  Timestamp addition_version = 0;
  /// The hash with which new ids begin. For a hybrid torrent, it is that of the films which the catalogue has.
  std::string id_hash;
  /// The ids in the catalogue, by what follows their hash.
  std::map<std::string, FilmId> known_ids;
  /// That of the main film; see FilmRecord.
  std::int64_t expected_film_size = 0;

  FilmId make_film_id(std::optional<int> file_index) const {
    const std::string suffix = split_film_id(contents.make_film_id(file_index)).second;
    return known_ids.contains(suffix) ? known_ids.at(suffix) : FilmId(id_hash + suffix);
  }

  /// Returns the id under which `file` is, or would be, in the catalogue.
  FilmId find_film_id(const ReleaseFile& file) const {
    const bool is_main_film = main_film_file && are_versions_of_one_video(*main_film_file, file);
    return make_film_id(is_main_film ? std::nullopt : std::optional(file.index));
  }
};

Task<FilmId> FilmImporter::add_torrent(TorrentDescription torrent) {
  const Release release = co_await inspect_release(torrent);
  const FilmId film = co_await add_release(release);
  // The metadata may have arrived since the inspection, too early for indexing to see this link's selection.
  if (const auto record = catalogue_.find_film(film);
      release.torrent.metainfo.empty() && !release.torrent.file_index && record && !record->has_pending_episodes) {
    if (Release current = co_await inspect_release(std::move(torrent)); !current.torrent.metainfo.empty()) {
      co_return co_await add_release(std::move(current));
    }
  }
  co_return film;
}

Task<> FilmImporter::add_selection(TorrentDescription torrent, std::set<int> selected_indexes,
                                   Timestamp addition_version) {
  Release release = co_await inspect_release(std::move(torrent));
  release.torrent.file_index.reset();
  release.contents.selected_indexes = std::move(selected_indexes);
  release.episodes =
      co_await run_blocking(loop_, [&] { return list_episodes(release.contents.list_selected_files()); });
  release.addition_version = addition_version;
  co_await add_release(std::move(release));
}

Task<FilmId> FilmImporter::add_release(Release release) {
  const std::optional<int> file_index = release.torrent.file_index;
  const std::optional<ReleaseFile> file =
      co_await run_blocking(loop_, [&] { return find_main_file(release.contents, !file_index); });
  const FilmId film = file ? choose_film_id(release, *file) : release.make_film_id(file_index);
  if (!file_index) {
    if (!release.main_film_file && film == release.make_film_id(std::nullopt)) {
      release.main_film_file = file;
    }
    co_await add_episodes(release, film);
  }
  co_await add_film(release, film, file);
  co_return film;
}

FilmId FilmImporter::choose_film_id(const Release& release, const ReleaseFile& file) const {
  const FilmId main_film = release.make_film_id(std::nullopt);
  const FilmId indexed_film = release.make_film_id(file.index);
  const bool is_pack = !release.episodes.empty();
  if (release.torrent.file_index) {
    return is_pack && release.main_film_file && release.main_film_file->index == file.index ? main_film : indexed_film;
  }
  if (release.main_film_file) {
    return release.contents.selected_indexes.empty() ? main_film : release.find_film_id(file);
  }
  return is_pack && catalogue_.find_film(indexed_film) ? indexed_film : main_film;
}

Task<> FilmImporter::add_other_episodes(TorrentDescription torrent, Timestamp addition_version) {
  Release release = co_await inspect_release(std::move(torrent));
  const FilmId main_film = release.make_film_id(std::nullopt);
  // The request of release 0.3.0 or an earlier one may have no timestamp, and then precedes every removal.
  release.addition_version = addition_version != 0 ? addition_version : -1;
  co_await add_episodes(release, main_film);
}

Task<> FilmImporter::complete_episodes(FilmRecord main_film) {
  if (!main_film.has_pending_episodes) {
    co_return;
  }
  const auto films = list_known_films({.info_hash = main_film.id.value});
  const auto episode = std::ranges::find_if(films, [&main_film](const auto& film) {
    return film->id != main_film.id && film->addition_version == main_film.addition_version;
  });
  if (episode == films.end()) {
    co_return;
  }
  TorrentDescription torrent;
  try {
    torrent = co_await catalogue_.load_torrent(main_film.id);
    torrent.file_index.reset();
    torrent.metainfo = (co_await catalogue_.load_torrent((*episode)->id)).metainfo;
  } catch (const Error& error) {
    // A film whose torrent is lost must remain removable.
    log_warning("episodes_not_added", {{"film", main_film.id}, {"reason", error.what()}});
    co_return;
  }
  co_await add_other_episodes(torrent, main_film.addition_version);
  main_film.pending_selections.erase(
      co_await run_blocking(loop_, [&] { return inspect_torrent(torrent).selected_indexes; }));
  for (const std::set<int>& selection : main_film.pending_selections) {
    co_await add_selection(torrent, selection, main_film.addition_version);
  }
}

Task<std::vector<TorrentVideo>> FilmImporter::list_videos(FilmId film) {
  const Release release = co_await inspect_release(co_await catalogue_.load_torrent(film));
  std::map<int, std::shared_ptr<const FilmRecord>> records;
  for (const ReleaseFile& file : release.contents.files) {
    const bool is_main_film = release.main_film_file && release.main_film_file->index == file.index;
    records[file.index] =
        catalogue_.find_film(release.make_film_id(is_main_film ? std::nullopt : std::optional(file.index)));
  }
  std::vector<TorrentVideo> videos;
  co_await run_blocking(loop_, [&] {
    for (const ReleaseFile& file : release.contents.files) {
      if (const auto& record = records.at(file.index)) {
        videos.push_back({file.index, file.path, file.size, record->title, record->id});
      } else if (videos.size() < maximum_listed_video_count && guess_file_kind(file) == FileKind::video) {
        videos.push_back({file.index, file.path, file.size, make_film_title(release.contents, file, false)});
      }
    }
  });
  std::ranges::sort(videos, {}, &TorrentVideo::path);
  co_return videos;
}

std::vector<std::shared_ptr<const FilmSummary>> FilmImporter::list_known_films(const TorrentContents& contents) const {
  const Catalogue::Films& films = catalogue_.get_films();
  std::vector<std::shared_ptr<const FilmSummary>> known_films;
  const auto add_films = [&](const std::string& hash) {
    for (auto next = films.lower_bound(FilmId(hash)); next != films.end() && split_film_id(next->first).first == hash;
         ++next) {
      known_films.push_back(next->second);
    }
  };
  add_films(contents.info_hash);
  add_films(contents.other_info_hash);
  if (contents.files.empty() && contents.other_info_hash.empty()) {
    for (const auto& [id, record] : films) {
      if (record->info_hashes.contains(contents.info_hash) && !id.value.starts_with(contents.info_hash)) {
        known_films.push_back(record);
      }
    }
  }
  return known_films;
}

Task<FilmImporter::Release> FilmImporter::inspect_release(TorrentDescription torrent) {
  Release release{torrent, co_await run_blocking(loop_, [&] { return inspect_torrent(torrent); })};
  if (!torrent.file_index && release.contents.selected_indexes.size() == 1) {
    release.torrent.file_index = *release.contents.selected_indexes.begin();
  }
  std::shared_ptr<const FilmRecord> known_film;
  for (const auto& film : list_known_films(release.contents)) {
    const std::string suffix = split_film_id(film->id).second;
    if (release.known_ids.emplace(suffix, film->id).second && (!known_film || suffix.empty())) {
      known_film = catalogue_.find_film(film->id);
    }
  }
  release.id_hash = known_film ? split_film_id(known_film->id).first : release.contents.info_hash;
  const FilmId main_film = release.make_film_id(std::nullopt);
  std::optional<TorrentDescription> known_torrent;
  try {
    if (known_film) {
      known_torrent = co_await catalogue_.load_torrent(known_film->id);
    }
  } catch (const Error& error) {
    // Adding a torrent again is how an operator repairs a lost one.
    log_debug("known_torrent_unavailable", error.to_json());
  }
  if (known_film && known_film->id == main_film) {
    release.expected_film_size = co_await find_expected_film_size(known_film, !known_torrent);
  }
  co_await run_blocking(loop_, [&] {
    if (known_torrent && torrent.metainfo.empty() && !known_torrent->metainfo.empty()) {
      release.torrent.metainfo = merge_torrents(*known_torrent, torrent).metainfo;
    }
    release.contents = inspect_torrent(release.torrent);
    release.episodes =
        list_episodes(release.torrent.file_index ? release.contents.files : release.contents.list_selected_files());
    if (known_film && known_film->id == main_film) {
      TorrentDescription main_torrent = known_torrent.value_or(TorrentDescription{.magnet = torrent.magnet});
      main_torrent.metainfo = release.torrent.metainfo;
      if (known_film->source) {
        main_torrent.file_index = known_film->source->file_index;
      }
      release.main_film_file =
          find_main_file(inspect_torrent(main_torrent), known_film->is_file_undecided, release.expected_film_size);
    }
  });
  co_return release;
}

Task<std::int64_t> FilmImporter::find_expected_film_size(std::shared_ptr<const FilmRecord> film, bool is_torrent_lost) {
  if (!is_torrent_lost || film->source || film->is_new()) {
    co_return film->expected_film_size;
  }
  const auto index = co_await fetch_previous_index(loop_, segments_, film, {film->profile, film->previous_profile});
  co_return index ? index->get_film_size() : 0;
}

Task<> FilmImporter::add_episodes(const Release& release, FilmId main_film) {
  const std::size_t count = release.episodes.size();
  if (count > maximum_episode_count || count * release.torrent.metainfo.size() > maximum_pack_metainfo_size) {
    throw Error(
        ErrorCode::payload_too_large,
        fmt::format("the torrent of {} bytes has {} episodes; the limits are {} episodes and {} MiB for their "
                    "copies of the torrent. Add episodes by their file_index",
                    release.torrent.metainfo.size(), count, maximum_episode_count, maximum_pack_metainfo_size >> 20));
  }
  for (const ReleaseFile& episode : release.episodes) {
    if (const FilmId film = release.find_film_id(episode); film != main_film) {
      co_await add_film(release, film, episode);
    }
  }
}

Task<> FilmImporter::add_film(const Release& release, FilmId film, std::optional<ReleaseFile> file) {
  const bool is_main_film = film == release.make_film_id(std::nullopt);
  if (const auto upload = catalogue_.find_summary(release.make_film_id(std::nullopt));
      upload && !upload->upload_digest.empty()) {
    throw Error(
        ErrorCode::conflict,
        fmt::format("the torrent is that of the uploaded film {}, which takes no trackers or peers", upload->id));
  }
  TorrentDescription torrent = release.torrent;
  if (is_main_film) {
    torrent.file_index.reset();
  } else if (file) {
    torrent.file_index = file->index;
    torrent.appended_file_indexes =
        co_await run_blocking(loop_, [&] { return list_appended_file_indexes(release.contents.files, *file); });
  }
  const std::string title =
      co_await run_blocking(loop_, [&] { return make_film_title(release.contents, file, is_main_film); });
  const bool is_new = !catalogue_.find_film(film);
  const bool has_pending_episodes = is_main_film && release.torrent.metainfo.empty();
  std::set<std::set<int>> pending_selections;
  if (has_pending_episodes) {
    pending_selections.insert(release.contents.selected_indexes);
  }
  co_await catalogue_.add_film({{.id = film,
                                 .title = title,
                                 .profile = profile_,
                                 .is_file_undecided = is_main_film,
                                 .is_source_undecided = true,
                                 .has_pending_episodes = has_pending_episodes,
                                 .pending_selections = pending_selections,
                                 .addition_version = release.addition_version,
                                 .info_hashes = release.contents.list_hybrid_hashes(),
                                 .expected_film_size = is_main_film ? release.expected_film_size : 0}},
                               std::move(torrent));
  if (is_new) {
    added_films_.push_back(film);
  }
  log_info("film_added", {{"film", film}});
}

ReleaseFiles list_main_film_candidates(const TorrentContents& contents, std::int64_t expected_film_size) {
  const auto has_expected_size = [&](const ReleaseFile& file) {
    std::int64_t size = file.size;
    for (const ReleaseFile& part : list_following_parts(contents.files, file)) {
      size += part.size;
    }
    return size == expected_film_size || file.size == expected_film_size;
  };
  ReleaseFiles candidates = list_film_candidates(contents.list_selected_files());
  ReleaseFiles matches;
  if (expected_film_size > 0) {
    std::ranges::copy_if(contents.files, std::back_inserter(matches), has_expected_size);
    std::ranges::sort(
        matches, {}, [&](const ReleaseFile& file) { return file.index == candidates.front().index ? -1 : file.index; });
  }
  return matches.empty() ? candidates : matches;
}

std::string make_film_title(const TorrentContents& contents, const std::optional<ReleaseFile>& file,
                            bool is_main_film) {
  if (!file) {
    const ReleaseFile named_file{.path = contents.name.empty() ? contents.info_hash : contents.name};
    const bool has_extension = guess_file_kind(named_file) == FileKind::video;
    return clean_release_name((has_extension ? named_file.path.stem() : named_file.path).string());
  }
  const std::string stem = file->path.stem();
  if (!file->path.has_parent_path()) {
    return clean_release_name(stem);
  }
  // The directory of a single film is named more carefully than its file.
  const auto is_other_film = [&](const ReleaseFile& other) {
    return guess_file_kind(other) == FileKind::video && !are_versions_of_one_video(other, *file);
  };
  if (is_main_film && std::ranges::none_of(list_main_files(contents.files), is_other_film)) {
    return clean_release_name(contents.name);
  }
  std::string directories;
  for (const std::filesystem::path& directory : file->path.parent_path()) {
    directories += (directories.empty() ? "" : " ") + clean_release_name(directory.string());
  }
  return find_episode_number(stem) ? make_episode_title(directories, stem) : clean_release_name(stem);
}

}  // namespace playhead
