#include "media/container/index/video_selection.hpp"

namespace playhead {
namespace {

/// The number of video packets at the start of the file by which stills and thumbnails are told from a film.
constexpr int sampled_packet_count = 32;

std::map<int, int> count_leading_packets(const FormatInput& input) {
  // Reading adds to the index of a context, so this uses one of its own.
  FormatInput copy(input.get_source(), input.get_range());
  copy.set_overlay(input.get_overlay());
  copy.open_format(*input.get_format()->iformat, input.get_format()->flags);
  std::map<int, int> counts;
  for (int total_count = 0; total_count < sampled_packet_count;) {
    const Packet packet = copy.read_packet();
    if (!packet) {
      break;
    }
    if (is_film_video(copy.get_format()->streams[packet->stream_index])) {
      ++counts[packet->stream_index];
      ++total_count;
    }
  }
  return counts;
}

}  // namespace

bool is_film_video(const AVStream* stream) {
  return stream->codecpar->codec_type == AVMEDIA_TYPE_VIDEO && (stream->disposition & AV_DISPOSITION_ATTACHED_PIC) == 0;
}

bool is_in_same_program(const AVFormatContext& context, const AVStream& video, const AVStream& stream) {
  auto* format = const_cast<AVFormatContext*>(&context);
  const AVProgram* program = av_find_program_from_stream(format, nullptr, video.index);
  return program == nullptr || av_find_program_from_stream(format, nullptr, stream.index) == nullptr ||
         std::ranges::count(std::span(program->stream_index, program->nb_stream_indexes), stream.index) > 0;
}

AVStream& select_video_stream(const FormatInput& input) {
  std::vector<AVStream*> candidates;
  std::ranges::copy_if(list_streams(*input.get_format()), std::back_inserter(candidates), is_film_video);
  if (candidates.empty()) {
    throw Error(ErrorCode::unsupported_media, "the file has no video stream");
  }
  std::map<int, int> counts = candidates.size() > 1 ? count_leading_packets(input) : std::map<int, int>();
  const int maximum_count =
      counts[std::ranges::max(candidates, {}, [&](auto* stream) { return counts[stream->index]; })->index];
  return *std::ranges::max(candidates, {}, [&](const AVStream* stream) {
    const AVCodecParameters& codec = *stream->codecpar;
    return std::tuple(avcodec_find_decoder(codec.codec_id) != nullptr, 5 * counts[stream->index] >= maximum_count,
                      (stream->disposition & AV_DISPOSITION_DEFAULT) != 0, std::int64_t{codec.width} * codec.height);
  });
}

}  // namespace playhead
