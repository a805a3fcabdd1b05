#pragma once

#include <map>

#include "media/release/release_file.hpp"
#include "media/release/release_name.hpp"

namespace playhead {

/// What the path of a local video says about it.
struct LocalName {
  /// A release name, from which clean_release_name() and parse_title_metadata() derive the title and the metadata.
  std::string name;
  bool is_episode = false;
  /// The directory of its series or disc, or else its own. A poster or an .nfo file may be there.
  std::filesystem::path home_directory;
};

/// Returns whether `path` is a VOB file of a DVD, or a stream of a Blu-ray disc.
bool is_disc_file(const std::filesystem::path& path);

/// Returns one name for each of `films`, which are all the films of one directory.
std::vector<LocalName> name_local_films(const ReleaseFiles& films);

/// Splits a title such as "Film (1999) CD2" into "Film (1999)" and 2. Returns nullopt if it names no disc of a film.
std::optional<std::pair<std::string, int>> split_disc_title(const std::string& title);

/// Splits the title of a name such as "Film (1999) - Final Cut" into "Film (1999)" and " - Final Cut", or into itself
/// and "".
std::pair<std::string, std::string> split_edition(std::string name);

/// Reads each component of `path` that is not UTF-8 as Windows-1252.
std::filesystem::path convert_path_to_utf8(const std::filesystem::path& path);

/// Removes tags such as "{imdb-tt0041959}" and "[tmdbid-1092]" from `name`, and returns their ids by provider.
/// It writes "{edition-Final Cut}" as "- Final Cut".
std::map<std::string, std::string> extract_id_tags(std::string& name);

}  // namespace playhead
