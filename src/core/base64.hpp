#pragma once

#include <string>
#include <string_view>

namespace playhead {

/// Both use the standard alphabet with padding.
std::string encode_base64(std::string_view data);
/// Throws ErrorCode::bad_request.
std::string decode_base64(std::string_view text);

}  // namespace playhead
