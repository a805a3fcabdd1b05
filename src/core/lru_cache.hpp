#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <optional>
#include <ranges>
#include <vector>

namespace playhead {

/// Keeps the most recently used values whose sizes sum to at most the capacity.
template <typename Key, typename Value>
class LruCache {
 public:
  explicit LruCache(std::size_t capacity) : capacity_(capacity) {}

  std::optional<Value> find(const Key& key) {
    const auto found = positions_.find(key);
    if (found == positions_.end()) {
      return std::nullopt;
    }
    entries_.splice(entries_.begin(), entries_, found->second);
    found->second->is_recent = true;
    return found->second->value;
  }

  void insert(const Key& key, Value value, std::size_t size) {
    erase(key);
    positions_.emplace(key, entries_.emplace(entries_.begin(), key, std::move(value), size));
    total_size_ += size;
    while (total_size_ > capacity_) {
      erase(entries_.back().key);
    }
  }

  void erase(const Key& key) {
    if (const auto position = positions_.extract(key)) {
      total_size_ -= position.mapped()->size;
      entries_.erase(position.mapped());
    }
  }

  template <typename Predicate>
  void erase_if(Predicate matches_key) {
    for (auto next = entries_.begin(); next != entries_.end();) {
      if (const Key& key = (next++)->key; matches_key(key)) {
        erase(key);
      }
    }
  }

  /// Removes the entries that have been neither inserted nor found since the previous call.
  void erase_unused() {
    while (!entries_.empty() && !entries_.back().is_recent) {
      erase(entries_.back().key);
    }
    for (Entry& entry : entries_) {
      entry.is_recent = false;
    }
  }

  bool empty() const { return entries_.empty(); }

  /// Returns the least recently used first.
  std::vector<std::pair<Key, Value>> list_entries() const {
    std::vector<std::pair<Key, Value>> result;
    for (const Entry& entry : std::views::reverse(entries_)) {
      result.emplace_back(entry.key, entry.value);
    }
    return result;
  }

 private:
  struct Entry {
    Key key;
    Value value;
    std::size_t size;
    bool is_recent = true;
  };

  std::size_t capacity_;
  std::size_t total_size_ = 0;
  std::list<Entry> entries_;
  std::map<Key, typename std::list<Entry>::iterator> positions_;
};

}  // namespace playhead
