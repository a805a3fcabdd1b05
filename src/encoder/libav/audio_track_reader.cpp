#include "encoder/libav/audio_track_reader.hpp"

#include <algorithm>
#include <cmath>

#include "encoder/libav/decoder_headers.hpp"

namespace playhead {
namespace {

constexpr int crossfade_sample_count = 512;

}  // namespace

AudioTrackReader::AudioTrackReader(const SegmentContext& segment, const SourceTrack& track, BlockCache* audio_file)
    : segment_(segment),
      track_(track),
      file_reader_(audio_file ? std::make_unique<AudioFileReader>(*audio_file, track, segment.layout) : nullptr) {}

const AVStream& AudioTrackReader::get_stream() const {
  return file_reader_ ? file_reader_->get_stream() : segment_.demuxer.get_initial_stream(track_.stream_index);
}

std::vector<Packet> AudioTrackReader::read_packets(TimeWindow window) {
  return file_reader_
             ? file_reader_->read_packets(window)
             : read_audio_packets(segment_.demuxer, segment_.layout, track_, segment_.get_seek_time_s(), window);
}

DecodedAudio AudioTrackReader::read_samples(SampleRange samples, std::int64_t join_begin, PcmFormat format) {
  const SourceLayout& layout = segment_.layout;
  const AVStream& stream = get_stream();
  const TimeWindow window = get_audio_window(stream, layout, samples, format);
  std::vector<Packet> packets = read_packets(window);
  if (const TimeWindow extended = get_audio_window(stream, layout, samples, format, packets);
      extended.begin_s < window.begin_s) {
    packets = read_packets(extended);
  }
  const StreamHeaders headers = find_audio_headers(segment_.demuxer, layout, track_, packets);
  DecodedAudio output = decode_audio(stream, layout, track_, headers, packets, samples, format);
  const std::vector<float> join =
      decode_audio(stream, layout, track_, headers, packets, {join_begin, samples.end}, format, output.time_scale)
          .samples;
  const std::span tail = std::span(output.samples).last(join.size());
  for (std::size_t index = 0; index < join.size(); ++index) {
    const std::size_t time = index / format.channel_count;
    tail[index] =
        std::lerp(tail[index], join[index], std::min(static_cast<float>(time) / crossfade_sample_count, 1.0F));
  }
  return output;
}

void AudioTrackReader::require_silence() {
  if (file_reader_) {
    file_reader_->require_silence(segment_.layout.get_segment_window(segment_.timeline, segment_.index));
  }
}

}  // namespace playhead
