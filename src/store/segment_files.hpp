#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "core/deferred_bytes.hpp"
#include "core/segment_key.hpp"
#include "store/checksummed_file.hpp"

namespace playhead {

inline constexpr auto source_root_name = "source-replicas";

/// Returns `bytes` with the checksum that binds them to `key`, on disk and between hosts. That of a source chunk leaves
/// out the source id, so that an unidentified copy gets its id by one rename.
ChecksummedBytes attach_checksum(const SegmentKey& key, Bytes bytes);
std::optional<SegmentIndex> parse_segment_file_name(std::string_view name);

/// Returns the log fields "film", "rendition" and "index" of `key`, and `fields`.
Json describe_segment(const SegmentKey& key, Json fields = Json::object());
/// Logs `error`, and returns one without its path, because a viewer may be told the message.
std::system_error hide_path(const std::system_error& error, const SegmentKey& key);
void log_unknown_version(const UnknownVersionError& error);

struct StoreVerification {
  std::int64_t segment_count = 0;
  std::int64_t size_bytes = 0;
  std::vector<SegmentKey> damaged;
  /// One message for each file of a later format version.
  std::vector<std::string> unknown_version;
  /// One message for each file or directory that cannot be read.
  std::vector<std::string> unreadable;
  /// The paths of the damaged manifests, torrents and catalogue files.
  std::vector<std::string> damaged_metadata;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StoreVerification, segment_count, size_bytes, damaged, unknown_version, unreadable,
                                   damaged_metadata)

/// The files segments/<film>/<profile>/<rendition>/<index>.seg of a data directory, and those of source chunks below
/// source-replicas/. Every function blocks and needs no loop. A key whose names are not plain file names is refused
/// with ErrorCode::bad_request, and a file of a later format version with UnknownVersionError.
class SegmentFiles {
 public:
  struct FileStatus {
    /// Absent if the file is inaccessible.
    std::optional<std::int64_t> size;
    std::int64_t modification_time_ns = 0;
  };
  /// One message for each directory that cannot be listed.
  using ListingErrors = std::vector<std::string>;
  struct FilmListing {
    std::vector<TrackKey> tracks;
    std::map<SegmentKey, FileStatus> files;
    std::vector<std::filesystem::path> temporary_files;
    ListingErrors errors;
  };

  explicit SegmentFiles(std::filesystem::path data_directory, Disk& disk = get_system_disk())
      : data_directory_(std::move(data_directory)), disk_(&disk) {}

  /// Returns once the segment is durable. `is_track_durable` skips the syncs of the directories above the track's, and
  /// may be set after a write to the same track has returned.
  void write_segment(const SegmentKey& key, const ChecksummedBytes& segment, bool is_track_durable = false) const;
  /// Returns nullopt if the file is damaged, and throws std::system_error if it is missing or cannot be read.
  std::optional<ChecksummedBytes> read_existing_segment(const SegmentKey& key) const;
  /// Returns nullopt if the file is missing or damaged.
  std::optional<ChecksummedBytes> read_segment(const SegmentKey& key) const;
  bool supports_deferred_reads() const;
  /// Returns nullopt unless the file's `file_size` bytes are in the page cache. Given supports_deferred_reads(), it
  /// does not block.
  std::optional<DeferredBytes> try_defer_read(const SegmentKey& key, std::int64_t file_size) const;
  void remove_segment(const SegmentKey& key) const;
  void remove_film(const FilmId& film) const;
  void sync_directories(const SegmentKey& key) const;

  // These two and remove_film() leave out source chunks; see SourceFiles.
  std::vector<FilmId> list_films(ListingErrors& errors) const;
  /// Calls `on_progress`, if it is set, after each file.
  FilmListing list_film(const FilmId& film, const std::function<void()>& on_progress = {}) const;
  /// Removes, where possible, what interrupted writes have left and the empty directories. No write to the film may be
  /// in progress.
  void clean_film(const FilmListing& listing) const;
  /// Throws std::system_error unless the store's top directories, and all those of `films`, can be listed and written.
  void check_directories(const std::set<FilmId>& films) const;

  /// Reads every segment, torrent and catalogue file. It changes nothing, so a host may be running on the directory.
  StoreVerification verify_segments() const;
  /// Both add one file to `result`. `name` is the one in its checksum.
  void verify_segment(const SegmentKey& key, StoreVerification& result) const;
  void verify_metadata(const std::filesystem::path& path, const std::string& name, StoreVerification& result) const;

  std::filesystem::path get_path(const SegmentKey& key) const { return format_path(key); }
  /// Returns get_path() without the cost of parsing it into components.
  std::string format_path(const SegmentKey& key) const;

 private:
  /// Returns whether the file is damaged, and adds any other problem to `result`.
  bool detect_damage(const std::filesystem::path& path, const std::string& name, StoreVerification& result) const;

  std::filesystem::path data_directory_;
  std::string path_prefix_ = data_directory_ / "";
  Disk* disk_;
};

/// Writes a segment, without fsync, into a data directory on which no host is running.
void presave_segment(const std::filesystem::path& data_directory, const SegmentKey& key, Bytes bytes);

}  // namespace playhead
