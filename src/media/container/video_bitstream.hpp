#pragma once

#include "media/container/libav.hpp"
#include "media/container/source_layout.hpp"

namespace playhead {

/// libavcodec's parser, for consecutive packets that are whole pictures.
class PictureParser {
 public:
  /// libavcodec must have a parser for `codec`.
  explicit PictureParser(const AVCodecParameters& codec);

  /// The result is valid until the next call.
  const AVCodecParserContext& parse_packet(const AVPacket& packet);

 private:
  std::unique_ptr<AVCodecParserContext, decltype(&av_parser_close)> parser_;
  CodecContext context_;
};

bool is_field_picture(const AVCodecParserContext& picture);

/// Inspects and relabels the packets of H.264, HEVC, VP9 or AV1 as Matroska and MP4 store them. Any input is valid.
class VideoBitstream {
 public:
  /// `codec` must outlive this. Unless format_codec_string() accepts it, it must be H.264 or HEVC with start codes, and
  /// the functions for a configuration and for relabeling must not be used.
  explicit VideoBitstream(const AVCodecParameters& codec);

  /// Whether the NAL units of `packet` fill it exactly, if the codec has any.
  bool is_well_formed(const AVPacket& packet) const;
  /// Whether a browser's decoder can start at `packet`, whatever its flags say. A recovery point of H.264, which begins
  /// an open GOP or an intra refresh, is not enough.
  bool is_random_access_point(const AVPacket& packet) const;
  /// Whether `packet` begins an open GOP of H.264: from it on, every frame that is shown later is decoded correctly.
  bool is_recovery_point(const AVPacket& packet) const;
  /// Whether `packet` holds only slices that no frame of their temporal layer refers to, and access unit delimiters.
  bool is_disposable(const AVPacket& packet) const;

  bool has_sequence_set(const AVPacket& packet) const;
  /// Adds the parameter sets of `packet` to `sets` and removes those that they replace. `sets` is in decoding order.
  void collect_parameter_sets(const AVPacket& packet, std::vector<std::string>& sets) const;
  /// Returns the data of `packet` with the NAL `units` at its start, but after an access unit delimiter.
  std::string insert_units(const AVPacket& packet, std::span<const std::string> units) const;
  /// Returns the payload of the first reference processing unit of Dolby Vision in a `packet` of HEVC, or nothing.
  std::string find_dolby_vision_rpu(const AVPacket& packet) const;
  /// Returns the version that x264 has written into an SEI message of `packet`.
  std::optional<int> find_x264_build(const AVPacket& packet) const;
  /// Returns the offset in `packet` of the value of an SEI message with alternative transfer characteristics.
  std::optional<std::size_t> locate_preferred_transfer(const AVPacket& packet) const;

  /// Returns what a decoder needs before `first_keyframe`, in the form in which an encoder gives it to FFmpeg's muxer.
  /// Parameter sets that the header lacks are taken from that packet. The header's HDR metadata follows them. Returns
  /// nullopt if some are missing in both.
  std::optional<std::string> read_configuration(const AVPacket& first_keyframe) const;
  /// Whether `packet` holds a sequence parameter set that `configuration` does not.
  bool changes_configuration(const AVPacket& packet, std::string_view configuration) const;

  // Browsers differ in whether they believe the container or the bitstream, and in what they assume if both are silent.
  // These two make the bitstream state the shape and the colours of `format`. They throw ErrorCode::source_damaged.
  std::string relabel_configuration(std::string_view configuration, const PictureFormat& format) const;
  /// Returns a sample whose NAL units have lengths of 4 bytes, or nullopt if that is `packet` as it is. With
  /// `drops_dolby_vision`, it omits the reference processing units and the enhancement layer of HEVC.
  std::optional<std::string> relabel_packet(const AVPacket& packet, const PictureFormat& format,
                                            bool drops_dolby_vision = false) const;

 private:
  enum class UnitKind { random_access_slice, other_slice, video_set, sequence_set, picture_set, delimiter, other };
  using Units = std::vector<std::string_view>;

  bool has_units() const { return codec_.codec_id == AV_CODEC_ID_H264 || codec_.codec_id == AV_CODEC_ID_HEVC; }
  UnitKind get_kind(std::string_view unit) const;
  /// Whether the parameter set `unit` supersedes `previous`.
  bool replaces_set(std::string_view unit, std::string_view previous) const;
  bool has_kind(const Units& units, UnitKind kind) const;
  std::optional<Units> split_packet(const AVPacket& packet) const;
  Units split_header() const;
  /// `siblings` are the units of the packet or configuration that contains `unit`.
  std::string relabel_unit(std::string_view unit, const Units& siblings, const PictureFormat& format) const;

  const AVCodecParameters& codec_;
  /// The size of the length of a NAL unit; 0 for start codes, VP9 and AV1.
  std::size_t length_size_ = 0;
};

/// Converts NAL units with start codes (Annex B) to those with lengths of 4 bytes.
std::string replace_start_codes(std::string_view stream);

}  // namespace playhead
