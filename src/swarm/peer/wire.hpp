#pragma once

#include <optional>

#include "swarm/verification/torrent_hashes.hpp"

// The messages of the BitTorrent peer protocol (BEP 3, 6, 10 and 52).
namespace playhead {

enum class MessageId : std::uint8_t {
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
  have_none = 15,
  reject = 16,
  allowed_fast = 17,
  extended = 20,
  hash_request = 21,
  hashes = 22,
  hash_reject = 23,
};

/// The first byte of an extended message that this host receives.
enum class ExtensionId : std::uint8_t { handshake = 0, metadata = 1, peer_exchange = 2, dont_have = 3 };

/// Returns a length-prefixed message with `fields` as 32-bit integers, followed by `payload`.
std::string encode_message(MessageId id, std::initializer_list<std::int64_t> fields = {},
                           std::string_view payload = {});
std::string encode_hash_request(const LeafRequest& request);

struct PieceMessage {
  PieceIndex piece;
  std::int64_t offset = 0;
  std::string_view content;
};

/// A request, a cancel or a reject.
struct RequestMessage {
  PieceIndex piece;
  std::int64_t offset = 0;
  std::int64_t size = 0;

  bool operator==(const RequestMessage&) const = default;
};

struct HashesMessage {
  LeafRequest request;
  std::string_view hashes;
};

// Each takes a message after its id, and returns nullopt if it is too short.

std::optional<PieceIndex> parse_piece_index(std::string_view body);
std::optional<PieceMessage> parse_piece_message(std::string_view body);
std::optional<RequestMessage> parse_request_message(std::string_view body);
/// A hash reject parses as hashes without any; hashes of another layer than the leaves give nullopt.
std::optional<HashesMessage> parse_hashes_message(std::string_view body);

/// Returns what follows the id `extension` in a message, or nullopt for any other message.
std::optional<std::string_view> find_extension_body(MessageId id, std::string_view body, ExtensionId extension);

}  // namespace playhead
