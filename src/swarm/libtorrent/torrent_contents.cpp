#include "swarm/torrent_contents.hpp"

#include "core/error.hpp"
#include "core/hash.hpp"
#include "swarm/libtorrent/metainfo.hpp"

namespace playhead {
namespace {

std::set<int> parse_selected_indexes(const std::string& magnet) {
  std::set<int> indexes;
  if (!magnet.empty()) {
    for (int index = 0; const lt::download_priority_t priority : parse_torrent({.magnet = magnet}).file_priorities) {
      if (priority != lt::dont_download) {
        indexes.insert(index);
      }
      ++index;
    }
  }
  return indexes;
}

}  // namespace

ReleaseFiles TorrentContents::list_selected_files() const {
  ReleaseFiles selected_files = files;
  std::erase_if(selected_files, [this](const ReleaseFile& file) { return !selected_indexes.contains(file.index); });
  return selected_files.empty() ? files : selected_files;
}

FilmId TorrentContents::make_film_id(std::optional<int> file_index) const {
  return FilmId(file_index ? fmt::format("{}-{}", info_hash, *file_index) : info_hash);
}

TorrentContents inspect_torrent(const TorrentDescription& torrent) {
  if (torrent.file_index.value_or(0) < 0) {
    throw Error(ErrorCode::invalid_torrent, fmt::format("file_index {} is negative", *torrent.file_index));
  }
  const lt::add_torrent_params params = parse_torrent(torrent);
  const lt::info_hash_t& hashes = params.info_hashes;
  TorrentContents contents{
      .info_hash = encode_hex(hashes.has_v1() ? hashes.v1.to_string() : hashes.v2.to_string()),
      .other_info_hash = hashes.has_v1() && hashes.has_v2() ? encode_hex(hashes.v2.to_string()) : "",
      .name = params.ti ? params.ti->name() : params.name,
      .selected_indexes = parse_selected_indexes(torrent.magnet)};
  if (params.ti) {
    const lt::file_index_t source_index = select_file(*params.ti, torrent.file_index);
    make_layout(*params.ti, source_index);
    const lt::file_storage& files = params.ti->files();
    for (const lt::file_index_t index : files.file_range()) {
      if (!files.pad_file_at(index) && files.file_size(index) > 0) {
        contents.files.push_back({static_cast<int>(index), files.file_path(index), files.file_size(index)});
        if (index == source_index) {
          contents.source_file = contents.files.back();
        }
        const std::int64_t count = std::ranges::count(torrent.appended_file_indexes, static_cast<int>(index));
        contents.source_size += (count + (index == source_index ? 1 : 0)) * files.file_size(index);
      }
    }
  }
  return contents;
}

FilmId identify_torrent(const TorrentDescription& torrent) {
  return inspect_torrent(torrent).make_film_id(torrent.file_index);
}

}  // namespace playhead
