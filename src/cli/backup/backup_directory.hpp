#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <optional>

#include "core/file.hpp"
#include "core/json.hpp"

namespace playhead {

/// A file of a backup that has been verified.
struct BackupFile {
  /// Relative to the backup's directory.
  std::string path;
  std::int64_t size = 0;
  std::string sha256;
  /// When it was written, in nanoseconds of the file clock. A file with another time is verified again.
  std::int64_t modified_at = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(BackupFile, path, size, sha256, modified_at)

/// What a backup has of one film.
struct BackupManifest {
  /// Relative to the backup's directory. It stays when the film is renamed.
  std::string directory;
  /// By the index in the film's torrent, as text. A replaced poster is under `poster_key`.
  std::map<std::string, BackupFile> files;

  static constexpr auto poster_key = "poster";

  /// Returns a path in `directory` that resembles `name`, and that no other file has, also if case is ignored. It is
  /// valid on the file systems of Linux, Windows and macOS.
  std::string choose_path(const std::string& key, const std::filesystem::path& name) const;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(BackupManifest, directory, files)

/// Where the content of a list or a manifest is.
struct MetadataFile {
  /// That of its copy if only that is intact. The content is the first `size` bytes.
  std::filesystem::path path;
  std::int64_t size = 0;
  /// The content has the checksum with which it was written.
  bool is_verified = false;
  /// What is wrong with the file or its copy; empty if both are intact.
  std::string damage;
};

/// The layout of a backup; see docs/backup.md. A file is written under a temporary name, synced and renamed, and a
/// manifest names only such files. So an interruption leaves every earlier file intact. Threads may share it.
class BackupDirectory {
 public:
  enum class Access { read, write };

  static constexpr auto catalogue_name = "catalogue.jsonl";
  static constexpr auto revocations_name = "revocations.jsonl";
  static constexpr auto members_name = "members.jsonl";

  /// For `write`, it creates a missing directory. Throws ErrorCode::bad_request if the directory is no backup and not
  /// empty, and ErrorCode::conflict if another command is using it.
  BackupDirectory(const std::filesystem::path& path, Access access);

  /// Throws ErrorCode::bad_request if `relative_path` leads out of the directory.
  std::filesystem::path get_path(const std::filesystem::path& relative_path) const;
  /// Returns a path that no other call has returned. The next backup deletes what is left there.
  std::filesystem::path make_temporary_path() const;
  /// Syncs `temporary_path`, and moves it to `relative_path` durably.
  void commit_file(const std::filesystem::path& temporary_path, const std::filesystem::path& relative_path) const;
  void write_file(const std::filesystem::path& relative_path, std::string_view content) const;

  /// Like commit_file(), for a list or a manifest. It first commits a copy that ends with the content's checksum.
  void commit_metadata(const std::filesystem::path& temporary_path, const std::filesystem::path& relative_path) const;
  /// The same for a list, which also gets "<name>.sha256". That proves it whole if its copy is lost.
  void commit_list(const std::filesystem::path& temporary_path, const std::string& name) const;
  /// Returns whether other files prove that the list has been committed.
  bool has_had_list(const std::string& name) const;
  /// Returns nullopt if neither the file nor an intact copy of it can be read.
  std::optional<MetadataFile> find_metadata(const std::filesystem::path& relative_path) const;

  /// Returns a manifest without files if there is none. Throws ErrorCode::source_damaged.
  BackupManifest read_manifest(const std::string& film) const;
  void write_manifest(const std::string& film, const BackupManifest& manifest) const;
  /// Writes the manifest and its copy again unless both are intact, or the film has none. Throws like read_manifest().
  void repair_manifest(const std::string& film) const;
  /// Writes SHA256SUMS for the files of all manifests.
  void write_checksum_list() const;

  static std::string make_film_directory(const std::string& film, const std::string& title);

 private:
  std::filesystem::path path_;
  FileDescriptor lock_;
};

/// A file with one JSON object on each line, which threads may read in any order.
class JsonLines {
 public:
  /// Throws std::system_error.
  explicit JsonLines(const MetadataFile& file);

  std::size_t size() const { return lines_.size(); }
  /// Throws ErrorCode::source_damaged, naming the line.
  Json read_line(std::size_t index) const;

 private:
  std::filesystem::path path_;
  /// The offset and the size of each line that is not empty.
  std::vector<std::pair<std::int64_t, std::int64_t>> lines_;
};

}  // namespace playhead
