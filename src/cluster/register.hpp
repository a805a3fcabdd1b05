#pragma once

#include <map>

#include "core/json.hpp"

// The building blocks of replicated values. Each join is commutative, associative and idempotent.
namespace playhead {

/// A hybrid clock's reading: the Unix time in milliseconds, raised above every timestamp that the writer has seen.
using Timestamp = std::int64_t;

class HybridClock {
 public:
  void observe(Timestamp timestamp) { latest_ = std::max(latest_, timestamp); }
  Timestamp make_timestamp() { return latest_ = std::max(latest_ + 1, std::lround(get_unix_time_s() * 1000)); }

 private:
  Timestamp latest_ = 0;
};

/// A last-writer-wins register. Of two values with one timestamp, the one with the longer JSON form wins, so a copy
/// from which an earlier release has dropped members loses.
template <typename T>
struct Register {
  Timestamp written_at = 0;
  T value{};

  void join(const Register& other) {
    const auto get_rank = [](const T& ranked) {
      std::string text = dump_json(ranked);
      const std::size_t size = text.size();
      return std::pair(size, std::move(text));
    };
    if (other.written_at > written_at || (other.written_at == written_at && get_rank(other.value) > get_rank(value))) {
      *this = other;
    }
  }

  friend void to_json(Json& output, const Register& input) { output = Json::array({input.written_at, input.value}); }
  friend void from_json(const Json& input, Register& output) { output = {input.at(0), input.at(1).get<T>()}; }
};

/// Joins the values of equal keys with their member join(), and copies the others.
template <typename Key, typename Value>
void join_maps(std::map<Key, Value>& target, const std::map<Key, Value>& other) {
  for (const auto& [key, value] : other) {
    if (const auto [entry, is_new] = target.try_emplace(key, value); !is_new) {
      entry->second.join(value);
    }
  }
}

}  // namespace playhead
