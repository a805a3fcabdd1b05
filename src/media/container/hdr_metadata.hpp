#pragma once

#include <optional>
#include <string>

#include "media/container/libav.hpp"
#include "media/container/source_layout.hpp"

namespace playhead {

// What an init segment and a playlist state about HDR video, beyond its transfer function.

/// Replaces those of an HDR bitstream's labels that are unspecified with the container's, or else with BT.2020.
void complete_hdr_labels(AVColorSpace& matrix, AVColorPrimaries& primaries, const AVCodecParameters& container);

/// Gives the video `stream` the Dolby Vision record that its container lacks, or voids a false one, as `layout` states.
void correct_dolby_vision_record(AVStream& stream, const SourceLayout& layout);

/// Returns nullopt unless `stream` has a Dolby Vision record that declares reference processing units.
std::optional<int> find_dolby_vision_profile(const AVStream& stream);

/// Whether `stream` is Dolby Vision whose base layer shows wrong colours by itself, as in profile 5.
bool needs_dolby_vision_decoder(const AVStream& stream);

/// Whether `stream` has Dolby Vision that `source_rendition` drops, because no streaming player decodes its profile.
/// Its base layer has `picture`.
bool drops_dolby_vision(const AVStream& stream, const PictureFormat& picture);

/// Returns the boxes `mdcv`, `clli` and `dvcC` or `dvvC`, as far as `first_frame` or `stream` has their content.
std::string encode_hdr_boxes(const AVStream& stream, const AVFrame& first_frame, const PictureFormat& picture);

/// Sets the video range and the supplemental codecs of `rendition`, whose `codecs` are those of the base layer. It
/// replaces these if needs_dolby_vision_decoder().
void describe_dynamic_range(const AVStream& stream, const AVFrame& first_frame, const PictureFormat& picture,
                            Rendition& rendition);

}  // namespace playhead
