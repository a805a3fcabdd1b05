#pragma once

#include <string>
#include <string_view>

namespace playhead {

/// Returns `text` as valid UTF-8. Unless it is that already, apart from a few damaged bytes, its encoding is detected
/// from its content. For a text that is too short for that, `language` decides; it may be empty.
std::string convert_to_utf8(std::string_view text, std::string_view language);

}  // namespace playhead
