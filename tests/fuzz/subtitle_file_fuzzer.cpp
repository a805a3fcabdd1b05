#include "encoder/backend.hpp"
#include "fuzzer.hpp"
#include "input_chunks.hpp"
#include "media/container/index/indexer.hpp"
#include "media/release/sidecar_files.hpp"

namespace playhead {
namespace {

/// A film of 6 s in YUV4MPEG2, with files beside it.
class FilmWithSidecars final : public SourceReader {
 public:
  /// `contents` has one entry for each of `files`, of which the first is the film.
  FilmWithSidecars(ReleaseFiles files, std::vector<std::string> contents)
      : files_(std::move(files)), contents_(std::move(contents)) {
    contents_.front() = "YUV4MPEG2 W16 H16 F1:1 C420jpeg\n";
    for (int index = 0; index < 6; ++index) {
      contents_.front() += "FRAME\n" + std::string(16 * 16 * 3 / 2, '\x80');
    }
  }

  std::int64_t get_size() const override { return std::ssize(contents_.front()); }
  std::size_t read(std::int64_t offset, std::span<char> buffer) override {
    return contents_.front().copy(buffer.data(), buffer.size(), offset);
  }
  std::vector<Sidecar> list_sidecars() override { return find_sidecars(files_, files_.front()); }
  Bytes load_file(int file_index) override { return Bytes(contents_.at(file_index)); }

 private:
  ReleaseFiles files_;
  std::vector<std::string> contents_;
};

}  // namespace

/// The first chunk of `input` is the extension of a subtitle file, and the second is its content. The third is that of
/// a VobSub .sub file or of a font.
void fuzz_input(const std::string& input) {
  std::vector<std::string> chunks = split_input(input);
  chunks.resize(3);
  const auto backend = make_x264_backend();
  FilmWithSidecars source(
      {{0, "a.mkv", 1}, {1, "a.fra." + chunks[0].substr(0, 3), 1}, {2, chunks[0] == "idx" ? "a.fra.sub" : "a.ttf", 1}},
      chunks);
  const MediaIndex media = parse_media_index(serialize_media_index(build_media_index(source)));
  const auto encoder = backend->open_film(media, source);
  EncodeMonitor monitor;
  for (const Rendition& rendition : media.info.renditions) {
    if (rendition.kind == RenditionKind::subtitles) {
      require_property(encoder->encode_segment(SegmentIndex(1), {rendition.id}, monitor)
                           .at(rendition.id)
                           .view()
                           .starts_with("WEBVTT"));
    }
  }
  encoder->collect_fonts();
}

}  // namespace playhead
