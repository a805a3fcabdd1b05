#include "sim/swarm/torrent.hpp"

#include <bit>

#include <libtorrent/create_torrent.hpp>
#include <libtorrent/hasher.hpp>

#include "core/hash.hpp"
#include "sim/swarm/wire.hpp"

namespace playhead::sim {

Torrent::Torrent(const std::string& file_name, std::shared_ptr<SourceReader> content, const TorrentSpec& spec,
                 ContentHashes hashes)
    : content_(std::move(content)), piece_size_(spec.piece_bytes) {
  const bool has_v1 = spec.version != TorrentVersion::v2;
  lt::create_flags_t flags = has_v1 ? lt::create_flags_t() : lt::create_torrent::v2_only;
  if (spec.version == TorrentVersion::v1) {
    flags = lt::create_torrent::v1_only;
  } else {
    merkle_tree_.emplace(std::move(hashes.block_sha256));
  }

  lt::file_storage files;
  files.add_file(file_name, get_size());
  lt::create_torrent creator(files, static_cast<int>(piece_size_), flags);
  creator.set_creation_date(0);
  const std::size_t piece_layer = std::countr_zero(static_cast<std::uint64_t>(piece_size_ / block_size));
  for (int index = 0; index < get_piece_count(); ++index) {
    if (has_v1) {
      creator.set_hash(lt::piece_index_t(index), lt::sha1_hash(&hashes.piece_sha1.at(index * sha1_size)));
    }
    if (merkle_tree_) {
      const auto hash = merkle_tree_->get_hashes(std::min(piece_layer, merkle_tree_->get_root_layer()), index);
      creator.set_hash2(lt::file_index_t(0), lt::piece_index_t::diff_type(index), lt::sha256_hash(hash));
    }
  }
  const lt::entry metainfo = creator.generate();
  trackerless_metainfo_ = encode_entry(metainfo);
  info_dictionary_ = encode_entry(metainfo["info"]);

  if (has_v1) {
    info_hashes_.push_back(lt::hasher(info_dictionary_).final().to_string());
  }
  if (merkle_tree_) {
    info_hashes_.push_back(compute_sha256(info_dictionary_).substr(0, sha1_size));
  }
}

std::string Torrent::make_metainfo(const std::string& tracker_url) const {
  lt::entry metainfo(lt::bdecode(trackerless_metainfo_));
  metainfo["announce"] = tracker_url;
  return encode_entry(metainfo);
}

ByteRange Torrent::get_piece_range(std::int64_t piece_index) const {
  return {piece_index * piece_size_, std::min((piece_index + 1) * piece_size_, get_size())};
}

ByteRange Torrent::align_to_verification_units(ByteRange range) const {
  const std::int64_t unit_size = merkle_tree_ ? block_size : piece_size_;
  return {range.begin / unit_size * unit_size, std::min(count_units(range.end, unit_size) * unit_size, get_size())};
}

std::string Torrent::read_content(ByteRange range) const {
  std::string bytes(range.size(), '\0');
  content_->read(range.begin, bytes);
  return bytes;
}

std::shared_ptr<const Torrent> make_film_torrent(const FilmSpec& spec, const std::shared_ptr<SyntheticFilm>& film) {
  return std::make_shared<Torrent>(spec.id + (spec.content.container == Container::mkv ? ".mkv" : ".mp4"), film,
                                   spec.torrent,
                                   load_or_compute_content_hashes(*film, spec.torrent, film->compute_fingerprint()));
}

}  // namespace playhead::sim
