#include "encoder/shared_payloads.hpp"

#include <atomic>

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include "core/error.hpp"

namespace playhead {
namespace {

constexpr std::size_t memory_size = 2 * SharedPayloads::region_size;
constexpr std::size_t maximum_size = SharedPayloads::region_size - SharedPayloads::payload_offset;

std::shared_ptr<char> map_memory(const FileDescriptor& memory) {
  void* const address = ::mmap(nullptr, memory_size, PROT_READ | PROT_WRITE, MAP_SHARED, memory.get(), 0);
  check_system_call(address == MAP_FAILED ? -1 : 0, "mmap");
  return {static_cast<char*>(address), [](char* mapping) { ::munmap(mapping, memory_size); }};
}

}  // namespace

FileDescriptor SharedPayloads::create_memory() {
  FileDescriptor memory(check_system_call(::memfd_create("payloads", MFD_CLOEXEC | MFD_ALLOW_SEALING), "memfd_create"));
  check_system_call(::ftruncate(memory.get(), memory_size), "ftruncate");
  // The host would get SIGBUS in memory that has shrunk.
  check_system_call(::fcntl(memory.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL), "fcntl");
  return memory;
}

SharedPayloads::SharedPayloads(const FileDescriptor& memory, Side side)
    : mapping_(map_memory(memory)),
      outgoing_(mapping_.get() + (side == Side::host ? 0 : region_size)),
      incoming_(mapping_.get() + (side == Side::host ? region_size : 0)) {}

bool SharedPayloads::try_store(std::string_view payload) {
  if (payload.size() > maximum_size || std::atomic_ref(*outgoing_).exchange(1) != 0) {
    return false;
  }
  payload.copy(outgoing_ + payload_offset, payload.size());
  return true;
}

Bytes SharedPayloads::take_payload(std::size_t size) {
  if (size > maximum_size) {
    throw std::length_error(fmt::format("a shared payload of size {} is too large", size));
  }
  Bytes payload(std::string(incoming_ + payload_offset, size));
  std::atomic_ref(*incoming_).store(0);
  return payload;
}

}  // namespace playhead
