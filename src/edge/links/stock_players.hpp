#pragma once

#include "core/event_loop.hpp"
#include "net/http/http.hpp"

namespace playhead {

/// What a plain link must do differently for the player that a request's User-Agent names.
struct PlayerTraits {
  /// Releases of libavformat up to 2024 cannot seek in HLS with fMP4 segments. They can in DASH, which they detect by
  /// content.
  bool needs_dash = false;
  /// A player that ignores EXT-X-START starts at a position only if its playlists do.
  bool ignores_start_tag = false;
  /// libavformat delays every frame by the largest negative composition offset that it has read, but not the audio.
  bool needs_positive_offsets = false;
  bool is_mpv = false;
  /// VLC takes a redirect for the end of a file, except when it opens the file.
  bool follows_redirect_after_seek = true;
  /// VLC ends a track of a playlist for good after a few refused segments.
  bool ends_track_after_refusals = false;
  /// By default, libavformat ends a file where its response is cut short. mpv enables its option `reconnect`.
  bool resumes_file = true;
  Duration max_hold = Duration::max();
};

PlayerTraits identify_player(const HttpRequest& request);

/// Returns an .m3u file with one entry. `title` cannot add lines to it. Only VLC reads `start_s`.
std::string format_link_file(std::string title, const std::string& url, double start_s = 0);
HttpResponse make_link_file_response(const std::string& title, std::string link_file);

}  // namespace playhead
