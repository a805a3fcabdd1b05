#include "store/segment_files.hpp"

#include <charconv>
#include <set>

#include <fcntl.h>
#include <fmt/compile.h>
#include <sys/stat.h>
#include <unistd.h>

#include "core/error.hpp"
#include "core/log.hpp"
#include "store/file_names.hpp"
#include "store/resident_file.hpp"
#include "store/source_chunks.hpp"

namespace playhead {
namespace fs = std::filesystem;
namespace {

constexpr auto segment_root_name = "segments";

std::string_view get_root_name(const TrackKey& track) {
  return is_source_track(track) ? source_root_name : segment_root_name;
}

std::string get_relative_path(const TrackKey& track) {
  return fmt::format(FMT_COMPILE("{}/{}/{}"), check_file_name(track.film.value), check_file_name(track.profile.value),
                     check_file_name(track.rendition.value));
}

std::string format_file_name(SegmentIndex index) { return fmt::format(FMT_COMPILE("{}.seg"), index.value); }

std::string get_relative_path(const SegmentKey& key) {
  return get_relative_path(key.track) + "/" + format_file_name(key.index);
}

std::string get_checksum_name(const SegmentKey& key) {
  return is_source_track(key.track)
             ? get_relative_path({{key.track.film, source_chunk_profile, key.track.rendition}, key.index})
             : get_relative_path(key);
}

SegmentFiles::FileStatus query_file_status(const fs::path& path) {
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0 || ::faccessat(AT_FDCWD, path.c_str(), R_OK, AT_EACCESS) != 0) {
    return {};
  }
  return {status.st_size, status.st_mtim.tv_sec * std::nano::den + status.st_mtim.tv_nsec};
}

void add_track(const TrackKey& track, const fs::path& directory, SegmentFiles::FilmListing& listing,
               const std::function<void()>& on_progress) {
  listing.tracks.push_back(track);
  for (const std::string& name : try_list_file_names(directory, listing.errors)) {
    if (const auto index = parse_segment_file_name(name)) {
      listing.files[{track, *index}] = query_file_status(directory / name);
    } else if (name.ends_with(temporary_file_extension)) {
      listing.temporary_files.push_back(directory / name);
    }
    if (on_progress) {
      on_progress();
    }
  }
}

/// Checks `directory`, if it is one, and `depth` levels of directories below it.
void check_directory(const fs::path& directory, int depth) {
  if (!fs::is_directory(directory)) {
    return;
  }
  const std::string operation = "cannot write to " + directory.string();
  check_system_call(::faccessat(AT_FDCWD, directory.c_str(), W_OK | X_OK, AT_EACCESS), operation);
  for (const std::string& name : list_file_names(directory)) {
    if (depth > 0) {
      check_directory(directory / name, depth - 1);
    }
  }
}

}  // namespace

ChecksummedBytes attach_checksum(const SegmentKey& key, Bytes bytes) {
  return attach_checksum(get_checksum_name(key), std::move(bytes));
}

std::optional<SegmentIndex> parse_segment_file_name(std::string_view name) {
  SegmentIndex index;
  std::from_chars(name.begin(), name.end(), index.value);
  return name == format_file_name(index) ? std::optional(index) : std::nullopt;
}

Json describe_segment(const SegmentKey& key, Json fields) {
  fields.update({{"film", key.track.film},
                 {"profile", key.track.profile},
                 {"rendition", key.track.rendition},
                 {"index", key.index}});
  return fields;
}

std::system_error hide_path(const std::system_error& error, const SegmentKey& key) {
  log_warning("store_operation_failed", describe_segment(key, {{"message", error.what()}}));
  return {error.code(), "the host's disk has failed"};
}

void log_unknown_version(const UnknownVersionError& error) {
  log_error("file_version_unknown", {{"path", error.get_path()}, {"message", error.what()}});
}

void SegmentFiles::write_segment(const SegmentKey& key, const ChecksummedBytes& segment, bool is_track_durable) const {
  const fs::path path = get_path(key);
  write_checksummed_file(*disk_, is_track_durable ? path.parent_path() : data_directory_, path, segment);
}

std::optional<ChecksummedBytes> SegmentFiles::read_segment(const SegmentKey& key) const {
  return read_checksummed_file(get_path(key), get_checksum_name(key));
}

std::optional<ChecksummedBytes> SegmentFiles::read_existing_segment(const SegmentKey& key) const {
  return read_checksummed_file(*disk_, get_path(key), get_checksum_name(key));
}

bool SegmentFiles::supports_deferred_reads() const { return ResidentFile::is_supported(data_directory_); }

