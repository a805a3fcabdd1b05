#pragma once

#include <deque>

#include "member_fleet.hpp"

namespace playhead {

/// Clients of a MemberFleet, and the check of what they have seen.
///
/// Each write sets a field of its own, which every later read must have, and one of two shared fields: that of a
/// waiting client, as a PUT does, or that of an event, which is dated once and retried as a viewing's or a link's is.
class MemberHistory {
 public:
  /// No two hosts' clocks differ by more than `max_skew`.
  MemberHistory(MemberFleet& fleet, Duration max_skew) : fleet_(fleet), max_skew_(max_skew) {}

  /// These return at once. The result of the first tells whether the read was answered.
  Future<bool> start_read(int number, const std::string& record);
  Future<bool> start_put(int number, const std::string& record);
  void start_event(int number, const std::string& record, Duration delay);

  const std::vector<std::string>& get_violations() const { return violations_; }
  std::size_t get_answered_read_count() const { return answered_read_count_; }

 private:
  struct Write {
    std::string record;
    std::string shared_field;
    TimePoint start_time;
    TimePoint confirmation_time = no_deadline;
  };

  Task<bool> run_read(int number, std::string record);
  Task<bool> run_write(int number, std::size_t index, Timestamp written_at);
  Task<> run_event(int number, std::size_t index, Timestamp written_at, Duration delay);
  /// Returns whether a read may return `returned` although `confirmed` was confirmed before it began.
  bool may_hide(const Write& returned, const Write& confirmed) const;

  MemberFleet& fleet_;
  Duration max_skew_;
  /// A write's index is its value, and the name of its own field.
  std::deque<Write> writes_;
  std::vector<std::string> violations_;
  std::size_t answered_read_count_ = 0;
};

}  // namespace playhead
