#pragma once

#include <map>

#include "core/bytes.hpp"
#include "core/interval_set.hpp"
#include "media/source_reader.hpp"

namespace playhead {

/// Aligned blocks of a source file, by offset.
using SourceBlocks = std::map<std::int64_t, Bytes>;

/// Reads a source in whole aligned blocks, each once. A parser therefore sees the same buffers however the SourceReader
/// splits its reads, and can pass over a range again at no cost. Sequential reads that were not prefetched
/// get a read-ahead window that doubles.
class BlockCache {
 public:
  /// The size of a BitTorrent block, so that a read does not reach into a further verification unit.
  static constexpr std::int64_t block_size = 16 << 10;

  /// `header_blocks` are never read from `source` and never dropped.
  explicit BlockCache(SourceReader& source, SourceBlocks header_blocks = {})
      : source_(source), header_blocks_(std::move(header_blocks)) {}

  std::int64_t get_size() const { return source_.get_size(); }
  /// Returns the bytes from `offset` to the end of its block, or none outside the file. Throws
  /// ErrorCode::source_damaged if the cache would outgrow its limit, or the exception that the SourceReader threw.
  std::string_view read_block_suffix(std::int64_t offset);
  /// Returns the part of `range` that lies inside the file. Throws like read_block_suffix().
  std::string read_range(ByteRange range);
  /// Returns the offset of the first `signature` at or after `offset`, or the size of the file.
  std::int64_t find_signature(std::int64_t offset, std::string_view signature);
  /// Passes the blocks of the range that lie inside the file to SourceReader::prefetch.
  void prefetch_range(std::int64_t offset, std::int64_t size);

  /// Returns the blocks that were read from the source since the last clear().
  const SourceBlocks& get_blocks() const { return blocks_; }
  void clear() { retain_range({}); }
  /// Drops the blocks that do not overlap `range`.
  void retain_range(ByteRange range);
  /// Drops the blocks once they take a quarter of the limit. For a reader that passes over much of the file.
  void trim();
  /// While this is set, the source is not accessed: a read of any other block throws ErrorCode::not_found.
  void set_cached_only(bool is_cached_only) { is_cached_only_ = is_cached_only; }
  /// While this is set, a read also takes the prefetched blocks after its own that have arrived, so which blocks are
  /// cached depends on timing. It suits verified bytes only: each unverified one can delay a result by another piece.
  void set_reads_in_bulk(bool reads_in_bulk) { reads_in_bulk_ = reads_in_bulk; }
  /// For a reader of the whole file, which must be verified: reads in bulk, and keeps only the blocks near the latest.
  void set_sequential() { is_sequential_ = reads_in_bulk_ = true; }

 private:
  const Bytes& load_block(std::int64_t block_offset);
  void read_blocks(std::int64_t block_offset);
  void read_ahead(std::int64_t block_offset);

  SourceReader& source_;
  SourceBlocks header_blocks_;
  SourceBlocks blocks_;
  ByteSet prefetched_;
  ByteRange read_ahead_window_;
  bool is_cached_only_ = false;
  bool reads_in_bulk_ = false;
  bool is_sequential_ = false;
};

}  // namespace playhead
