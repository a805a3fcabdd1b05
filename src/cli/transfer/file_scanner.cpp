#include "cli/transfer/file_scanner.hpp"

#include <map>
#include <regex>

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "media/release/sidecar_files.hpp"

namespace playhead {
namespace {

namespace fs = std::filesystem;

bool is_system_directory(const fs::path& path) {
  static const std::regex pattern(
      R"(\.Trash.*|\.AppleDouble|\.snapshots?|\.zfs|@eaDir|#recycle|\$RECYCLE\.BIN|lost\+found)");
  return std::regex_match(path.filename().string(), pattern);
}

class Scanner {
 public:
  /// Enters `depth` levels of directories, of which `path` is the first.
  void add_path(const fs::path& path, Selection selection, int depth) {
    struct stat status{};
    if (::stat(path.c_str(), &status) != 0 || ::faccessat(AT_FDCWD, path.c_str(), R_OK, AT_EACCESS) != 0) {
      const std::string reason = "it cannot be read: " + std::generic_category().message(errno);
      record_problem(failures_, path, selection, reason);
      if (selection == Selection::nearby && S_ISREG(status.st_mode)) {
        unreadable_.try_emplace(path, status.st_size, reason);
      }
    } else if (S_ISREG(status.st_mode)) {
      Entry& entry = entries_[path];
      entry = {status.st_size, std::max(entry.selection, selection)};
    } else if (!S_ISDIR(status.st_mode)) {
      record_problem(ignored_, path, selection, "it is no regular file");
    } else if (selection != Selection::named && is_system_directory(path)) {
      record_problem(ignored_, path, selection, "it is a directory of the operating system");
    } else if (selection == Selection::nearby ? depth > 0 && nearby_directories_.emplace(path, depth).second
                                              : selected_directories_.emplace(status.st_dev, status.st_ino).second) {
      add_children(path, std::min(selection, Selection::contained), depth - 1);
    }
  }

  ScannedFiles take_result() {
    ScannedFiles result{.failures = {failures_.begin(), failures_.end()},
                        .ignored = {ignored_.begin(), ignored_.end()}};
    for (const auto& [path, file] : unreadable_) {
      if (!failures_.contains(path)) {
        entries_.try_emplace(path, file.first);
        result.unreadable.emplace(path, file.second);
      }
    }
    for (const auto& [path, entry] : entries_) {
      result.files.push_back({static_cast<int>(result.files.size()), path, entry.size});
      result.selections.push_back(entry.selection);
    }
    return result;
  }

 private:
  struct Entry {
    std::int64_t size = 0;
    Selection selection = Selection::nearby;
  };
  using Problems = std::map<fs::path, std::string>;

  static void record_problem(Problems& problems, const fs::path& path, Selection selection, std::string reason) {
    if (selection != Selection::nearby) {
      problems.emplace(path, std::move(reason));
    }
  }

  // NOLINTNEXTLINE(misc-no-recursion): the system limits the length of a path.
  void add_children(const fs::path& directory, Selection selection, int depth) {
    std::error_code error;
    std::set<std::pair<bool, fs::path>> children;
    for (fs::directory_iterator next(directory, error); !error && next != fs::directory_iterator();
         next.increment(error)) {
      // A directory keeps its own name rather than that of a link beside it.
      std::error_code ignored_error;
      children.emplace(next->is_symlink(ignored_error), next->path());
    }
    if (error) {
      record_problem(failures_, directory, selection, "it cannot be read: " + error.message());
    }
    for (const auto& [is_link, path] : children) {
      add_path(path, selection, depth);
    }
  }

  std::map<fs::path, Entry> entries_;
  Problems failures_;
  Problems ignored_;
  /// The size of each nearby file that cannot be read, and the cause.
  std::map<fs::path, std::pair<std::int64_t, std::string>> unreadable_;
  std::set<std::pair<dev_t, ino_t>> selected_directories_;
  std::set<std::pair<fs::path, int>> nearby_directories_;
};

}  // namespace

ScannedFiles scan_files(const std::vector<fs::path>& paths) {
  Scanner scanner;
  for (const fs::path& given_path : paths) {
    const bool is_directory = fs::is_directory(given_path);
    const fs::path absolute_path = fs::absolute(given_path);
    // A link to a file keeps its own name and its own neighbours.
    const fs::path directory = fs::canonical(is_directory ? absolute_path : absolute_path.parent_path());
    scanner.add_path(is_directory ? directory : directory / absolute_path.filename(), Selection::named, 0);
    scanner.add_path(directory, Selection::nearby, is_directory ? 0 : maximum_sidecar_depth + 1);
    scanner.add_path(directory.parent_path(), Selection::nearby, 1);
  }
  return scanner.take_result();
}

}  // namespace playhead
