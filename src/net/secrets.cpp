#include "net/secrets.hpp"

#include <algorithm>

#include "core/hash.hpp"

namespace playhead {
namespace {

constexpr std::size_t signature_size = 16;

std::string derive_key(std::string_view secret, std::string_view purpose) {
  return encode_hex(compute_hmac_sha256(secret, purpose));
}

std::string sign_with(std::string_view secret, std::string_view purpose, std::string_view message) {
  return encode_hex(compute_hmac_sha256(derive_key(secret, purpose), message).substr(0, signature_size));
}

}  // namespace

std::vector<std::string> Secrets::derive_keys(std::string_view purpose) const {
  std::vector<std::string> keys(values.size());
  std::ranges::transform(values, keys.begin(), [&](const auto& secret) { return derive_key(secret, purpose); });
  return keys;
}

std::string Secrets::sign(std::string_view purpose, std::string_view message) const {
  return sign_with(values.at(0), purpose, message);
}

bool Secrets::verify(std::string_view purpose, std::string_view message, std::string_view signature) const {
  return std::ranges::any_of(values, [&](const std::string& secret) {
    return compare_in_constant_time(sign_with(secret, purpose, message), signature);
  });
}

}  // namespace playhead
