#include "indexing/source_choice.hpp"

#include "core/hash.hpp"
#include "media/release/sidecar_files.hpp"

namespace playhead {

std::string compute_source_tag(int file_index, const std::vector<int>& appended_file_indexes,
                               const std::set<int>& omitted_file_indexes) {
  Json files = {file_index, appended_file_indexes};
  if (!omitted_file_indexes.empty()) {
    files.push_back(omitted_file_indexes);
  }
  return encode_hex(compute_sha256(dump_json(files)).substr(0, 6));
}

bool has_several_sources(const TorrentContents& contents, const ReleaseFile& file, bool is_main_film) {
  const auto may_be_other_video = [&file](const ReleaseFile& other) {
    const FileKind kind = guess_file_kind(other);
    return other.index != file.index && (kind == FileKind::video || kind == FileKind::unknown);
  };
  return !list_appended_file_indexes(contents.files, file).empty() ||
         (is_main_film && std::ranges::any_of(contents.files, may_be_other_video));
}

SourceChoice choose_source(const FilmId& film, const TorrentDescription& torrent, const ReleaseFile& file) {
  const TorrentContents contents = inspect_torrent(torrent);
  const bool is_selected = contents.source_file && contents.source_file->index == file.index;
  SourceChoice choice{is_selected ? torrent.file_index : file.index, list_appended_file_indexes(contents.files, file)};
  choice.size = inspect_torrent({torrent.metainfo, "", choice.file_index, choice.appended_file_indexes}).source_size;
  if (has_several_sources(contents, file, contents.is_main_film(film))) {
    choice.tag = compute_source_tag(file.index, choice.appended_file_indexes, {});
  }
  return choice;
}

}  // namespace playhead
