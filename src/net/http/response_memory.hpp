#pragma once

#include <atomic>
#include <filesystem>
#include <map>

#include "core/bytes.hpp"
#include "core/event_loop.hpp"

namespace playhead {

/// Bounds the memory of the response bodies that clients have yet to read, without ending any response.
///
/// A body beyond the memory limit is spilled: it is written to a file without a name and mapped from there. The kernel
/// can reclaim those pages, and never writes them to the disk if the client is fast.
class ResponseMemory : public std::enable_shared_from_this<ResponseMemory> {
 public:
  struct Options {
    std::int64_t max_memory_bytes = 0;
    std::int64_t max_spilled_bytes = 0;
    /// Nothing is spilled if it is empty.
    std::filesystem::path spill_directory;
  };

  /// `release_bytes` is called with the size of a body that fits neither limit, and must end other responses.
  ResponseMemory(EventLoop& loop, Options options, std::function<void(std::size_t)> release_bytes);

  /// Runs on the loop. Returns the same content, which counts until its last copy or slice is destroyed, on any
  /// thread. The caller must drop its other references to `bytes`. Bytes that count already are not counted again.
  Task<Bytes> admit_bytes(Bytes bytes);
  /// Thread-safe, like try_reserve(). Returns whether bodies take under half of the memory limit.
  bool has_spare_memory() const { return memory_bytes_ < options_.max_memory_bytes / 2; }
  /// Counts `size` bytes while the result lives. It is empty if they do not fit the memory limit.
  Subscription try_reserve(std::int64_t size);

 private:
  struct Buffer {
    Bytes bytes;
    /// Subtracts it from its total.
    Subscription accounting;
  };

  /// Returns nullptr unless an admitted buffer contains `bytes`.
  std::shared_ptr<const Buffer> find_buffer(const Bytes& bytes);
  /// Adds `size` to `total` until the result is destroyed.
  Subscription add_size(std::atomic<std::int64_t>& total, std::int64_t size);
  Bytes register_buffer(Bytes bytes, Subscription accounting);

  EventLoop& loop_;
  Options options_;
  std::function<void(std::size_t)> release_bytes_;
  std::atomic<std::int64_t> memory_bytes_ = 0;
  std::atomic<std::int64_t> spilled_bytes_ = 0;
  bool has_spill_failed_ = false;
  /// By the address of their first byte. Only the loop uses it, so it may list buffers that have been destroyed.
  std::map<const char*, std::weak_ptr<const Buffer>> buffers_;
  std::size_t purge_size_ = 0;
};

}  // namespace playhead
