#include "media/container/stream_headers.hpp"

#include "core/base64.hpp"
#include "media/container/audio/audio_codec.hpp"
#include "media/container/video_bitstream.hpp"

namespace playhead {
namespace {

constexpr std::size_t adts_header_size = 7;

bool has_nal_units(const AVCodecParameters& codec) {
  return codec.codec_id == AV_CODEC_ID_H264 || codec.codec_id == AV_CODEC_ID_HEVC;
}

/// Returns the extradata that the bitstream filter `name` finds in `packet`.
std::string extract_extradata(const char* name, AVCodecID codec, const AVPacket& packet) {
  const BitstreamFilter filter = make_bitstream_filter(name, codec);
  const Packet copy = make_packet(get_packet_data(packet));
  const bool is_filtered = av_bsf_init(filter.get()) >= 0 && av_bsf_send_packet(filter.get(), copy.get()) >= 0 &&
                           av_bsf_receive_packet(filter.get(), copy.get()) >= 0;
  return std::string(is_filtered ? get_side_data(*copy, AV_PKT_DATA_NEW_EXTRADATA) : "");
}

/// For codecs without NAL units.
std::string extract_sequence_header(const AVCodecParameters& codec, const AVPacket& packet) {
  using namespace std::string_view_literals;
  if (!can_have_header_units(codec) || (packet.flags & AV_PKT_FLAG_KEY) == 0) {
    return "";
  }
  // For MPEG-4, the filter returns whatever precedes the picture. A video object layer is what configures a decoder.
  const std::string header = extract_extradata("extract_extradata", codec.codec_id, packet);
  return codec.codec_id != AV_CODEC_ID_MPEG4 || header.find("\0\0\1\x20"sv) != std::string::npos ? header : "";
}

/// ISO/IEC 14496-3, 4.4.2.1: the first 3 bits after the header and its checksum are the type of the first element.
bool has_program_config(const AVCodecParameters& codec, const AVPacket& packet) {
  constexpr int program_config_element = 5;
  return needs_program_config(codec, packet) &&
         packet.data[adts_header_size + ((packet.data[1] & 1) == 0 ? 2 : 0)] >> 5 == program_config_element;
}

}  // namespace

void StreamHeaders::update_from_packet(const AVCodecParameters& codec, const AVPacket& packet) {
  if (const std::string_view data = get_side_data(packet, AV_PKT_DATA_NEW_EXTRADATA); !data.empty()) {
    extradata = data;
    units.clear();
  }
  if (const std::string_view data = get_side_data(packet, AV_PKT_DATA_PALETTE); !data.empty()) {
    palette = data;
  }
  if (has_nal_units(codec)) {
    const VideoBitstream bitstream(codec);
    bitstream.collect_parameter_sets(packet, units);
    x264_build = bitstream.find_x264_build(packet).value_or(x264_build);
    if (const std::optional<std::size_t> position = bitstream.locate_preferred_transfer(packet)) {
      preferred_transfer = packet.data[*position];
    }
  } else if (has_program_config(codec, packet)) {
    std::string configuration = extract_extradata("aac_adtstoasc", AV_CODEC_ID_AAC, packet);
    if (get_changed_codec(packet)) {
      units = {std::move(configuration)};
    } else {
      extradata = std::move(configuration);
    }
  } else if (std::string header = extract_sequence_header(codec, packet); !header.empty()) {
    units = {std::move(header)};
  }
}

Packet StreamHeaders::complete_keyframe(const AVCodecParameters& codec, const AVPacket& keyframe) const {
  Packet packet(av_packet_clone(&keyframe));
  if (!units.empty() && !has_sequence_header(codec, keyframe)) {
    packet = make_packet(has_nal_units(codec) ? VideoBitstream(codec).insert_units(keyframe, units)
                                              : units.front() + std::string(get_packet_data(keyframe)));
    check_libav_call(av_packet_copy_props(packet.get(), &keyframe), "copy a packet");
  }
  if (!palette.empty() && get_side_data(keyframe, AV_PKT_DATA_PALETTE).empty()) {
    set_side_data(*packet, AV_PKT_DATA_PALETTE, palette);
  }
  return packet;
}

void StreamHeaders::configure_decoder(AVCodecContext& decoder) const {
  if (!extradata.empty()) {
    set_extradata(decoder, extradata);
  }
  if (x264_build >= 0) {
    check_libav_call(av_opt_set_int(&decoder, "x264_build", x264_build, AV_OPT_SEARCH_CHILDREN), "set x264_build");
  }
}

void to_json(Json& json, const StreamHeaders& headers) {
  std::vector<std::string> units;
  std::ranges::transform(headers.units, std::back_inserter(units), encode_base64);
  json = {{"offset", headers.offset},
          {"extradata", encode_base64(headers.extradata)},
          {"palette", encode_base64(headers.palette)},
          {"units", units},
          {"x264_build", headers.x264_build},
          {"preferred_transfer", headers.preferred_transfer}};
}

void from_json(const Json& json, StreamHeaders& headers) {
  const auto decode_value = [](const Json& value) { return decode_base64(value.get<std::string>()); };
  headers = {.offset = json.at("offset"),
             .extradata = decode_value(json.at("extradata")),
             .palette = decode_value(json.at("palette")),
             .x264_build = json.at("x264_build"),
             .preferred_transfer = json.value("preferred_transfer", StreamHeaders().preferred_transfer)};
  std::ranges::transform(json.at("units"), std::back_inserter(headers.units), decode_value);
}

StreamHeaders find_stream_headers(std::span<const StreamHeaders> history, std::int64_t offset) {
  const auto next = std::ranges::upper_bound(history, std::max(offset, 0L), {}, &StreamHeaders::offset);
  return next == history.begin() ? StreamHeaders() : *std::prev(next);
}

bool can_have_header_units(const AVCodecParameters& codec) {
  constexpr std::array codecs{AV_CODEC_ID_MPEG1VIDEO, AV_CODEC_ID_MPEG2VIDEO, AV_CODEC_ID_MPEG4, AV_CODEC_ID_VC1};
  return has_nal_units(codec) || std::ranges::count(codecs, codec.codec_id) > 0;
}

bool has_sequence_header(const AVCodecParameters& codec, const AVPacket& packet) {
  return has_nal_units(codec) ? VideoBitstream(codec).has_sequence_set(packet)
                              : !extract_sequence_header(codec, packet).empty();
}

bool needs_program_config(const AVCodecParameters& codec, const AVPacket& packet) {
  // ISO/IEC 14496-3, 1.A.2.2: a sync word of 12 bits, and `channel_configuration` in bits 23 to 25.
  const std::span header(packet.data, packet.size);
  return get_changed_codec(packet).value_or(AudioCodec{codec.codec_id}).id == AV_CODEC_ID_AAC &&
         header.size() > adts_header_size + 2 && header[0] == 0xFF && header[1] >> 4 == 0xF && (header[2] & 1) == 0 &&
         header[3] >> 6 == 0;
}

}  // namespace playhead
