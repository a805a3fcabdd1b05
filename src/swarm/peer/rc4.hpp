#pragma once

#include <memory>
#include <span>
#include <string>

struct rc4_key_st;  // NOLINT(readability-identifier-naming)

namespace playhead {

/// The cipher of Message Stream Encryption, which discards the first 1,024 bytes of the key stream.
class Rc4 {
 public:
  explicit Rc4(std::string_view key);
  Rc4(Rc4&& other) noexcept;
  Rc4& operator=(Rc4&& other) noexcept;
  ~Rc4();

  /// Encrypts or decrypts the next bytes of the stream.
  void apply_in_place(std::span<char> bytes);
  std::string apply(std::string bytes);

 private:
  std::unique_ptr<rc4_key_st> state_;
};

}  // namespace playhead
