#pragma once

#include <string>
#include <vector>

namespace playhead {

/// The lines of the secret file. The first signs and all verify, so the secret can rotate without downtime.
struct Secrets {
  std::vector<std::string> values;

  /// Returns one hexadecimal key per secret, in order. A key for one `purpose` reveals nothing about the secrets or
  /// about keys for other purposes.
  std::vector<std::string> derive_keys(std::string_view purpose) const;

  /// Returns a hexadecimal 128-bit authentication code of `message`.
  std::string sign(std::string_view purpose, std::string_view message) const;
  bool verify(std::string_view purpose, std::string_view message, std::string_view signature) const;
};

}  // namespace playhead
