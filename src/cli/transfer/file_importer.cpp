#include "cli/transfer/file_importer.hpp"

#include <condition_variable>
#include <deque>
#include <ranges>

#include "cli/commands.hpp"
#include "cli/transfer/file_checks.hpp"
#include "cli/transfer/file_scanner.hpp"
#include "cli/transfer/fleet_client.hpp"
#include "cli/transfer/local_file.hpp"
#include "cli/transfer/parallel.hpp"
#include "cli/transfer/shared_pieces.hpp"
#include "core/base64.hpp"
#include "core/scope_exit.hpp"
#include "import/nfo_reader.hpp"
#include "swarm/upload_torrent.hpp"

namespace playhead {
namespace {

namespace fs = std::filesystem;

/// Only one file above this size is hashed or sent at a time, so that a disk reads sequentially, and the page cache
/// still has the file when it is sent. The next is hashed meanwhile.
constexpr std::int64_t large_file_size = 256 << 20;

enum class Outcome { added, completed, present };
// NOLINTNEXTLINE(modernize-avoid-c-arrays,modernize-type-traits,modernize-use-ranges)
NLOHMANN_JSON_SERIALIZE_ENUM(Outcome, {{Outcome::added, "added"},
                                       {Outcome::completed, "completed"},
                                       {Outcome::present, "present"}})

struct ImportedFilm {
  std::string film_id;
  std::string title;
  Outcome outcome = Outcome::added;
};

class FileImporter {
 public:
  FileImporter(const ApiCommand& command, ScannedFiles scanned)
      : prints_json_(command.has_argument("--json")),
        allows_incomplete_(command.has_argument("--allow-incomplete")),
        scanned_(std::move(scanned)),
        plan_(plan_upload(scanned_.files, scanned_.selections)),
        reporter_(plan_.films.size()),
        client_(command, reporter_) {
    client_.check_server();
    for (const ReleaseFile& file : scanned_.files) {
      if (!scanned_.unreadable.contains(file.path)) {
        files_by_size_.emplace(file.size, file.path);
      }
    }
  }

  int run() {
    for (const auto& [path, reason] : scanned_.failures) {
      report_skipped_file(path, reason, exit_bad_input);
    }
    for (const auto& [path, reason] : scanned_.ignored) {
      report_skipped_file(path, reason, EXIT_SUCCESS);
    }
    for (const auto& [index, reason] : plan_.skipped) {
      const ReleaseFile& file = scanned_.files.at(index);
      const bool is_failure = file.size == 0 && guess_file_kind(file) == FileKind::video;
      report_skipped_file(file.path, reason, is_failure ? int{exit_bad_input} : EXIT_SUCCESS);
    }
    const auto skip_unreadable = [this](int index) {
      const auto found = scanned_.unreadable.find(scanned_.files.at(index).path);
      if (found != scanned_.unreadable.end()) {
        report_skipped_file(found->first, found->second, exit_bad_input);
      }
      return found != scanned_.unreadable.end();
    };
    for (PlannedFilm& film : plan_.films) {
      // The plan may have chosen a nearby file as the first of a DVD, whose error is then the film's.
      const int video_index = film.files.front().index;
      std::erase_if(film.files,
                    [&](const PlannedFile& file) { return file.index != video_index && skip_unreadable(file.index); });
      std::erase_if(film.nfo_indexes, skip_unreadable);
    }
    run_in_parallel(plan_.films.size(), FleetClient::concurrent_film_count,
                    [this](std::size_t index) { import_and_report(plan_.films[index]); });
    reporter_.print_message(fmt::format("films: {} added, {} completed, {} present; files: {} skipped",
                                        counts_[Outcome::added], counts_[Outcome::completed], counts_[Outcome::present],
                                        skipped_count_));
    if (plan_.films.empty()) {
      reporter_.print_message("no video has been found");
      return exit_bad_input;
    }
    return exit_code_;
  }

