#include "store/segment_files.hpp"

#include <charconv>
#include <set>

#include <sys/stat.h>
#include <unistd.h>

#include "core/error.hpp"
#include "store/file_names.hpp"
#include "store/source_chunks.hpp"

namespace playhead {
namespace fs = std::filesystem;
namespace {

std::string get_relative_path(const TrackKey& track) {
  return fmt::format("{}/{}/{}", check_file_name(track.film.value), check_file_name(track.profile.value),
                     check_file_name(track.rendition.value));
}

std::string format_file_name(SegmentIndex index) { return fmt::format("{}.seg", index); }

std::optional<SegmentIndex> parse_file_name(std::string_view name) {
  SegmentIndex index;
  std::from_chars(name.begin(), name.end(), index.value);
  return name == format_file_name(index) ? std::optional(index) : std::nullopt;
}

std::string get_relative_path(const SegmentKey& key) {
  return get_relative_path(key.track) + "/" + format_file_name(key.index);
}

}  // namespace

ChecksummedBytes attach_checksum(const SegmentKey& key, Bytes bytes) {
  return attach_checksum(get_relative_path(key), std::move(bytes));
}

void SegmentFiles::write_segment(const SegmentKey& key, const ChecksummedBytes& segment, bool is_track_durable) const {
  const fs::path path = get_path(key);
  write_checksummed_file(*disk_, is_track_durable ? path.parent_path() : data_directory_, path, segment);
}

std::optional<ChecksummedBytes> SegmentFiles::read_segment(const SegmentKey& key) const {
  return read_checksummed_file(*disk_, get_path(key), get_relative_path(key));
}

void SegmentFiles::remove_segment(const SegmentKey& key) const { disk_->remove(get_path(key)); }

void SegmentFiles::remove_film(const FilmId& film) const {
  for (const fs::path& root : list_roots()) {
    disk_->remove(root / check_file_name(film.value));
  }
}

std::vector<FilmId> SegmentFiles::list_films() const {
  std::set<std::string> names;
  for (const fs::path& root : list_roots()) {
    std::ranges::copy(list_file_names(root), std::inserter(names, names.end()));
  }
  return {names.begin(), names.end()};
}

std::vector<TrackKey> SegmentFiles::list_tracks(const FilmId& film) const {
  std::vector<TrackKey> tracks;
  for (const fs::path& root : list_roots()) {
    const fs::path directory = root / check_file_name(film.value);
    for (const std::string& profile : list_file_names(directory)) {
      for (const std::string& rendition : list_file_names(directory / profile)) {
        tracks.push_back({film, ProfileId(profile), RenditionId(rendition)});
      }
    }
  }
  return tracks;
}

std::vector<SegmentFiles::FileStatus> SegmentFiles::list_segments(const TrackKey& track) const {
  std::vector<FileStatus> files;
  const std::string directory = get_root(track) / get_relative_path(track) / "";
  for (const std::string& name : list_file_names(directory)) {
    struct stat status{};
    if (const auto index = parse_file_name(name); index && ::stat((directory + name).c_str(), &status) == 0) {
      files.push_back({*index, status.st_size, status.st_mtim.tv_sec * std::nano::den + status.st_mtim.tv_nsec});
    }
  }
  return files;
}

void SegmentFiles::clean_track(const TrackKey& track) const {
  const fs::path directory = get_root(track) / get_relative_path(track);
  for (const std::string& name : list_file_names(directory)) {
    if (name.ends_with(temporary_file_extension)) {
      disk_->remove(directory / name);
    }
  }
  for (fs::path empty = directory; empty != get_root(track) && ::rmdir(empty.c_str()) == 0;) {
    empty = empty.parent_path();
  }
}

StoreVerification SegmentFiles::verify_segments() const {
  StoreVerification result;
  for (const FilmId& film : list_films()) {
    for (const TrackKey& track : list_tracks(film)) {
      for (const FileStatus& file : list_segments(track)) {
        const SegmentKey key{track, file.index};
        ++result.segment_count;
        result.size_bytes += file.size;
        try {
          if (const auto segment = read_checksummed_file(get_path(key), get_relative_path(key));
              segment ? segment->has_damaged_version : fs::exists(get_path(key))) {
            result.damaged.push_back(key);
          }
        } catch (const UnknownVersionError& error) {
          result.unknown_version.push_back(
              fmt::format("{}/{}", error.get_path().parent_path().parent_path().string(), error.what()));
        }
      }
    }
  }
  return result;
}

fs::path SegmentFiles::get_path(const SegmentKey& key) const { return get_root(key.track) / get_relative_path(key); }

std::array<fs::path, 2> SegmentFiles::list_roots() const {
  return {data_directory_ / "segments", data_directory_ / "source-replicas"};
}

fs::path SegmentFiles::get_root(const TrackKey& track) const { return list_roots().at(is_source_track(track) ? 1 : 0); }

void presave_segment(const fs::path& data_directory, const SegmentKey& key, Bytes bytes) {
  UnsyncedDisk disk;
  SegmentFiles(data_directory, disk).write_segment(key, attach_checksum(key, std::move(bytes)));
}

}  // namespace playhead
