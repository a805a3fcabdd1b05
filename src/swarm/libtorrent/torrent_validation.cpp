#include "swarm/torrent_validation.hpp"

#include <map>
#include <set>

#include <boost/algorithm/string/case_conv.hpp>
#include <libtorrent/bdecode.hpp>
#include <libtorrent/load_torrent.hpp>

#include "core/error.hpp"
#include "swarm/libtorrent/metainfo.hpp"
#include "swarm/verification/torrent_hashes.hpp"

namespace playhead {
namespace {

// libtorrent's time to parse a torrent grows with the square of both counts.
constexpr std::size_t max_directory_count = 10'000;
constexpr std::size_t max_duplicate_path_count = 1000;

std::size_t count_v1_directories(const lt::bdecode_node& files) {
  std::set<std::string> directories;
  for (int file_index = 0; files && file_index < files.list_size(); ++file_index) {
    const lt::bdecode_node file = files.list_at(file_index);
    if (file.type() != lt::bdecode_node::dict_t) {
      continue;
    }
    const lt::bdecode_node utf8_path = file.dict_find_list("path.utf-8");
    const lt::bdecode_node path = utf8_path ? utf8_path : file.dict_find_list("path");
    std::string directory;
    for (int index = 0; path && index + 1 < path.list_size(); ++index) {
      directory += "/" + path.list_string_value_at(index).to_string();
    }
    directories.insert(std::move(directory));
  }
  return directories.size();
}

std::size_t count_v2_directories(const lt::bdecode_node& tree) {
  if (tree.type() != lt::bdecode_node::dict_t || (tree.dict_size() == 1 && tree.dict_find(""))) {
    return 0;
  }
  std::size_t count = 1;
  for (int index = 0; index < tree.dict_size(); ++index) {
    count += count_v2_directories(tree.dict_at(index).second);
  }
  return count;
}

/// Counts the files that libtorrent must rename. An invalid `info` has none.
std::size_t count_duplicate_paths(const lt::bdecode_node& info) {
  // Unlike the parsing of a whole .torrent file, this sanitizes the paths without renaming any.
  lt::torrent_info torrent{lt::info_hash_t()};
  if (lt::error_code error; !torrent.parse_info_section(info, error, lt::load_torrent_limits().max_pieces)) {
    return 0;
  }
  const lt::file_storage& files = torrent.files();
  // By path, the size of its first file if that is padding. Equal padding files share a path.
  std::map<std::string, std::optional<std::int64_t>> padding_sizes;
  std::size_t count = 0;
  for (const lt::file_index_t file : files.file_range()) {
    const auto padding_size = files.pad_file_at(file) ? std::optional(files.file_size(file)) : std::nullopt;
    const auto [first, is_new] = padding_sizes.emplace(boost::to_lower_copy(files.file_path(file)), padding_size);
    count += is_new || (padding_size && padding_size == first->second) ? 0 : 1;
  }
  return count;
}

bool has_invalid_piece_layer(const Bytes& metainfo) {
  try {
    return metainfo.view().find("12:piece layers") != std::string_view::npos &&
           TorrentHashes(lt::load_torrent_buffer(metainfo.view())).has_invalid_piece_layer();
  } catch (const lt::system_error& error) {
    // Debian 13's libtorrent checks the layers itself. parse_torrent() throws an Error for any other defect.
    if (error.code() != lt::errors::torrent_invalid_piece_layer) {
      parse_torrent({metainfo});
    }
    return true;
  }
}

void check_limit(std::size_t count, std::size_t limit, std::string_view description) {
  if (count > limit) {
    throw Error(ErrorCode::invalid_torrent,
                fmt::format("the torrent has {} {}; the limit is {}", count, description, limit));
  }
}

}  // namespace

void validate_new_metainfo(const Bytes& metainfo) {
  const lt::load_torrent_limits limits;
  lt::error_code error;
  const lt::bdecode_node root =
      lt::bdecode(metainfo.view(), error, nullptr, limits.max_decode_depth, limits.max_decode_tokens);
  const lt::bdecode_node info =
      !error && root.type() == lt::bdecode_node::dict_t ? root.dict_find_dict("info") : lt::bdecode_node();
  // parse_torrent() names what is wrong with any other content.
  if (!info) {
    return;
  }
  check_limit(count_v1_directories(info.dict_find_list("files")), max_directory_count, "directories");
  check_limit(count_v2_directories(info.dict_find("file tree")), max_directory_count, "directories");
  check_limit(count_duplicate_paths(info), max_duplicate_path_count, "files with the path of an earlier file");
  if (has_invalid_piece_layer(metainfo)) {
    throw Error(ErrorCode::invalid_torrent,
                "the piece layers of the .torrent file do not match its info hash; get the file again, or add its "
                "magnet link");
  }
}

void validate_stored_metainfo(const Bytes& metainfo) {
  if (has_invalid_piece_layer(metainfo)) {
    throw Error(ErrorCode::invalid_torrent,
                "the piece layers of the film's torrent do not match its info hash, so its stored bytes may be another "
                "film's; remove the film with --purge, then add a correct .torrent file or its magnet link");
  }
}

}  // namespace playhead
