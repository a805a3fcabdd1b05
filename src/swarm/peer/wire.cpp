#include "swarm/peer/wire.hpp"

#include <boost/endian/buffers.hpp>
#include <boost/endian/conversion.hpp>

namespace playhead {
namespace {

constexpr std::size_t field_size = 4;
constexpr std::size_t root_size = 32;

std::string encode_fields(std::initializer_list<std::int64_t> fields) {
  std::string result;
  for (const std::int64_t field : fields) {
    const boost::endian::big_uint32_buf_t buffer(static_cast<std::uint32_t>(field));
    result.append(buffer.data(), buffer.data() + field_size);
  }
  return result;
}

std::int64_t parse_field(std::string_view fields, std::size_t index) {
  return boost::endian::load_big_u32(reinterpret_cast<const unsigned char*>(&fields[index * field_size]));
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

std::optional<PieceMessage> parse_piece_message(std::string_view body) {
  if (body.size() < 2 * field_size) {
    return std::nullopt;
  }
  return PieceMessage{PieceIndex(parse_field(body, 0)), parse_field(body, 1), body.substr(2 * field_size)};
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

void MessageRenamer::rename_messages(std::span<char> stream) {
  while (stream.size() > remaining_body_size_) {
    char& byte = stream[remaining_body_size_];
    stream = stream.subspan(std::exchange(remaining_body_size_, 0) + 1);
    const auto value = static_cast<std::uint8_t>(byte);
    if (prefix_size_ < field_size) {
      length_ = length_ << 8 | value;
      const bool is_keep_alive = ++prefix_size_ == field_size && length_ == 0;
      prefix_size_ = is_keep_alive ? 0 : prefix_size_;
      continue;
    }
    if (const MessageId id{value}; id == MessageId::piece || id == MessageId::hashes || id == MessageId::hash_reject) {
      byte = static_cast<char>(value + renamed_id_offset);
    }
    remaining_body_size_ = std::exchange(length_, 0) - 1;
    prefix_size_ = 0;
  }
  remaining_body_size_ -= stream.size();
}

}  // namespace playhead
