#include "swarm/upload_torrent.hpp"

#include <filesystem>

#include <libtorrent/hasher.hpp>

#include "core/error.hpp"
#include "core/hash.hpp"
#include "swarm/libtorrent/bencoding.hpp"

namespace playhead {
namespace {

constexpr std::size_t upload_digest_size = 16;

lt::entry make_file_entry(const std::filesystem::path& path, std::int64_t size) {
  lt::entry file;
  file["length"] = size;
  file["path"] = lt::entry::list_type();
  for (const std::filesystem::path& component : path) {
    file["path"].list().emplace_back(component.string());
  }
  return file;
}

}  // namespace

std::string hash_upload_piece(std::string_view piece) {
  lt::hasher hasher(piece);
  if (const std::string padding(upload_piece_size - piece.size(), 0); !padding.empty()) {
    hasher.update(padding);
  }
  return hasher.final().to_string();
}

Bytes make_upload_metainfo(const std::string& name, const std::vector<HashedFile>& files) {
  lt::entry::list_type entries;
  std::string pieces;
  for (const HashedFile& file : files) {
    const std::int64_t piece_count = file.size > 0 ? (file.size - 1) / upload_piece_size + 1 : 0;
    if (piece_count == 0 || file.piece_hashes.size() != piece_count * piece_hash_size) {
      throw Error(
          ErrorCode::bad_request,
          fmt::format("file '{:.200}' has size {} and {} bytes of piece_hashes; it must not be empty, and needs "
                      "{} bytes for each {}",
                      file.path, file.size, file.piece_hashes.size(), piece_hash_size, upload_piece_size));
    }
    pieces += file.piece_hashes;
    entries.push_back(make_file_entry(file.path, file.size));
    if (const std::int64_t padding_size = piece_count * upload_piece_size - file.size; padding_size > 0) {
      entries.push_back(make_file_entry(fmt::format(".pad/{}", padding_size), padding_size));
      entries.back()["attr"] = "p";
    }
  }
  lt::entry root;
  lt::entry& info = root["info"];
  info["files"] = std::move(entries);
  info["name"] = name;
  info["piece length"] = upload_piece_size;
  info["pieces"] = std::move(pieces);
  info["private"] = 1;
  return Bytes(bencode(root));
}

std::map<int, HashedFile> list_upload_files(const Bytes& metainfo) {
  const lt::bdecode_node root = bdecode_dictionary(metainfo.view());
  const lt::bdecode_node info = root ? root.dict_find_dict("info") : lt::bdecode_node();
  const lt::bdecode_node entries = info ? info.dict_find_list("files") : lt::bdecode_node();
  if (!entries) {
    throw Error(ErrorCode::invalid_torrent, "the torrent of an upload has no list of files");
  }
  std::string_view pieces = find_string(info, "pieces");
  std::map<int, HashedFile> files;
  for (int index = 0; index < entries.list_size(); ++index) {
    if (const lt::bdecode_node entry = entries.list_at(index); find_string(entry, "attr") != "p") {
      const std::int64_t size = entry.dict_find_int_value("length");
      const std::string_view hashes = pieces.substr(0, ((size - 1) / upload_piece_size + 1) * piece_hash_size);
      const lt::bdecode_node path = entry.dict_find_list("path");
      files[index] = {std::string(get_string(path.list_at(path.list_size() - 1))), size, std::string(hashes)};
      pieces.remove_prefix(hashes.size());
    }
  }
  return files;
}

std::string compute_upload_digest(const HashedFile& video) {
  return encode_hex(compute_sha256(fmt::format("{}:{}", video.size, video.piece_hashes)).substr(0, upload_digest_size));
}

}  // namespace playhead
