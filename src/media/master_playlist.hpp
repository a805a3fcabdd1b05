#pragma once

#include <optional>
#include <string>
#include <vector>

#include "media/film_info.hpp"

namespace playhead {

/// The other hosts of a link, for content steering. Without `steering_url` a playlist has one pathway and no such tags.
struct Pathways {
  std::string steering_url;
  /// Of the pathways "1", "2" and so on. Pathway "0" has relative URIs.
  std::vector<std::string> base_urls;
};

/// What the master playlist of a plain link offers.
struct LinkOffer {
  /// In the order in which they are listed.
  std::vector<RenditionId> videos;
  /// The video rendition that has an I-frame playlist.
  std::optional<RenditionId> keyframe_video;
  Pathways pathways;
  /// Unless it is 0, the media playlists begin at this position.
  std::int64_t start_ms = 0;
  /// The player chooses a variant by its connection, so it can be offered surround sound beside a transcode too.
  bool is_adaptive = false;
};

/// Lists all renditions in their order in `info`, for the player library. In this and the next function, track names
/// and languages cannot alter the playlist's syntax.
std::string format_master_playlist(const FilmInfo& info);

/// Lists `offer` for a stock player, with the default audio track first and without bitmap subtitles. If the offer is
/// adaptive or has `source`, each video is listed a second time if an audio track has surround sound or a codec that
/// not every player decodes.
std::string format_master_playlist(const FilmInfo& info, const LinkOffer& offer);

}  // namespace playhead
