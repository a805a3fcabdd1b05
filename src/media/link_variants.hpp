#pragma once

#include <vector>

#include "media/film_info.hpp"

namespace playhead {

/// Stands in a plain link's claims if its player chooses among the video renditions. No film has a track of this name.
inline const RenditionId auto_rendition{"auto"};

/// Returns the video renditions of an adaptive link. The first is the one with which players start, and the others
/// follow by descending bit rate.
///
/// A player takes a higher bit rate for a better picture. So beside a `source` that every player decodes, the list
/// omits the transcodes that are no smaller.
std::vector<RenditionId> list_link_videos(const FilmInfo& info);

/// Returns the video rendition of a link whose claims name `claimed`, for a player that never switches.
RenditionId choose_single_video(const FilmInfo& info, const RenditionId& claimed);

}  // namespace playhead
