#pragma once

#include <string>
#include <string_view>

namespace playhead {

/// Returns `text` with "[redacted]" in place of each word that may be a passkey: one that shares six consecutive
/// characters with the user information, path or query of `url`, in any case, and any long word with a digit.
std::string redact_passkeys(std::string_view text, std::string_view url);

}  // namespace playhead
