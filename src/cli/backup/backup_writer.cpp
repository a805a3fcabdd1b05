#include <future>

#include <fcntl.h>
#include <unistd.h>

#include "cli/backup/backup_commands.hpp"
#include "cli/backup/backup_directory.hpp"
#include "cli/backup/state_export.hpp"
#include "cli/commands.hpp"
#include "cli/transfer/fleet_client.hpp"
#include "cli/transfer/local_file.hpp"
#include "cli/transfer/parallel.hpp"
#include "core/base64.hpp"
#include "core/format_bytes.hpp"
#include "core/hash.hpp"
#include "core/scope_exit.hpp"
#include "library/poster_store.hpp"

namespace playhead {
namespace {

namespace fs = std::filesystem;

constexpr std::int64_t read_size = FleetClient::read_size;
/// Their product bounds the memory. One film is verified while the other is read.
constexpr std::size_t concurrent_film_count = 2;
constexpr std::size_t concurrent_read_count = 4;
constexpr int max_pass_count = 5;

std::int64_t query_modification_time(const fs::path& path) {
  return fs::last_write_time(path).time_since_epoch() / std::chrono::nanoseconds(1);
}

class BackupWriter {
 public:
  explicit BackupWriter(const ApiCommand& command)
      : should_verify_(command.has_argument("--verify")),
        client_(command, reporter_),
        directory_(command.get_argument("DIRECTORY"), BackupDirectory::Access::write) {}

  int run() {
    client_.check_server();
    // The catalogue must not list a film that was removed before its files were copied.
    for (int pass_index = 0; pass_index < max_pass_count && is_catalogue_stale_.exchange(false); ++pass_index) {
      back_up_fleet();
    }
    if (is_catalogue_stale_) {
      report_failure(
          fmt::format("films were removed during each of {} passes, so {} lists films whose files may be "
                      "missing; repeat the backup when no film is being removed",
                      max_pass_count, BackupDirectory::catalogue_name));
    }
    failure_count_ += list_failure_count_;
    directory_.write_checksum_list();
    reporter_.print_result(fmt::format("{} films are backed up; {} copied, {} failed", film_count_.load(),
                                       format_bytes(copied_bytes_), failure_count_.load()));
    return failure_count_ == 0 ? EXIT_SUCCESS : int{exit_failure};
  }

 private:
  void back_up_fleet() {
    film_count_ = 0;
    failure_count_ = 0;
    state_ = export_fleet_state(client_, directory_,
                                {.report_failure = std::bind_front(&BackupWriter::report_failure, this),
                                 .report_list_damage = [this](const std::string& message, bool is_loss) {
                                   list_failure_count_ += is_loss ? 1 : 0;
                                   reporter_.print_message(message);
                                 }});
    const JsonLines catalogue(directory_.find_metadata(BackupDirectory::catalogue_name).value());
    reporter_.add_pending_films(catalogue.size());
    run_in_parallel(catalogue.size(), concurrent_film_count, [&](std::size_t index) {
      back_up_and_report(catalogue.read_line(index));
      reporter_.count_finished_film();
    });
    commit_removals(directory_, state_);
  }

  void report_failure(const std::string& message) {
    ++failure_count_;
    reporter_.print_message(message);
  }

  void back_up_and_report(const Json& entry) {
    const std::string film = entry.at("film");
    if (entry.at("record").is_null() || state_.removals.contains(film)) {
      if (should_verify_) {
        BackupManifest manifest = open_manifest(film);
        list_damaged_files(film, manifest);
      }
      return;
    }
    const auto record = entry.at("record").get<FilmRecord>();
    try {
      if (back_up_film(record, Bytes(decode_base64(entry.at("metainfo_base64").get<std::string>())))) {
        ++film_count_;
      } else if (record.was_kept) {
        throw Error(ErrorCode::conflict, "no reachable host has all of it");
      } else {
        reporter_.print_message(fmt::format("{} ({}) is not kept, so only its torrent{} backed up", record.title, film,
                                            record.keep == false ? " is" : " and its whole files are"));
      }
    } catch (const Error& error) {
      // One film that stays unreadable must not keep the others out of every backup.
      if (dynamic_cast<const FleetError*>(&error) != nullptr) {
        client_.check_server();
      }
      if (is_missing_film_error(error, record.id)) {
        is_catalogue_stale_ = true;
        reporter_.print_message(fmt::format("skipped {} ({}): it has been removed meanwhile", record.title, record.id));
      } else {
        report_failure(fmt::format("{} ({}) is not backed up: {}", record.title, record.id, error.what()));
      }
    } catch (const std::system_error& error) {
      report_failure(fmt::format("{} ({}) cannot be written below {}: {}", record.title, record.id,
                                 directory_.get_path("films").string(), error.what()));
    }
  }

