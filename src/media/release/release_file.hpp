#pragma once

#include <filesystem>
#include <vector>

namespace playhead {

/// A file of a torrent, or of the directory that holds a downloaded one.
struct ReleaseFile {
  int index = 0;
  std::filesystem::path path;
  std::int64_t size = 0;
};

using ReleaseFiles = std::vector<ReleaseFile>;

/// What a file's extension suggests. Only its content proves a file to be a video.
enum class FileKind { video, audio, subtitles, font, image, archive, document, unknown };

FileKind guess_file_kind(const ReleaseFile& file);

/// Returns the extension in lower case, without its dot.
std::string get_extension(const ReleaseFile& file);

}  // namespace playhead
