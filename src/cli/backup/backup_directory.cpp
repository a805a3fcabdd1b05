#include "cli/backup/backup_directory.hpp"

#include <fstream>
#include <ranges>
#include <regex>

#include <fcntl.h>
#include <sys/file.h>

#include "cli/transfer/local_file.hpp"
#include "core/error.hpp"
#include "core/hash.hpp"
#include "core/unicode.hpp"
#include "store/disk.hpp"
#include "store/file_names.hpp"

namespace playhead {
namespace {

namespace fs = std::filesystem;

constexpr auto version_name = "playhead-backup";
constexpr std::string_view version_content = "1\n";
constexpr auto temporary_directory_name = "partial";
constexpr auto manifest_directory_name = "manifests";
constexpr auto copy_directory_name = "copies";
/// A SHA-256 in hexadecimal, and a line feed.
constexpr std::int64_t checksum_line_size = 65;
/// With an id or an extension, a name stays within 255 bytes.
constexpr std::size_t maximum_stem_size = 160;
constexpr std::size_t maximum_extension_size = 10;
constexpr std::ptrdiff_t maximum_depth = 3;

std::string make_safe_text(std::string_view text, std::size_t maximum_size) {
  std::string safe_text = make_label(text, maximum_size);
  std::ranges::replace_if(
      safe_text,
      [](char character) { return std::string_view(R"(/\:*?"<>|)").find(character) != std::string_view::npos; }, '_');
  return safe_text;
}

/// Windows reserves the names of its devices, also before a dot.
std::string escape_device_name(const std::string& name) {
  static const std::regex pattern(R"(^(con|prn|aux|nul|(com|lpt)([0-9]|¹|²|³)|conin\$|conout\$) *(\.|$))",
                                  std::regex::icase);
  return std::regex_search(name, pattern) ? '_' + name : name;
}

/// The result is neither empty nor "." or "..".
std::string make_safe_name(const fs::path& name) {
  std::string safe_name = make_safe_text(name.stem().string(), maximum_stem_size) +
                          make_safe_text(name.extension().string(), maximum_extension_size);
  return escape_device_name(safe_name.empty() || safe_name.ends_with('.') || safe_name.ends_with(' ') ? safe_name + '_'
                                                                                                      : safe_name);
}

fs::path get_checksum_path(const fs::path& list_path) { return list_path.string() + ".sha256"; }

fs::path get_manifest_path(const std::string& film) {
  return fs::path(manifest_directory_name) / check_file_name(film + ".json");
}

/// Returns the checksum line of the first `size` bytes of `file`.
std::string compute_checksum_line(const LocalFile& file, std::int64_t size) {
  return file.compute_sha256(size, [](std::int64_t) {}) + "\n";
}

struct InspectedFile {
  /// That of the content.
  std::int64_t size = 0;
  std::string computed_checksum;
  std::string stored_checksum;
};

/// Returns nullopt if `path` is missing or cannot be read.
std::optional<InspectedFile> inspect_file(const fs::path& path, bool has_checksum_line) {
  try {
    const LocalFile file(path);
    InspectedFile result{std::max<std::int64_t>(file.get_size() - (has_checksum_line ? checksum_line_size : 0), 0)};
    result.computed_checksum = compute_checksum_line(file, result.size);
    file.read_range(result.size, file.get_size() - result.size, result.stored_checksum);
    return result;
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::no_such_file_or_directory && error.code() != std::errc::io_error) {
      throw;
    }
  }
  return std::nullopt;
}

}  // namespace

std::string BackupManifest::choose_path(const std::string& key, const fs::path& name) const {
  const auto is_taken = [this](const fs::path& path) {
    return std::ranges::any_of(std::views::values(files), [&path](const BackupFile& file) {
      const fs::path other = file.path;
      const auto [own_end, other_end] =
          std::ranges::mismatch(path, other, [](const fs::path& left, const fs::path& right) {
            return fold_text(left.native()) == fold_text(right.native());
          });
      return own_end == path.end() || other_end == other.end();
    });
  };
  fs::path path = directory;
  for (const fs::path& component : std::ranges::distance(name) <= maximum_depth ? name : name.filename()) {
    path /= make_safe_name(component);
  }
  for (int attempt = 1; is_taken(path); ++attempt) {
    path = fs::path(directory) / fmt::format("{}-{} {}", key, attempt, make_safe_name(name.filename()));
  }
  return path;
}

BackupDirectory::BackupDirectory(const fs::path& path, Access access) : path_(fs::absolute(path)) {
  // A missing parent is probably a disk that is not mounted.
  if (access == Access::write && fs::create_directory(path_)) {
    fs::permissions(path_, fs::perms::owner_all);
    get_system_disk().sync(path_ / "..");
  }
  lock_ = open_file(path_, O_RDONLY | O_DIRECTORY);
  if (::flock(lock_.get(), (access == Access::write ? LOCK_EX : LOCK_SH) | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
    throw Error(ErrorCode::conflict, fmt::format("another backup or restore is using {}", path_.string()));
  }
  std::vector<std::string> names = list_file_names(path_);
  std::erase(names, "lost+found");
  const fs::path version_path = path_ / version_name;
  // A crash may have left the file empty.
  if (access == Access::write &&
      (names.empty() || (names == std::vector<std::string>{version_name} && fs::is_empty(version_path)))) {
    playhead::write_file(version_path, version_content);
    get_system_disk().sync(version_path);
    get_system_disk().sync(path_);
  }
  if (!fs::exists(version_path)) {
    throw Error(ErrorCode::bad_request,
                fmt::format("{} is no backup{}", path_.string(), access == Access::write ? ", and is not empty" : ""));
  }
  if (read_file(version_path) != version_content) {
    throw Error(ErrorCode::bad_request,
                fmt::format("{} names a version that this release cannot read", version_path.string()));
  }
  if (access == Access::write) {
    fs::remove_all(path_ / temporary_directory_name);
    fs::create_directory(path_ / temporary_directory_name);
  }
}

fs::path BackupDirectory::get_path(const fs::path& relative_path) const {
  if (relative_path.empty() || relative_path.is_absolute() || std::ranges::count(relative_path, fs::path("..")) > 0) {
    throw Error(ErrorCode::bad_request, fmt::format("the path '{}' is outside the backup", relative_path.string()));
  }
  return path_ / relative_path;
}

fs::path BackupDirectory::make_temporary_path() const {
  return path_ / temporary_directory_name / encode_hex(generate_random_bytes(8));
}

void BackupDirectory::commit_file(const fs::path& temporary_path, const fs::path& relative_path) const {
  Disk& disk = get_system_disk();
  const fs::path path = get_path(relative_path);
  disk.sync(temporary_path);
  disk.create_directories(path.parent_path());
  disk.rename(temporary_path, path);
  sync_ancestors(disk, path_, path);
}

void BackupDirectory::write_file(const fs::path& relative_path, std::string_view content) const {
  const fs::path temporary_path = make_temporary_path();
  playhead::write_file(temporary_path, content);
  commit_file(temporary_path, relative_path);
}

void BackupDirectory::commit_metadata(const fs::path& temporary_path, const fs::path& relative_path) const {
  const fs::path copy_path = make_temporary_path();
  const LocalFile content(temporary_path);
  fs::copy_file(temporary_path, copy_path);
  write_all(open_file(copy_path, O_WRONLY | O_APPEND).get(), compute_checksum_line(content, content.get_size()));
  commit_file(copy_path, copy_directory_name / relative_path);
  commit_file(temporary_path, relative_path);
}

void BackupDirectory::commit_list(const fs::path& temporary_path, const std::string& name) const {
  const LocalFile content(temporary_path);
  const std::string sha256 = content.compute_sha256(content.get_size(), [](std::int64_t) {});
  commit_metadata(temporary_path, name);
  write_file(get_checksum_path(name), fmt::format("{}  {}\n", sha256, name));
}

bool BackupDirectory::has_had_list(const std::string& name) const {
  return fs::exists(get_path(get_checksum_path(name))) || fs::exists(get_path(fs::path(copy_directory_name) / name)) ||
         fs::exists(get_path(manifest_directory_name));
}

std::optional<MetadataFile> BackupDirectory::find_metadata(const fs::path& relative_path) const {
  const fs::path path = get_path(relative_path);
  const fs::path copy_path = get_path(copy_directory_name / relative_path);
  const std::optional<InspectedFile> original = inspect_file(path, false);
  const std::optional<InspectedFile> copy = inspect_file(copy_path, true);
  if (copy && copy->computed_checksum == copy->stored_checksum) {
    if (original && original->computed_checksum == copy->stored_checksum) {
      return MetadataFile{path, original->size, true};
    }
    // An interrupted commit_metadata() leaves this too.
    return MetadataFile{copy_path, copy->size, true,
                        fmt::format("{} is read from its copy, which is intact and differs", path.string())};
  }
  if (!original) {
    return std::nullopt;
  }
  if (!fs::exists(path_ / copy_directory_name) && !fs::exists(get_checksum_path(path))) {
    return MetadataFile{path, original->size, true,
                        fmt::format("{} is from a release that wrote no checksum of it", path.string())};
  }
  const std::string& checksum = original->computed_checksum;
  // Two files that are truncated to nothing are equal too.
  const bool equals_copy =
      copy && (checksum == copy->stored_checksum || (copy->size > 0 && checksum == copy->computed_checksum));
  std::string listed_checksum;
  std::ifstream(get_checksum_path(path)) >> listed_checksum;
  if (equals_copy || checksum == listed_checksum + "\n") {
    return MetadataFile{path, original->size, true, fmt::format("{} is missing or damaged", copy_path.string())};
  }
  return MetadataFile{
      path, original->size, false,
      fmt::format("{} matches no checksum and has no intact copy, so it may lack entries", path.string())};
}

BackupManifest BackupDirectory::read_manifest(const std::string& film) const {
  const std::optional<MetadataFile> file = find_metadata(get_manifest_path(film));
  try {
    return file ? Json::parse(read_file(file->path).substr(0, file->size)).get<BackupManifest>() : BackupManifest();
  } catch (const Json::exception& exception) {
    throw Error(ErrorCode::source_damaged, fmt::format("{} is damaged ({})", file->path.string(), exception.what()));
  }
}

void BackupDirectory::write_manifest(const std::string& film, const BackupManifest& manifest) const {
  const fs::path temporary_path = make_temporary_path();
  playhead::write_file(temporary_path, dump_json(manifest) + "\n");
  commit_metadata(temporary_path, get_manifest_path(film));
}

void BackupDirectory::repair_manifest(const std::string& film) const {
  if (const auto file = find_metadata(get_manifest_path(film)); file && !file->damage.empty()) {
    write_manifest(film, read_manifest(film));
  }
}

void BackupDirectory::write_checksum_list() const {
  std::string lines;
  for (const std::string& name : list_file_names(path_ / manifest_directory_name)) {
    BackupManifest manifest;
    try {
      manifest = name.ends_with(".json") ? read_manifest(fs::path(name).stem()) : BackupManifest();
    } catch (const Error&) {
      // It is of a film that the fleet no longer has, so nothing can write it again.
      continue;
    }
    for (const BackupFile& file : std::views::values(manifest.files)) {
      lines += fmt::format("{}  {}\n", file.sha256, file.path);
    }
  }
  write_file("SHA256SUMS", lines);
}

std::string BackupDirectory::make_film_directory(const std::string& film, const std::string& title) {
  return fmt::format("films/{} [{}]", escape_device_name(make_safe_text(title, maximum_stem_size)),
                     make_safe_text(film, maximum_stem_size));
}

JsonLines::JsonLines(const MetadataFile& file) : path_(file.path) {
  std::ifstream input(path_);
  for (std::int64_t offset = 0; offset < file.size;) {
    std::string line;
    if (!std::getline(input, line)) {
      throw_errno("cannot read " + path_.string());
    }
    if (!line.empty()) {
      lines_.emplace_back(offset, line.size());
    }
    offset += std::ssize(line) + 1;
  }
}

Json JsonLines::read_line(std::size_t index) const {
  std::string line;
  LocalFile(path_).read_range(lines_.at(index).first, lines_.at(index).second, line);
  Json object = Json::parse(line, nullptr, false);
  if (!object.is_object()) {
    throw Error(ErrorCode::source_damaged, fmt::format("line {} of {} is damaged", index + 1, path_.string()));
  }
  return object;
}

}  // namespace playhead
