#pragma once

#include "store/segment_files.hpp"
#include "store/source_chunks.hpp"

namespace playhead {

/// The directories source-replicas/<film>/source+<source id> of a data directory, each of which is one copy. Chunks are
/// read and written as segments are. Every function blocks, and throws std::system_error.
class SourceFiles {
 public:
  /// The files of a copy that are no chunks.
  enum class Document { manifest, torrent };

  struct FilmListing {
    std::map<SourceId, CopyChunks> copies;
    std::vector<std::filesystem::path> temporary_files;
    /// An earlier release has marked the film's chunks as a part of the cache.
    bool has_release_marker = false;
    SegmentFiles::ListingErrors errors;
  };

  explicit SourceFiles(std::filesystem::path data_directory, Disk& disk = get_system_disk())
      : data_directory_(std::move(data_directory)), disk_(&disk), chunks_(data_directory_, disk) {}

  const SegmentFiles& get_chunk_files() const { return chunks_; }
  std::filesystem::path get_path(const CopyKey& copy) const;

  std::vector<FilmId> list_films() const;
  /// Reads only directories, and calls `on_progress`, if it is set, after each.
  FilmListing list_film(const FilmId& film, const std::function<void()>& on_progress = {}) const;

  /// Returns nullopt if the file is missing or damaged.
  std::optional<Bytes> read_document(const CopyKey& copy, Document document) const;
  /// Returns once the file is durable. Only this process's user can read it, because a torrent may hold a passkey.
  void write_document(const CopyKey& copy, Document document, Bytes content) const;

  /// Durably renames the unidentified copy of `copy.film` to `copy`. Returns false if there is none, or `copy` exists.
  bool identify_copy(const CopyKey& copy) const;
  /// The manifest goes last, so an interrupted removal resumes for the same reason.
  void remove_copy(const CopyKey& copy) const;

  /// Reads every chunk, manifest and torrent, and adds them to `result`.
  void verify_copies(StoreVerification& result) const;

 private:
  std::filesystem::path data_directory_;
  Disk* disk_;
  SegmentFiles chunks_;
};

}  // namespace playhead