 private:
  void report_skipped_file(const fs::path& path, const std::string& reason, int exit_code) {
    const std::scoped_lock lock(mutex_);
    ++skipped_count_;
    exit_code_ = std::max(exit_code_, exit_code);
    reporter_.print_message(fmt::format("skipped {}: {}", path.string(), reason));
    if (prints_json_) {
      reporter_.print_result(dump_json({{"path", path.string()}, {"outcome", "skipped"}, {"reason", reason}}));
    }
  }

  const ReleaseFile& get_video(const PlannedFilm& film) const { return scanned_.files.at(film.files.front().index); }

  void import_and_report(const PlannedFilm& film) {
    const fs::path& path = get_video(film).path;
    try {
      const ImportedFilm imported = import_film(film);
      const std::scoped_lock lock(mutex_);
      ++counts_[imported.outcome];
      reporter_.print_message(
          fmt::format("{} {}: {}", Json(imported.outcome).get<std::string>(), path.string(), imported.title));
      reporter_.print_result(prints_json_ ? dump_json({{"path", path.string()},
                                                       {"outcome", imported.outcome},
                                                       {"film_id", imported.film_id},
                                                       {"title", imported.title}})
                                          : imported.film_id);
    } catch (const FleetError&) {
      throw;
    } catch (const Error& error) {
      const bool is_incomplete = error.get_details().value("reason", "") == "incomplete_file";
      report_skipped_file(
          path, fmt::format("{}{}", error.what(), is_incomplete ? "; --allow-incomplete adds it as it is" : ""),
          is_retryable(error.get_code()) ? exit_retry_later : exit_bad_input);
    } catch (const std::system_error& error) {
      report_skipped_file(path, error.what(), exit_bad_input);
    }
    reporter_.count_finished_film();
  }

  ProgressCallback make_progress_callback(const std::string& verb, const ReleaseFile& file) {
    return [this, activity = fmt::format("{} {}", verb, file.path.filename().string()),
            size = file.size](std::int64_t done_bytes) { reporter_.report_progress(activity, done_bytes, size); };
  }

  ImportedFilm import_film(const PlannedFilm& film) {
    std::unique_lock hashing_lock(large_hashing_mutex_, std::defer_lock);
    std::unique_lock sending_lock(large_sending_mutex_, std::defer_lock);
    const bool is_large = get_video(film).size > large_file_size;
    if (is_large) {
      hashing_lock.lock();
    }
    const LocalFile video(get_video(film).path);
    const LocalFile::PieceHashes hashes = video.hash_pieces(make_progress_callback("hashing", get_video(film)));
    require_unchanged(video);
    if (is_large) {
      sending_lock.lock();
      hashing_lock.unlock();
    }
    const std::string digest = compute_upload_digest({"", video.get_size(), hashes.hashes});
    const Subscription lock = lock_digest(digest);
    const Json matches =
        client_.call_api({.target = fmt::format("/v1/uploads/matches?digest={}&size={}", digest, video.get_size())});
    std::vector<std::string> failures;
    for (const std::string film_id : matches.at("film_ids")) {
      if (std::optional<ImportedFilm> imported = complete_torrent_film(film, video, film_id, failures)) {
        return *std::move(imported);
      }
    }
    std::ranges::for_each(failures, std::bind_front(&ProgressReporter::print_message, &reporter_));
    const Json& known_id = matches.at("uploaded_film_id");
    // The digest identifies only the first file.
    return known_id.is_null() || film.files.size() > 1 ? create_film(film, video, hashes)
                                                       : complete_film(film, known_id);
  }

  /// Makes copies of one video take turns, so that the second finds the first.
  Subscription lock_digest(const std::string& digest) {
    std::unique_lock lock(mutex_);
    digest_released_.wait(lock, [&] { return locked_digests_.insert(digest).second; });
    return Subscription([this, digest] {
      const std::scoped_lock release_lock(mutex_);
      locked_digests_.erase(digest);
      digest_released_.notify_all();
    });
  }

