#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace playhead {

/// Returns the 64-bit XXH3 of `data`. It detects damage, not forgery.
std::uint64_t compute_checksum(std::string_view data, std::uint64_t seed = 0);

/// Both return the 32 bytes of the digest.
std::string compute_sha256(std::string_view data);
std::string compute_hmac_sha256(std::string_view key, std::string_view data);

bool compare_in_constant_time(std::string_view left, std::string_view right);

/// Returns `size` cryptographically random bytes.
std::string generate_random_bytes(std::size_t size);

std::string encode_hex(std::string_view data);

}  // namespace playhead
