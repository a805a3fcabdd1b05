#include "catalogue/catalogue.hpp"
#include "cli/backup/backup_commands.hpp"
#include "cli/backup/backup_directory.hpp"
#include "cli/backup/state_export.hpp"
#include "cli/commands.hpp"
#include "cli/transfer/fleet_client.hpp"
#include "cli/transfer/local_file.hpp"
#include "cli/transfer/parallel.hpp"
#include "core/format_bytes.hpp"

namespace playhead {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t max_batch_count = 100;
constexpr std::size_t max_batch_size = 4 << 20;
/// One film is verified while another is sent, and a disk still reads long runs.
constexpr std::size_t concurrent_restore_count = 4;

/// Returns the indexes of the films that were kept, and those of the other lines.
std::array<std::vector<std::size_t>, 2> partition_by_was_kept(const JsonLines& catalogue) {
  std::array<std::vector<std::size_t>, 2> indexes;
  for (std::size_t index = 0; index < catalogue.size(); ++index) {
    const Json::json_pointer was_kept("/record/was_kept");
    try {
      const Json entry = catalogue.read_line(index);
      indexes.at(entry.contains(was_kept) && entry.at(was_kept) == true ? 0 : 1).push_back(index);
    } catch (const Error&) {
      // Its restore reports the damage.
      indexes[1].push_back(index);
    }
  }
  return indexes;
}

class BackupRestorer {
 public:
  explicit BackupRestorer(const ApiCommand& command)
      : directory_(command.get_argument("DIRECTORY"), BackupDirectory::Access::read), client_(command, reporter_) {}

  int run() {
    client_.check_server();
    // No film is listed before the revoked members are refused.
    const std::size_t revocation_count = restore_entries(BackupDirectory::revocations_name, "/v1/revocation-state");
    if (failure_count_ > 0) {
      throw Error(ErrorCode::source_damaged,
                  fmt::format("no film is restored, because revoked members could be admitted. Make {0} a list of its "
                              "intact lines, write its `sha256sum` to {0}.sha256, restore, and then give the fleet a "
                              "new secret or repeat the revocations",
                              directory_.get_path(BackupDirectory::revocations_name).string()));
    }
    restore_entries(BackupDirectory::members_name, "/v1/member-state");
    const JsonLines catalogue = open_list(BackupDirectory::catalogue_name);
    reporter_.add_pending_films(catalogue.size());
    // A listed film takes space at once, which the films that were kept need first.
    for (const std::vector<std::size_t>& indexes : partition_by_was_kept(catalogue)) {
      run_in_parallel(indexes.size(), concurrent_restore_count, [&](std::size_t position) {
        restore_and_report(catalogue, indexes[position]);
        reporter_.count_finished_film();
      });
    }
    reporter_.print_result(fmt::format("{} films are kept and {} revocations apply; {} sent, {} failed",
                                       kept_count_.load(), revocation_count, format_bytes(sent_bytes_),
                                       failure_count_.load()));
    return failure_count_ == 0 ? EXIT_SUCCESS : int{exit_failure};
  }

 private:
  /// Reports a list that is missing or cannot be verified as a failure, and returns what there is of it.
  JsonLines open_list(const char* name) {
    const std::optional<MetadataFile> file = directory_.find_metadata(name);
    if (!file) {
      report_failure(fmt::format("the backup has no {}", name));
    } else if (!file->is_verified) {
      report_failure(file->damage);
    } else if (!file->damage.empty()) {
      reporter_.print_message(file->damage);
    }
    return JsonLines(file.value_or(MetadataFile()));
  }

  /// Returns the number of entries. A damaged one does not keep the others from being restored.
  std::size_t restore_entries(const char* name, const std::string& target) {
    const JsonLines lines = open_list(name);
    std::size_t count = 0;
    for (std::size_t index = 0; index < lines.size();) {
      Json entries = Json::array();
      for (std::size_t size = 0; index < lines.size() && entries.size() < max_batch_count && size < max_batch_size;
           ++index) {
        try {
          entries.push_back(lines.read_line(index));
          size += dump_json(entries.back()).size();
        } catch (const Error& error) {
          report_failure(error.what());
        }
      }
      if (post_entries(target, entries).empty()) {
        count += entries.size();
        continue;
      }
      for (const Json& entry : entries) {
        if (const std::string refusal = post_entries(target, Json::array({entry})); !refusal.empty()) {
          report_failure(fmt::format("an entry of {} is not restored: {}", name, refusal));
        } else {
          ++count;
        }
      }
    }
    return count;
  }

