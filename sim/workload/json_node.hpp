#pragma once

#include <algorithm>
#include <cmath>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include <fmt/format.h>

#include "core/error.hpp"

namespace playhead::sim {

/// A JSON value with its path in the document. Every accessor validates, and throws ErrorCode::bad_request with the
/// path.
class JsonNode {
 public:
  explicit JsonNode(const Json& value, std::string path = "$") : value_(&value), path_(std::move(path)) {}

  const Json& get_value() const { return *value_; }

  [[noreturn]] void reject(std::string_view reason) const {
    throw Error(ErrorCode::bad_request, fmt::format("{}: {}", path_, reason));
  }

  std::optional<JsonNode> find_member(const std::string& key) {
    if (!value_->is_object()) {
      reject_value("an object");
    }
    known_keys_.insert(key);
    return value_->contains(key) ? std::optional(JsonNode(value_->at(key), path_ + "." + key)) : std::nullopt;
  }

  JsonNode get_member(const std::string& key) {
    if (auto member = find_member(key)) {
      return std::move(*member);
    }
    reject_key(key, "required key is missing");
  }

  /// Rejects any key that was not passed to find_member() or get_member().
  void reject_unknown_keys() const {
    for (const auto& [key, member] : value_->items()) {
      if (!known_keys_.contains(key)) {
        reject_key(key, "unknown key");
      }
    }
  }

  /// Returns the result of `parse_element` for each element of an array.
  template <typename Parser>
  auto parse_elements(Parser parse_element) const {
    if (!value_->is_array()) {
      reject_value("an array");
    }
    std::vector<std::invoke_result_t<Parser, JsonNode>> elements;
    for (const Json& element : *value_) {
      elements.push_back(parse_element(JsonNode(element, fmt::format("{}[{}]", path_, elements.size()))));
    }
    return elements;
  }

  std::string get_string() const {
    if (!value_->is_string()) {
      reject_value("a string");
    }
    return value_->get<std::string>();
  }

  /// Both bounds are inclusive.
  template <typename T = double>
  T get_number(double minimum, double maximum) const {
    const double number = value_->is_number() ? value_->get<double>() : NAN;
    const bool is_in_range = number >= minimum && number <= maximum;
    if (!is_in_range || (std::is_integral_v<T> && number != std::floor(number))) {
      reject_value(
          fmt::format("{} from {} to {}", std::is_integral_v<T> ? "an integer" : "a number", minimum, maximum));
    }
    return value_->get<T>();
  }

  /// Leaves `target` unchanged if `key` is absent.
  template <typename T>
  void read_optional_number(const std::string& key, T& target, double minimum, double maximum) {
    if (const auto member = find_member(key)) {
      target = member->get_number<T>(minimum, maximum);
    }
  }

  /// Returns false if `key` is absent.
  bool read_flag(const std::string& key) {
    const auto member = find_member(key);
    if (member && !member->value_->is_boolean()) {
      member->reject_value("true or false");
    }
    return member && member->value_->get<bool>();
  }

  /// Returns the index of the value in `names`, as an `Enum`.
  template <typename Enum>
  Enum get_choice(std::span<const std::string_view> names) const {
    const auto found = std::ranges::find(names, get_string());
    if (found == names.end()) {
      reject_value(fmt::format("one of {}", fmt::join(names, ", ")));
    }
    return static_cast<Enum>(found - names.begin());
  }

 private:
  [[noreturn]] void reject_value(std::string_view expected) const {
    reject(fmt::format("expected {}, got {}", expected,
                       value_->is_structured() ? std::string(value_->type_name()) : dump_json(*value_)));
  }

  [[noreturn]] void reject_key(const std::string& key, std::string_view reason) const {
    JsonNode(*value_, path_ + "." + key).reject(reason);
  }

  const Json* value_;
  std::string path_;
  std::set<std::string> known_keys_;
};

}  // namespace playhead::sim
