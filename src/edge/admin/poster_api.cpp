#include "edge/admin/poster_api.hpp"

#include "edge/admin/library_api.hpp"
#include "library/poster_store.hpp"
#include "media/sidecar.hpp"

namespace playhead {

Task<std::optional<HttpResponse>> fetch_replaced_poster(FilmApiContext& context,
                                                        std::shared_ptr<const FilmRecord> film) {
  const Bytes image =
      film->poster_digest.empty() ? Bytes() : co_await context.posters->load_poster(film->id, film->poster_digest);
  if (image.empty()) {
    co_return std::nullopt;
  }
  co_return HttpResponse{
      200,
      {{"Content-Type", std::string(find_image_type(image.view()))}, {"Cache-Control", "private, max-age=86400"}},
      image};
}

void validate_poster(std::string_view image) {
  if (std::ssize(image) > maximum_small_sidecar_size) {
    throw Error(ErrorCode::payload_too_large,
                fmt::format("the poster has {} bytes; the limit is {}", image.size(), maximum_small_sidecar_size));
  }
  if (find_image_type(image).empty()) {
    throw Error(ErrorCode::bad_request, "the poster must be a JPEG, PNG or WebP image");
  }
}

void require_metadata_support(const Membership& membership) {
  if (membership.has_previous_release()) {
    throw Error(ErrorCode::catalogue_unavailable,
                "metadata and posters cannot be changed while a host is registered whose release would drop them; "
                "repeat the command after the upgrade");
  }
}

Task<HttpResponse> replace_poster(FilmApiContext& context, const ApiRequest& request) {
  require_metadata_support(context.membership);
  const auto film = co_await fetch_requested_film(context, request);
  std::string digest;
  if (const std::string& image = request.http.body; request.http.method == "PUT") {
    validate_poster(image);
    digest = compute_poster_digest(image);
    co_await context.posters->save_poster(film->id, Bytes(image));
  }
  const auto set_poster = [&digest](FilmRecord& record) {
    return std::exchange(record.poster_digest, digest) != digest;
  };
  co_await context.catalogue.modify_film(film->id, set_poster, std::nullopt);
  co_return co_await get_film(context, request);
}

}  // namespace playhead
