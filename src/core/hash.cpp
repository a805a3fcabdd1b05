#include "core/hash.hpp"

#include <stdexcept>

#include <boost/algorithm/hex.hpp>
#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <openssl/sha.h>
#include <xxhash.h>
#ifdef __x86_64__
#include <xxh_x86dispatch.h>  // Replaces the SSE2 entry points with ones that select AVX2 or AVX-512 at run time.
#endif

namespace playhead {
namespace {

const unsigned char* as_input(std::string_view data) { return reinterpret_cast<const unsigned char*>(data.data()); }

unsigned char* as_output(std::string& data) { return reinterpret_cast<unsigned char*>(data.data()); }

}  // namespace

std::uint64_t compute_checksum(std::string_view data, std::uint64_t seed) {
  return XXH3_64bits_withSeed(data.data(), data.size(), seed);
}

std::string compute_sha256(std::string_view data) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  // SHA256() looks the algorithm up at each call, which costs more than a short input.
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  EVP_Digest(data.data(), data.size(), as_output(digest), nullptr, algorithm, nullptr);
  return digest;
}

std::string compute_hmac_sha256(std::string_view key, std::string_view data) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), as_input(data), data.size(), as_output(digest), nullptr);
  return digest;
}

bool compare_in_constant_time(std::string_view left, std::string_view right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

std::string generate_random_bytes(std::size_t size) {
  std::string bytes(size, '\0');
  if (RAND_bytes(as_output(bytes), static_cast<int>(size)) != 1) {
    throw std::runtime_error("RAND_bytes failed");
  }
  return bytes;
}

std::string encode_hex(std::string_view data) { return boost::algorithm::hex_lower(std::string(data)); }

}  // namespace playhead
