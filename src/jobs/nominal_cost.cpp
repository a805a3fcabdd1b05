#include "jobs/nominal_cost.hpp"

#include "encoder/cost_model.hpp"

namespace playhead {
namespace {

constexpr double full_hd_pixel_count = 1920 * 1080;
/// The cost of decoding and scaling 1080p. That of H.264 is part of each RenditionCost.
constexpr double h264_decoding_cost = 0.45;
constexpr double hevc_decoding_cost = 0.6;
/// A film without `source_rendition` names no codec. Beyond 1080p it is taken for the costliest.
constexpr double unknown_decoding_cost = 2.0 / 3;
constexpr double tone_mapping_cost = 0.3;

}  // namespace

double get_nominal_cost(const FilmInfo& film, const RenditionId& rendition) {
  const double cost = get_rendition_cost(rendition).cpu_s_per_film_s;
  const double picture_count = static_cast<double>(film.source_pixel_count) / full_hd_pixel_count;
  const Rendition* source = film.find_rendition(source_rendition);
  if (source == nullptr || source->codecs.empty()) {
    return cost + unknown_decoding_cost * std::max(picture_count - 1, 0.0);
  }
  const double decoding_cost = source->codecs.starts_with("avc") ? h264_decoding_cost : hevc_decoding_cost;
  const Rendition* output = film.find_rendition(rendition);
  const double mapped_picture_count = output != nullptr && source->video_range != VideoRange::sdr
                                          ? output->width * output->height / full_hd_pixel_count
                                          : 0;
  return cost + std::max(decoding_cost * picture_count - h264_decoding_cost, 0.0) +
         tone_mapping_cost * mapped_picture_count;
}

}  // namespace playhead
