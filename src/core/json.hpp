#pragma once

#include <cmath>
#include <concepts>
#include <optional>

#include <nlohmann/json.hpp>

#include "core/ids.hpp"
#include "core/time.hpp"

namespace playhead {

using Json = nlohmann::json;

/// Serializes `value` on one line, replacing invalid UTF-8 in user-supplied text.
inline std::string dump_json(const Json& value) { return value.dump(-1, ' ', false, Json::error_handler_t::replace); }

/// Assigns the elements of `array` to `members` in order. It reverses the conversion of std::tie() to Json.
template <typename... Members>
void unpack_array(const Json& array, std::tuple<Members&...> members) {
  members = array.get<std::tuple<Members...>>();
}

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

/// The library casts a floating-point number to an integer unchecked, which is undefined outside the integer's range.
template <typename T>
  requires std::integral<T> && (!std::same_as<T, bool>)
struct nlohmann::adl_serializer<T> {
  static void to_json(json& output, T value) { nlohmann::to_json(output, value); }
  static void from_json(const json& input, T& value) {
    const double number = input.is_number_float() ? input.get<double>() : 0;
    if (std::isnan(number) || number < static_cast<double>(std::numeric_limits<T>::min()) ||
        number >= static_cast<double>(std::numeric_limits<T>::max())) {
      throw json::out_of_range::create(406, fmt::format("{} is out of the range of an integer", number), &input);
    }
    nlohmann::from_json(input, value);
  }
};
