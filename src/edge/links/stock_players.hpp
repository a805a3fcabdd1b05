#pragma once

#include "core/event_loop.hpp"
#include "media/source_segment.hpp"
#include "net/http/http.hpp"

namespace playhead {

/// How a player is made to begin at a link's position.
enum class StartMethod {
  /// EXT-X-START.
  start_tag,
  /// An option in an .m3u file, which it gets in place of the master playlist.
  link_file,
  /// Nothing in a reply can name a position, so its playlists begin there.
  shortened_playlists
};

/// What a player survives in place of an entry that has no samples of its own; see translate_segment_path().
enum class EmptyEntryReply {
  /// The segments that cover the entry, which the player gets again with a later entry.
  repetition,
  /// A body without samples.
  gap,
  /// For audio, a fragment without samples that has the entry's time. For video, a repetition, because a small body
  /// makes GStreamer switch and skip the entry. Each span begins with such a fragment too, because GStreamer looks for
  /// the entry that has the time of a body's first fragment, and loads that instead.
  time_marker,
  /// A refusal, after which it requests the next entry.
  refusal
};

/// What a plain link must do differently for the player that has sent a request. The defaults are those of an unknown
/// player, whose playlist has only what every tested player survives.
struct PlayerTraits {
  /// libavformat reads two segments of every variant and then never switches. It also delays every frame by the largest
  /// negative composition offset that it has read, but not the audio.
  bool is_libavformat = false;
  /// Releases of libavformat up to 2024 cannot seek in HLS with fMP4 segments. They can in DASH, which they detect by
  /// content, but only some builds have that demuxer.
  bool needs_dash = false;
  StartMethod start_method = StartMethod::start_tag;
  /// VLC and Kodi do, and then get the whole film. Kodi takes only a URL that ends in .m3u for such a file.
  bool reads_start_from_link_file = false;
  /// It chooses another variant when a segment is refused with `switch_status`. Any other player waits.
  bool can_switch = true;
  int switch_status = 503;
  /// With `can_switch`. It then tries a higher variant, or repeats the request.
  bool survives_refusal_of_lowest_variant = true;
  /// Apple's authoring rules forbid redirects of media requests.
  bool follows_media_redirects = true;
  bool is_mpv = false;
  /// VLC takes a redirect for the end of a file, except when it opens the file.
  bool follows_redirect_after_seek = true;
  /// VLC ends a track of a playlist for good after a few refused segments.
  bool ends_track_after_refusals = false;
  /// By default, libavformat ends a file where its response is cut short. mpv enables its option `reconnect`.
  bool resumes_file = true;
  /// Set for a player that conceals the corrupt frames of `source`, at which a browser ends playback. GStreamer needs a
  /// lead, because it delays the frames of each fragment by its largest negative composition offset.
  std::optional<DecodingLead> all_frames_lead;
  /// GStreamer plays only while it has subtitles beyond the current cue's end, which may be far ahead of the encoder.
  bool needs_clipped_cues = false;
  /// Chromium's decoders cannot start at a recovery point.
  bool is_chromium = false;
  /// Chromium's own HLS player and GStreamer switch between variants with different video codecs, and then fail.
  bool needs_single_video_codec = true;
  /// VLC and Chromium's own player switch by entry number, and VLC keeps its parameter sets unless the picture's size
  /// changes. So they cannot switch between `source` and a transcode.
  bool needs_aligned_variants = false;
  /// A player without content steering takes the pathways for variants, and so depends on each of their hosts.
  bool has_content_steering = false;
  /// VLC ignores DEFAULT=YES for subtitles, and reads the track from an .m3u file.
  bool reads_subtitles_from_link_file = false;
  /// Shaka Player fails after two requests without a body for 10 s. Its requests do not differ from other scripts'.
  /// Chromium's own player fails after 20 redirects.
  bool needs_early_body = false;
  EmptyEntryReply empty_entry_reply = EmptyEntryReply::repetition;
  Duration max_hold = Duration::max();
};

PlayerTraits identify_player(const HttpRequest& request);

/// Returns an .m3u file with one entry. `title` cannot add lines to it. VLC reads `start_s`, and Kodi does if
/// `duration_s` is given.
std::string format_link_file(std::string title, const std::string& url, double start_s = 0, double duration_s = 0);
HttpResponse make_link_file_response(const std::string& title, std::string link_file);

}  // namespace playhead
