#pragma once

#include "edge/admin/film_api.hpp"

namespace playhead {

/// Returns nullopt unless an operator has replaced the film's poster, and a reachable host has the image.
Task<std::optional<HttpResponse>> fetch_replaced_poster(FilmApiContext& context,
                                                        std::shared_ptr<const FilmRecord> film);

/// PUT replaces the poster by the image in the body, and DELETE restores the film's own.
Task<HttpResponse> replace_poster(FilmApiContext& context, const ApiRequest& request);

/// Throws ErrorCode::payload_too_large or ErrorCode::bad_request.
void validate_poster(std::string_view image);
/// Throws ErrorCode::catalogue_unavailable while a host's next write of a record would erase its metadata and poster.
void require_metadata_support(const Membership& membership);

}  // namespace playhead
