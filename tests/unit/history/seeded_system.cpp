#include "seeded_system.hpp"

namespace playhead {
namespace {

constexpr Duration start_of_virtual_time = std::chrono::years(56);
SeededSystem* active_system = nullptr;

}  // namespace

SeededSystem::SeededSystem(const VirtualTime& virtual_time, std::uint64_t seed) : time(virtual_time), random(seed) {
  active_system = this;
}

SeededSystem::~SeededSystem() { active_system = nullptr; }

// The linker redirects the calls of the two functions here.
std::string generate_seeded_bytes(std::size_t size) asm("__wrap__ZN8playhead21generate_random_bytesB5cxx11Em");
std::string generate_real_bytes(std::size_t size) asm("__real__ZN8playhead21generate_random_bytesB5cxx11Em");
std::chrono::system_clock::time_point read_virtual_clock() asm("__wrap__ZNSt6chrono3_V212system_clock3nowEv");
std::chrono::system_clock::time_point read_real_clock() asm("__real__ZNSt6chrono3_V212system_clock3nowEv");

std::string generate_seeded_bytes(std::size_t size) {
  if (active_system == nullptr) {
    return generate_real_bytes(size);
  }
  std::string bytes(size, '\0');
  std::ranges::generate(bytes, [] { return static_cast<char>(active_system->random()); });
  return bytes;
}

std::chrono::system_clock::time_point read_virtual_clock() {
  if (active_system == nullptr) {
    return read_real_clock();
  }
  return std::chrono::system_clock::time_point(active_system->time.now().time_since_epoch() + start_of_virtual_time +
                                               active_system->clock_error);
}

}  // namespace playhead
