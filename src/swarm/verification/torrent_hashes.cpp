#include "swarm/verification/torrent_hashes.hpp"

#include <bit>

#include <libtorrent/hasher.hpp>
#include <libtorrent/torrent_info.hpp>

#include "core/hash.hpp"

namespace playhead {
namespace {

constexpr std::size_t hash_size = 32;
/// With its proof such a group is about one packet.
constexpr std::int64_t maximum_group_leaf_count = 32;

int compute_log2(std::int64_t power_of_two) { return std::countr_zero(static_cast<std::uint64_t>(power_of_two)); }

/// The number of hashes in `layer` must be a power of two.
std::string compute_merkle_root(std::string_view layer) {
  if (layer.size() == hash_size) {
    return std::string(layer);
  }
  const std::size_t half = layer.size() / 2;
  return compute_sha256(compute_merkle_root(layer.substr(0, half)) + compute_merkle_root(layer.substr(half)));
}

}  // namespace

TorrentHashes::TorrentHashes(const lt::add_torrent_params& params, lt::file_index_t file, const TorrentLayout& layout)
    : info_(params.ti),
      layout_(layout),
      tree_leaf_count_(std::bit_ceil(static_cast<std::uint32_t>(get_leaf_index(layout.file.end - 1) + 1))),
      group_leaf_count_(std::min(
          tree_leaf_count_, std::clamp<std::int64_t>(layout.piece_size / block_size, 2, maximum_group_leaf_count))) {
  if (!info_->v2()) {
    return;
  }
  root_ = info_->files().root(file).to_string();
  if (layout.file.size() <= layout.piece_size) {
    piece_layer_ = {info_->files().root(file)};
  } else if (file < params.merkle_trees.end_index()) {
    piece_layer_ = params.merkle_trees[file];
  }
  if (tree_leaf_count_ == 1) {
    leaf_groups_[0] = root_;
  }
}

bool TorrentHashes::has_piece_hashes() const { return !piece_layer_.empty() || info_->v1(); }

bool TorrentHashes::check_piece(PieceIndex piece, std::string_view content) const {
  if (!piece_layer_.empty()) {
    std::string leaves;
    for (std::size_t offset = 0; offset < content.size(); offset += block_size) {
      leaves += compute_sha256(content.substr(offset, block_size));
    }
    leaves.resize(std::min(tree_leaf_count_, layout_.piece_size / block_size) * hash_size);
    return compute_merkle_root(leaves) == piece_layer_.at(piece - layout_.find_piece(layout_.file.begin)).to_string();
  }
  const lt::piece_index_t index(static_cast<int>(piece.value));
  lt::hasher hasher(content);
  if (const std::string pad_file(info_->piece_size(index) - content.size(), 0); !pad_file.empty()) {
    hasher.update(pad_file);
  }
  return hasher.final() == info_->hash_for_piece(index);
}

bool TorrentHashes::check_block(std::int64_t offset, std::string_view content) const {
  return find_leaf(offset) == compute_sha256(content);
}

std::string_view TorrentHashes::find_leaf(std::int64_t offset) const {
  const std::int64_t index_in_group = get_leaf_index(offset) % group_leaf_count_;
  const auto group = leaf_groups_.find(get_leaf_index(offset) - index_in_group);
  return group == leaf_groups_.end() ? std::string_view()
                                     : std::string_view(group->second).substr(index_in_group * hash_size, hash_size);
}

LeafRequest TorrentHashes::make_leaf_request(std::int64_t offset) const {
  return {root_, get_leaf_index(offset) / group_leaf_count_ * group_leaf_count_, group_leaf_count_,
          compute_log2(tree_leaf_count_) - 1};
}

ByteRange TorrentHashes::get_range(const LeafRequest& request) const {
  return layout_.to_torrent_range(
      {request.first_leaf * block_size, (request.first_leaf + request.leaf_count) * block_size});
}

bool TorrentHashes::add_leaves(const LeafRequest& request, std::string_view hashes) {
  const std::size_t leaves_size = group_leaf_count_ * hash_size;
  const std::size_t proof_size = compute_log2(tree_leaf_count_ / group_leaf_count_) * hash_size;
  const ByteRange range = get_range(request);
  if (range.empty() || request != make_leaf_request(range.begin) || hashes.size() != leaves_size + proof_size) {
    return false;
  }
  std::string node = compute_merkle_root(hashes.substr(0, leaves_size));
  std::int64_t index = request.first_leaf / group_leaf_count_;
  for (std::size_t offset = leaves_size; offset < hashes.size(); offset += hash_size, index /= 2) {
    node = compute_sha256(node.insert(index % 2 == 0 ? hash_size : 0, hashes.substr(offset, hash_size)));
  }
  if (node == root_) {
    leaf_groups_[request.first_leaf] = hashes.substr(0, leaves_size);
  }
  return node == root_;
}

void TorrentHashes::forget_leaves(ByteRange range) {
  // Only the groups that lie wholly within `range`.
  const std::int64_t first_leaf = get_leaf_index(range.begin);
  const std::int64_t end_leaf = std::max(first_leaf, get_leaf_index(range.end) - group_leaf_count_ + 1);
  leaf_groups_.erase(leaf_groups_.lower_bound(first_leaf), leaf_groups_.lower_bound(end_leaf));
}

}  // namespace playhead