  BackupManifest open_manifest(const std::string& film) {
    try {
      directory_.repair_manifest(film);
      return directory_.read_manifest(film);
    } catch (const Error& error) {
      reporter_.print_message(fmt::format("{}, so its film is copied again", error.what()));
    }
    return {};
  }

  /// Returns whether the backup has all files that the film needs.
  bool back_up_film(const FilmRecord& record, const Bytes& metainfo) {
    const std::string& film = record.id.value;
    BackupManifest manifest = open_manifest(film);
    if (manifest.directory.empty()) {
      manifest.directory = BackupDirectory::make_film_directory(film, record.title);
    }
    std::set<std::string> damaged_keys = list_damaged_files(film, manifest);
    back_up_poster(record, manifest, damaged_keys.erase(BackupManifest::poster_key) > 0);
    bool is_whole = record.was_kept && manifest.files.size() > manifest.files.count(BackupManifest::poster_key);
    if (!state_.unreadable_films.contains(film) && record.keep != false) {
      is_whole = copy_files(record, metainfo, manifest, damaged_keys);
    }
    if (!damaged_keys.empty()) {
      throw Error(ErrorCode::source_damaged, fmt::format("no reachable host has its damaged file {}",
                                                         manifest.files.at(*damaged_keys.begin()).path));
    }
    return is_whole;
  }

  /// Copies the files that the backup lacks and those of `damaged_keys`, from which it erases them.
  bool copy_files(const FilmRecord& record, const Bytes& metainfo, BackupManifest& manifest,
                  std::set<std::string>& damaged_keys) {
    const std::string& film = record.id.value;
    const Json files = client_.call_api({.target = get_film_path(film) + "/files"}).at("files");
    const fs::path video_directory = fs::path(files.at(0).at("path").get<std::string>()).parent_path();
    bool is_whole = true;
    for (const Json& listed : files) {
      const ReleaseFile file{listed.at("file_index"), listed.at("path").get<std::string>(), listed.at("size")};
      const std::string key = std::to_string(file.index);
      if (manifest.files.contains(key) && !damaged_keys.contains(key)) {
        continue;
      }
      if (listed.at("is_stored").get<bool>()) {
        const fs::path name = file.path.lexically_relative(video_directory);
        const std::string path =
            manifest.files.contains(key)
                ? manifest.files.at(key).path
                : manifest.choose_path(key, name.empty() || *name.begin() == ".." ? file.path.filename() : name);
        manifest.files[key] = copy_file(film, file, TorrentPieces({metainfo}), path);
        directory_.write_manifest(film, manifest);
        damaged_keys.erase(key);
      } else if (!record.was_kept) {
        is_whole = false;
      } else if (listed.at("is_source").get<bool>() || is_sidecar_required(record, file)) {
        reporter_.print_message(fmt::format("no reachable host has {}", file.path.string()));
        is_whole = false;
      }
    }
    return is_whole;
  }

  /// Returns whether the kept film has had `file`, which the library lacks.
  bool is_sidecar_required(const FilmRecord& record, const ReleaseFile& file) const {
    if (const FileKind kind = guess_file_kind(file); kind == FileKind::font || kind == FileKind::image) {
      return record.kept_optional_files.contains(file.index);
    }
    if (record.source && record.source->omitted_file_indexes.contains(file.index)) {
      return false;
    }
    // The library does without the subtitle files that the film's index does not use.
    const Json source = client_.call_api({.target = get_film_path(record.id.value)}).at("source");
    return source.is_null() || (source.at("state") != "kept" && source.at("state") != "degraded");
  }

  /// Returns the keys of the files that are missing or damaged. They lose their time, so each backup reads them again.
  std::set<std::string> list_damaged_files(const std::string& film, BackupManifest& manifest) {
    std::set<std::string> keys;
    for (auto& [key, file] : manifest.files) {
      const std::optional<std::int64_t> modified_at = verify_file(file);
      if (!modified_at) {
        keys.insert(key);
      }
      if (std::exchange(file.modified_at, modified_at.value_or(0)) != modified_at.value_or(0)) {
        directory_.write_manifest(film, manifest);
      }
    }
    return keys;
  }

