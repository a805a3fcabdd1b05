#include "store/source_files.hpp"

#include <unistd.h>

#include "store/file_names.hpp"

namespace playhead {
namespace fs = std::filesystem;
namespace {

constexpr auto release_marker_name = "released";

std::string get_relative_path(const CopyKey& copy) {
  return fmt::format("{}/{}/{}", source_root_name, check_file_name(copy.film.value),
                     check_file_name(copy.get_profile().value));
}

std::string get_file_name(SourceFiles::Document document) {
  return document == SourceFiles::Document::manifest ? "manifest" : "torrent";
}

/// Like that of a chunk, it leaves out the source id.
std::string get_checksum_name(const CopyKey& copy, SourceFiles::Document document) {
  return fmt::format("{}/{}", copy.film, get_file_name(document));
}

SegmentSet list_chunks(const fs::path& directory, SourceFiles::FilmListing& listing) {
  std::vector<SegmentIndex> indexes;
  for (const std::string& name : try_list_file_names(directory, listing.errors)) {
    if (const auto index = parse_segment_file_name(name); index && index->value >= 0) {
      indexes.push_back(*index);
    } else if (name.ends_with(temporary_file_extension)) {
      listing.temporary_files.push_back(directory / name);
    }
  }
  std::ranges::sort(indexes);
  SegmentSet chunks;
  std::ranges::for_each(indexes, [&chunks](SegmentIndex index) { chunks.insert(index); });
  return chunks;
}

void add_copy(const fs::path& directory, const SourceId& source, SourceFiles::FilmListing& listing,
              const std::function<void()>& on_progress) {
  for (const std::string& name : try_list_file_names(directory, listing.errors)) {
    if (name.ends_with(temporary_file_extension)) {
      listing.temporary_files.push_back(directory / name);
      continue;
    }
    CopyChunks& chunks = listing.copies[source];
    if (SegmentSet listed = name.starts_with("file-") ? list_chunks(directory / name, listing) : SegmentSet();
        !listed.empty()) {
      chunks.emplace(name, std::move(listed));
    }
    if (on_progress) {
      on_progress();
    }
  }
  if (!listing.copies.contains(source)) {
    // A crash has interrupted the write of the first manifest.
    listing.temporary_files.push_back(directory);
  }
}

}  // namespace

fs::path SourceFiles::get_path(const CopyKey& copy) const { return data_directory_ / get_relative_path(copy); }

std::vector<FilmId> SourceFiles::list_films() const {
  const std::vector<std::string> names = list_file_names(data_directory_ / source_root_name);
  return {names.begin(), names.end()};
}

SourceFiles::FilmListing SourceFiles::list_film(const FilmId& film, const std::function<void()>& on_progress) const {
  FilmListing listing;
  for (const std::string& profile : try_list_file_names(get_path({film}).parent_path(), listing.errors)) {
    listing.has_release_marker = listing.has_release_marker || profile == release_marker_name;
    if (const TrackKey track{film, ProfileId(profile)}; is_source_track(track)) {
      const CopyKey copy = get_copy_key(track);
      add_copy(get_path(copy), copy.source, listing, on_progress);
    }
  }
  return listing;
}

std::optional<Bytes> SourceFiles::read_document(const CopyKey& copy, Document document) const {
  const fs::path path = get_path(copy) / get_file_name(document);
  const auto content =
      fs::exists(path) ? read_checksummed_file(*disk_, path, get_checksum_name(copy, document)) : std::nullopt;
  return content ? std::optional(content->bytes) : std::nullopt;
}

void SourceFiles::write_document(const CopyKey& copy, Document document, Bytes content) const {
  disk_->create_directories(get_path(copy));
  fs::permissions(get_path(copy), fs::perms::group_all | fs::perms::others_all, fs::perm_options::remove);
  write_checksummed_file(*disk_, data_directory_, get_path(copy) / get_file_name(document),
                         attach_checksum(get_checksum_name(copy, document), std::move(content)));
  if (const fs::path marker = get_path(copy).parent_path() / release_marker_name;
      document == Document::manifest && fs::exists(marker)) {
    disk_->remove(marker);
  }
}

bool SourceFiles::identify_copy(const CopyKey& copy) const {
  if (!fs::exists(get_path({copy.film})) || fs::exists(get_path(copy))) {
    return false;
  }
  disk_->rename(get_path({copy.film}), get_path(copy));
  disk_->sync(get_path(copy).parent_path());
  return true;
}

void SourceFiles::remove_copy(const CopyKey& copy) const {
  for (const std::string& name : list_file_names(get_path(copy))) {
    if (name != get_file_name(Document::manifest)) {
      disk_->remove(get_path(copy) / name);
    }
  }
  disk_->remove(get_path(copy));
  const fs::path film_directory = get_path(copy).parent_path();
  if (list_file_names(film_directory) == std::vector<std::string>{release_marker_name}) {
    disk_->remove(film_directory / release_marker_name);
  }
  ::rmdir(film_directory.c_str());
}

void SourceFiles::verify_copies(StoreVerification& result) const {
  for (const std::string& film : try_list_file_names(data_directory_ / source_root_name, result.unreadable)) {
    const FilmListing listing = list_film(FilmId(film));
    std::ranges::copy(listing.errors, std::back_inserter(result.unreadable));
    for (const auto& [source, chunks] : listing.copies) {
      const CopyKey copy{FilmId(film), source};
      std::ranges::for_each(list_chunk_keys(copy, chunks),
                            [&](const SegmentKey& key) { chunks_.verify_segment(key, result); });
      for (const Document document : {Document::manifest, Document::torrent}) {
        chunks_.verify_metadata(get_path(copy) / get_file_name(document), get_checksum_name(copy, document), result);
      }
    }
  }
}

}  // namespace playhead
