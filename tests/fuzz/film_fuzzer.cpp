#include <ranges>

#include "encoder/backend.hpp"
#include "fuzzer.hpp"
#include "media/container/indexer.hpp"

namespace playhead {
namespace {

/// Has `content` as its film, and again as an audio file beside it.
class DoubledSource final : public SourceReader {
 public:
  explicit DoubledSource(std::string_view content) : content_(content) {}

  std::int64_t get_size() const override { return 2 * std::ssize(content_); }
  std::size_t read(std::int64_t offset, std::span<char> buffer) override {
    return content_.copy(buffer.data(), buffer.size(), offset % content_.size());
  }
  std::vector<Sidecar> list_sidecars() override {
    return {{.kind = SidecarKind::audio, .source_range = {std::ssize(content_), get_size()}}};
  }

 private:
  std::string_view content_;
};

}  // namespace

/// Indexes `input` as a film, and makes its middle segment of each rendition. Seed the corpus with tiny films of each
/// container.
void fuzz_input(const std::string& input) {
  DoubledSource source(input);
  const MediaIndex media = parse_media_index(serialize_media_index(build_media_index(source)));
  const auto backend = make_x264_backend();
  backend->make_init_segments(media);
  const auto encoder = backend->open_film(media, source);
  encoder->collect_fonts();
  EncodeMonitor monitor;
  for (const Rendition& rendition : media.info.renditions | std::views::reverse) {
    encoder->encode_segment(SegmentIndex(std::ssize(media.segments) / 2), {rendition.id}, monitor);
  }
}

}  // namespace playhead