  /// Returns nullopt if the film has another video, or cannot be completed from the local files. The cause of the
  /// latter is appended to `failures`.
  std::optional<ImportedFilm> complete_torrent_film(const PlannedFilm& film, const LocalFile& video,
                                                    const std::string& film_id, std::vector<std::string>& failures) {
    try {
      const TorrentDescription torrent{client_.send_request({.target = get_film_path(film_id) + "/torrent"}).body};
      const TorrentPieces pieces(torrent);
      const Json files = fetch_files(film_id);
      const Json& file = files.at(0);
      const int file_index = file.at("file_index");
      const auto [matching_bytes, has_mismatch] =
          video.compare_pieces(pieces, file_index, make_progress_callback("comparing", get_video(film)));
      if (has_mismatch || (matching_bytes.empty() && !file.at("is_stored").get<bool>())) {
        return std::nullopt;
      }
      // An upload takes a release back before the host compares anything.
      if (!file.at("is_stored").get<bool>() &&
          client_.call_api({.target = get_film_path(film_id)}).value("is_released", false)) {
        require_shared_pieces(torrent, {file_index, 0, video.get_size()}, [&](const ReleaseFile& needed) {
          return needed.index == file_index ? get_video(film).path : find_local_file(film, needed, true);
        });
      }
      // The pieces that the video shares with other files can only be compared with the library's bytes.
      const auto equals_library = [&](ByteRange range) { return is_stored_equally(film_id, file_index, video, range); };
      const std::vector<ByteRange> unverified = matching_bytes.find_gaps({0, video.get_size()});
      const bool has_sent = !file.at("is_stored").get<bool>() && upload_film(film, film_id, files).sent_bytes > 0;
      if (std::ranges::all_of(unverified, equals_library)) {
        ImportedFilm imported = complete_film(film, film_id, files);
        imported.outcome = has_sent ? Outcome::completed : imported.outcome;
        return imported;
      }
    } catch (const FleetError&) {
      throw;
    } catch (const Error& error) {
      if (is_retryable(error.get_code())) {
        throw;
      }
      failures.push_back(fmt::format("{} becomes a film of its own, because it cannot complete film {}: {}",
                                     get_video(film).path.string(), film_id, error.what()));
    }
    return std::nullopt;
  }

  bool is_stored_equally(const std::string& film_id, int file_index, const LocalFile& local, ByteRange range) const {
    for (std::int64_t offset = range.begin; offset < range.end; offset += FleetClient::read_size) {
      std::string content;
      local.read_range(offset, std::min(FleetClient::read_size, range.end - offset), content);
      if (client_.fetch_extent(film_id, {file_index, offset, std::ssize(content)}).view() != content) {
        return false;
      }
    }
    return true;
  }

  Json fetch_files(const std::string& film_id) const {
    return client_.call_api({.target = get_film_path(film_id) + "/files"}).at("files");
  }

  ImportedFilm complete_film(const PlannedFilm& film, const std::string& film_id, const Json& torrent_files = {}) {
    const UploadResult result = upload_film(film, film_id, torrent_files);
    const Json files = film.files.size() > 1 ? fetch_files(film_id) : Json::array();
    for (const PlannedFile& planned : film.files | std::views::drop(1)) {
      const ReleaseFile& local = scanned_.files.at(planned.index);
      // A repeated import does not read all of a large audio file back.
      const ByteRange range{0, std::min(local.size, FleetClient::read_size)};
      const auto is_equal = [&](const Json& file) {
        return file.at("size") == local.size && file.at("is_stored").get<bool>() &&
               is_stored_equally(film_id, file.at("file_index"), LocalFile(local.path), range);
      };
      if (std::ranges::none_of(files, is_equal)) {
        report_omitted_file(planned, film_id);
      }
    }
    return {film_id, result.title, result.sent_bytes > 0 ? Outcome::completed : Outcome::present};
  }

