#include "members/fields.hpp"

#include <charconv>
#include <set>

#include "core/error.hpp"
#include "core/hash.hpp"

namespace playhead {
namespace {

/// Removes the text up to and including `separator` from `text`, and returns it without the separator.
std::string_view take_until(std::string_view& text, char separator) {
  const std::size_t size = text.find(separator);
  if (size == std::string_view::npos) {
    throw Error(ErrorCode::bad_request, "a line of member state must have a key, a timestamp and a value");
  }
  const std::string_view part = text.substr(0, size);
  text.remove_prefix(size + 1);
  return part;
}

}  // namespace

int get_member_shard(std::string_view key) {
  return static_cast<int>(compute_checksum(key.substr(0, key.find('/'))) % member_shard_count);
}

std::string encode_fields(const Fields& fields) {
  std::string text;
  for (const auto& [key, field] : fields) {
    fmt::format_to(std::back_inserter(text), "{}\t{}\t{}\n", key, field.written_at, field.value);
  }
  return text;
}

Fields decode_fields(std::string_view text, std::size_t prefix_size) {
  Fields fields;
  while (!text.empty()) {
    std::string_view line = take_until(text, '\n');
    const std::string_view key = take_until(line, '\t');
    const std::string_view digits = take_until(line, '\t');
    Timestamp written_at = 0;
    if (const auto [end, error] = std::from_chars(digits.begin(), digits.end(), written_at);
        error != std::errc() || end != digits.end()) {
      throw Error(ErrorCode::bad_request, fmt::format("the timestamp '{:.100}' is no integer", digits));
    }
    Register<std::string> field{written_at, std::string(line)};
    if (const std::string name(key.substr(prefix_size)); fields.empty() || fields.rbegin()->first < name) {
      fields.emplace_hint(fields.end(), name, std::move(field));
    } else {
      join_maps(fields, {{name, field}});
    }
  }
  return fields;
}

Fields join_texts(const std::vector<Bytes>& texts, std::size_t prefix_size) {
  Fields joined;
  std::set<std::string_view> decoded;
  for (const Bytes& text : texts) {
    if (decoded.insert(text.view()).second) {
      Fields fields = decode_fields(text.view(), prefix_size);
      if (joined.empty()) {
        joined.swap(fields);
      }
      join_maps(joined, fields);
    }
  }
  return joined;
}

std::string_view select_lines(std::string_view text, std::string_view prefix) {
  const auto skip_lines = [&](std::size_t offset, bool has_prefix) {
    while (offset < text.size() && text.substr(offset).starts_with(prefix) == has_prefix) {
      offset = std::min(text.find('\n', offset), text.size() - 1) + 1;
    }
    return offset;
  };
  const std::size_t begin = skip_lines(0, false);
  return text.substr(begin, skip_lines(begin, true) - begin);
}

}  // namespace playhead
