#include "media/link_variants.hpp"

#include <algorithm>

#include "media/playlist_entries.hpp"

namespace playhead {
namespace {

/// A player loads its first segment before it has measured its connection.
constexpr std::int64_t max_starting_transcode_bit_rate = 3'000'000;

/// Returns `source` if every player decodes it, and otherwise null.
const Rendition* find_universal_source(const FilmInfo& info) {
  const Rendition* source = info.find_rendition(source_rendition);
  return source != nullptr && source->codecs.starts_with("avc") ? source : nullptr;
}

/// Returns `source` if it can replace the highest transcode, and otherwise null.
const Rendition* find_preferred_source(const FilmInfo& info) {
  const Rendition* source = find_universal_source(info);
  return source != nullptr && source->bits_per_second <= info.renditions.front().bits_per_second ? source : nullptr;
}

}  // namespace

std::vector<RenditionId> list_link_videos(const FilmInfo& info) {
  const Rendition* preferred = find_preferred_source(info);
  const Rendition* source = find_universal_source(info);
  // Some players rank variants by their mean bit rates, and others by their peaks.
  const auto is_below_source = [source](const Rendition& video) {
    return video.bits_per_second < source->bits_per_second && get_peak_bit_rate(video) < get_peak_bit_rate(*source);
  };
  std::vector<const Rendition*> videos;
  for (const Rendition& video : info.renditions) {
    if (video.kind == RenditionKind::video && (source == nullptr || &video == source || is_below_source(video))) {
      videos.push_back(&video);
    }
  }
  std::ranges::sort(videos, std::greater(), &Rendition::bits_per_second);
  const auto starting = std::ranges::find_if(videos, [&](const Rendition* video) {
    return video == preferred ||
           (video->id != source_rendition && video->bits_per_second <= max_starting_transcode_bit_rate);
  });
  if (starting != videos.end()) {
    std::rotate(videos.begin(), starting, starting + 1);
  }
  std::vector<RenditionId> ids;
  std::ranges::transform(videos, std::back_inserter(ids), &Rendition::id);
  return ids;
}

RenditionId choose_single_video(const FilmInfo& info, const RenditionId& claimed) {
  if (claimed != auto_rendition) {
    return claimed;
  }
  return find_preferred_source(info) != nullptr ? source_rendition : info.renditions.front().id;
}

}  // namespace playhead
