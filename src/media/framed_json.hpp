#pragma once

#include "core/bytes.hpp"
#include "core/json.hpp"

namespace playhead {

/// One line of JSON followed by a binary payload.
struct FramedJson {
  Json header;
  Bytes payload;

  Bytes serialize() const { return Bytes((dump_json(header) + '\n').append(payload.view())); }

  /// The payload shares the memory of `serialized`. Throws Json::exception.
  static FramedJson parse(const Bytes& serialized) {
    const std::string_view line = serialized.view().substr(0, serialized.view().find('\n'));
    return {Json::parse(line), serialized.slice(std::min(line.size() + 1, serialized.size()))};
  }
};

}  // namespace playhead
