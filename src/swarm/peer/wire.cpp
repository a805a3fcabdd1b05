#include "swarm/peer/wire.hpp"

#include "core/byte_order.hpp"

namespace playhead {
namespace {

constexpr std::size_t field_size = 4;
constexpr std::size_t root_size = 32;

std::string encode_fields(std::initializer_list<std::int64_t> fields) {
  std::string result;
  for (const std::int64_t field : fields) {
    result += encode_integer<field_size>(field);
  }
  return result;
}

std::int64_t parse_field(std::string_view fields, std::size_t index) {
  return parse_integer<field_size>(fields, index * field_size);
}

}  // namespace

std::string encode_message(MessageId id, std::initializer_list<std::int64_t> fields, std::string_view payload) {
  const std::string header = static_cast<char>(id) + encode_fields(fields);
  return encode_fields({std::ssize(header) + std::ssize(payload)}).append(header).append(payload);
}

std::string encode_hash_request(const LeafRequest& request) {
  const std::string fields = encode_fields({0, request.first_leaf, request.leaf_count, request.proof_layer_count});
  return encode_message(MessageId::hash_request, {}, request.root + fields);
}

std::optional<PieceIndex> parse_piece_index(std::string_view body) {
  return body.size() < field_size ? std::nullopt : std::optional(PieceIndex(parse_field(body, 0)));
}

std::optional<PieceMessage> parse_piece_message(std::string_view body) {
  if (body.size() < 2 * field_size) {
    return std::nullopt;
  }
  return PieceMessage{PieceIndex(parse_field(body, 0)), parse_field(body, 1), body.substr(2 * field_size)};
}

std::optional<RequestMessage> parse_request_message(std::string_view body) {
  if (body.size() < 3 * field_size) {
    return std::nullopt;
  }
  return RequestMessage{PieceIndex(parse_field(body, 0)), parse_field(body, 1), parse_field(body, 2)};
}

std::optional<HashesMessage> parse_hashes_message(std::string_view body) {
  const std::string_view fields = body.substr(std::min(root_size, body.size()));
  if (fields.size() < 4 * field_size || parse_field(fields, 0) != 0) {
    return std::nullopt;
  }
  return HashesMessage{
      {std::string(body.substr(0, root_size)), parse_field(fields, 1), parse_field(fields, 2), parse_field(fields, 3)},
      fields.substr(4 * field_size)};
}

std::optional<std::string_view> find_extension_body(MessageId id, std::string_view body, ExtensionId extension) {
  const bool is_match = id == MessageId::extended && body.starts_with(static_cast<char>(extension));
  return is_match ? std::optional(body.substr(1)) : std::nullopt;
}

}  // namespace playhead