  /// Returns why the host refuses them, or an empty string.
  std::string post_entries(const std::string& target, const Json& entries) const {
    try {
      client_.call_api({"POST", target, {}, dump_json({{"entries", entries}})});
    } catch (const FleetError&) {
      throw;
    } catch (const Error& error) {
      return error.what();
    }
    return "";
  }

  void restore_and_report(const JsonLines& catalogue, std::size_t index) {
    std::string name = fmt::format("entry {}", index + 1);
    try {
      Json entry = catalogue.read_line(index);
      entry["adopt_edits"] = true;
      const Json reply = client_.call_api({"POST", "/v1/catalogue", {}, dump_json(entry)});
      if (entry.at("record").is_null()) {
        return;
      }
      const auto record = entry.at("record").get<FilmRecord>();
      name = fmt::format("{} ({})", record.title, record.id);
      if (reply.at("is_removed").get<bool>()) {
        reporter_.print_message(fmt::format("skipped {}: it has been removed since the backup", name));
      } else {
        restore_film(record, name, reply.value("poster_digest", ""));
      }
    } catch (const FleetError&) {
      throw;
    } catch (const std::exception& error) {
      report_failure(fmt::format("{} is not restored: {}; `playhead add` takes any intact files of it below films/",
                                 name, error.what()));
    }
  }

  void report_failure(const std::string& message) {
    ++failure_count_;
    reporter_.print_message(message);
  }

  /// `poster_digest` is the fleet's, which may have had later commands for the film.
  void restore_film(const FilmRecord& record, const std::string& name, const std::string& poster_digest) {
    const std::string& film = record.id.value;
    BackupManifest manifest = directory_.read_manifest(film);
    const Json current = client_.call_api({.target = get_film_path(film)});
    const auto poster = manifest.files.extract(BackupManifest::poster_key);
    // A host of release 0.4.0 names the poster only in the URL.
    if (!record.poster_digest.empty() && (poster_digest == record.poster_digest ||
                                          current.value("poster_url", "").ends_with("?v=" + record.poster_digest))) {
      if (!poster || !poster.mapped().sha256.starts_with(record.poster_digest)) {
        if (fetch_poster(client_, record).empty()) {
          report_failure(fmt::format("the backup lacks the poster of {}", name));
        }
      } else if (const std::optional<fs::path> path = find_intact_file(poster.mapped())) {
        client_.call_api({"PUT", get_film_path(film) + "/poster", {}, read_file(*path)});
      }
    }
    if (manifest.files.empty() || current.value("is_released", false)) {
      if (record.was_kept && !current.value("is_released", false)) {
        throw Error(ErrorCode::not_found, "the backup has only its torrent");
      }
      reporter_.print_message(fmt::format("{} is listed, and is not kept", name));
      return;
    }
    const auto find_file = [&](const ReleaseFile& file) {
      const auto found = manifest.files.find(std::to_string(file.index));
      return found == manifest.files.end() ? std::nullopt : find_intact_file(found->second);
    };
    UploadResult result;
    try {
      result =
          client_.upload_film(film, {.find_file = find_file, .is_backup = true, .expects_whole_film = record.was_kept});
    } catch (const Error& error) {
      if (error.get_details().value("reason", "") != "film_released" &&
          (record.was_kept || dynamic_cast<const MissingFileError*>(&error) == nullptr)) {
        throw;
      }
      reporter_.print_message(fmt::format("{} is listed, and is not kept: {}", name, error.what()));
      return;
    }
    ++kept_count_;
    sent_bytes_ += result.sent_bytes;
    if (result.sent_bytes > 0) {
      reporter_.print_message(fmt::format("restored {}", name));
    }
  }

  /// Reports a file that is missing or damaged.
  std::optional<fs::path> find_intact_file(const BackupFile& file) {
    fs::path path = directory_.get_path(file.path);
    const auto on_progress = [&, activity = "verifying " + path.filename().string()](std::int64_t done_bytes) {
      reporter_.report_progress(activity, done_bytes, file.size);
    };
    try {
      if (const LocalFile local(path); local.compute_sha256(local.get_size(), on_progress) == file.sha256) {
        return path;
      }
      report_failure(fmt::format("{} is damaged", path.string()));
    } catch (const std::system_error& error) {
      report_failure(error.what());
    }
    return std::nullopt;
  }

  BackupDirectory directory_;
  ProgressReporter reporter_{0};
  FleetClient client_;
  std::atomic<std::int64_t> sent_bytes_ = 0;
  std::atomic<int> kept_count_ = 0;
  std::atomic<int> failure_count_ = 0;
};

}  // namespace

void restore_fleet(const ApiCommand& command) {
  if (const int exit_code = BackupRestorer(command).run(); exit_code != EXIT_SUCCESS) {
    throw CLI::RuntimeError(exit_code);
  }
}

}  // namespace playhead
