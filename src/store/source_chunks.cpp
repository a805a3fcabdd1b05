#include "store/source_chunks.hpp"

#include <charconv>

namespace playhead {

std::vector<SegmentKey> list_chunk_keys(const CopyKey& copy, const CopyChunks& chunks) {
  std::vector<SegmentKey> keys;
  for (const auto& [name, indexes] : chunks) {
    const TrackKey track{copy.film, copy.get_profile(), name};
    for (const SegmentRange range : indexes) {
      for (SegmentIndex index = range.begin; index < range.end; ++index) {
        keys.emplace_back(track, index);
      }
    }
  }
  return keys;
}

SourceId make_single_file_source_id(const FilmId& film, const RenditionId& name) {
  const std::string_view index_text = std::string_view(name.value).substr(name.value.find('-') + 1);
  int file_index = 0;
  const bool is_explicit = std::from_chars(index_text.begin(), index_text.end(), file_index).ec == std::errc();
  return make_source_id(film, is_explicit ? std::optional(file_index) : std::nullopt, {});
}

std::int64_t sum_chunk_sizes(const RenditionId& name, SegmentRange chunks) {
  const std::string_view size_text = std::string_view(name.value).substr(name.value.rfind('-') + 1);
  std::int64_t file_size = 0;
  std::from_chars(size_text.begin(), size_text.end(), file_size);
  return get_source_chunk_range(chunks, file_size).size();
}

std::int64_t sum_chunk_sizes(const CopyChunks& chunks) {
  std::int64_t size = 0;
  for (const auto& [name, indexes] : chunks) {
    for (const SegmentRange range : indexes) {
      size += sum_chunk_sizes(name, range);
    }
  }
  return size;
}

}  // namespace playhead
