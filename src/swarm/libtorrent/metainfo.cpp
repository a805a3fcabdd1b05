#include "swarm/libtorrent/metainfo.hpp"

#include <array>

#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <libtorrent/load_torrent.hpp>
#include <libtorrent/magnet_uri.hpp>

#include "core/error.hpp"

namespace playhead {
namespace {

/// Pieces are assembled and read in memory.
constexpr std::int64_t maximum_piece_size = 32 << 20;

[[noreturn]] void throw_invalid_torrent(const std::string& message) {
  throw Error(ErrorCode::invalid_torrent, message);
}

bool has_video_extension(lt::string_view name) {
  static constexpr std::array extensions{".mkv", ".webm", ".mp4", ".m4v", ".mov", ".avi", ".ts", ".m2ts", ".mpg"};
  return std::ranges::any_of(extensions, [name](const char* extension) { return boost::iends_with(name, extension); });
}

}  // namespace

lt::add_torrent_params parse_torrent(const TorrentDescription& torrent) {
  const bool is_magnet = torrent.metainfo.empty();
  if (is_magnet && torrent.magnet.empty()) {
    throw_invalid_torrent("the .torrent file or magnet link is empty");
  }
  try {
    return is_magnet ? lt::parse_magnet_uri(boost::trim_copy(torrent.magnet))
                     : lt::load_torrent_buffer(torrent.metainfo.view());
  } catch (const lt::system_error& error) {
    throw_invalid_torrent(fmt::format("invalid {}: {}", is_magnet ? "magnet link" : ".torrent file", error.what()));
  }
}

lt::file_index_t select_file(const lt::torrent_info& info, std::optional<int> file_index) {
  const lt::file_storage& files = info.files();
  const auto get_content_size = [&](lt::file_index_t file) {
    return files.pad_file_at(file) ? 0 : files.file_size(file);
  };
  if (file_index) {
    if (*file_index < 0 || *file_index >= files.num_files() || get_content_size(*file_index) == 0) {
      throw_invalid_torrent(fmt::format("file_index {} names no file with content among the torrent's {} files",
                                        *file_index, files.num_files()));
    }
    return *file_index;
  }
  const auto get_rank = [&](lt::file_index_t file) {
    const std::int64_t size = get_content_size(file);
    return std::pair(size > 0 && has_video_extension(files.file_name(file)), size);
  };
  lt::file_index_t best_file(0);
  for (const lt::file_index_t file : files.file_range()) {
    best_file = std::ranges::max(best_file, file, {}, get_rank);
  }
  return best_file;
}

TorrentLayout make_layout(const lt::torrent_info& info, lt::file_index_t file) {
  if (info.piece_length() > maximum_piece_size) {
    throw_invalid_torrent(
        fmt::format("the piece length of {} bytes exceeds the limit of {}", info.piece_length(), maximum_piece_size));
  }
  const std::int64_t offset = info.files().file_offset(file);
  TorrentLayout layout{info.piece_length(), {offset, offset + info.files().file_size(file)}, info.total_size()};
  layout.has_hash_trees = info.v2();
  layout.data_end = info.v2() ? layout.file.end : layout.get_range(layout.find_pieces(layout.file)).end;
  return layout;
}

TorrentLayout make_torrent_layout(const lt::torrent_info& info) {
  const lt::file_storage& files = info.files();
  const auto padding = std::make_shared<ByteSet>();
  for (const lt::file_index_t file : files.file_range()) {
    if (info.v2() && files.pad_file_at(file)) {
      padding->insert({files.file_offset(file), files.file_offset(file) + files.file_size(file)});
    }
  }
  return {info.piece_length(), {0, info.total_size()}, info.total_size(), padding};
}

}  // namespace playhead