  void report_omitted_file(const PlannedFile& planned, const std::string& film_id) {
    report_skipped_file(scanned_.files.at(planned.index).path,
                        fmt::format("film {} has been added without it; remove that film and add it again", film_id),
                        EXIT_SUCCESS);
  }

  ImportedFilm create_film(const PlannedFilm& film, const LocalFile& video,
                           const LocalFile::PieceHashes& video_hashes) {
    Json body{{"name", film.name}, {"nfo_files", Json::array()}, {"allow_incomplete", allows_incomplete_}};
    std::int64_t total_size = 0;
    // The video stays open, so that its size is the one that has been hashed.
    std::deque<LocalFile> other_files;
    for (const PlannedFile& planned : film.files) {
      const ReleaseFile& file = scanned_.files.at(planned.index);
      const bool is_video = &planned == &film.files.front();
      const LocalFile& local = is_video ? video : other_files.emplace_back(file.path);
      const auto hashes = is_video ? video_hashes : local.hash_pieces(make_progress_callback("hashing", file));
      require_unchanged(local);
      if (!allows_incomplete_) {
        require_complete(planned.path, local, hashes);
      }
      body["files"].push_back(
          {{"path", planned.path}, {"size", local.get_size()}, {"piece_hashes", encode_base64(hashes.hashes)}});
      total_size += local.get_size();
      if (!is_video && !is_media_file(planned.path)) {
        // A release can have hundreds of fonts and subtitle files.
        other_files.pop_back();
      }
    }
    for (const int index : film.nfo_indexes) {
      const LocalFile local(scanned_.files.at(index).path);
      std::string content;
      local.read_range(0, std::min(local.get_size(), maximum_nfo_size + 1), content);
      body["nfo_files"].push_back(
          {{"path", scanned_.files.at(index).path.string()}, {"content", encode_base64(content)}});
    }
    const Json created = client_.call_api({"POST", "/v1/uploads", {}, dump_json(body)});
    const std::string film_id = created.at("film_id");
    for (const std::string warning : created.at("warnings")) {
      reporter_.print_message(warning);
    }
    const bool is_new = created.at("is_new");
    UploadResult result;
    try {
      result = upload_film(film, film_id);
    } catch (const FleetError&) {
      throw;
    } catch (const std::runtime_error&) {
      // The film does not fit, or its files cannot be read or have changed. It stays if another command has kept it.
      if (is_new) {
        send_deletion(get_film_path(film_id) + "/upload");
      }
      require_unchanged(video);
      throw;
    }
    if (video.has_grown() || std::ranges::any_of(other_files, &LocalFile::has_grown)) {
      // If another command has sent a part of the truncated film, it may have confirmed that.
      if (is_new && result.sent_bytes >= total_size) {
        send_deletion(get_film_path(film_id));
        throw Error(ErrorCode::conflict, "it is being written to");
      }
      throw Error(ErrorCode::conflict, fmt::format("it is being written to; film {} has only its start", film_id));
    }
    for (const std::size_t index : created.value("omitted_files", std::vector<std::size_t>())) {
      report_omitted_file(film.files.at(index), film_id);
    }
    const Outcome repeated_outcome = result.sent_bytes > 0 ? Outcome::completed : Outcome::present;
    return {film_id, result.title, is_new ? Outcome::added : repeated_outcome};
  }

  void send_deletion(const std::string& path) const {
    try {
      client_.call_api({"DELETE", path});
    } catch (const Error& error) {
      // A host of release 0.4.0 cannot abandon an upload, which then stays unfinished.
      if (error.get_code() != ErrorCode::not_found && error.get_code() != ErrorCode::method_not_allowed) {
        throw;
      }
    }
  }

