#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "core/ids.hpp"
#include "core/json.hpp"

namespace playhead {

/// The half-open interval [begin, end).
template <typename T>
struct Interval {
  T begin{};
  T end{};

  bool empty() const { return end <= begin; }
  std::int64_t size() const { return empty() ? 0 : end - begin; }
  bool contains(T value) const { return begin <= value && value < end; }
  Interval intersect(Interval other) const { return {std::max(begin, other.begin), std::min(end, other.end)}; }

  auto operator<=>(const Interval&) const = default;
  NLOHMANN_DEFINE_TYPE_INTRUSIVE(Interval, begin, end)
};

/// A set of integers, stored as sorted intervals that neither overlap nor touch.
template <typename T>
class IntervalSet {
 public:
  void insert(T value) { insert({value, value + 1}); }
  void insert(Interval<T> interval) {
    if (interval.empty()) {
      return;
    }
    const auto first = std::ranges::lower_bound(intervals_, interval.begin, {}, &Interval<T>::end);
    const auto last = std::ranges::upper_bound(intervals_, interval.end, {}, &Interval<T>::begin);
    if (first != last) {
      interval = {std::min(interval.begin, first->begin), std::max(interval.end, std::prev(last)->end)};
    }
    intervals_.insert(intervals_.erase(first, last), interval);
  }

  void erase(T value) { erase({value, value + 1}); }
  void erase(Interval<T> interval) {
    const auto first = find_first_ending_after(interval.begin);
    const auto last = std::ranges::lower_bound(std::as_const(intervals_), interval.end, {}, &Interval<T>::begin);
    if (interval.empty() || first == last) {
      return;
    }
    const Interval<T> head{first->begin, interval.begin};
    const Interval<T> tail{interval.end, std::prev(last)->end};
    intervals_.erase(first, last);
    insert(head);
    insert(tail);
  }

  bool contains(T value) const { return find_first_missing(value) != value; }
  bool contains(Interval<T> interval) const { return find_first_missing(interval.begin) >= interval.end; }

  /// Returns the lowest value at or after `start` that is not in the set.
  T find_first_missing(T start) const {
    const auto found = find_first_ending_after(start);
    return found != end() && found->contains(start) ? found->end : start;
  }

  /// Returns the parts of `bounds` that are not in the set, in order.
  std::vector<Interval<T>> find_gaps(Interval<T> bounds) const {
    std::vector<Interval<T>> gaps;
    for (T start = find_first_missing(bounds.begin); start < bounds.end; start = find_first_missing(gaps.back().end)) {
      const auto next = find_first_ending_after(start);
      gaps.push_back({start, next == end() ? bounds.end : std::min(next->begin, bounds.end)});
    }
    return gaps;
  }

  bool empty() const { return intervals_.empty(); }
  auto begin() const { return intervals_.begin(); }
  auto end() const { return intervals_.end(); }

  bool operator==(const IntervalSet&) const = default;

  friend void to_json(Json& output, const IntervalSet& set) { output = set.intervals_; }
  friend void from_json(const Json& input, IntervalSet& set) {
    set = {};
    for (const Json& interval : input) {
      set.insert(interval.get<Interval<T>>());
    }
  }

 private:
  auto find_first_ending_after(T value) const {
    return std::ranges::upper_bound(intervals_, value, {}, &Interval<T>::end);
  }

  std::vector<Interval<T>> intervals_;
};

using ByteRange = Interval<std::int64_t>;
using ByteSet = IntervalSet<std::int64_t>;
using SegmentRange = Interval<SegmentIndex>;
using SegmentSet = IntervalSet<SegmentIndex>;

}  // namespace playhead
