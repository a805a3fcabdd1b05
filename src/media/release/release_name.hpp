#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace playhead {

/// The season is 0 if the name has none.
struct EpisodeNumber {
  int season = 0;
  int episode = 0;

  auto operator<=>(const EpisodeNumber&) const = default;
};

/// Recognizes "S01E02", "1x02", "Episode 2", "CD2", "Show - 02", "Show [02]" and "02 Title" in a name without its
/// extension.
std::optional<EpisodeNumber> find_episode_number(std::string_view name);

/// Removes the technical terms and the group from a release's name: "The.Film.1999.1080p.BluRay.x264-GROUP" becomes
/// "The Film (1999)". The result is valid UTF-8, and is empty only if `name` is.
std::string clean_release_name(std::string_view name);

/// Returns the title of an episode, with the name of the series if its file's name lacks that.
std::string make_episode_title(std::string_view torrent_name, std::string_view file_stem);

/// Returns the title of a film whose file has a title tag, which may be empty, an advertisement or a release name.
std::string apply_title_tag(const std::string& title, std::string_view tag);

}  // namespace playhead
