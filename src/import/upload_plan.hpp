#pragma once

#include <set>

#include "core/json.hpp"
#include "media/release/release_file.hpp"

namespace playhead {

/// A file of a film's torrent.
struct PlannedFile {
  /// The ReleaseFile::index of the local file.
  int index = 0;
  /// Its path in the torrent.
  std::string path;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PlannedFile, index, path)

struct PlannedFilm {
  /// The torrent's name, from which the title is derived.
  std::string name;
  /// The video, and then the files that accompany it.
  std::vector<PlannedFile> files;
  /// The .nfo file of its series, and then its own.
  std::vector<int> nfo_indexes;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PlannedFilm, name, files, nfo_indexes)

struct SkippedFile {
  int index = 0;
  std::string reason;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SkippedFile, index, reason)

struct UploadPlan {
  std::vector<PlannedFilm> films;
  std::vector<SkippedFile> skipped;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(UploadPlan, films, skipped)

/// How an operator has selected a file.
enum class Selection {
  /// It is near a selected file, and is uploaded only if it accompanies a film.
  nearby,
  /// It is in a selected directory.
  contained,
  /// It is a film even if its name suggests an extra, or has an unknown extension.
  named,
};

/// Groups local files into films by their names and sizes. `files[i]` has the index i and `selections[i]`. Every
/// selected file is part of a film or is skipped. The cost is about linear in the number of files.
UploadPlan plan_upload(const ReleaseFiles& files, const std::vector<Selection>& selections);

}  // namespace playhead
