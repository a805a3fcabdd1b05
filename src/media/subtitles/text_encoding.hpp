#pragma once

#include <string>
#include <string_view>

namespace playhead {

/// Returns `text` as valid UTF-8. Unless it is that already, its encoding is detected from its content.
std::string convert_to_utf8(std::string_view text);

}  // namespace playhead
