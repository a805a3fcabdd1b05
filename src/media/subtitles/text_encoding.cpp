#include "media/subtitles/text_encoding.hpp"

#include <memory>

#include <uchardet.h>
#include <unicode/unistr.h>

namespace playhead {
namespace {

/// Subtitles that are labelled ISO 8859-1 use this superset's quotation marks, dashes and ellipsis.
constexpr const char* default_encoding = "windows-1252";

std::string detect_encoding(std::string_view text) {
  const std::unique_ptr<uchardet, decltype(&uchardet_delete)> detector(uchardet_new(), uchardet_delete);
  uchardet_handle_data(detector.get(), text.data(), text.size());
  uchardet_data_end(detector.get());
  const std::string_view encoding = uchardet_get_charset(detector.get());
  return std::string(encoding.empty() || encoding == "ISO-8859-1" ? default_encoding : encoding);
}

/// iconv is no choice here: it loads its converters from files, which the sandbox denies.
std::string decode_text(std::string_view text, const std::string& encoding) {
  std::string utf8;
  return icu::UnicodeString(text.data(), static_cast<std::int32_t>(text.size()), encoding.c_str()).toUTF8String(utf8);
}

}  // namespace

std::string convert_to_utf8(std::string_view text) {
  std::string utf8 = decode_text(text, "UTF-8");
  return utf8 == text ? utf8 : decode_text(text, detect_encoding(text));
}

}  // namespace playhead
