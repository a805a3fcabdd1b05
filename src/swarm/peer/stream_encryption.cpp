#include "swarm/peer/stream_encryption.hpp"

#include <libtorrent/hasher.hpp>
#include <openssl/bn.h>

#include "core/byte_order.hpp"
#include "core/hash.hpp"

namespace playhead {
namespace {

using BigNumber = std::unique_ptr<BIGNUM, decltype(&BN_free)>;

constexpr std::size_t key_size = 96;
constexpr std::size_t digest_size = 20;
constexpr std::size_t maximum_padding_size = 512;
constexpr std::string_view verification_constant("\0\0\0\0\0\0\0\0", 8);
// The bits of crypto_provide and crypto_select.
constexpr std::uint32_t plain_text_method = 1;
constexpr std::uint32_t rc4_method = 2;

std::string compute_sha1(std::string_view bytes) { return lt::hasher(bytes).final().to_string(); }

BigNumber parse_number(std::string_view bytes) {
  return {BN_bin2bn(reinterpret_cast<const unsigned char*>(bytes.data()), static_cast<int>(bytes.size()), nullptr),
          &BN_free};
}

/// Returns `base` to the power of `exponent`, modulo the protocol's prime.
std::string compute_power(std::string_view base, std::string_view exponent) {
  static const BigNumber prime = [] {
    BIGNUM* number = nullptr;
    BN_hex2bn(&number,
              "FFFFFFFFFFFFFFFFC90FDAA22168C234C4C6628B80DC1CD129024E088A67CC74020BBEA63B139B22514A08798E3404DD"
              "EF9519B3CD3A431B302B0A6DF25F14374FE1356D6D51C245E485B576625E7EC6F44C42E9A63A36210000000000090563");
    return BigNumber(number, &BN_free);
  }();
  const std::unique_ptr<BN_CTX, decltype(&BN_CTX_free)> context(BN_CTX_new(), &BN_CTX_free);
  const BigNumber result(BN_new(), &BN_free);
  BN_mod_exp(result.get(), parse_number(base).get(), parse_number(exponent).get(), prime.get(), context.get());
  std::string bytes(key_size, 0);
  BN_bn2binpad(result.get(), reinterpret_cast<unsigned char*>(bytes.data()), key_size);
  return bytes;
}

/// Runs the Diffie-Hellman exchange, and returns the shared secret.
Task<std::string> exchange_keys(PeerStream& stream, TimePoint deadline, std::stop_token stop) {
  const std::string private_key = generate_random_bytes(digest_size);
  const std::size_t padding_size = parse_integer<2>(generate_random_bytes(2)) % maximum_padding_size;
  stream.send(compute_power("\x02", private_key) + generate_random_bytes(padding_size));
  co_return compute_power(co_await stream.read(key_size, deadline, std::move(stop)), private_key);
}

std::string obfuscate_info_hash(const std::string& info_hash, const std::string& secret) {
  std::string digest = compute_sha1("req2" + info_hash);
  std::ranges::transform(digest, compute_sha1("req3" + secret), digest.begin(), std::bit_xor());
  return digest;
}

/// Returns the verification constant, `methods` and the size of an empty padding.
std::string encode_methods(std::uint32_t methods) {
  return std::string(verification_constant) + encode_integer<4>(methods) + encode_integer<2>(0);
}

/// Reads a 16-bit size and that many bytes.
Task<std::string> read_sized_field(PeerStream& stream, Rc4& cipher, TimePoint deadline, std::stop_token stop) {
  const std::size_t size = parse_integer<2>(cipher.apply(co_await stream.read(2, deadline, stop)));
  co_return cipher.apply(co_await stream.read(size, deadline, stop));
}

/// Reads the peer's methods and the padding after them, and returns the one to use. Plain text saves CPU.
Task<std::uint32_t> read_method(PeerStream& stream, Rc4& cipher, bool requires_rc4, TimePoint deadline,
                                std::stop_token stop) {
  const std::uint32_t methods = parse_integer<4>(cipher.apply(co_await stream.read(4, deadline, stop)));
  const std::uint32_t method = !requires_rc4 && (methods & plain_text_method) != 0 ? plain_text_method : rc4_method;
  if ((methods & method) == 0) {
    throw Error(ErrorCode::protocol_mismatch, "the peer offers no acceptable encryption method");
  }
  co_await read_sized_field(stream, cipher, deadline, stop);
  co_return method;
}

}  // namespace

Task<> initiate_encryption(PeerStream& stream, std::string info_hash, std::string initial_payload, bool requires_rc4,
                           TimePoint deadline, std::stop_token stop) {
  const std::string secret = co_await exchange_keys(stream, deadline, stop);
  Rc4 encryption(compute_sha1("keyA" + secret + info_hash));
  Rc4 decryption(compute_sha1("keyB" + secret + info_hash));
  stream.send(compute_sha1("req1" + secret) + obfuscate_info_hash(info_hash, secret) +
              encryption.apply(encode_methods(requires_rc4 ? rc4_method : rc4_method | plain_text_method) +
                               encode_integer<2>(initial_payload.size()) + initial_payload));
  co_await stream.skip_through(decryption.apply(std::string(verification_constant)), maximum_padding_size, deadline,
                               stop);
  if (co_await read_method(stream, decryption, requires_rc4, deadline, stop) == rc4_method) {
    stream.set_ciphers(std::move(encryption), std::move(decryption));
  }
}

Task<> accept_encryption(PeerStream& stream, std::vector<std::string> info_hashes, bool requires_rc4,
                         TimePoint deadline, std::stop_token stop) {
  const std::string secret = co_await exchange_keys(stream, deadline, stop);
  co_await stream.skip_through(compute_sha1("req1" + secret), maximum_padding_size, deadline, stop);
  const auto info_hash =
      std::ranges::find(info_hashes, co_await stream.read(digest_size, deadline, stop),
                        [&secret](const std::string& hash) { return obfuscate_info_hash(hash, secret); });
  if (info_hash == info_hashes.end()) {
    throw Error(ErrorCode::not_found, "the peer asks for a torrent that is not open");
  }
  Rc4 encryption(compute_sha1("keyB" + secret + *info_hash));
  Rc4 decryption(compute_sha1("keyA" + secret + *info_hash));
  if (decryption.apply(co_await stream.read(verification_constant.size(), deadline, stop)) != verification_constant) {
    throw Error(ErrorCode::protocol_mismatch, "the peer's verification constant is wrong");
  }
  const std::uint32_t method = co_await read_method(stream, decryption, requires_rc4, deadline, stop);
  const std::string initial_payload = co_await read_sized_field(stream, decryption, deadline, stop);
  stream.send(encryption.apply(encode_methods(method)));
  if (method == rc4_method) {
    stream.set_ciphers(std::move(encryption), std::move(decryption));
  }
  stream.unread(initial_payload);
}

}  // namespace playhead
