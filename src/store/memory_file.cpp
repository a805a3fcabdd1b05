#include "store/memory_file.hpp"

#include <sys/mman.h>

#include "core/error.hpp"
#include "core/file.hpp"
#include "core/subscription.hpp"

namespace playhead {

Bytes copy_to_memory_file(const Bytes& bytes) {
  const auto file =
      std::make_shared<FileDescriptor>(check_system_call(::memfd_create("segment", MFD_CLOEXEC), "memfd_create"));
  write_all(file->get(), bytes.view());
  const std::size_t size = bytes.size();
  void* address = ::mmap(nullptr, size, PROT_READ, MAP_SHARED | MAP_POPULATE, file->get(), 0);
  if (address == MAP_FAILED) {
    throw_errno("mmap");
  }
  return {std::make_shared<Subscription>([file, address, size] { ::munmap(address, size); }),
          std::string_view(static_cast<const char*>(address), size), Bytes::FileLocation{file->get()}};
}

}  // namespace playhead
