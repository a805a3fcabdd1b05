#pragma once

#include <set>

#include "edge/api_request.hpp"
#include "edge/links/stock_players.hpp"
#include "media/master_playlist.hpp"
#include "media/playlist.hpp"

namespace playhead {

inline constexpr const char* playlist_type = "application/vnd.apple.mpegurl";

std::string append_query_parameter(const std::string& url, std::string_view name, std::string_view value);

std::int64_t get_start_ms(const ApiRequest& request);

/// `claimed` is ViewingClaims::plain_rendition.
PlainListing make_plain_listing(const ApiRequest& request, const FilmInfo& info, const RenditionId& claimed);

/// Returns `info` with the tracks that the query chooses: `default_audio` and `default_subtitles` move the default, and
/// `audio` omits the other audio tracks. It also omits the subtitle tracks that format_subtitle_option() cannot tell
/// from the chosen one. Throws ErrorCode::not_found for a track that the film lacks.
FilmInfo apply_track_choice(const ApiRequest& request, FilmInfo info);

/// Returns `info` without the copied renditions on which `player` can fail and that a transcode can replace in a link
/// with the rendition `claimed`.
FilmInfo omit_unplayable_renditions(const PlayerTraits& player, FilmInfo info, const RenditionId& claimed);

/// Returns the variants of an adaptive link to which `player` can change when `requested` is refused: those with the
/// same codec and subtitles, and a lower bit rate. So the lowest variant has none, and no player runs out of variants.
std::vector<RenditionId> list_fallback_videos(const PlayerTraits& player, const FilmInfo& info,
                                              const RenditionId& requested);

/// Returns the line of an .m3u file with which the player selects the text track that `default_subtitles` names. It is
/// empty if there is no such track, or if the player obeys the playlist.
std::string format_subtitle_option(const ApiRequest& request, const FilmInfo& info);

/// Returns `url` with the parameters that apply_track_choice() reads.
std::string append_track_choice(const ApiRequest& request, std::string url);

/// Returns the videos and the I-frame playlist for the player of `request`. `omitted` must leave a transcode.
LinkOffer make_link_offer(const ApiRequest& request, const FilmInfo& info, const RenditionId& claimed,
                          const std::set<RenditionId>& omitted);

/// Returns a playlist or a manifest, compressed if the player accepts that.
HttpResponse make_playlist_response(const ApiRequest& request, const std::string& content_type, std::string text);

}  // namespace playhead
