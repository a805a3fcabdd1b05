#include "media/container/hdr_metadata.hpp"

extern "C" {
#include <libavutil/dovi_meta.h>
#include <libavutil/mastering_display_metadata.h>
}

#include "core/byte_order.hpp"
#include "media/mp4_fragment.hpp"

namespace playhead {
namespace {

using DolbyVisionRecord = AVDOVIDecoderConfigurationRecord;

const DolbyVisionRecord* find_dolby_vision(const AVStream& stream) {
  const auto* record = reinterpret_cast<const DolbyVisionRecord*>(find_side_data(stream, AV_PKT_DATA_DOVI_CONF));
  return record && record->rpu_present_flag != 0 ? record : nullptr;
}

/// Returns HLS's compatibility brand for profile 8 or 10, or nothing unless the base layer is what `record` states.
std::string_view find_compatibility_brand(const AVStream& stream, const DolbyVisionRecord& record,
                                          const PictureFormat& picture) {
  const AVCodecID codec = stream.codecpar->codec_id;
  if (record.dv_profile != (codec == AV_CODEC_ID_AV1 ? 10 : 8) ||
      (codec != AV_CODEC_ID_HEVC && codec != AV_CODEC_ID_AV1)) {
    return "";
  }
  switch (record.dv_bl_signal_compatibility_id) {
    case 1:
      return picture.transfer == AVCOL_TRC_SMPTE2084 ? "db1p" : "";
    case 2:
      return picture.transfer == AVCOL_TRC_BT709 ? "db2g" : "";
    case 4:
      return picture.transfer == AVCOL_TRC_ARIB_STD_B67 ? "db4h" : "";
    default:
      return "";
  }
}

std::string format_dolby_vision_codecs(const AVStream& stream, const DolbyVisionRecord& record) {
  return fmt::format("{}.{:02}.{:02}", stream.codecpar->codec_id == AV_CODEC_ID_AV1 ? "dav1" : "dvh1",
                     record.dv_profile, record.dv_level);
}

/// "Dolby Vision Streams Within the ISO Base Media File Format", section 2.2. The track has no enhancement layer.
std::string encode_dolby_vision_box(const DolbyVisionRecord& record) {
  constexpr int rpu_and_base_layer_flags = 0b101;
  constexpr std::size_t content_size = 24;
  std::string content = encode_integer<1>(record.dv_version_major) + encode_integer<1>(record.dv_version_minor) +
                        encode_integer<2>(record.dv_profile << 9 | record.dv_level << 3 | rpu_and_base_layer_flags) +
                        encode_integer<1>(record.dv_bl_signal_compatibility_id << 4);
  content.resize(content_size);
  return encode_box(record.dv_profile <= 7 ? "dvcC" : "dvvC", content);
}

/// The bitstream's value takes precedence over the container's, as in FFmpeg.
template <typename Metadata>
const Metadata* find_metadata(const AVStream& stream, AVPacketSideDataType stream_type, const AVFrame& frame,
                              AVFrameSideDataType frame_type) {
  const AVFrameSideData* in_band = av_frame_get_side_data(&frame, frame_type);
  return reinterpret_cast<const Metadata*>(in_band ? in_band->data : find_side_data(stream, stream_type));
}

/// ISO/IEC 14496-12, section 12.1.7, with the units of the SEI message in ITU-T H.265, section D.3.28.
std::string encode_mastering_display_box(const AVMasteringDisplayMetadata& display) {
  constexpr std::int64_t chromaticity_scale = 50'000;
  constexpr std::int64_t luminance_scale = 10'000;
  const auto scale_value = [](AVRational value, std::int64_t scale) {
    return value.den > 0 ? av_rescale(value.num, scale, value.den) : 0;
  };
  std::string content;
  // Green, blue, red and white.
  for (const auto* point : {display.display_primaries[1], display.display_primaries[2], display.display_primaries[0],
                            display.white_point}) {
    content += encode_integer<2>(scale_value(point[0], chromaticity_scale)) +
               encode_integer<2>(scale_value(point[1], chromaticity_scale));
  }
  return encode_box("mdcv", content + encode_integer<4>(scale_value(display.max_luminance, luminance_scale)) +
                                encode_integer<4>(scale_value(display.min_luminance, luminance_scale)));
}

}  // namespace

void complete_hdr_labels(AVColorSpace& matrix, AVColorPrimaries& primaries, const AVCodecParameters& container) {
  // The labels of a container that states SDR describe another picture.
  if (is_high_dynamic_range(container.color_trc)) {
    matrix = matrix == AVCOL_SPC_UNSPECIFIED ? container.color_space : matrix;
    primaries = primaries == AVCOL_PRI_UNSPECIFIED ? container.color_primaries : primaries;
  }
  matrix = matrix == AVCOL_SPC_UNSPECIFIED ? AVCOL_SPC_BT2020_NCL : matrix;
  primaries = primaries == AVCOL_PRI_UNSPECIFIED ? AVCOL_PRI_BT2020 : primaries;
}

void correct_dolby_vision_record(AVStream& stream, const SourceLayout& layout) {
  if (layout.undeclared_dolby_vision_level > 0 || layout.has_false_dolby_vision_record) {
    const DolbyVisionRecord record{.dv_version_major = 1,
                                   .dv_profile = 5,
                                   .dv_level = static_cast<std::uint8_t>(layout.undeclared_dolby_vision_level),
                                   .rpu_present_flag = static_cast<std::uint8_t>(!layout.has_false_dolby_vision_record),
                                   .bl_present_flag = 1};
    add_side_data(stream, AV_PKT_DATA_DOVI_CONF, std::as_bytes(std::span(&record, 1)));
  }
}

std::optional<int> find_dolby_vision_profile(const AVStream& stream) {
  const DolbyVisionRecord* record = find_dolby_vision(stream);
  return record ? std::optional<int>(record->dv_profile) : std::nullopt;
}

bool needs_dolby_vision_decoder(const AVStream& stream) {
  const DolbyVisionRecord* record = find_dolby_vision(stream);
  return record != nullptr &&
         (record->dv_profile == 5 || (record->dv_profile == 10 && record->dv_bl_signal_compatibility_id == 0));
}

bool drops_dolby_vision(const AVStream& stream, const PictureFormat& picture) {
  const DolbyVisionRecord* record = find_dolby_vision(stream);
  return record != nullptr && !needs_dolby_vision_decoder(stream) &&
         find_compatibility_brand(stream, *record, picture).empty();
}

std::string encode_hdr_boxes(const AVStream& stream, const AVFrame& first_frame, const PictureFormat& picture) {
  std::string boxes;
  if (const DolbyVisionRecord* record = find_dolby_vision(stream); record && !drops_dolby_vision(stream, picture)) {
    boxes += encode_dolby_vision_box(*record);
  }
  if (!is_high_dynamic_range(static_cast<AVColorTransferCharacteristic>(picture.transfer))) {
    return boxes;
  }
  if (const auto* display = find_metadata<AVMasteringDisplayMetadata>(
          stream, AV_PKT_DATA_MASTERING_DISPLAY_METADATA, first_frame, AV_FRAME_DATA_MASTERING_DISPLAY_METADATA);
      display && display->has_primaries != 0 && display->has_luminance != 0) {
    boxes += encode_mastering_display_box(*display);
  }
  if (const auto* light = find_metadata<AVContentLightMetadata>(stream, AV_PKT_DATA_CONTENT_LIGHT_LEVEL, first_frame,
                                                                AV_FRAME_DATA_CONTENT_LIGHT_LEVEL)) {
    boxes += encode_box("clli", encode_integer<2>(light->MaxCLL) + encode_integer<2>(light->MaxFALL));
  }
  return boxes;
}

void describe_dynamic_range(const AVStream& stream, const AVFrame& first_frame, const PictureFormat& picture,
                            Rendition& rendition) {
  const DolbyVisionRecord* record = find_dolby_vision(stream);
  if (needs_dolby_vision_decoder(stream)) {
    rendition.video_range = VideoRange::pq;
    rendition.codecs = format_dolby_vision_codecs(stream, *record);
    return;
  }
  if (picture.transfer == AVCOL_TRC_SMPTE2084) {
    rendition.video_range = VideoRange::pq;
  } else if (picture.transfer == AVCOL_TRC_ARIB_STD_B67) {
    rendition.video_range = VideoRange::hlg;
  }
  if (record && !drops_dolby_vision(stream, picture)) {
    rendition.supplemental_codecs = fmt::format("{}/{}", format_dolby_vision_codecs(stream, *record),
                                                find_compatibility_brand(stream, *record, picture));
  } else if (rendition.video_range == VideoRange::pq &&
             av_frame_get_side_data(&first_frame, AV_FRAME_DATA_DYNAMIC_HDR_PLUS)) {
    rendition.supplemental_codecs = rendition.codecs + "/cdm4";
  }
}

}  // namespace playhead
