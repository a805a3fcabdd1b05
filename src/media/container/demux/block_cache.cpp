#include "media/container/demux/block_cache.hpp"

#include "core/error.hpp"

namespace playhead {
namespace {

/// Holds 20 s of a film at 100 Mbit/s. It stops a demuxer that searches a long damaged stretch for the next packet.
constexpr std::int64_t capacity_bytes = 256 << 20;
constexpr std::int64_t minimum_read_ahead_size = 64 << 10;
constexpr std::int64_t maximum_read_ahead_size = 1 << 20;
/// That of a library chunk. Each round trip to the host costs as much as copying half of it.
constexpr std::int64_t maximum_bulk_size = 1 << 20;

/// The distance from the latest read within which a sequential reader keeps its blocks.
constexpr std::int64_t sequential_margin_size = 1 << 20;

std::int64_t align_down(std::int64_t offset) { return offset - offset % BlockCache::block_size; }

}  // namespace

std::string_view BlockCache::read_block_suffix(std::int64_t offset) {
  if (offset < 0 || offset >= get_size()) {
    return {};
  }
  return load_block(align_down(offset)).view().substr(offset % block_size);
}

std::string BlockCache::read_range(ByteRange range) {
  range = range.intersect({0, get_size()});
  std::string bytes;
  while (std::ssize(bytes) < range.size()) {
    bytes += read_block_suffix(range.begin + std::ssize(bytes)).substr(0, range.size() - bytes.size());
  }
  return bytes;
}

std::int64_t BlockCache::find_signature(std::int64_t offset, std::string_view signature) {
  for (offset = std::max(offset, 0L); offset < get_size();) {
    const std::string_view bytes = read_block_suffix(offset);
    for (std::size_t index = bytes.find(signature.front()); index != std::string_view::npos;
         index = bytes.find(signature.front(), index + 1)) {
      const std::int64_t candidate = offset + static_cast<std::int64_t>(index);
      if (signature.starts_with(bytes.substr(index, signature.size())) &&
          read_range({candidate, candidate + std::ssize(signature)}) == signature) {
        return candidate;
      }
    }
    offset += std::ssize(bytes);
  }
  return get_size();
}

void BlockCache::prefetch_range(std::int64_t offset, std::int64_t size) {
  std::int64_t begin = align_down(std::max(offset, 0L));
  const std::int64_t end = std::min(align_down(offset + size + block_size - 1), get_size());
  while (begin < end && (header_blocks_.contains(begin) || blocks_.contains(begin))) {
    begin += block_size;
  }
  if (begin < end && !is_cached_only_) {
    prefetched_.insert({begin, end});
    source_.prefetch(begin, end - begin);
  }
}

void BlockCache::retain_range(ByteRange range) {
  std::erase_if(
      blocks_, [range](const auto& block) { return range.intersect({block.first, block.first + block_size}).empty(); });
  prefetched_ = {};
  read_ahead_window_ = {};
}

void BlockCache::trim() {
  if (std::ssize(blocks_) * block_size > capacity_bytes / 4) {
    clear();
  }
}

void BlockCache::read_ahead(std::int64_t block_offset) {
  const std::int64_t doubled_size = block_offset == read_ahead_window_.end ? 2 * read_ahead_window_.size() : 0;
  const std::int64_t size = std::clamp(doubled_size, is_sequential_ ? maximum_read_ahead_size : minimum_read_ahead_size,
                                       maximum_read_ahead_size);
  read_ahead_window_ = {block_offset, block_offset + size};
  prefetch_range(block_offset, size);
}

const Bytes& BlockCache::load_block(std::int64_t block_offset) {
  for (const SourceBlocks* blocks : {&header_blocks_, &blocks_}) {
    if (const auto found = blocks->find(block_offset); found != blocks->end()) {
      return found->second;
    }
  }
  if (is_cached_only_) {
    throw Error(ErrorCode::not_found, fmt::format("the block at offset {} is not cached", block_offset));
  }
  if (is_sequential_ && std::ssize(blocks_) * block_size >= 4 * sequential_margin_size) {
    retain_range({block_offset - sequential_margin_size, block_offset + sequential_margin_size});
  }
  if (std::ssize(blocks_) * block_size >= capacity_bytes) {
    throw Error(ErrorCode::source_damaged, fmt::format("a header or segment spans more than {} MiB, up to offset {}",
                                                       capacity_bytes >> 20, block_offset));
  }
  if (!prefetched_.contains(block_offset)) {
    read_ahead(block_offset);
  }
  read_blocks(block_offset);
  return blocks_.at(block_offset);
}

void BlockCache::read_blocks(std::int64_t block_offset) {
  const std::int64_t bulk_size = reads_in_bulk_ ? maximum_bulk_size : block_size;
  const auto next_cached = blocks_.upper_bound(block_offset);
  const std::int64_t end = std::min({block_offset + (is_sequential_ ? maximum_read_ahead_size : bulk_size),
                                     prefetched_.find_first_missing(block_offset),
                                     next_cached == blocks_.end() ? get_size() : next_cached->first});
  const auto content = std::make_shared_for_overwrite<char[]>(end - block_offset);  // NOLINT(modernize-avoid-c-arrays)
  const std::span<char> buffer(content.get(), end - block_offset);
  std::int64_t size = 0;
  while (size < std::min(block_size, std::ssize(buffer))) {
    const std::size_t count = source_.read(block_offset + size, buffer.subspan(size));
    if (count == 0) {
      throw Error(ErrorCode::internal, fmt::format("the source ends before its size of {} bytes", get_size()));
    }
    size += static_cast<std::int64_t>(count);
  }
  const Bytes bytes(content, std::string_view(buffer.data(), size == std::ssize(buffer) ? size : align_down(size)));
  for (std::int64_t position = 0; position < std::ssize(bytes); position += block_size) {
    blocks_[block_offset + position] = bytes.slice(position, block_size);
  }
}

}  // namespace playhead
