#pragma once

#include <optional>

#include <nlohmann/json.hpp>

#include "core/ids.hpp"
#include "core/time.hpp"

namespace playhead {

using Json = nlohmann::json;

/// Serializes `value` on one line, replacing invalid UTF-8 in user-supplied text.
inline std::string dump_json(const Json& value) { return value.dump(-1, ' ', false, Json::error_handler_t::replace); }

}  // namespace playhead

template <typename Tag, typename Representation>
struct nlohmann::adl_serializer<playhead::StrongType<Tag, Representation>> {
  static void to_json(json& output, const playhead::StrongType<Tag, Representation>& id) { output = id.value; }
  static void from_json(const json& input, playhead::StrongType<Tag, Representation>& id) { input.get_to(id.value); }
};

/// A Duration is a number of seconds.
template <>
struct nlohmann::adl_serializer<playhead::Duration> {
  static void to_json(json& output, playhead::Duration duration) { output = playhead::to_seconds(duration); }
  static void from_json(const json& input, playhead::Duration& duration) {
    duration = playhead::from_seconds(input.get<double>());
  }
};

template <typename T>
struct nlohmann::adl_serializer<std::optional<T>> {
  static void to_json(json& output, const std::optional<T>& value) { output = value ? json(*value) : json(); }
  static void from_json(const json& input, std::optional<T>& value) {
    value = input.is_null() ? std::nullopt : std::optional<T>(input.get<T>());
  }
};
