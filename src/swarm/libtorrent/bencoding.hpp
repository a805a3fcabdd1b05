#pragma once

#include <libtorrent/bdecode.hpp>
#include <libtorrent/bencode.hpp>
#include <libtorrent/entry.hpp>

namespace playhead {

inline std::string bencode(const lt::entry& value) {
  std::string bytes;
  lt::bencode(std::back_inserter(bytes), value);
  return bytes;
}

/// Decodes the dictionary with which `bytes` begin. The result refers to `bytes`, and is false if there is none.
inline lt::bdecode_node bdecode_dictionary(std::string_view bytes) {
  lt::error_code error;
  lt::bdecode_node node = lt::bdecode(bytes, error);
  return !error && node.type() == lt::bdecode_node::dict_t ? std::move(node) : lt::bdecode_node();
}

inline std::string_view get_string(const lt::bdecode_node& string) {
  return {string.string_ptr(), string.string_value().size()};
}

/// Returns an empty string if `dictionary` has no string under `key`.
inline std::string_view find_string(const lt::bdecode_node& dictionary, const char* key) {
  const lt::bdecode_node value = dictionary.dict_find_string(key);
  return value ? get_string(value) : std::string_view();
}

}  // namespace playhead
