#include "media/release/release_format.hpp"

#include <fmt/ranges.h>

namespace playhead {
namespace {

/// A picture that is cropped by up to this part in both directions keeps the name of its format.
constexpr double format_crop_tolerance = 0.05;

std::string describe_resolution(const FilmInfo& info) {
  const auto video = std::ranges::find(info.renditions, RenditionKind::video, &Rendition::kind);
  if (video == info.renditions.end() || video->width <= 0 || video->height <= 0) {
    return "";
  }
  // Every video rendition has the source's aspect ratio.
  const double aspect_ratio = static_cast<double>(video->width) / video->height;
  const double height =
      std::max<double>(std::sqrt(static_cast<double>(info.source_pixel_count) / aspect_ratio), video->height);
  const double line_count = height * std::max(aspect_ratio * 9 / 16, 1.0);
  for (const int format : {4320, 2160, 1440, 1080, 720, 576, 480}) {
    if (line_count >= format * (1 - format_crop_tolerance)) {
      return fmt::format("{}p", format);
    }
  }
  return fmt::format("{}p", std::lround(height));
}

std::string describe_sound(const FilmInfo& info) {
  int channel_count = std::ranges::count(info.renditions, RenditionKind::audio, &Rendition::kind) > 0 ? 2 : 0;
  for (const Rendition& audio : info.alternate_audio) {
    if (audio.audio_object_count > 0) {
      return "Atmos";
    }
    channel_count = std::max(channel_count, audio.channel_count);
  }
  if (channel_count <= 2) {
    return channel_count == 0 ? "" : "Stereo";
  }
  return channel_count < 6 ? fmt::format("{}.0", channel_count) : fmt::format("{}.1", channel_count - 1);
}

}  // namespace

std::string ReleaseFormat::get_label() const {
  std::vector<std::string> parts{resolution, hdr, sound};
  std::erase(parts, "");
  return fmt::format("{}", fmt::join(parts, " "));
}

void to_json(Json& output, const ReleaseFormat& format) {
  output = {
      {"resolution", format.resolution}, {"hdr", format.hdr}, {"sound", format.sound}, {"label", format.get_label()}};
}

ReleaseFormat describe_release(const FilmInfo& info) {
  return {describe_resolution(info), Json(info.get_hdr_format()).get<std::string>(), describe_sound(info)};
}

}  // namespace playhead
