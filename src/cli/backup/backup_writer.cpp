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
    directory_.write_checksum_list();
    reporter_.print_result(fmt::format("{} films are backed up; {} copied, {} failed", film_count_.load(),
                                       format_bytes(copied_bytes_), failure_count_.load()));
    return failure_count_ == 0 ? EXIT_SUCCESS : int{exit_failure};
  }

 private:
  void back_up_fleet() {
    film_count_ = 0;
    failure_count_ = 0;
    export_failures_ = export_fleet_state(client_, directory_, std::bind_front(&BackupWriter::report_failure, this));
    const JsonLines catalogue(directory_.find_metadata(BackupDirectory::catalogue_name).value());
    reporter_.add_pending_films(catalogue.size());
    run_in_parallel(catalogue.size(), concurrent_film_count, [&](std::size_t index) {
      back_up_and_report(catalogue.read_line(index));
      reporter_.count_finished_film();
    });
  }

  void report_failure(const std::string& message) {
    ++failure_count_;
    reporter_.print_message(message);
  }

  void back_up_and_report(const Json& entry) {
    // The export has reported a film without its torrent.
    if (entry.at("record").is_null() ||
        export_failures_.find(entry.at("film").get<std::string>()) != std::string::npos) {
      return;
    }
    const auto record = entry.at("record").get<FilmRecord>();
    try {
      if (back_up_film(record, Bytes(decode_base64(entry.at("metainfo_base64").get<std::string>())))) {
        ++film_count_;
      } else if (record.was_kept) {
        throw Error(ErrorCode::conflict, "no reachable host has all of it");
      } else {
        reporter_.print_message(fmt::format(
            "{} ({}) is not kept, so only its torrent and its whole files are backed up", record.title, record.id));
      }
    } catch (const Error& error) {
      // One film that stays unreadable must not keep the others out of every backup.
      if (dynamic_cast<const FleetError*>(&error) != nullptr) {
        client_.check_server();
      }
      if (error.get_code() == ErrorCode::not_found &&
          error.what() == std::string(make_missing_film_error(record.id).what())) {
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

  /// Returns whether the backup has the film's video. Until a film has been kept, its other files count too.
  bool back_up_film(const FilmRecord& record, const Bytes& metainfo) {
    const std::string& film = record.id.value;
    BackupManifest manifest;
    try {
      directory_.repair_manifest(film);
      manifest = directory_.read_manifest(film);
    } catch (const Error& error) {
      reporter_.print_message(fmt::format("{}, so its film is copied again", error.what()));
    }
    if (manifest.directory.empty()) {
      manifest.directory = BackupDirectory::make_film_directory(film, record.title);
    }
    back_up_poster(record, manifest);
    if (metainfo.empty() || record.keep == false) {
      return false;
    }
    const Json files = client_.call_api({.target = get_film_path(film) + "/files"}).at("files");
    const fs::path video_directory = fs::path(files.at(0).at("path").get<std::string>()).parent_path();
    bool is_whole = true;
    for (const Json& listed : files) {
      const ReleaseFile file{listed.at("file_index"), listed.at("path").get<std::string>(), listed.at("size")};
      const std::string key = std::to_string(file.index);
      bool is_backed_up = is_intact(film, manifest, key);
      if (!is_backed_up && listed.at("is_stored").get<bool>()) {
        const fs::path name = file.path.lexically_relative(video_directory);
        const std::string path =
            manifest.files.contains(key)
                ? manifest.files.at(key).path
                : manifest.choose_path(key, name.empty() || *name.begin() == ".." ? file.path.filename() : name);
        manifest.files[key] = copy_file(film, file, TorrentPieces({metainfo}), path);
        directory_.write_manifest(film, manifest);
        is_backed_up = true;
      }
      is_whole = is_whole && (is_backed_up || (record.was_kept && !listed.at("is_source").get<bool>()));
    }
    return is_whole;
  }

  bool is_intact(const std::string& film, BackupManifest& manifest, const std::string& key) {
    if (!manifest.files.contains(key)) {
      return false;
    }
    BackupFile& file = manifest.files.at(key);
    const fs::path path = directory_.get_path(file.path);
    try {
      const LocalFile local(path);
      const std::int64_t modified_at = query_modification_time(path);
      if (local.get_size() == file.size &&
          ((!should_verify_ && modified_at == file.modified_at) ||
           local.compute_sha256(file.size, make_progress_callback("verifying", path, file.size)) == file.sha256)) {
        if (std::exchange(file.modified_at, modified_at) != modified_at) {
          directory_.write_manifest(film, manifest);
        }
        return true;
      }
      reporter_.print_message(fmt::format("{} is damaged", path.string()));
    } catch (const std::system_error& error) {
      reporter_.print_message(error.what());
    }
    return false;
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

  void back_up_poster(const FilmRecord& record, BackupManifest& manifest) {
    const std::string key = BackupManifest::poster_key;
    if (record.poster_digest.empty() || (is_intact(record.id.value, manifest, key) &&
                                         manifest.files.at(key).sha256.starts_with(record.poster_digest))) {
      return;
    }
    const Bytes image = client_.send_request({.target = get_film_path(record.id.value) + "/poster"}).body;
    if (compute_poster_digest(image.view()) != record.poster_digest) {
      report_failure(fmt::format("no reachable host has the poster of {} ({})", record.title, record.id));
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
  /// The fleet's messages about the films whose torrents it has lost.
  std::string export_failures_;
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
