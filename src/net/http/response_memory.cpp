#include "net/http/response_memory.hpp"

#include <fcntl.h>
#include <sys/mman.h>

#include "core/file.hpp"
#include "core/future.hpp"
#include "core/log.hpp"
#include "core/metrics.hpp"

namespace playhead {
namespace {

/// A socket's buffer takes a smaller body at once.
constexpr std::int64_t min_counted_size = 16 * 1024;
/// A quarter of what the store leaves free.
constexpr std::uintmax_t min_free_disk_bytes = 250'000'000;

/// The mapping keeps the file, so a spilled body needs no descriptor.
Bytes spill_to_file(const std::filesystem::path& directory, const Bytes& bytes) {
  const std::size_t size = bytes.size();
  if (std::filesystem::space(directory).available < size + min_free_disk_bytes) {
    throw std::system_error(std::make_error_code(std::errc::no_space_on_device), directory);
  }
  const FileDescriptor file = open_file(directory, O_TMPFILE | O_RDWR, 0600);
  write_all(file.get(), bytes.view());
  void* address = ::mmap(nullptr, size, PROT_READ, MAP_SHARED, file.get(), 0);
  check_system_call(address == MAP_FAILED ? -1 : 0, "mmap");
  return {std::shared_ptr<void>(address, [size](void* mapping) { ::munmap(mapping, size); }),
          {static_cast<const char*>(address), size}};
}

}  // namespace

ResponseMemory::ResponseMemory(EventLoop& loop, Options options, std::function<void(std::size_t)> release_bytes)
    : loop_(loop), options_(std::move(options)), release_bytes_(std::move(release_bytes)) {}

Task<Bytes> ResponseMemory::admit_bytes(Bytes bytes) {
  const std::int64_t size = std::ssize(bytes);
  if (size < min_counted_size) {
    co_return bytes;
  }
  if (std::shared_ptr<const Buffer> buffer = find_buffer(bytes)) {
    co_return Bytes(std::move(buffer), bytes.view());
  }
  if (Subscription reservation = try_reserve(size)) {
    co_return register_buffer(std::move(bytes), std::move(reservation));
  }
  if (!options_.spill_directory.empty() && spilled_bytes_ + size <= options_.max_spilled_bytes) {
    Subscription accounting = add_size(spilled_bytes_, size);
    try {
      Bytes mapped = co_await run_blocking(loop_, [&] { return spill_to_file(options_.spill_directory, bytes); });
      has_spill_failed_ = false;
      get_counter("playhead_http_spilled_bytes_total", "Response bodies that were moved from memory to files.")
          .Increment(static_cast<double>(size));
      co_return register_buffer(std::move(mapped), std::move(accounting));
    } catch (const std::system_error& error) {
      if (!std::exchange(has_spill_failed_, true)) {
        log_warning("response_not_spilled", {{"reason", error.what()}});
      }
    }
  }
  release_bytes_(bytes.size());
  co_return register_buffer(std::move(bytes), add_size(memory_bytes_, size));
}

Subscription ResponseMemory::try_reserve(std::int64_t size) {
  Subscription reservation = add_size(memory_bytes_, size);
  return memory_bytes_ <= options_.max_memory_bytes ? std::move(reservation) : Subscription();
}

std::shared_ptr<const ResponseMemory::Buffer> ResponseMemory::find_buffer(const Bytes& bytes) {
  for (auto next = buffers_.upper_bound(bytes.data()); next != buffers_.begin();) {
    std::shared_ptr<const Buffer> buffer = std::prev(next)->second.lock();
    if (buffer) {
      const bool contains = std::less_equal()(bytes.view().end(), buffer->bytes.view().end());
      return contains ? buffer : nullptr;
    }
    buffers_.erase(std::prev(next));
  }
  return nullptr;
}

Subscription ResponseMemory::add_size(std::atomic<std::int64_t>& total, std::int64_t size) {
  total += size;
  return Subscription([self = shared_from_this(), &total, size] { total -= size; });
}

Bytes ResponseMemory::register_buffer(Bytes bytes, Subscription accounting) {
  if (buffers_.size() > purge_size_) {
    std::erase_if(buffers_, [](const auto& entry) { return entry.second.expired(); });
    purge_size_ = 2 * buffers_.size();
  }
  const auto buffer = std::make_shared<const Buffer>(std::move(bytes), std::move(accounting));
  buffers_[buffer->bytes.data()] = buffer;
  return {buffer, buffer->bytes.view()};
}

}  // namespace playhead
