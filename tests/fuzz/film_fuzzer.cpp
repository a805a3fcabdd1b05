#include <ranges>

#include "encoder/backend.hpp"
#include "fuzzer.hpp"
#include "media/container/index/indexer.hpp"
#include "support/memory_source_reader.hpp"

/// Indexes `input` as a film, and makes its middle and last segments. Seed the corpus with tiny films of each
/// container.
void playhead::fuzz_input(const std::string& input) {
  const auto backend = make_x264_backend();
  MemorySourceReader source(input);
  const MediaIndex media = parse_media_index(serialize_media_index(build_media_index(source)));
  // The encoders take most of the time, and parse nothing.
  const bool is_transcoded = input.size() % 16 == 0;
  if (is_transcoded) {
    backend->make_init_segments(media);
  }
  const auto encoder = backend->open_film(media, source);
  encoder->collect_fonts();
  std::vector<RenditionId> renditions;
  const std::vector<Rendition> all_renditions = media.info.list_all_renditions();
  for (const Rendition& rendition : all_renditions | std::views::reverse) {
    if (is_transcoded || rendition.kind == RenditionKind::subtitles || rendition.is_copy()) {
      renditions.push_back(rendition.id);
    }
  }
  EncodeMonitor monitor;
  for (const std::int64_t index : {std::ssize(media.segments) / 2, std::ssize(media.segments) - 1}) {
    for (const RenditionId& rendition : renditions) {
      encoder->encode_segment(SegmentIndex(index), {rendition}, monitor);
    }
  }
}
