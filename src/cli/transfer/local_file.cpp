#include "cli/transfer/local_file.hpp"

#include <fcntl.h>
#include <openssl/evp.h>
#include <unistd.h>

#include "cli/transfer/parallel.hpp"
#include "core/hash.hpp"
#include "core/log.hpp"
#include "import/incomplete_file.hpp"
#include "store/checksummed_file.hpp"
#include "swarm/upload_torrent.hpp"

namespace playhead {
namespace {

namespace fs = std::filesystem;

constexpr std::int64_t minimum_cached_size = 16 << 20;
/// The coarsest resolution of a file system's timestamps.
constexpr std::int64_t timestamp_resolution_s = 2;
constexpr std::int64_t local_read_size = 1 << 20;

std::size_t get_hashing_thread_count() { return std::clamp(std::thread::hardware_concurrency(), 1U, 8U); }

/// Returns an empty path if the user has no home directory.
fs::path find_cache_directory() {
  if (const char* cache = std::getenv("XDG_CACHE_HOME"); cache != nullptr && *cache != 0) {
    return fs::path(cache) / "playhead/piece-hashes";
  }
  const char* home = std::getenv("HOME");
  return home == nullptr ? fs::path() : fs::path(home) / ".cache/playhead/piece-hashes";
}

}  // namespace

LocalFile::LocalFile(fs::path path) : path_(std::move(path)), descriptor_(open_file(path_, O_RDONLY | O_NONBLOCK)) {
  const struct stat status = query_status();
  size_ = status.st_size;
  identity_ = fmt::format("{}-{}", status.st_dev, status.st_ino);
  has_recent_change_ = status.st_ctim.tv_sec + timestamp_resolution_s >= std::time(nullptr);
}

struct stat LocalFile::query_status() const {
  struct stat status{};
  check_system_call(::fstat(descriptor_.get(), &status), "cannot read " + path_.string());
  return status;
}

std::string LocalFile::query_version() const {
  const struct stat status = query_status();
  return fmt::format("{} {}.{} {}.{}", status.st_size, status.st_mtim.tv_sec, status.st_mtim.tv_nsec,
                     status.st_ctim.tv_sec, status.st_ctim.tv_nsec);
}

void LocalFile::read_exactly(std::int64_t offset, std::span<char> output) const {
  while (!output.empty()) {
    const std::int64_t count = ::pread(descriptor_.get(), output.data(), output.size(), offset);
    if (count <= 0) {
      throw std::system_error(count < 0 ? errno : ENODATA, std::generic_category(),
                              fmt::format("cannot read {} at offset {}", path_.string(), offset));
    }
    offset += count;
    output = output.subspan(count);
  }
}

void LocalFile::read_range(std::int64_t offset, std::int64_t size, std::string& output) const {
  output.resize(output.size() + size);
  read_exactly(offset, std::span(output).last(size));
}

std::string_view LocalFile::read_into_buffer(std::int64_t offset, std::int64_t size) const {
  thread_local std::string buffer;
  buffer.resize(size);
  read_exactly(offset, buffer);
  return buffer;
}

LocalFile::PieceHashes LocalFile::hash_pieces(const ProgressCallback& on_progress) const {
  const fs::path cache_directory = size_ < minimum_cached_size ? fs::path() : find_cache_directory();
  const fs::path cache_path = cache_directory / identity_;
  // The content is the offset of the zero run or -1, a line feed, and the hashes.
  const std::string cache_key = "2 " + version_;
  try {
    if (const auto cached = cache_directory.empty() ? std::nullopt : read_checksummed_file(cache_path, cache_key)) {
      const std::string_view content = cached->bytes.view();
      const std::int64_t offset = std::stoll(std::string(content.substr(0, content.find('\n'))));
      return {std::string(content.substr(content.find('\n') + 1)), offset < 0 ? std::nullopt : std::optional(offset)};
    }
  } catch (const std::runtime_error& error) {
    log_debug("piece_hashes_not_cached", {{"reason", error.what()}});
  }
  const std::size_t piece_count = (size_ + upload_piece_size - 1) / upload_piece_size;
  std::string hashes(piece_count * piece_hash_size, 0);
  std::vector<ZeroMargins> margins(piece_count);
  run_in_parallel(piece_count, get_hashing_thread_count(), [&](std::size_t index) {
    const std::int64_t offset = static_cast<std::int64_t>(index) * upload_piece_size;
    const std::string_view piece = read_into_buffer(offset, std::min(upload_piece_size, size_ - offset));
    hash_upload_piece(piece).copy(&hashes[index * piece_hash_size], piece_hash_size);
    margins[index] = measure_zero_margins(piece);
    on_progress(offset);
  });
  const std::optional<std::int64_t> zero_run_offset = find_zero_run(margins);
  try {
    if (!cache_directory.empty() && !has_recent_change_ && !has_changed()) {
      write_checksummed_file(
          get_system_disk(), cache_directory, cache_path,
          attach_checksum(cache_key, Bytes(fmt::format("{}\n{}", zero_run_offset.value_or(-1), hashes))));
    }
  } catch (const std::runtime_error& error) {
    log_debug("piece_hashes_not_cached", {{"reason", error.what()}});
  }
  return {hashes, zero_run_offset};
}

std::string LocalFile::compute_sha256(std::int64_t size, const ProgressCallback& on_progress) const {
  const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  EVP_DigestInit_ex(context.get(), EVP_sha256(), nullptr);
  for (std::int64_t offset = 0; offset < size; offset += local_read_size) {
    const std::string_view content = read_into_buffer(offset, std::min(local_read_size, size - offset));
    EVP_DigestUpdate(context.get(), content.data(), content.size());
    on_progress(offset);
  }
  std::string digest(EVP_MD_get_size(EVP_sha256()), 0);
  EVP_DigestFinal_ex(context.get(), reinterpret_cast<unsigned char*>(digest.data()), nullptr);
  return encode_hex(digest);
}

LocalFile::Comparison LocalFile::compare_pieces(const TorrentPieces& pieces, int file_index,
                                                const ProgressCallback& on_progress) const {
  const PieceRange range = pieces.find_pieces({file_index, 0, size_});
  std::mutex mutex;
  ByteSet matching_bytes;
  std::atomic<bool> has_mismatch = false;
  run_in_parallel(range.size(), get_hashing_thread_count(), [&](std::size_t index) {
    const PieceIndex piece = range.begin + static_cast<std::int64_t>(index);
    const std::vector<FileExtent> extents = pieces.list_extents({piece, piece + 1});
    if (has_mismatch || extents.size() != 1 || !pieces.has_hash(piece)) {
      return;
    }
    const FileExtent& extent = extents.front();
    if (!pieces.check_piece(piece, read_into_buffer(extent.offset, extent.size))) {
      has_mismatch = true;
      return;
    }
    on_progress(extent.offset);
    const std::scoped_lock lock(mutex);
    matching_bytes.insert({extent.offset, extent.offset + extent.size});
  });
  return {matching_bytes, has_mismatch};
}

}  // namespace playhead
