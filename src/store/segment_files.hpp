#pragma once

#include <array>
#include <vector>

#include "core/segment_key.hpp"
#include "store/checksummed_file.hpp"

namespace playhead {

/// Returns `bytes` with the checksum that binds them to `key`, on disk and between hosts.
ChecksummedBytes attach_checksum(const SegmentKey& key, Bytes bytes);

struct StoreVerification {
  std::int64_t segment_count = 0;
  std::int64_t size_bytes = 0;
  std::vector<SegmentKey> damaged;
  /// One message for each file of a later format version.
  std::vector<std::string> unknown_version;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StoreVerification, segment_count, size_bytes, damaged, unknown_version)

/// The files segments/<film>/<profile>/<rendition>/<index>.seg of a data directory, and those of source chunks below
/// source-replicas/. Every function blocks and needs no loop. A key whose names are not plain file names is refused
/// with ErrorCode::bad_request, and a file of a later format version with UnknownVersionError.
class SegmentFiles {
 public:
  struct FileStatus {
    SegmentIndex index;
    std::int64_t size = 0;
    std::int64_t modification_time_ns = 0;
  };

  explicit SegmentFiles(std::filesystem::path data_directory, Disk& disk = get_system_disk())
      : data_directory_(std::move(data_directory)), disk_(&disk) {}

  /// Returns once the segment is durable. `is_track_durable` skips the syncs of the directories above the track's, and
  /// may be set after a write to the same track has returned.
  void write_segment(const SegmentKey& key, const ChecksummedBytes& segment, bool is_track_durable = false) const;
  /// Returns nullopt if the file is missing or damaged, and throws std::system_error if it cannot be read.
  std::optional<ChecksummedBytes> read_segment(const SegmentKey& key) const;
  void remove_segment(const SegmentKey& key) const;
  void remove_film(const FilmId& film) const;

  std::vector<FilmId> list_films() const;
  std::vector<TrackKey> list_tracks(const FilmId& film) const;
  std::vector<FileStatus> list_segments(const TrackKey& track) const;
  /// Removes what interrupted writes have left, and the directories if empty. No write to the film may be in progress.
  void clean_track(const TrackKey& track) const;

  /// Reads every segment and changes nothing, so a host may be running on the directory.
  StoreVerification verify_segments() const;

  std::filesystem::path get_path(const SegmentKey& key) const;

 private:
  std::filesystem::path get_root(const TrackKey& track) const;
  std::array<std::filesystem::path, 2> list_roots() const;

  std::filesystem::path data_directory_;
  Disk* disk_;
};

/// Writes a segment, without fsync, into a data directory on which no host is running.
void presave_segment(const std::filesystem::path& data_directory, const SegmentKey& key, Bytes bytes);

}  // namespace playhead
