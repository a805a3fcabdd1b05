#include "encoder/cost_model.hpp"

#include <array>

#include "core/hash.hpp"

namespace playhead {
namespace {

constexpr double full_hd_pixel_count = 1920 * 1080;
/// Decoding and scaling cost one of these for each 1080p of the picture, and `entropy_decoding_cost` for each Mbit/s.
constexpr double h264_picture_cost = 0.15;
constexpr double hevc_picture_cost = 0.41;
constexpr double entropy_decoding_cost = 0.03;
/// The bit rate of a typical release in 1080p. It grows with the square root of the picture's size.
constexpr double typical_full_hd_mbit_s = 8;
/// For each 1080p of the output.
constexpr double tone_mapping_cost = 0.7;
/// From 5.1 AC-3 to stereo AAC.
constexpr double audio_cost = 0.022;
/// The pre-roll skips the frames that no other refers to.
constexpr double preroll_decoding_share = 0.45;
constexpr double start_s = 0.02;

double get_decoding_cost(const FilmInfo& film, std::int64_t byte_divisor) {
  const double picture_count =
      film.source_pixel_count > 0 ? static_cast<double>(film.source_pixel_count) / full_hd_pixel_count : 1;
  // A film without `source_rendition` states neither its codec nor its bit rate, and counts as a typical release.
  const Rendition* source = film.find_rendition(source_rendition);
  const bool is_stated = source != nullptr && !source->codecs.empty();
  const bool is_h264 = is_stated ? source->codecs.starts_with("avc") : picture_count < 2;
  const double mbit_s = is_stated ? static_cast<double>(source->bits_per_second * byte_divisor) / 1e6
                                  : typical_full_hd_mbit_s * std::sqrt(picture_count);
  return (is_h264 ? h264_picture_cost : hevc_picture_cost) * picture_count + entropy_decoding_cost * mbit_s;
}

/// Returns the cost of the video `rendition` without decoding and audio.
double get_output_cost(const FilmInfo& film, const RenditionId& rendition) {
  double cost = get_rendition_cost(rendition).encoding_cost;
  const Rendition* output = film.find_rendition(rendition);
  if (output != nullptr && output->is_transcode() && film.get_hdr_format() != HdrFormat::none) {
    cost += tone_mapping_cost * output->width * output->height / full_hd_pixel_count;
  }
  return cost;
}

}  // namespace

const RenditionCost& get_rendition_cost(const RenditionId& rendition) {
  static constexpr auto costs = std::to_array<RenditionCost>({{"source", 0.003},
                                                              {"1080p", 0.84, 5'000'000},
                                                              {"720p", 0.42, 2'800'000},
                                                              {"480p", 0.40, 1'400'000},
                                                              {"360p", 0.24, 800'000}});
  const auto* found =
      std::ranges::find(costs, SubtitledVideo::parse_id(rendition).video.value, &RenditionCost::rendition);
  return found == costs.end() ? costs.back() : *found;
}

double get_nominal_cost(const FilmInfo& film, const RenditionId& rendition) {
  return (rendition == source_rendition ? 0 : get_decoding_cost(film, 1)) + get_output_cost(film, rendition) +
         audio_cost;
}

SegmentCost compute_segment_cost(const MediaIndex& media, std::span<const RenditionId> renditions, SegmentIndex index,
                                 std::int64_t byte_divisor) {
  double output_cost = 0;
  int audio_track_count = 0;
  for (const RenditionId& id : renditions) {
    if (const Rendition& track = media.info.get_rendition(id); track.kind == RenditionKind::video) {
      output_cost += get_output_cost(media.info, id);
    } else if (track.kind == RenditionKind::audio && !track.is_copy()) {
      ++audio_track_count;
    }
  }
  const bool is_transcode = media.info.get_rendition(renditions.back()).is_transcode();
  output_cost += audio_cost * std::max(audio_track_count, is_transcode ? 1 : 0);

  const SegmentSource& source = media.segments.at(index.value);
  const std::uint64_t random = compute_checksum(fmt::format("{} {} {}", index, source.range.begin, source.range.end));
  const double factor = 0.7 + 0.6 * std::ldexp(static_cast<double>(random), -64);
  const double weighted_duration_s = media.info.timeline.get_segment_duration_s(index) * factor;
  if (!is_transcode) {
    return {.frames_s = output_cost * weighted_duration_s};
  }
  const double decoding_cost = get_decoding_cost(media.info, byte_divisor);
  return {.start_s = start_s,
          .preroll_s = preroll_decoding_share * decoding_cost * source.preroll_s,
          .frames_s = (decoding_cost + output_cost) * weighted_duration_s,
          .serial_fraction = SegmentCost::transcode_serial_fraction};
}

}  // namespace playhead