std::optional<DeferredBytes> SegmentFiles::try_defer_read(const SegmentKey& key, std::int64_t file_size) const {
  const std::int64_t segment_size = file_size - get_file_size({});
  std::optional<ResidentFile> file =
      segment_size > 0 ? ResidentFile::try_open(format_path(key), file_size) : std::nullopt;
  if (!file) {
    return std::nullopt;
  }
  return DeferredBytes{
      static_cast<std::size_t>(segment_size),
      [shared_file = std::make_shared<const ResidentFile>(*std::move(file)), name = get_checksum_name(key)] {
        const std::optional<Bytes> content = shared_file->try_read();
        return content ? extract_intact_bytes(*content, name) : std::nullopt;
      }};
}

void SegmentFiles::remove_segment(const SegmentKey& key) const { disk_->remove(get_path(key)); }

void SegmentFiles::remove_film(const FilmId& film) const {
  disk_->remove(data_directory_ / segment_root_name / check_file_name(film.value));
}

void SegmentFiles::sync_directories(const SegmentKey& key) const {
  sync_ancestors(*disk_, data_directory_, get_path(key));
}

std::vector<FilmId> SegmentFiles::list_films(ListingErrors& errors) const {
  const std::vector<std::string> names = try_list_file_names(data_directory_ / segment_root_name, errors);
  return {names.begin(), names.end()};
}

SegmentFiles::FilmListing SegmentFiles::list_film(const FilmId& film, const std::function<void()>& on_progress) const {
  FilmListing listing;
  const fs::path directory = data_directory_ / segment_root_name / check_file_name(film.value);
  for (const std::string& profile : try_list_file_names(directory, listing.errors)) {
    for (const std::string& rendition : try_list_file_names(directory / profile, listing.errors)) {
      add_track({film, ProfileId(profile), RenditionId(rendition)}, directory / profile / rendition, listing,
                on_progress);
    }
  }
  return listing;
}

void SegmentFiles::clean_film(const FilmListing& listing) const {
  for (const fs::path& path : listing.temporary_files) {
    ::unlink(path.c_str());
  }
  for (const TrackKey& track : listing.tracks) {
    const fs::path root = data_directory_ / get_root_name(track);
    for (fs::path empty = root / get_relative_path(track); empty != root && ::rmdir(empty.c_str()) == 0;) {
      empty = empty.parent_path();
    }
  }
}

void SegmentFiles::check_directories(const std::set<FilmId>& films) const {
  for (const char* name : {segment_root_name, source_root_name, "source", "torrents"}) {
    check_directory(data_directory_ / name, 0);
  }
  for (const fs::path& root : {data_directory_ / segment_root_name, data_directory_ / source_root_name}) {
    std::ranges::for_each(films, [&root](const FilmId& film) { check_directory(root / film.value, 2); });
  }
}

StoreVerification SegmentFiles::verify_segments() const {
  StoreVerification result;
  for (const FilmId& film : list_films(result.unreadable)) {
    const FilmListing listing = list_film(film);
    std::ranges::copy(listing.errors, std::back_inserter(result.unreadable));
    for (const auto& [key, file] : listing.files) {
      verify_segment(key, result);
    }
  }
  for (const fs::path directory : {"torrents", "catalogue", "members"}) {
    for (const std::string& name : try_list_file_names(data_directory_ / directory, result.unreadable)) {
      verify_metadata(data_directory_ / directory / name, directory / name, result);
    }
  }
  return result;
}

void SegmentFiles::verify_segment(const SegmentKey& key, StoreVerification& result) const {
  ++result.segment_count;
  result.size_bytes += query_file_status(get_path(key)).size.value_or(0);
  if (detect_damage(get_path(key), get_checksum_name(key), result)) {
    result.damaged.push_back(key);
  }
}

void SegmentFiles::verify_metadata(const fs::path& path, const std::string& name, StoreVerification& result) const {
  if (!name.ends_with(temporary_file_extension) && detect_damage(path, name, result)) {
    result.damaged_metadata.push_back(path);
  }
}

bool SegmentFiles::detect_damage(const fs::path& path, const std::string& name, StoreVerification& result) const {
  try {
    const auto content = read_checksummed_file(*disk_, path, name);
    return !content || content->has_damaged_version;
  } catch (const UnknownVersionError& error) {
    result.unknown_version.push_back(fmt::format("{}/{}", path.parent_path().parent_path().string(), error.what()));
  } catch (const std::system_error& error) {
    // A running host may have removed the file since it was listed.
    if (error.code() != std::errc::no_such_file_or_directory) {
      result.unreadable.push_back(fmt::format("{}: {}", path.string(), error.code().message()));
    }
  }
  return false;
}

std::string SegmentFiles::format_path(const SegmentKey& key) const {
  return fmt::format(FMT_COMPILE("{}{}/{}"), path_prefix_, get_root_name(key.track), get_relative_path(key));
}

void presave_segment(const fs::path& data_directory, const SegmentKey& key, Bytes bytes) {
  UnsyncedDisk disk;
  SegmentFiles(data_directory, disk).write_segment(key, attach_checksum(key, std::move(bytes)));
}

}  // namespace playhead
