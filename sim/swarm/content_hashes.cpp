#include "sim/swarm/content_hashes.hpp"

#include <future>

#include <fcntl.h>
#include <libtorrent/hasher.hpp>
#include <sys/file.h>

#include "core/child_process.hpp"
#include "core/error.hpp"
#include "core/file.hpp"
#include "core/interval_set.hpp"
#include "store/checksummed_file.hpp"

namespace playhead::sim {
namespace {

ContentHashes hash_pieces(SourceReader& content, const TorrentSpec& spec, Interval<std::int64_t> pieces) {
  ContentHashes hashes;
  std::vector<char> buffer(spec.piece_bytes);
  for (std::int64_t index = pieces.begin; index < pieces.end; ++index) {
    const auto size = static_cast<std::int64_t>(content.read(index * spec.piece_bytes, buffer));
    const lt::span<const char> piece(buffer.data(), size);
    if (spec.version != TorrentVersion::v2) {
      hashes.piece_sha1 += lt::hasher(piece).final().to_string();
    }
    for (std::int64_t offset = 0; spec.version != TorrentVersion::v1 && offset < size; offset += block_size) {
      hashes.block_sha256 +=
          lt::hasher256(piece.subspan(offset, std::min(block_size, size - offset))).final().to_string();
    }
  }
  return hashes;
}

std::filesystem::path get_cache_directory() {
  const char* cache_home = std::getenv("XDG_CACHE_HOME");
  const char* home = std::getenv("HOME");
  if (!cache_home && !home) {
    throw Error(ErrorCode::bad_request, "neither XDG_CACHE_HOME nor HOME is set");
  }
  return (cache_home ? std::filesystem::path(cache_home) : std::filesystem::path(home) / ".cache") / "playhead-sim";
}

}  // namespace

ContentHashes compute_content_hashes(SourceReader& content, const TorrentSpec& spec) {
  const std::int64_t piece_count = count_units(content.get_size(), spec.piece_bytes);
  const std::int64_t thread_count = std::min(piece_count, std::ssize(list_allowed_cpus()));
  std::vector<std::future<ContentHashes>> parts;
  for (std::int64_t index = 0; index < thread_count; ++index) {
    const Interval<std::int64_t> pieces{piece_count * index / thread_count, piece_count * (index + 1) / thread_count};
    parts.push_back(std::async(std::launch::async, hash_pieces, std::ref(content), spec, pieces));
  }
  ContentHashes hashes;
  for (auto& future : parts) {
    const ContentHashes part = future.get();
    hashes.piece_sha1 += part.piece_sha1;
    hashes.block_sha256 += part.block_sha256;
  }
  return hashes;
}

ContentHashes load_or_compute_content_hashes(SourceReader& content, const TorrentSpec& spec,
                                             std::string_view fingerprint) {
  const std::filesystem::path directory = get_cache_directory();
  const std::string name =
      fmt::format("hashes-v1-{}-{}-{}", fingerprint, static_cast<int>(spec.version), spec.piece_bytes);
  std::filesystem::create_directories(directory);
  const FileDescriptor lock = open_file(directory / (name + ".lock"), O_RDONLY | O_CREAT);
  check_system_call(flock(lock.get(), LOCK_EX), "flock");

  if (const auto cached = read_checksummed_file(directory / name, name)) {
    const std::string_view digests = cached->bytes.view();
    const std::size_t sha1_bytes =
        spec.version == TorrentVersion::v2 ? 0 : count_units(content.get_size(), spec.piece_bytes) * sha1_size;
    return {std::string(digests.substr(0, sha1_bytes)), std::string(digests.substr(sha1_bytes))};
  }
  ContentHashes hashes = compute_content_hashes(content, spec);
  write_checksummed_file(get_system_disk(), directory, directory / name,
                         attach_checksum(name, Bytes(hashes.piece_sha1 + hashes.block_sha256)));
  return hashes;
}

}  // namespace playhead::sim
