#include "swarm/peer/rc4.hpp"

// OpenSSL 3 offers RC4 otherwise only through its legacy provider, which would have to be loaded for the process.
#define OPENSSL_SUPPRESS_DEPRECATED
#include <openssl/rc4.h>

namespace playhead {

Rc4::Rc4(std::string_view key) : state_(std::make_unique<RC4_KEY>()) {
  RC4_set_key(state_.get(), static_cast<int>(key.size()), reinterpret_cast<const unsigned char*>(key.data()));
  apply(std::string(1024, 0));
}

Rc4::Rc4(Rc4&& other) noexcept = default;
Rc4& Rc4::operator=(Rc4&& other) noexcept = default;
Rc4::~Rc4() = default;

void Rc4::apply_in_place(std::span<char> bytes) {
  auto* data = reinterpret_cast<unsigned char*>(bytes.data());
  RC4(state_.get(), bytes.size(), data, data);
}

std::string Rc4::apply(std::string bytes) {
  apply_in_place(bytes);
  return bytes;
}

}  // namespace playhead
