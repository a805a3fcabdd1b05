#pragma once

#include <map>
#include <memory>

#include <libtorrent/add_torrent_params.hpp>

#include "swarm/torrent_layout.hpp"

namespace playhead {

/// A BEP 52 request for leaf hashes, with the proof that links them to the file's root.
struct LeafRequest {
  std::string root;
  std::int64_t first_leaf = 0;
  std::int64_t leaf_count = 0;
  std::int64_t proof_layer_count = 0;

  bool operator==(const LeafRequest&) const = default;
};

/// The hashes of one file of a torrent: those of its pieces, and for v2 and hybrid torrents those of the blocks for
/// which a peer has supplied a valid proof.
class TorrentHashes {
 public:
  /// `params.ti` must be set.
  TorrentHashes(const lt::add_torrent_params& params, lt::file_index_t file, const TorrentLayout& layout);

  /// False for a v2 torrent that came from a magnet link.
  bool has_piece_hashes() const;
  /// Requires has_piece_hashes().
  bool check_piece(PieceIndex piece, std::string_view content) const;
  bool check_block(std::int64_t offset, std::string_view content) const;

  bool has_hash_tree() const { return !root_.empty(); }
  bool has_block_hash(std::int64_t offset) const { return !find_leaf(offset).empty(); }
  /// Returns the request for the group of leaves around `offset`.
  LeafRequest make_leaf_request(std::int64_t offset) const;
  ByteRange get_range(const LeafRequest& request) const;
  /// Returns false unless `request` is one of make_leaf_request() and `hashes` are its leaves and their proof.
  bool add_leaves(const LeafRequest& request, std::string_view hashes);
  void forget_leaves(ByteRange range);

 private:
  std::int64_t get_leaf_index(std::int64_t offset) const { return (offset - layout_.file.begin) / block_size; }
  std::string_view find_leaf(std::int64_t offset) const;

  std::shared_ptr<const lt::torrent_info> info_;
  TorrentLayout layout_;
  std::string root_;
  std::vector<lt::sha256_hash> piece_layer_;
  /// Powers of two.
  std::int64_t tree_leaf_count_;
  std::int64_t group_leaf_count_;
  /// The concatenated hashes of each group, by its first leaf.
  std::map<std::int64_t, std::string> leaf_groups_;
};

}  // namespace playhead
