#include "edge/links/link_compatibility.hpp"

#include <algorithm>
#include <tuple>

#include "core/error.hpp"
#include "core/track_profile.hpp"

namespace playhead {
namespace {

bool has_same_segments(const Timeline& left, const Timeline& right) {
  // Timeline::operator== compares the addresses of the cuts.
  return Json(left) == Json(right) && (left.cuts && right.cuts ? *left.cuts == *right.cuts : left.cuts == right.cuts);
}

bool has_all_renditions(const FilmInfo& current, const FilmInfo& previous) {
  const auto get_format = [](const Rendition& rendition) {
    return std::tie(rendition.codecs, rendition.width, rendition.height, rendition.channel_count, rendition.language);
  };
  const auto is_unchanged = [&](const Rendition& rendition) {
    const Rendition* successor = current.find_rendition(rendition.id);
    return successor != nullptr && get_format(*successor) == get_format(rendition);
  };
  return std::ranges::all_of(previous.renditions, is_unchanged) &&
         std::ranges::all_of(previous.alternate_audio, is_unchanged);
}

}  // namespace

Task<bool> is_index_compatible(FilmIndexes& indexes, std::shared_ptr<const FilmRecord> film, ViewingClaims claims,
                               std::stop_token stop) {
  if (film->get_track_profile() == claims.profile) {
    co_return true;
  }
  if (!claims.is_link() || get_encoder_profile(claims.profile) != film->profile ||
      get_source_tag(claims.profile) != film->get_source_tag()) {
    co_return false;
  }
  try {
    const auto previous = co_await indexes.load_media_index(film->id, claims.profile, stop);
    const auto current = co_await indexes.load_media_index(film->id, film->get_track_profile(), stop);
    co_return has_same_segments(current->info.timeline, previous->info.timeline) &&
        has_all_renditions(current->info, previous->info);
  } catch (const Error& error) {
    // ErrorCode::not_found means that the previous index has been evicted.
    if (error.get_code() != ErrorCode::not_found) {
      throw;
    }
  }
  co_return false;
}

}  // namespace playhead
