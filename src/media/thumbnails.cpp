#include "media/thumbnails.hpp"

#include <charconv>

namespace playhead {
namespace {

constexpr std::string_view rendition_prefix = "thumbnails-";
constexpr double maximum_width = 240;
constexpr double maximum_height = 136;

}  // namespace

ThumbnailLayout::ThumbnailLayout(const FilmInfo& film) {
  const auto video = std::ranges::find_if(film.renditions, &Rendition::is_transcode);
  if (video != film.renditions.end() && video->width > 0 && video->height > 0) {
    const double scale = std::min({maximum_width / video->width, maximum_height / video->height, 1.0});
    const auto scale_to_even = [scale](int size) {
      return std::max(2 * static_cast<int>(std::lround(size * scale / 2)), 2);
    };
    count = static_cast<std::int64_t>(std::ceil(film.timeline.get_duration_s() / interval_s));
    width = scale_to_even(video->width);
    height = scale_to_even(video->height);
  }
}

RenditionId make_thumbnail_rendition(std::int64_t sheet_index) {
  return RenditionId(fmt::format("{}{}", rendition_prefix, sheet_index));
}

std::optional<std::int64_t> find_thumbnail_sheet(const RenditionId& id) {
  std::int64_t sheet_index = 0;
  const bool is_sheet =
      id.value.starts_with(rendition_prefix) &&
      std::from_chars(&id.value[rendition_prefix.size()], id.value.data() + id.value.size(), sheet_index).ec ==
          std::errc();
  return is_sheet ? std::optional(sheet_index) : std::nullopt;
}

}  // namespace playhead
