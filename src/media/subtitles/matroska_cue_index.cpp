#include "media/subtitles/matroska_cue_index.hpp"

#include <algorithm>

#include "media/container/demux/ebml_reader.hpp"

namespace playhead {
namespace {

constexpr std::int64_t minimum_cluster_header_size = 5;

/// The bytes before a block are another block's payload, so every field that is known must match.
bool starts_with_block(std::string_view bytes, std::int64_t track_number) {
  constexpr std::int64_t maximum_group_overhead = 1024;
  constexpr std::size_t flags_offset = 2;
  constexpr unsigned reserved_and_lacing_flags = 0x76;
  const EbmlReader::Element element = EbmlReader(bytes).read_element();
  const bool is_group = element.id == EbmlId::block_group;
  const EbmlReader::Element block = is_group ? EbmlReader(element.content).find_element(EbmlId::block) : element;
  EbmlReader header(block.content);
  return block.id == (is_group ? EbmlId::block : EbmlId::simple_block) && block.size <= element.size &&
         element.size <= block.size + maximum_group_overhead && header.read_size() == track_number &&
         header.get_remainder().size() > flags_offset &&
         (static_cast<unsigned char>(header.get_remainder()[flags_offset]) & reserved_and_lacing_flags) == 0;
}

std::map<std::int64_t, std::vector<MatroskaCue>> read_cues_by_track(BlockCache& source, const MatroskaLayout& layout) {
  std::map<std::int64_t, std::vector<MatroskaCue>> cues_by_track;
  const std::string content = layout.read_content(source, EbmlId::cues);
  for (EbmlReader points(content); !points.empty();) {
    EbmlReader point(points.read_element().content);
    for (const std::int64_t timestamp = point.find_integer(EbmlId::cue_time); !point.empty();) {
      if (const EbmlReader::Element element = point.read_element(); element.id == EbmlId::cue_track_positions) {
        const EbmlReader positions(element.content);
        const MatroskaCue cue{timestamp, std::max(positions.find_integer(EbmlId::cue_duration), 0L),
                              positions.find_integer(EbmlId::cue_track),
                              layout.segment_offset + positions.find_integer(EbmlId::cue_cluster_position),
                              positions.find_integer(EbmlId::cue_relative_position)};
        cues_by_track[cue.track_number].push_back(cue);
      }
    }
  }
  return cues_by_track;
}

}  // namespace

std::vector<std::vector<MatroskaCue>> read_matroska_cue_index(BlockCache& source) {
  auto cues_by_track = read_cues_by_track(source, read_matroska_layout(source, true));
  std::vector<std::vector<MatroskaCue>> tracks;
  for (const std::string& entry : read_track_entries(source, MatroskaTrackType::subtitles)) {
    std::vector<MatroskaCue>& cues = cues_by_track[EbmlReader(entry).find_integer(EbmlId::track_number)];
    const bool has_offsets = std::ranges::count(cues, -1, &MatroskaCue::relative_offset) == 0;
    tracks.push_back(has_offsets ? std::move(cues) : std::vector<MatroskaCue>());
  }
  return tracks;
}

std::optional<ByteRange> find_cue_block(BlockCache& source, const MatroskaCue& cue) {
  // Reaches the track number of a block that follows the other children of its group.
  constexpr std::int64_t probe_size = 48;
  for (std::int64_t header_size = minimum_cluster_header_size; header_size <= maximum_ebml_header_size; ++header_size) {
    const std::int64_t offset = cue.cluster_offset + header_size + cue.relative_offset;
    if (starts_with_block(source.read_range({offset, offset + probe_size}), cue.track_number)) {
      return ByteRange{offset, read_ebml_header(source, offset).content.end};
    }
  }
  return std::nullopt;
}

}  // namespace playhead
