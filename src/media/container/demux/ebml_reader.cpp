#include "media/container/demux/ebml_reader.hpp"

#include <bit>

namespace playhead {
namespace {

constexpr std::int64_t maximum_element_size = 64 << 20;
constexpr int maximum_leading_element_count = 32;
/// The first SeekHead may name a second one.
constexpr int maximum_seek_head_count = 2;

std::uint64_t parse_big_endian(std::string_view bytes) {
  std::uint64_t value = 0;
  for (const unsigned char byte : bytes) {
    value = value << 8 | byte;
  }
  return value;
}

void follow_seek_heads(BlockCache& source, MatroskaLayout& layout) {
  for (int count = 0; count < maximum_seek_head_count; ++count) {
    const std::string content = layout.read_content(source, EbmlId::seek_head);
    layout.element_offsets.erase(EbmlId::seek_head);
    for (EbmlReader seeks(content); !seeks.empty();) {
      const EbmlReader seek(seeks.read_element().content);
      if (const std::int64_t position = seek.find_integer(EbmlId::seek_position); position >= 0) {
        layout.element_offsets.emplace(static_cast<EbmlId>(seek.find_integer(EbmlId::seek_id)),
                                       layout.segment_offset + position);
      }
    }
  }
}

}  // namespace

EbmlReader::Element EbmlReader::read_element() {
  Element element{static_cast<EbmlId>(read_marked_integer()), read_size()};
  element.content = input_.substr(0, element.size);
  input_.remove_prefix(element.content.size());
  return element;
}

std::int64_t EbmlReader::read_size() {
  const std::uint64_t marked_size = read_marked_integer();
  return static_cast<std::int64_t>(marked_size - std::bit_floor(marked_size));
}

EbmlReader::Element EbmlReader::find_element(EbmlId id) const {
  for (EbmlReader reader = *this; !reader.empty();) {
    if (const Element element = reader.read_element(); element.id == id) {
      return element;
    }
  }
  return {};
}

std::int64_t EbmlReader::find_integer(EbmlId id) const {
  constexpr std::uint64_t mask = (std::uint64_t{1} << 60) - 1;
  const std::string_view content = find_element(id).content;
  return content.empty() ? -1 : static_cast<std::int64_t>(parse_big_endian(content) & mask);
}

std::uint64_t EbmlReader::read_marked_integer() {
  const int length = empty() ? 0 : std::min(std::countl_zero(static_cast<unsigned char>(input_[0])) + 1, 8);
  const std::string_view bytes = input_.substr(0, length);
  input_.remove_prefix(bytes.size());
  return parse_big_endian(bytes);
}

EbmlHeader read_ebml_header(BlockCache& source, std::int64_t offset) {
  const std::string header = source.read_range({offset, offset + maximum_ebml_header_size});
  const EbmlReader::Element element = EbmlReader(header).read_element();
  const std::int64_t begin = offset + (element.content.data() - header.data());
  return {element.id, {begin, begin + element.size}};
}

std::string MatroskaLayout::read_content(BlockCache& source, EbmlId id) const {
  const auto found = element_offsets.find(id);
  const EbmlHeader header = found == element_offsets.end() ? EbmlHeader() : read_ebml_header(source, found->second);
  if (header.id != id) {
    return "";
  }
  const ByteRange range = header.content.intersect({0, header.content.begin + maximum_element_size});
  source.prefetch_range(range.begin, range.size());
  return source.read_range(range);
}

MatroskaLayout read_matroska_layout(BlockCache& source, bool follows_seek_heads) {
  MatroskaLayout layout{read_ebml_header(source, read_ebml_header(source, 0).content.end).content.begin};
  std::int64_t offset = layout.segment_offset;
  for (int count = 0; count < maximum_leading_element_count && offset < source.get_size(); ++count) {
    const auto [id, content] = read_ebml_header(source, offset);
    layout.element_offsets.emplace(id, std::exchange(offset, content.end));
    if (id == EbmlId::cluster) {
      break;
    }
  }
  if (follows_seek_heads) {
    follow_seek_heads(source, layout);
  }
  return layout;
}

std::vector<std::string> read_track_entries(BlockCache& source, MatroskaTrackType type) {
  const std::string content = read_matroska_layout(source, true).read_content(source, EbmlId::tracks);
  std::vector<std::string> selected_entries;
  for (EbmlReader entries(content); !entries.empty();) {
    if (const std::string_view entry = entries.read_element().content;
        EbmlReader(entry).find_integer(EbmlId::track_type) == static_cast<std::int64_t>(type)) {
      selected_entries.emplace_back(entry);
    }
  }
  return selected_entries;
}

}  // namespace playhead
