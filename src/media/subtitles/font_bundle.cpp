#include "media/subtitles/font_bundle.hpp"

#include "core/byte_order.hpp"
#include "media/container/demux/ebml_reader.hpp"

namespace playhead {
namespace {

using namespace std::string_view_literals;

/// Muxers give fonts many media types, some of them generic, so the content decides.
bool is_font(std::string_view file) {
  constexpr std::array signatures{"\0\1\0\0"sv, "OTTO"sv, "ttcf"sv, "true"sv, "wOFF"sv, "wOF2"sv};
  return std::ranges::count(signatures, file.substr(0, 4)) > 0;
}

}  // namespace

void FontBundle::add_file(std::string_view file) {
  if (is_font(file) && std::ssize(content_) + 4 + std::ssize(file) <= maximum_sidecar_size) {
    content_.append(encode_integer<4>(file.size())).append(file);
  }
}

void FontBundle::add_attachments(const Demuxer& demuxer) {
  if (!has_attachments(demuxer)) {
    return;
  }
  BlockCache& source = demuxer.get_source();
  const std::string content = read_matroska_layout(source, true).read_content(source, EbmlId::attachments);
  for (EbmlReader files(content); !files.empty();) {
    if (const auto data = EbmlReader(files.read_element().content).find_element(EbmlId::file_data);
        std::ssize(data.content) == data.size) {
      add_file(data.content);
    }
  }
}

Bytes FontBundle::finish() { return Bytes(content_.empty() ? encode_integer<4>(0) : std::move(content_)); }

bool has_attachments(const Demuxer& demuxer) {
  return demuxer.get_container() == Container::matroska &&
         read_matroska_layout(demuxer.get_source(), true).element_offsets.contains(EbmlId::attachments);
}

}  // namespace playhead
