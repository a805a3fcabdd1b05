#pragma once

#include <optional>
#include <span>

#include "swarm/verification/torrent_hashes.hpp"

// The few messages of the BitTorrent peer protocol that bypass libtorrent.
namespace playhead {

enum class MessageId : std::uint8_t {
  choke = 0,
  unchoke = 1,
  interested = 2,
  not_interested = 3,
  have = 4,
  request = 6,
  piece = 7,
  cancel = 8,
  reject = 16,
  hash_request = 21,
  hashes = 22,
  hash_reject = 23,
};

/// MessageRenamer adds this to an id. No extension uses the resulting ids.
inline constexpr int renamed_id_offset = 0xe0;

/// Returns a length-prefixed message with `fields` as 32-bit integers, followed by `payload`.
std::string encode_message(MessageId id, std::initializer_list<std::int64_t> fields = {},
                           std::string_view payload = {});
std::string encode_hash_request(const LeafRequest& request);

struct PieceMessage {
  PieceIndex piece;
  std::int64_t offset = 0;
  std::string_view content;
};

struct HashesMessage {
  LeafRequest request;
  std::string_view hashes;
};

/// Both take a message after its id, and return nullopt if it is too short. A hash reject parses as hashes without any;
/// hashes of another layer than the leaves give nullopt.
std::optional<PieceMessage> parse_piece_message(std::string_view body);
std::optional<HashesMessage> parse_hashes_message(std::string_view body);

/// Follows the framing of the messages that a peer sends after its handshake, however they are split, and renames those
/// that answer our own requests. libtorrent would disconnect on a short block; a renamed one it passes to plugins.
class MessageRenamer {
 public:
  void rename_messages(std::span<char> stream);

 private:
  /// The bytes of the length prefix that were read; 4 when the id is next.
  std::size_t prefix_size_ = 0;
  std::uint32_t length_ = 0;
  std::size_t remaining_body_size_ = 0;
};

}  // namespace playhead
