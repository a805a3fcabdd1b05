#pragma once

#include <memory>
#include <optional>
#include <string>

#include "core/interval_set.hpp"
#include "sim/film/synthetic_film.hpp"
#include "sim/swarm/content_hashes.hpp"
#include "sim/swarm/merkle_tree.hpp"

namespace playhead::sim {

/// A single-file torrent with its content. It is immutable, so threads may share it.
class Torrent {
 public:
  /// `content` must allow concurrent reads, and fill each buffer unless the file ends.
  Torrent(const std::string& file_name, std::shared_ptr<SourceReader> content, const TorrentSpec& spec,
          ContentHashes hashes);

  /// Returns the bytes of the .torrent file.
  std::string make_metainfo(const std::string& tracker_url) const;
  const std::string& get_info_dictionary() const { return info_dictionary_; }
  /// Returns the 20-byte hashes that name the torrent in handshakes and announces: v1 first, then truncated v2.
  const std::vector<std::string>& get_info_hashes() const { return info_hashes_; }
  /// Empty for a v1 torrent.
  const std::optional<MerkleTree>& get_merkle_tree() const { return merkle_tree_; }

  std::int64_t get_size() const { return content_->get_size(); }
  std::int64_t get_piece_size() const { return piece_size_; }
  std::int64_t get_piece_count() const { return count_units(get_size(), piece_size_); }
  /// Returns an empty range for an index past the last piece.
  ByteRange get_piece_range(std::int64_t piece_index) const;
  /// Widens `range` to whole verification units: pieces for v1, 16 KiB blocks for v2 and hybrid.
  ByteRange align_to_verification_units(ByteRange range) const;
  /// Bytes past the end of the file are zeros.
  std::string read_content(ByteRange range) const;

 private:
  std::shared_ptr<SourceReader> content_;
  std::int64_t piece_size_;
  std::optional<MerkleTree> merkle_tree_;
  std::string trackerless_metainfo_;
  std::string info_dictionary_;
  std::vector<std::string> info_hashes_;
};

/// Returns the torrent of `film`, which was made from `spec.content`. It hashes on every allowed core, unless the
/// hashes are cached in $XDG_CACHE_HOME/playhead-sim. Thread-safe.
std::shared_ptr<const Torrent> make_film_torrent(const FilmSpec& spec, const std::shared_ptr<SyntheticFilm>& film);

}  // namespace playhead::sim
