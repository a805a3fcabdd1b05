#pragma once

#include "media/release/film_metadata.hpp"

namespace playhead {

inline constexpr std::size_t maximum_synopsis_size = 2000;
inline constexpr std::size_t maximum_series_size = 200;
inline constexpr std::size_t maximum_external_id_count = 8;
inline constexpr int minimum_year = 1850;
inline constexpr int maximum_year = 2200;
inline constexpr int maximum_episode_number = 9999;

bool is_valid_external_id(const std::string& provider, const std::string& id);

/// Applies the JSON merge patch (RFC 7396) `patch`, in which null removes a member. Throws ErrorCode::bad_request,
/// naming the member that is unknown or invalid.
FilmMetadata apply_metadata_patch(const FilmMetadata& metadata, const Json& patch);

}  // namespace playhead
