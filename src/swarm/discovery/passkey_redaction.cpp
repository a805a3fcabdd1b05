#include "swarm/discovery/passkey_redaction.hpp"

#include <algorithm>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/replace.hpp>

namespace playhead {
namespace {

constexpr std::size_t shared_size = 6;
constexpr std::size_t minimum_key_size = 20;

bool is_word_character(char character) {
  return std::isalnum(static_cast<unsigned char>(character)) != 0 || character == '-' || character == '_' ||
         character == '%';
}

/// Returns `url` in lower case, without its scheme, its host and the words that every tracker's URL has.
std::string extract_private_parts(std::string_view url) {
  const std::size_t authority = url.find("//") != std::string_view::npos ? url.find("//") + 2 : 0;
  const std::size_t path = std::min(url.find_first_of("/?", authority), url.size());
  const std::size_t user_end = url.substr(0, path).rfind('@');
  std::string parts(url.substr(path));
  if (user_end != std::string_view::npos && user_end > authority) {
    parts.append(" ").append(url.substr(authority, user_end - authority));
  }
  boost::to_lower(parts);
  for (const char* word : {"announce", "passkey", "torrent", "tracker"}) {
    boost::replace_all(parts, word, " ");
  }
  return parts;
}

bool may_be_passkey(const std::string& word, std::string_view private_parts) {
  for (std::size_t offset = 0; offset + shared_size <= word.size(); ++offset) {
    if (private_parts.find(std::string_view(word).substr(offset, shared_size)) != std::string_view::npos) {
      return true;
    }
  }
  return word.size() >= minimum_key_size && word.find_first_of("0123456789") != std::string::npos;
}

}  // namespace

std::string redact_passkeys(std::string_view text, std::string_view url) {
  const std::string private_parts = extract_private_parts(url);
  std::string redacted;
  while (!text.empty()) {
    const auto word_size = static_cast<std::size_t>(std::ranges::find_if_not(text, is_word_character) - text.begin());
    const std::string word(text.substr(0, std::max<std::size_t>(word_size, 1)));
    redacted += may_be_passkey(boost::to_lower_copy(word), private_parts) ? "[redacted]" : word;
    text.remove_prefix(word.size());
  }
  return redacted;
}

}  // namespace playhead
