#include "media/subtitles/matroska_cue_index.hpp"

#include <algorithm>
#include <bit>

namespace playhead {
namespace {

/// RFC 9559, section 5.1.
enum class ElementId : std::uint64_t {
  none = 0,
  seek_head = 0x114D9B74,
  seek_id = 0x53AB,
  seek_position = 0x53AC,
  tracks = 0x1654AE6B,
  track_number = 0xD7,
  track_type = 0x83,
  cluster = 0x1F43B675,
  simple_block = 0xA3,
  block_group = 0xA0,
  block = 0xA1,
  cues = 0x1C53BB6B,
  cue_time = 0xB3,
  cue_track_positions = 0xB7,
  cue_track = 0xF7,
  cue_cluster_position = 0xF1,
  cue_relative_position = 0xF0,
  cue_duration = 0xB2,
};

constexpr std::int64_t subtitle_track_type = 0x11;
constexpr std::int64_t minimum_cluster_header_size = 5;
constexpr std::int64_t maximum_header_size = 12;
constexpr std::int64_t maximum_element_size = 64 << 20;
constexpr std::size_t maximum_top_level_count = 64;

struct Element {
  ElementId id{};
  /// The declared size of the content. `content` is shorter if the input ends.
  std::int64_t size = 0;
  std::string_view content;
};

std::string read_range(BlockCache& source, std::int64_t offset, std::int64_t size) {
  std::string bytes;
  while (std::ssize(bytes) < size && offset + std::ssize(bytes) < source.get_size()) {
    bytes += source.read_block_suffix(offset + std::ssize(bytes)).substr(0, size - bytes.size());
  }
  return bytes;
}

std::uint64_t parse_big_endian(std::string_view bytes) {
  std::uint64_t value = 0;
  for (const unsigned char byte : bytes) {
    value = value << 8 | byte;
  }
  return value;
}

/// Removes a variable-size integer from `input`, and returns it with its length marker.
std::uint64_t take_integer(std::string_view& input) {
  const int length = input.empty() ? 0 : std::min(std::countl_zero(static_cast<unsigned char>(input[0])) + 1, 8);
  const std::string_view bytes = input.substr(0, length);
  input.remove_prefix(bytes.size());
  return parse_big_endian(bytes);
}

std::int64_t take_size(std::string_view& input) {
  const std::uint64_t marked_size = take_integer(input);
  return static_cast<std::int64_t>(marked_size - std::bit_floor(marked_size));
}

Element take_element(std::string_view& input) {
  Element element{static_cast<ElementId>(take_integer(input)), take_size(input)};
  element.content = input.substr(0, element.size);
  input.remove_prefix(element.content.size());
  return element;
}

std::string_view find_child(std::string_view parent, ElementId id) {
  while (!parent.empty()) {
    if (const Element child = take_element(parent); child.id == id) {
      return child.content;
    }
  }
  return {};
}

/// Returns -1 if there is no such child. The mask keeps sums of results from overflowing.
std::int64_t find_integer(std::string_view parent, ElementId id) {
  constexpr std::uint64_t mask = (std::uint64_t{1} << 60) - 1;
  const std::string_view content = find_child(parent, id);
  return content.empty() ? -1 : static_cast<std::int64_t>(parse_big_endian(content) & mask);
}

/// Returns the id of the element at `offset`, and the range of its content.
std::pair<ElementId, ByteRange> read_header(BlockCache& source, std::int64_t offset) {
  const std::string header = read_range(source, offset, maximum_header_size);
  std::string_view input = header;
  const Element element = take_element(input);
  const std::int64_t begin = offset + (element.content.data() - header.data());
  return {element.id, {begin, begin + element.size}};
}

std::string read_content(BlockCache& source, ByteRange content) {
  return read_range(source, content.begin, std::min(content.size(), maximum_element_size));
}

/// Returns the content of the Tracks and Cues elements, which precede the clusters or are named by a SeekHead.
std::map<ElementId, std::string> read_top_level_elements(BlockCache& source, std::int64_t segment_offset) {
  std::vector<std::int64_t> offsets;
  for (std::int64_t offset = segment_offset;
       offsets.size() < maximum_top_level_count / 2 && read_header(source, offset).first != ElementId::cluster;
       offset = read_header(source, offset).second.end) {
    offsets.push_back(offset);
  }
  const auto is_needed = [](ElementId id) {
    return id == ElementId::seek_head || id == ElementId::tracks || id == ElementId::cues;
  };
  std::map<ElementId, std::string> elements;
  for (std::size_t index = 0; index < std::min(offsets.size(), maximum_top_level_count); ++index) {
    const auto [id, range] = read_header(source, offsets[index]);
    if (is_needed(id)) {
      elements[id] = read_content(source, range);
    }
    for (std::string_view seeks = id == ElementId::seek_head ? elements[id] : std::string_view(); !seeks.empty();) {
      const std::string_view seek = take_element(seeks).content;
      const std::int64_t offset = segment_offset + find_integer(seek, ElementId::seek_position);
      if (is_needed(static_cast<ElementId>(find_integer(seek, ElementId::seek_id))) &&
          std::ranges::count(offsets, offset) == 0) {
        offsets.push_back(offset);
      }
    }
  }
  return elements;
}

/// The bytes before a block are another block's payload, so every field that is known must match.
bool starts_with_block(std::string_view bytes, std::int64_t track_number) {
  constexpr std::int64_t maximum_group_overhead = 1024;
  constexpr std::size_t flags_offset = 2;
  constexpr unsigned reserved_and_lacing_flags = 0x76;
  const Element element = take_element(bytes);
  Element block = element;
  if (element.id == ElementId::block_group) {
    for (std::string_view children = element.content; block.id != ElementId::block && !children.empty();) {
      block = take_element(children);
    }
  }
  const ElementId expected_id = element.id == ElementId::block_group ? ElementId::block : ElementId::simple_block;
  return block.id == expected_id && block.size <= element.size && element.size <= block.size + maximum_group_overhead &&
         take_size(block.content) == track_number && block.content.size() > flags_offset &&
         (static_cast<unsigned char>(block.content[flags_offset]) & reserved_and_lacing_flags) == 0;
}

}  // namespace

std::vector<std::vector<MatroskaCue>> read_matroska_cue_index(BlockCache& source) {
  const std::int64_t segment_offset = read_header(source, read_header(source, 0).second.end).second.begin;
  std::map<ElementId, std::string> elements = read_top_level_elements(source, segment_offset);
  std::map<std::int64_t, std::vector<MatroskaCue>> cues_by_track;
  for (std::string_view points = elements[ElementId::cues]; !points.empty();) {
    std::string_view point = take_element(points).content;
    for (const std::int64_t timestamp = find_integer(point, ElementId::cue_time); !point.empty();) {
      if (const auto [id, size, positions] = take_element(point); id == ElementId::cue_track_positions) {
        const MatroskaCue cue{timestamp, std::max(find_integer(positions, ElementId::cue_duration), 0L),
                              find_integer(positions, ElementId::cue_track),
                              segment_offset + find_integer(positions, ElementId::cue_cluster_position),
                              find_integer(positions, ElementId::cue_relative_position)};
        cues_by_track[cue.track_number].push_back(cue);
      }
    }
  }
  std::vector<std::vector<MatroskaCue>> tracks;
  for (std::string_view entries = elements[ElementId::tracks]; !entries.empty();) {
    const std::string_view entry = take_element(entries).content;
    if (find_integer(entry, ElementId::track_type) == subtitle_track_type) {
      std::vector<MatroskaCue>& cues = cues_by_track[find_integer(entry, ElementId::track_number)];
      const bool has_offsets = std::ranges::count(cues, -1, &MatroskaCue::relative_offset) == 0;
      tracks.push_back(has_offsets ? std::move(cues) : std::vector<MatroskaCue>());
    }
  }
  return tracks;
}

std::optional<ByteRange> find_cue_block(BlockCache& source, const MatroskaCue& cue) {
  // Reaches the track number of a block that follows the other children of its group.
  constexpr std::int64_t probe_size = 48;
  for (std::int64_t header_size = minimum_cluster_header_size; header_size <= maximum_header_size; ++header_size) {
    const std::int64_t offset = cue.cluster_offset + header_size + cue.relative_offset;
    if (starts_with_block(read_range(source, offset, probe_size), cue.track_number)) {
      return ByteRange{offset, read_header(source, offset).second.end};
    }
  }
  return std::nullopt;
}

}  // namespace playhead
