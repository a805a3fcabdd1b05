#include "net/rpc/rpc_frame.hpp"

#include <boost/endian/conversion.hpp>

#include "core/error.hpp"

namespace playhead {
namespace {

constexpr std::size_t prefix_size = 4;

}  // namespace

std::string serialize_frame_header(RpcFrame frame) {
  std::string header(prefix_size, '\0');
  Json::to_msgpack(
      Json::array({frame.type, frame.call_id, frame.method, std::move(frame.message.body), frame.is_background}),
      header);
  boost::endian::store_big_u32(reinterpret_cast<unsigned char*>(header.data()), header.size() - prefix_size);
  return header;
}

RpcFrame parse_frame(const Bytes& serialized) {
  try {
    const Bytes content = serialized.slice(prefix_size);
    const std::size_t size = boost::endian::load_big_u32(reinterpret_cast<const unsigned char*>(serialized.data()));
    Json fields = Json::from_msgpack(content.view().substr(0, size));
    return {static_cast<RpcFrame::Type>(fields.at(0).get<int>()),
            fields.at(1),
            fields.at(2),
            {std::move(fields.at(3)), content.slice(size)},
            fields.at(4)};
  } catch (const std::exception& exception) {
    throw Error(ErrorCode::protocol_mismatch, fmt::format("malformed RPC frame: {}", exception.what()));
  }
}

}  // namespace playhead