  /// For the film of a torrent, `torrent_files` is the result of fetch_files(). Any other file is a neighbour, which
  /// only shares a piece with those.
  UploadResult upload_film(const PlannedFilm& film, const std::string& film_id, const Json& torrent_files = {}) {
    if (torrent_files.is_null()) {
      std::optional<TorrentPieces> pieces;
      return client_.upload_film(
          film_id,
          {.find_file = [&](const ReleaseFile& file) { return find_uploaded_file(film, film_id, file, pieces); },
           .sends_partial_film = true});
    }
    const auto find_file = [&](const ReleaseFile& file) {
      const auto has_index = [&](const Json& listed) { return listed.at("file_index") == file.index; };
      return find_local_file(film, file, std::ranges::none_of(torrent_files, has_index));
    };
    return client_.upload_film(film_id, {find_file});
  }

  /// Finds a file of an upload by its content, since tracks can have equal sizes and other names. It loads `pieces`.
  std::optional<fs::path> find_uploaded_file(const PlannedFilm& film, const std::string& film_id,
                                             const ReleaseFile& file, std::optional<TorrentPieces>& pieces) const {
    if (file.index == 0) {
      return get_video(film).path;
    }
    if (!pieces) {
      pieces.emplace(TorrentDescription{client_.send_request({.target = get_film_path(film_id) + "/torrent"}).body});
    }
    std::vector<fs::path> paths;
    for (const PlannedFile& planned : film.files) {
      if (const ReleaseFile& own = scanned_.files.at(planned.index); own.size == file.size) {
        paths.push_back(own.path);
      }
    }
    if (const std::optional<fs::path> path = find_local_file(film, file, true)) {
      paths.insert(paths.begin(), *path);
    }
    const auto found = std::ranges::find_if(paths, [&](const fs::path& path) {
      return !LocalFile(path).compare_pieces(*pieces, file.index, [](std::int64_t) {}).has_mismatch;
    });
    return found == paths.end() ? std::nullopt : std::optional(*found);
  }

  /// Returns the file of the same size that most likely is `file` of a torrent. Names may have changed since, so the
  /// film's own files come first unless `is_neighbour`, and then those whose paths end most alike.
  std::optional<fs::path> find_local_file(const PlannedFilm& film, const ReleaseFile& file, bool is_neighbour) const {
    const auto get_rank = [&](const fs::path& path) {
      const auto count_common = [](const auto& left, const auto& right) {
        return std::ranges::mismatch(left, right).in1 - left.begin();
      };
      const bool is_own = std::ranges::any_of(
          film.files, [&](const PlannedFile& planned) { return scanned_.files.at(planned.index).path == path; });
      return std::tuple(is_own && !is_neighbour,
                        count_common(std::views::reverse(path.native()), std::views::reverse(file.path.native())),
                        count_common(path.native(), get_video(film).path.native()));
    };
    const auto [first, last] = files_by_size_.equal_range(file.size);
    const auto paths = std::views::values(std::ranges::subrange(first, last));
    return paths.empty() ? std::nullopt : std::optional(*std::ranges::max_element(paths, {}, get_rank));
  }

  bool prints_json_;
  bool allows_incomplete_;
  ScannedFiles scanned_;
  UploadPlan plan_;
  std::multimap<std::int64_t, fs::path> files_by_size_;
  ProgressReporter reporter_;
  FleetClient client_;
  std::mutex large_hashing_mutex_;
  std::mutex large_sending_mutex_;
  /// Guards the members below.
  std::mutex mutex_;
  std::condition_variable digest_released_;
  std::set<std::string> locked_digests_;
  std::map<Outcome, int> counts_;
  int skipped_count_ = 0;
  int exit_code_ = EXIT_SUCCESS;
};

}  // namespace

int import_files(const ApiCommand& command, const std::vector<fs::path>& paths) {
  return FileImporter(command, scan_files(paths)).run();
}

}  // namespace playhead
