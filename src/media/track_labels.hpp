#pragma once

#include <map>

#include "media/film_info.hpp"

namespace playhead {

/// Returns what a menu shows for each audio and subtitle track: its language, title and flags, as far as the title does
/// not state them, such as "English (Forced)". The labels of one kind are distinct, and are valid in a quoted string of
/// a playlist.
std::map<RenditionId, std::string> make_track_labels(const FilmInfo& info);

/// Sets the flags that the name of a track states, such as "English [SDH]". Many releases have no other flags.
void infer_flags_from_name(Rendition& track);

}  // namespace playhead
