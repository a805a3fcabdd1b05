#include "encoder/worker/resource_guard.hpp"

#include <atomic>
#include <cstdio>

#include <dlfcn.h>
#include <malloc.h>
#include <pthread.h>

#include "encoder/worker_protocol.hpp"

namespace playhead {
namespace {

std::atomic<bool> is_guard_enabled = false;
std::atomic<bool> is_error_printed = false;
std::atomic<bool> is_heap_limit_exceeded = false;

}  // namespace

std::size_t get_used_heap_size() {
  const struct mallinfo2 heap = ::mallinfo2();
  return heap.uordblks + heap.hblkhd;
}

void enable_resource_guard(bool prints_error) {
  is_error_printed = prints_error;
  is_guard_enabled = true;
}

void exit_for_resource_shortage() {
  if (is_error_printed) {
    std::ignore = std::fputs("error: cannot allocate memory or create a thread\n", stderr);
  }
  std::_Exit(resource_shortage_exit_code);
}

bool has_heap_limit_failure() { return is_heap_limit_exceeded; }

bool take_heap_limit_failure() { return is_heap_limit_exceeded.exchange(false); }

// A sanitizer intercepts the same functions, and ends the process when an allocation fails.
#if !__has_feature(address_sanitizer) && !__has_feature(thread_sanitizer)

namespace {

void* check_allocation(void* address, std::size_t size) {
  if (address == nullptr && size > 0 && is_guard_enabled) {
    if (size < maximum_heap_size && get_used_heap_size() + size < maximum_heap_size) {
      exit_for_resource_shortage();
    }
    is_heap_limit_exceeded = true;
  }
  return address;
}

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming,readability-inconsistent-declaration-parameter-name)
extern "C" {

void* __libc_malloc(std::size_t size);
void* __libc_calloc(std::size_t count, std::size_t size);
void* __libc_realloc(void* address, std::size_t size);
void* __libc_memalign(std::size_t alignment, std::size_t size);

void* malloc(std::size_t size) noexcept { return check_allocation(__libc_malloc(size), size); }

void* calloc(std::size_t count, std::size_t size) noexcept {
  return check_allocation(__libc_calloc(count, size), count * size);
}

void* realloc(void* address, std::size_t size) noexcept {
  return check_allocation(__libc_realloc(address, size), size);
}

void* memalign(std::size_t alignment, std::size_t size) noexcept {
  return check_allocation(__libc_memalign(alignment, size), size);
}

int posix_memalign(void** address, std::size_t alignment, std::size_t size) noexcept {
  *address = check_allocation(__libc_memalign(alignment, size), size);
  return *address == nullptr ? ENOMEM : 0;
}

int pthread_create(pthread_t* thread, const pthread_attr_t* attributes, void* (*routine)(void*),
                   void* argument) noexcept {
  static const auto create_thread = reinterpret_cast<decltype(&pthread_create)>(::dlsym(RTLD_NEXT, "pthread_create"));
  const int result = create_thread(thread, attributes, routine, argument);
  if (result != 0 && is_guard_enabled) {
    exit_for_resource_shortage();
  }
  return result;
}
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming,readability-inconsistent-declaration-parameter-name)

#endif

}  // namespace playhead
