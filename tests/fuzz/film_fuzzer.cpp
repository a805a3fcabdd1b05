#include "encoder/backend.hpp"
#include "fuzzer.hpp"
#include "media/container/indexer.hpp"

namespace playhead {
namespace {

class MemoryReader final : public SourceReader {
 public:
  explicit MemoryReader(std::string_view content) : content_(content) {}

  std::int64_t get_size() const override { return std::ssize(content_); }
  std::size_t read(std::int64_t offset, std::span<char> buffer) override {
    return content_.copy(buffer.data(), buffer.size(), offset);
  }

 private:
  std::string_view content_;
};

}  // namespace

/// Indexes `input` as a film and encodes its middle segment. Seed the corpus with tiny films of each container.
void fuzz_input(const std::string& input) {
  MemoryReader source(input);
  const MediaIndex media = parse_media_index(serialize_media_index(build_media_index(source)));
  std::vector<RenditionId> renditions{RenditionId("360p")};
  for (const Rendition& rendition : media.info.renditions) {
    if (rendition.kind != RenditionKind::video) {
      renditions.push_back(rendition.id);
    }
  }
  EncodeMonitor monitor;
  make_x264_backend()
      ->open_film(media, source)
      ->encode_segment(SegmentIndex(std::ssize(media.segments) / 2), renditions, monitor);
}

}  // namespace playhead
