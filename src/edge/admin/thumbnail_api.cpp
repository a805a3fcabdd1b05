#include "edge/admin/thumbnail_api.hpp"

#include "coordination/ownership.hpp"
#include "jobs/job_protocol.hpp"

namespace playhead {
namespace {

/// The keyframes of a film that is not kept would take its swarm from the viewers.
bool has_thumbnails(const FilmRecord& film) {
  return film.state == FilmState::ready && film.was_kept && ThumbnailLayout(film.info).count > 0;
}

}  // namespace

Json describe_thumbnails(const FilmRecord& film) {
  if (!has_thumbnails(film)) {
    return {};
  }
  const ThumbnailLayout layout(film.info);
  return {{"url_template", fmt::format("/v1/films/{}/thumbnails/{{sheet}}", film.id)},
          {"interval_s", ThumbnailLayout::interval_s},
          {"count", layout.count},
          {"column_count", ThumbnailLayout::column_count},
          {"row_count", ThumbnailLayout::row_count},
          {"width", layout.width},
          {"height", layout.height}};
}

Task<HttpResponse> get_thumbnail_sheet(FilmApiContext& context, const ApiRequest& request) {
  const auto film = co_await fetch_requested_film(context, request);
  const std::optional<std::int64_t> sheet_index = parse_unsigned(request.path_parameters.at("sheet"));
  if (!has_thumbnails(*film) || !sheet_index || *sheet_index >= ThumbnailLayout(film->info).get_sheet_count()) {
    throw Error(ErrorCode::not_found, fmt::format("film {} has no such sheet of thumbnails", film->id));
  }
  const SegmentKey key = make_thumbnail_key(*film, *sheet_index);
  if (const std::optional<Bytes> sheet = co_await context.segments.fetch(key, {})) {
    co_return HttpResponse{200, {{"Content-Type", "image/jpeg"}, {"Cache-Control", "private, max-age=86400"}}, *sheet};
  }
  context.loop.spawn(request_backfill(context.rpc, find_film_owner(context.membership, *film), {key}));
  throw Error(ErrorCode::not_found, fmt::format("sheet {} of film {} has not been made yet", *sheet_index, film->id));
}

}  // namespace playhead