  /// Returns the modification time of an intact file.
  std::optional<std::int64_t> verify_file(const BackupFile& file) {
    const fs::path path = directory_.get_path(file.path);
    try {
      const LocalFile local(path);
      const std::int64_t modified_at = query_modification_time(path);
      if (local.get_size() == file.size &&
          ((!should_verify_ && modified_at == file.modified_at) ||
           local.compute_sha256(file.size, make_progress_callback("verifying", path, file.size)) == file.sha256)) {
        return modified_at;
      }
      reporter_.print_message(fmt::format("{} is damaged", path.string()));
    } catch (const std::system_error& error) {
      reporter_.print_message(error.what());
    }
    return std::nullopt;
  }

  ProgressCallback make_progress_callback(const char* verb, const fs::path& path, std::int64_t size) {
    return [this, activity = fmt::format("{} {}", verb, path.filename().string()), size](std::int64_t done_bytes) {
      reporter_.report_progress(activity, done_bytes, size);
    };
  }

  BackupFile copy_file(const std::string& film, const ReleaseFile& file, const TorrentPieces& pieces,
                       const std::string& path) {
    const fs::path temporary_path = directory_.make_temporary_path();
    const ScopeExit on_exit([&temporary_path] { ::unlink(temporary_path.c_str()); });
    const FileDescriptor output = open_file(temporary_path, O_WRONLY | O_CREAT);
    const ProgressCallback on_progress = make_progress_callback("copying", path, file.size);
    run_in_parallel((file.size + read_size - 1) / read_size, concurrent_read_count, [&](std::size_t index) {
      const std::int64_t offset = static_cast<std::int64_t>(index) * read_size;
      const Bytes content = client_.fetch_extent(film, {file.index, offset, std::min(read_size, file.size - offset)});
      const FileDescriptor own_output = open_file(temporary_path, O_WRONLY);
      check_system_call(::lseek(own_output.get(), offset, SEEK_SET), "lseek");
      write_all(own_output.get(), content.view());
      on_progress(offset);
    });
    check_system_call(::fsync(output.get()), "cannot sync " + temporary_path.string());
    // The verification then reads what the disk has.
    ::posix_fadvise(output.get(), 0, 0, POSIX_FADV_DONTNEED);
    const LocalFile copy(temporary_path);
    auto comparison =
        std::async(std::launch::async, [&] { return copy.compare_pieces(pieces, file.index, [](std::int64_t) {}); });
    const std::string sha256 = copy.compute_sha256(file.size, make_progress_callback("verifying", path, file.size));
    if (comparison.get().has_mismatch) {
      throw Error(ErrorCode::source_damaged,
                  fmt::format("the copy of {} does not match its torrent", file.path.string()));
    }
    directory_.commit_file(temporary_path, path);
    copied_bytes_ += file.size;
    reporter_.print_message(fmt::format("copied {}", path));
    return {path, file.size, sha256, query_modification_time(directory_.get_path(path))};
  }

  void back_up_poster(const FilmRecord& record, BackupManifest& manifest, bool is_damaged) {
    const std::string key = BackupManifest::poster_key;
    if (record.poster_digest.empty() || (manifest.files.contains(key) && !is_damaged &&
                                         manifest.files.at(key).sha256.starts_with(record.poster_digest))) {
      return;
    }
    const Bytes image = fetch_poster(client_, record);
    if (image.empty()) {
      report_failure(fmt::format("no reachable host has the poster of {} ({}); `playhead edit` replaces or resets it",
                                 record.title, record.id));
      return;
    }
    const std::string extension = fs::path(find_image_type(image.view())).filename();
    const std::string path = manifest.choose_path(key, fmt::format("poster-{}.{}", record.poster_digest, extension));
    directory_.write_file(path, image.view());
    manifest.files[key] = {path, std::ssize(image), encode_hex(compute_sha256(image.view())),
                           query_modification_time(directory_.get_path(path))};
    directory_.write_manifest(record.id.value, manifest);
  }

  bool should_verify_;
  ProgressReporter reporter_{0};
  FleetClient client_;
  BackupDirectory directory_;
  ExportedState state_;
  /// A later pass does not find the damage of a list again.
  int list_failure_count_ = 0;
  std::atomic<std::int64_t> copied_bytes_ = 0;
  std::atomic<bool> is_catalogue_stale_ = true;
  std::atomic<int> film_count_ = 0;
  std::atomic<int> failure_count_ = 0;
};

}  // namespace

void back_up_fleet(const ApiCommand& command) {
  if (const int exit_code = BackupWriter(command).run(); exit_code != EXIT_SUCCESS) {
    throw CLI::RuntimeError(exit_code);
  }
}

}  // namespace playhead
