#include "edge/viewing/font_api.hpp"

#include "coordination/ownership.hpp"
#include "jobs/job_protocol.hpp"

namespace playhead {

Task<HttpResponse> get_viewing_fonts(FilmApiContext& context, const ViewingApi& viewing_api,
                                     const ApiRequest& request) {
  const auto [id, film] = co_await viewing_api.resolve_viewing(request);
  if (std::ranges::none_of(film->info.renditions, &Rendition::is_styled)) {
    throw Error(ErrorCode::not_found, "the film has no styled subtitles");
  }
  const SegmentKey key{film->make_track(fonts_rendition), init_segment_index};
  std::optional<Bytes> fonts = co_await context.segments.fetch(key, {});
  try {
    if (!fonts) {
      fonts = co_await context.rpc.call(find_film_owner(context.membership, *film), extract_segment_method, key,
                                        {context.options.hold_timeout, request.disconnected, TrafficClass::bulk});
    }
  } catch (const Error& error) {
    throw error.get_code() == ErrorCode::timeout
        ? Error(ErrorCode::hold_timeout, "the fonts are not ready yet; the work continues")
        : error;
  }
  co_return HttpResponse{
      200, {{"Content-Type", "application/octet-stream"}, {"Cache-Control", "private, max-age=86400"}}, *fonts};
}

}  // namespace playhead
