#include "core/base64.hpp"

#include <boost/beast/core/detail/base64.hpp>

#include "core/error.hpp"

namespace playhead {
namespace base64 = boost::beast::detail::base64;

std::string encode_base64(std::string_view data) {
  std::string text(base64::encoded_size(data.size()), '\0');
  base64::encode(text.data(), data.data(), data.size());
  return text;
}

std::string decode_base64(std::string_view text) {
  std::string data(text.size(), '\0');
  const auto [data_size, decoded_size] = base64::decode(data.data(), text.data(), text.size());
  if (text.size() % 4 != 0 || text.find_first_not_of('=', decoded_size) != std::string_view::npos) {
    throw Error(ErrorCode::bad_request, fmt::format("invalid base64 at offset {}", decoded_size));
  }
  data.resize(data_size);
  return data;
}

}  // namespace playhead
