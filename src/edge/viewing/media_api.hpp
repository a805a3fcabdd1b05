#pragma once

#include "edge/links/content_steering.hpp"
#include "edge/links/plain_link_adapter.hpp"
#include "edge/links/rendition_filter.hpp"
#include "edge/viewing/viewing_api.hpp"
#include "indexing/film_indexes.hpp"
#include "media/playlist_entries.hpp"

namespace playhead {

/// Returns the last name in the path of `target`, and its query.
std::string get_last_name(std::string_view target);
HttpResponse make_temporary_redirect(const std::string& location);
/// FFmpeg and the players built on it skip a segment after a 503, but every player follows a redirect.
HttpResponse make_retry_redirect(const Error& error, const std::string& segment_name);
/// Returns whether a hold has timed out, or has been ended by a stopping host.
inline bool is_end_of_hold(const Error& error) {
  return error.get_code() == ErrorCode::hold_timeout || error.get_code() == ErrorCode::cancelled;
}

/// Serves a viewing's playlists and segments. No reply may be cached or carries a validator, so neither a cache nor a
/// conditional request bypasses the generation check.
class MediaApi {
 public:
  MediaApi(EventLoop& loop, FilmIndexes& indexes, Duration hold_timeout, ViewingApi& viewing_api,
           SegmentDelivery& delivery, PlainLinkAdapter& plain_links, const ContentSteering& content_steering,
           RenditionFilter& rendition_filter)
      : loop_(loop),
        indexes_(indexes),
        hold_timeout_(hold_timeout),
        viewing_api_(viewing_api),
        delivery_(delivery),
        plain_links_(plain_links),
        content_steering_(content_steering),
        rendition_filter_(rendition_filter) {}

  Task<HttpResponse> get_master_playlist(const ApiRequest& request);
  Task<HttpResponse> get_link_file(const ApiRequest& request);
  Task<HttpResponse> get_media_playlist(const ApiRequest& request);
  Task<HttpResponse> get_init_segment(const ApiRequest& request);
  Task<HttpResponse> get_segment(const ApiRequest& request);
  /// A WebVTT file without cues, to which a plain link redirects the request for a late subtitle segment.
  Task<HttpResponse> get_subtitle_gap(const ApiRequest& request);
  /// What replaces a damaged segment of a plain link: silence for audio, and otherwise no samples.
  Task<HttpResponse> get_media_gap(const ApiRequest& request);
  Task<HttpResponse> explain_wait(const ApiRequest& request);

 private:
  Task<HttpResponse> get_plain_segment(const ApiRequest& request, SegmentRequest segment, RenditionKind kind);
  /// Returns the segments of `range`. If that is one, it sets the index of `segment`, which the caller needs after an
  /// error.
  Task<HttpResponse> make_entry_response(const ApiRequest& request, SegmentRequest& segment, SegmentRange range,
                                         SourceFormat format);
  /// Returns them as NAL units if `name` is a span of a transcode, and otherwise nothing.
  Task<std::string> load_parameter_sets(const SegmentRequest& segment, const std::string& name);
  /// Returns the time marker that the request asks for, or nothing.
  Task<std::string> load_time_marker(const ApiRequest& request, const SegmentRequest& segment);
  Task<Bytes> load_init_segment(const SegmentRequest& segment);
  Task<HttpResponse> get_subtitle_span(const ApiRequest& request, SegmentRequest segment, SegmentRange range);
  Task<HttpResponse> get_dash_subtitles(const ApiRequest& request, SegmentRequest segment);
  /// An entry of an I-frame playlist.
  Task<HttpResponse> get_keyframe(const ApiRequest& request, SegmentRequest segment);
  /// Returns the position of `listing`, or an earlier one if its seek point is known to be no random access point.
  Task<std::int64_t> find_playable_start_ms(const ApiRequest& request, std::shared_ptr<const FilmRecord> film,
                                            PlainListing listing);
  /// Like load_timeline(). If no host can make a lost index again, it waits for the film's move, and then throws
  /// make_profile_change_error().
  Task<std::shared_ptr<const FilmRecord>> wait_for_timeline(const ApiRequest& request, const SegmentRequest& segment);
  /// Returns `film` with its timeline complete.
  Task<std::shared_ptr<const FilmRecord>> load_timeline(const ApiRequest& request,
                                                        std::shared_ptr<const FilmRecord> film) {
    return indexes_.load_timeline(std::move(film), loop_.now() + hold_timeout_, request.disconnected);
  }

  EventLoop& loop_;
  FilmIndexes& indexes_;
  Duration hold_timeout_;
  ViewingApi& viewing_api_;
  SegmentDelivery& delivery_;
  PlainLinkAdapter& plain_links_;
  const ContentSteering& content_steering_;
  RenditionFilter& rendition_filter_;
};

}  // namespace playhead
