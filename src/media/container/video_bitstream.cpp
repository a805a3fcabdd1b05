#include "media/container/video_bitstream.hpp"

#include <bit>
#include <charconv>

#include <boost/algorithm/string/replace.hpp>

#include "core/byte_order.hpp"

namespace playhead {
namespace {

using namespace std::string_view_literals;

constexpr std::string_view long_start_code = "\0\0\0\1"sv;
constexpr std::string_view start_code = long_start_code.substr(1);
/// The offsets of lengthSizeMinusOne in `avcC` and `hvcC` (ISO/IEC 14496-15). The parameter sets follow it.
constexpr std::size_t avc_length_size_offset = 4;
constexpr std::size_t hevc_length_size_offset = 21;
/// H.264 has 256 ids for picture parameter sets and 32 for sequence parameter sets.
constexpr std::size_t maximum_parameter_set_count = 288;
/// The next and last type of HEVC is that of the enhancement layer.
constexpr int dolby_vision_rpu_type = 62;

/// Removes a big-endian integer of `size` bytes from `input`, or as much of it as there is.
std::size_t take_integer(std::string_view& input, std::size_t size) {
  std::size_t value = 0;
  for (const unsigned char byte : input.substr(0, size)) {
    value = value << 8 | byte;
    input.remove_prefix(1);
  }
  return value;
}

/// Returns the first Exp-Golomb code of `input`, which must have at most 24 bits.
std::uint32_t read_golomb_code(std::string_view input) {
  const std::size_t size = std::min<std::size_t>(input.size(), 3);
  const auto bits = static_cast<std::uint32_t>(take_integer(input, size) << 8 * (4 - size));
  return bits >> std::max(31 - 2 * std::countl_zero(bits), 0);
}

/// Moves up to `count` NAL units from `input` to `units`. Returns false if the input ends within one.
bool take_units(std::string_view& input, std::size_t length_size, std::size_t count,
                std::vector<std::string_view>& units) {
  for (; count > 0 && !input.empty(); --count) {
    const std::size_t size = take_integer(input, length_size);
    if (size > input.size()) {
      return false;
    }
    if (size > 0) {
      units.push_back(input.substr(0, size));
    }
    input.remove_prefix(size);
  }
  return true;
}

std::vector<std::string_view> split_at_start_codes(std::string_view stream) {
  std::vector<std::string_view> units;
  for (std::size_t offset = stream.find(start_code); offset != std::string_view::npos;) {
    stream.remove_prefix(offset + start_code.size());
    offset = stream.find(start_code);
    const std::string_view unit = stream.substr(0, offset);
    if (const std::size_t last = unit.find_last_not_of('\0'); last != std::string_view::npos) {
      units.push_back(unit.substr(0, last + 1));
    }
  }
  return units;
}

std::string remove_emulation_prevention(std::string_view payload) {
  return boost::replace_all_copy(std::string(payload), "\0\0\3"sv, "\0\0"sv);
}

/// Returns the payload of the first SEI message of `type` in `messages`, which follow a NAL unit's header.
std::optional<std::string> find_sei_payload(std::string_view messages, std::size_t type) {
  // ITU-T H.264, sections 7.3.1 and 7.3.2.3.1.
  const std::string unescaped = remove_emulation_prevention(messages);
  std::string_view input = unescaped;
  const auto take_value = [&input] {
    std::size_t value = 0;
    for (std::size_t byte = 255; byte == 255; value += byte) {
      byte = take_integer(input, 1);
    }
    return value;
  };
  while (input.size() > 2) {
    const std::size_t found_type = take_value();
    const std::size_t size = take_value();
    if (found_type == type) {
      return std::string(input.substr(0, size));
    }
    input.remove_prefix(std::min(size, input.size()));
  }
  return std::nullopt;
}

int get_hevc_type(std::string_view unit) { return unit.front() >> 1 & 63; }

/// Whether the HEVC `unit` has a mastering display, a content light level, a preferred transfer function or an ambient
/// viewing environment (ITU-T H.265, section D.2.1).
bool has_hdr_message(std::string_view unit) {
  constexpr int prefix_sei = 39;
  return get_hevc_type(unit) == prefix_sei && unit.size() > 2 &&
         std::ranges::any_of(std::array{137, 144, 147, 148},
                             [unit](int type) { return find_sei_payload(unit.substr(2), type).has_value(); });
}

std::string format_filter(AVCodecID codec, const PictureFormat& format) {
  const int range = format.is_full_range ? 1 : 0;
  if (codec == AV_CODEC_ID_VP9) {
    static const std::map<int, const char*> names{{AVCOL_SPC_BT709, "bt709"}, {AVCOL_SPC_BT2020_NCL, "bt2020"}};
    return fmt::format("vp9_metadata=color_space={}:color_range={}",
                       names.contains(format.matrix) ? names.at(format.matrix) : "bt601", range);
  }
  const std::string colors =
      fmt::format("transfer_characteristics={}:matrix_coefficients={}", format.transfer, format.matrix);
  if (codec == AV_CODEC_ID_AV1) {
    return fmt::format("av1_metadata={}:color_primaries={}:color_range={}", colors, format.primaries, range);
  }
  return fmt::format("{}_metadata={}:colour_primaries={}:video_full_range_flag={}:sample_aspect_ratio={}/{}",
                     avcodec_get_name(codec), colors, format.primaries, range, format.pixel_aspect_numerator,
                     format.pixel_aspect_denominator);
}

/// Returns `packet`, or `extradata` if that is null, as the codec's metadata filter rewrites it.
std::string run_filter(AVCodecID codec, const PictureFormat& format, std::string_view extradata,
                       const AVPacket* packet = nullptr) {
  const auto check_call = [](int result) { check_libav_call(result, "relabel the video", ErrorCode::source_damaged); };
  const BitstreamFilter filter = make_bitstream_filter(format_filter(codec, format), codec);
  AVBSFContext* context = filter.get();
  if (!extradata.empty()) {
    set_extradata(*filter->par_in, extradata);
  }
  check_call(av_bsf_init(context));
  if (!packet) {
    return std::string(get_extradata(*filter->par_out));
  }
  const Packet copy(av_packet_clone(packet));
  check_call(av_bsf_send_packet(context, copy.get()));
  check_call(av_bsf_receive_packet(context, copy.get()));
  return std::string(get_packet_data(*copy));
}

}  // namespace

PictureParser::PictureParser(const AVCodecParameters& codec)
    : parser_(av_parser_init(codec.codec_id), av_parser_close), context_(avcodec_alloc_context3(nullptr)) {
  check_libav_call(parser_ ? avcodec_parameters_to_context(context_.get(), &codec) : AVERROR(ENOMEM),
                   "configure a parser");
  parser_->flags |= PARSER_FLAG_COMPLETE_FRAMES;
}

const AVCodecParserContext& PictureParser::parse_packet(const AVPacket& packet) {
  std::uint8_t* frame = nullptr;
  int frame_size = 0;
  av_parser_parse2(parser_.get(), context_.get(), &frame, &frame_size, packet.data, packet.size, AV_NOPTS_VALUE,
                   AV_NOPTS_VALUE, 0);
  return *parser_;
}

bool is_field_picture(const AVCodecParserContext& picture) {
  return picture.picture_structure == AV_PICTURE_STRUCTURE_TOP_FIELD ||
         picture.picture_structure == AV_PICTURE_STRUCTURE_BOTTOM_FIELD;
}

VideoBitstream::VideoBitstream(const AVCodecParameters& codec) : codec_(codec) {
  const std::size_t offset = codec.codec_id == AV_CODEC_ID_H264 ? avc_length_size_offset : hevc_length_size_offset;
  if (const std::string_view record = get_extradata(codec);
      has_units() && record.size() > offset && !record.starts_with("\0\0"sv)) {
    length_size_ = (record[offset] & 3) + 1;
  }
}

bool VideoBitstream::is_well_formed(const AVPacket& packet) const { return split_packet(packet).has_value(); }

bool VideoBitstream::is_random_access_point(const AVPacket& packet) const {
  if (!has_units()) {
    return PictureParser(codec_).parse_packet(packet).key_frame == 1;
  }
  const Units units = split_packet(packet).value_or(Units());
  const auto first_slice =
      std::ranges::find_if(units, [this](auto unit) { return get_kind(unit) <= UnitKind::other_slice; });
  return first_slice != units.end() && get_kind(*first_slice) == UnitKind::random_access_slice;
}

bool VideoBitstream::is_recovery_point(const AVPacket& packet) const {
  constexpr int avc_sei = 6;
  constexpr int recovery_point_message = 6;
  return codec_.codec_id == AV_CODEC_ID_H264 &&
         std::ranges::any_of(split_packet(packet).value_or(Units()), [](std::string_view unit) {
           const auto payload =
               (unit.front() & 31) == avc_sei ? find_sei_payload(unit.substr(1), recovery_point_message) : std::nullopt;
           // `recovery_frame_cnt` is 0, whose Exp-Golomb code is a single bit.
           return payload && !payload->empty() && (payload->front() & 0x80) != 0;
         });
}

bool VideoBitstream::is_disposable(const AVPacket& packet) const {
  const auto is_disposable_unit = [this](std::string_view unit) {
    // Section 7.4 of ITU-T H.264 and H.265: `nal_ref_idc` is 0, or the type is an even one up to 14.
    const int header = static_cast<unsigned char>(unit.front());
    constexpr int avc_slice = 1;
    constexpr int avc_delimiter = 9;
    constexpr int hevc_delimiter = 35;
    return codec_.codec_id == AV_CODEC_ID_H264
               ? header == avc_slice || header == avc_delimiter
               : (header <= 14 << 1 && header % 4 == 0) || header == hevc_delimiter << 1;
  };
  const std::optional<Units> units = has_units() ? split_packet(packet) : std::nullopt;
  return units && std::ranges::all_of(*units, is_disposable_unit);
}

bool VideoBitstream::has_sequence_set(const AVPacket& packet) const {
  return has_kind(split_packet(packet).value_or(Units()), UnitKind::sequence_set);
}

void VideoBitstream::collect_parameter_sets(const AVPacket& packet, std::vector<std::string>& sets) const {
  for (const std::string_view unit : split_packet(packet).value_or(Units())) {
    if (const UnitKind kind = get_kind(unit); kind >= UnitKind::video_set && kind <= UnitKind::picture_set) {
      std::erase_if(sets, [&](std::string_view previous) { return replaces_set(unit, previous); });
      if (sets.size() < maximum_parameter_set_count) {
        sets.emplace(std::ranges::find_if(sets, [&](std::string_view set) { return get_kind(set) > kind; }), unit);
      }
    }
  }
}

std::string VideoBitstream::insert_units(const AVPacket& packet, std::span<const std::string> units) const {
  std::optional<Units> all_units = split_packet(packet);
  if (!all_units || all_units->empty()) {
    return std::string(get_packet_data(packet));
  }
  all_units->insert(all_units->begin() + (get_kind(all_units->front()) == UnitKind::delimiter ? 1 : 0), units.begin(),
                    units.end());
  std::string data;
  for (const std::string_view unit : *all_units) {
    data += length_size_ == 0 ? std::string(long_start_code) : encode_integer<4>(unit.size()).substr(4 - length_size_);
    data += unit;
  }
  return data;
}

std::string VideoBitstream::find_dolby_vision_rpu(const AVPacket& packet) const {
  for (const std::string_view unit : split_packet(packet).value_or(Units())) {
    if (get_hevc_type(unit) == dolby_vision_rpu_type && unit.size() > 2) {
      return remove_emulation_prevention(unit.substr(2));
    }
  }
  return "";
}

std::optional<int> VideoBitstream::find_x264_build(const AVPacket& packet) const {
  constexpr std::string_view prefix = "x264 - core ";
  constexpr int avc_sei = 6;
  for (std::string_view unit : split_packet(packet).value_or(Units())) {
    const bool is_sei = codec_.codec_id == AV_CODEC_ID_H264 && (unit.front() & 31) == avc_sei;
    if (const std::size_t position = is_sei ? unit.find(prefix) : std::string_view::npos; position < unit.size()) {
      unit.remove_prefix(position + prefix.size());
      int build = 0;
      std::from_chars(unit.begin(), unit.end(), build);
      return build > 0 ? std::optional(build) : std::nullopt;
    }
  }
  return std::nullopt;
}

std::optional<std::size_t> VideoBitstream::locate_preferred_transfer(const AVPacket& packet) const {
  constexpr int avc_sei = 6;
  constexpr int hevc_prefix_sei = 39;
  constexpr int message_type = 147;
  const bool is_avc = codec_.codec_id == AV_CODEC_ID_H264;
  for (const std::string_view unit : split_packet(packet).value_or(Units())) {
    const bool is_sei =
        unit.size() > 2 && (is_avc ? (unit.front() & 31) == avc_sei : get_hevc_type(unit) == hevc_prefix_sei);
    if (const auto payload = is_sei ? find_sei_payload(unit.substr(is_avc ? 1 : 2), message_type) : std::nullopt) {
      // The type, the size and the value, between which emulation prevention inserts nothing.
      if (const std::size_t offset = unit.find("\x93\1" + *payload);
          offset != std::string_view::npos && payload->size() == 1) {
        return unit.data() - get_packet_data(packet).data() + offset + 2;
      }
    }
  }
  return std::nullopt;
}

std::optional<std::string> VideoBitstream::read_configuration(const AVPacket& first_keyframe) const {
  if (!has_units()) {
    // `av1C` has 4 bytes before the optional sequence header. VP9 needs nothing.
    return std::string(codec_.codec_id == AV_CODEC_ID_AV1 ? get_extradata(codec_) : "");
  }
  const Units header_units = split_header();
  const Units packet_units = split_packet(first_keyframe).value_or(Units());
  std::string configuration;
  for (const UnitKind kind : {UnitKind::video_set, UnitKind::sequence_set, UnitKind::picture_set}) {
    const Units& units = has_kind(header_units, kind) ? header_units : packet_units;
    if (!has_kind(units, kind) && (kind != UnitKind::video_set || codec_.codec_id == AV_CODEC_ID_HEVC)) {
      return std::nullopt;
    }
    for (const std::string_view unit : units) {
      if (get_kind(unit) == kind) {
        configuration.append(long_start_code).append(unit);
      }
    }
  }
  for (const std::string_view unit : header_units) {
    if (codec_.codec_id == AV_CODEC_ID_HEVC && has_hdr_message(unit)) {
      configuration.append(long_start_code).append(unit);
    }
  }
  return configuration;
}

bool VideoBitstream::changes_configuration(const AVPacket& packet, std::string_view configuration) const {
  return std::ranges::any_of(split_packet(packet).value_or(Units()), [&](std::string_view unit) {
    return get_kind(unit) == UnitKind::sequence_set && configuration.find(unit) == std::string_view::npos;
  });
}

std::string VideoBitstream::relabel_configuration(std::string_view configuration, const PictureFormat& format) const {
  if (!has_units()) {
    constexpr std::size_t av1_record_header_size = 4;
    return configuration.size() > av1_record_header_size ? run_filter(codec_.codec_id, format, configuration)
                                                         : std::string(configuration);
  }
  std::string relabeled;
  const Units units = split_at_start_codes(configuration);
  for (const std::string_view unit : units) {
    relabeled.append(long_start_code).append(relabel_unit(unit, units, format));
  }
  return relabeled;
}

std::optional<std::string> VideoBitstream::relabel_packet(const AVPacket& packet, const PictureFormat& format,
                                                          bool drops_dolby_vision) const {
  if (!has_units()) {
    const bool has_header = (packet.flags & AV_PKT_FLAG_KEY) != 0 && is_random_access_point(packet);
    const std::string_view extradata = codec_.codec_id == AV_CODEC_ID_AV1 ? get_extradata(codec_) : "";
    return has_header ? std::optional(run_filter(codec_.codec_id, format, extradata, &packet)) : std::nullopt;
  }
  std::optional<Units> units = split_packet(packet);
  const auto is_dropped = [&](std::string_view unit) {
    return drops_dolby_vision && codec_.codec_id == AV_CODEC_ID_HEVC && get_hevc_type(unit) >= dolby_vision_rpu_type;
  };
  if (!units ||
      (std::erase_if(*units, is_dropped) == 0 && length_size_ == 4 && !has_kind(*units, UnitKind::sequence_set))) {
    return std::nullopt;
  }
  std::string sample;
  sample.reserve(packet.size);
  for (std::string_view unit : *units) {
    std::string relabeled;
    if (get_kind(unit) == UnitKind::sequence_set) {
      unit = relabeled = relabel_unit(unit, *units, format);
    }
    sample.append(encode_integer<4>(unit.size())).append(unit);
  }
  return sample;
}

/// ITU-T H.264 and H.265, table 7-1 of each.
VideoBitstream::UnitKind VideoBitstream::get_kind(std::string_view unit) const {
  using enum UnitKind;
  const int header = static_cast<unsigned char>(unit.front());
  if (codec_.codec_id == AV_CODEC_ID_H264) {
    constexpr std::array kinds{other, other_slice,  other_slice, other_slice, other_slice, random_access_slice,
                               other, sequence_set, picture_set, delimiter};
    const std::size_t type = header & 31;
    return type < kinds.size() ? kinds.at(type) : other;
  }
  const int type = get_hevc_type(unit);
  if (type < 32) {
    return type >= 16 && type <= 21 ? random_access_slice : other_slice;
  }
  return type <= 35 ? std::array{video_set, sequence_set, picture_set, delimiter}.at(type - 32) : other;
}

bool VideoBitstream::replaces_set(std::string_view unit, std::string_view previous) const {
  const UnitKind kind = get_kind(unit);
  const bool is_avc = codec_.codec_id == AV_CODEC_ID_H264;
  // The ids of the other sets of HEVC are not parsed. A decoder replaces the earlier set, which it is given first.
  if (kind != get_kind(previous) || (!is_avc && kind != UnitKind::picture_set)) {
    return unit == previous;
  }
  const std::size_t avc_id_offset = kind == UnitKind::sequence_set ? 4 : 1;
  const auto read_id = [id_offset = is_avc ? avc_id_offset : 2](std::string_view set) {
    return read_golomb_code(set.substr(std::min(id_offset, set.size())));
  };
  return read_id(unit) == read_id(previous);
}

bool VideoBitstream::has_kind(const Units& units, UnitKind kind) const {
  return std::ranges::any_of(units, [&](std::string_view unit) { return get_kind(unit) == kind; });
}

std::optional<VideoBitstream::Units> VideoBitstream::split_packet(const AVPacket& packet) const {
  Units units;
  std::string_view input = has_units() ? get_packet_data(packet) : "";
  if (length_size_ == 0) {
    return split_at_start_codes(input);
  }
  return take_units(input, length_size_, input.size(), units) ? std::optional(std::move(units)) : std::nullopt;
}

VideoBitstream::Units VideoBitstream::split_header() const {
  Units units;
  if (codec_.codec_id == AV_CODEC_ID_H264) {
    std::string_view input = get_extradata(codec_).substr(avc_length_size_offset + 1);
    for (const std::size_t count_mask : {31, 255}) {
      const std::size_t count = take_integer(input, 1) & count_mask;
      take_units(input, 2, count, units);
    }
    return units;
  }
  std::string_view input = get_extradata(codec_).substr(hevc_length_size_offset + 1);
  for (std::size_t array_count = take_integer(input, 1); array_count > 0; --array_count) {
    // The type of the array precedes its count.
    const std::size_t count = take_integer(input, 3) & 0xFFFF;
    take_units(input, 2, count, units);
  }
  return units;
}

std::string VideoBitstream::relabel_unit(std::string_view unit, const Units& siblings,
                                         const PictureFormat& format) const {
  if (get_kind(unit) != UnitKind::sequence_set) {
    return std::string(unit);
  }
  // FFmpeg 7 parses a sequence set of HEVC only after its video set.
  std::string input;
  for (const std::string_view other : has_kind(siblings, UnitKind::video_set) ? siblings : split_header()) {
    if (get_kind(other) == UnitKind::video_set) {
      input.append(long_start_code).append(other);
    }
  }
  const std::string stream = run_filter(codec_.codec_id, format, input.append(long_start_code).append(unit));
  const Units units = split_at_start_codes(stream);
  // The filter drops the sets of an enhancement layer.
  return std::string(has_kind(units, UnitKind::sequence_set) ? units.back() : unit);
}

std::string replace_start_codes(std::string_view stream) {
  std::string sample;
  for (const std::string_view unit : split_at_start_codes(stream)) {
    sample.append(encode_integer<4>(unit.size())).append(unit);
  }
  return sample;
}

}  // namespace playhead
