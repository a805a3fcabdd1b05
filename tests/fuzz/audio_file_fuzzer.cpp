#include "encoder/libav/audio_decoder.hpp"
#include "fuzzer.hpp"
#include "media/container/audio/audio_file.hpp"
#include "support/memory_source_reader.hpp"

/// Indexes `input` as an audio file beside a film, and decodes 0.1 s at three positions. Seed the corpus with files of
/// about 3 s in each format.
void playhead::fuzz_input(const std::string& input) {
  MemorySourceReader source(input);
  BlockCache file(source);
  const SourceLayout layout;
  for (const auto& [rendition, track] :
       list_audio_file_tracks(source, {.source_range = {0, source.get_size()}}, layout)) {
    for (const std::int64_t second : {0, 2, 9}) {
      AudioFileReader reader(file, track, layout);
      const SampleRange samples{second * audio_sample_rate, second * audio_sample_rate + audio_sample_rate / 10};
      const TimeWindow window = get_audio_window(reader.get_stream(), layout, samples, {});
      const DecodedAudio audio =
          decode_audio(reader.get_stream(), layout, track, {}, reader.read_packets(window), samples);
      require_property(std::ssize(audio.samples) == 2 * samples.size());
      if (!audio.has_sound) {
        reader.require_silence(window);
      }
    }
  }
}
