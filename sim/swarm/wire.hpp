#pragma once

#include <string>

#include <boost/endian/conversion.hpp>
#include <libtorrent/bdecode.hpp>
#include <libtorrent/bencode.hpp>
#include <libtorrent/entry.hpp>

#include "sim/film/big_endian.hpp"

// The encoding of the BitTorrent wire protocol: BEP 3, with the fast extension (BEP 6), the extension protocol (BEP 10)
// and version 2 (BEP 52).
namespace playhead::sim {

enum class MessageType : std::uint8_t {
  choke = 0,
  unchoke = 1,
  interested = 2,
  not_interested = 3,
  have = 4,
  bitfield = 5,
  request = 6,
  piece = 7,
  cancel = 8,
  have_all = 14,
  reject_request = 16,
  extended = 20,
  hash_request = 21,
  hashes = 22,
  hash_reject = 23,
};

/// Returns the big-endian 32-bit integer at `4 * index` in `bytes`, which must hold it.
inline std::uint32_t read_word(std::string_view bytes, std::size_t index) {
  return boost::endian::load_big_u32(reinterpret_cast<const unsigned char*>(&bytes[4 * index]));
}

struct Handshake {
  static constexpr std::string_view prefix = "\023BitTorrent protocol";
  static constexpr std::size_t size = 68;
  static constexpr std::uint32_t extension_protocol_flag = 0x100000;
  static constexpr std::uint32_t v2_upgrade_flag = 0x10;
  static constexpr std::uint32_t fast_extension_flag = 0x04;

  /// The last four reserved bytes.
  std::uint32_t flags = 0;
  std::string info_hash;
  std::string peer_id;

  static Handshake parse(std::string_view bytes) {
    bytes.remove_prefix(prefix.size());
    return {read_word(bytes, 1), std::string(bytes.substr(8, 20)), std::string(bytes.substr(28))};
  }

  std::string serialize() const { return std::string(prefix) + encode_big_endian<4>(0, flags) + info_hash + peer_id; }
};

/// Returns a length-prefixed message. The length includes `omitted_size` bytes that the caller appends.
inline std::string make_message(MessageType type, std::string_view payload = {}, std::size_t omitted_size = 0) {
  return (encode_big_endian<4>(1 + payload.size() + omitted_size) + encode_big_endian<1>(type)).append(payload);
}

inline std::string encode_entry(const lt::entry& entry) {
  std::string bytes;
  lt::bencode(std::back_inserter(bytes), entry);
  return bytes;
}

}  // namespace playhead::sim
