#include "fuzzer.hpp"
#include "media/container/audio/dolby_audio.hpp"
#include "media/container/codec_string.hpp"
#include "media/container/demux/box_reader.hpp"
#include "media/container/index/matroska_scan.hpp"
#include "media/container/video_bitstream.hpp"
#include "media/subtitles/cue_text.hpp"
#include "media/subtitles/matroska_cue_index.hpp"
#include "support/memory_source_reader.hpp"

namespace playhead {
namespace {

void parse_matroska(BlockCache& source) {
  const ByteRange file{0, source.get_size()};
  for (const std::vector<MatroskaCue>& track : read_matroska_cue_index(source)) {
    for (const MatroskaCue& cue : track) {
      find_cue_block(source, cue);
    }
  }
  find_matroska_codec_id(source, "V_");
  hide_attachments(source);
  hide_cluster_head(source, find_last_cluster(source, {find_cluster(source, 0), file.end}), file.size() / 2);
  const ByteRange blocks = find_last_blocks(source, file);
  require_property(blocks.empty() || blocks.intersect(file) == blocks);
}

void parse_boxes(BlockCache& source) {
  for (BoxReader boxes(source); const auto box = boxes.find_box("moov");) {
    require_property(box->range.end <= source.get_size() && box->content.begin > box->range.begin);
    get_box_field(BoxReader(source, box->content).read_content("trak/mdia"), 2);
  }
}

void parse_bitstream(AVCodecID codec_id, std::string_view extradata, std::string_view data) {
  const LibavPointer<AVCodecParameters, avcodec_parameters_free> codec(avcodec_parameters_alloc());
  codec->codec_id = codec_id;
  set_extradata(*codec, extradata);
  if (!format_codec_string(*codec, {}, 24) || data.empty()) {
    return;
  }
  const VideoBitstream bitstream(*codec);
  const Packet packet = make_packet(data);
  packet->flags = AV_PKT_FLAG_KEY;
  require_property(!bitstream.is_random_access_point(*packet) || bitstream.is_well_formed(*packet));
  bitstream.is_recovery_point(*packet);
  replace_start_codes(data);
  if (const std::optional<std::string> configuration = bitstream.read_configuration(*packet)) {
    bitstream.changes_configuration(*packet, *configuration);
    bitstream.relabel_configuration(*configuration, {});
  }
  bitstream.relabel_packet(*packet, {}, true);
}

void parse_ass(std::string_view script, std::string_view fields) {
  const AssHeader header = parse_ass_header(script);
  std::ranges::for_each(header.encoded_fonts, decode_ass_font);
  // An empty line would end the cue, and an arrow would begin another.
  const std::string payload = translate_ass_event(fields, &header).payload;
  require_property(payload.find("\n\n") == std::string::npos && payload.find("-->") == std::string::npos);
}

}  // namespace

/// The first byte selects a parser. Those with two inputs split the rest at the offset that the second byte gives.
void fuzz_input(const std::string& input) {
  if (input.size() < 2) {
    return;
  }
  disable_libav_log();
  const std::string_view content = std::string_view(input).substr(2);
  const std::string_view head = content.substr(0, static_cast<unsigned char>(input[1]));
  MemorySourceReader reader(content);
  BlockCache source(reader);
  constexpr std::array codecs{AV_CODEC_ID_H264, AV_CODEC_ID_HEVC, AV_CODEC_ID_VP9, AV_CODEC_ID_AV1};
  switch (const std::size_t selector = input[0] & 7) {
    case 4:
    case 5:
      parse_matroska(source);
      break;
    case 6:
      parse_boxes(source);
      parse_dolby_audio(content);
      break;
    case 7:
      parse_ass(head, content.substr(head.size()));
      break;
    default:
      parse_bitstream(codecs.at(selector), head, content.substr(head.size()));
  }
}

}  // namespace playhead
