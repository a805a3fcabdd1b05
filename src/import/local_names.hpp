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

/// Removes tags such as "{imdb-tt0041959}" and "[tmdbid-1092]" from `name`, and returns their ids by provider.
std::map<std::string, std::string> extract_id_tags(std::string& name);

}  // namespace playhead
