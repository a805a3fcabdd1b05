#pragma once

#include <memory>
#include <vector>

#include "encoder/libav/audio_decoder.hpp"
#include "encoder/libav/segment_context.hpp"
#include "media/container/audio/audio_file.hpp"

namespace playhead {

/// Reads an audio track around one segment, from the film's own file or from one beside it.
class AudioTrackReader {
 public:
  /// `audio_file` is null for a track of the film's own file. The arguments must outlive this.
  AudioTrackReader(const SegmentContext& segment, const SourceTrack& track, BlockCache* audio_file);

  const AVStream& get_stream() const;
  /// Like read_audio_packets(). Call only one of this and read_samples(), once.
  std::vector<Packet> read_packets(TimeWindow window);
  /// Returns `samples`, interleaved. Those from `join_begin` on fade into what a decoder gives that starts there, as
  /// the next segment's does, which differs in synthesized noise, resampler phase or timestamp error.
  DecodedAudio read_samples(SampleRange samples, std::int64_t join_begin, PcmFormat format);
  /// After read_samples() has found no sound, throws ErrorCode::source_damaged if an audio file must have had some.
  void require_silence();

 private:
  const SegmentContext& segment_;
  const SourceTrack& track_;
  std::unique_ptr<AudioFileReader> file_reader_;
};

}  // namespace playhead
