#include "core/unicode.hpp"

#include <algorithm>
#include <memory>
#include <mutex>

#include <unicode/translit.h>
#include <unicode/uchar.h>

#include "core/error.hpp"

namespace playhead {
namespace {

icu::UnicodeString decode_utf8(std::string_view text) {
  return icu::UnicodeString::fromUTF8({text.data(), static_cast<std::int32_t>(text.size())});
}

std::string encode_utf8(const icu::UnicodeString& text) {
  std::string bytes;
  return text.toUTF8String(bytes);
}

/// Latin-ASCII covers the letters that have no decomposition, such as "ø", and typographic punctuation.
void remove_accents(icu::UnicodeString& text) {
  static UErrorCode status = U_ZERO_ERROR;
  static const std::unique_ptr<icu::Transliterator> transliterator(icu::Transliterator::createInstance(
      "NFKD; [[:Nonspacing Mark:][:Format:]] Remove; Latin-ASCII; NFC", UTRANS_FORWARD, status));
  if (!transliterator) {
    throw Error(ErrorCode::internal, fmt::format("ICU cannot create a transliterator: {}", u_errorName(status)));
  }
  static std::mutex mutex;
  const std::scoped_lock lock(mutex);
  transliterator->transliterate(text);
}

}  // namespace

std::string fold_text(std::string_view text) {
  icu::UnicodeString input = decode_utf8(text);
  if (std::ranges::any_of(text, [](unsigned char byte) { return byte > 0x7F; })) {
    remove_accents(input);
  }
  input.foldCase();
  icu::UnicodeString output;
  for (std::int32_t offset = 0; offset < input.length(); offset = input.moveIndex32(offset, 1)) {
    const UChar32 character = input.char32At(offset);
    if ((U_GET_GC_MASK(character) & (U_GC_P_MASK | U_GC_Z_MASK | U_GC_CC_MASK)) == 0) {
      output += character;
    } else if (character != '\'' && output.endsWith(u" ", 1) == 0) {
      output += u' ';
    }
  }
  return encode_utf8(output.trim());
}

std::string make_label(std::string_view text, std::size_t maximum_size) {
  std::string label = encode_utf8(decode_utf8(text).trim());
  std::ranges::replace_if(label, [](unsigned char byte) { return byte < ' ' || byte == 0x7F; }, ' ');
  std::size_t size = std::min(label.size(), maximum_size);
  while (U8_IS_TRAIL(label[size])) {
    --size;
  }
  return label.substr(0, size);
}

}  // namespace playhead
