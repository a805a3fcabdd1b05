#include "member_history.hpp"

namespace playhead {
namespace {

constexpr auto put_field = "put";
constexpr auto event_field = "event";
constexpr int max_event_attempt_count = 4;

}  // namespace

Future<bool> MemberHistory::start_read(int number, const std::string& record) {
  return start_task(fleet_.get_host(number).loop, run_read(number, record));
}

Future<bool> MemberHistory::start_put(int number, const std::string& record) {
  writes_.push_back({record, put_field, fleet_.time.now()});
  return start_task(fleet_.get_host(number).loop,
                    run_write(number, writes_.size() - 1, fleet_.stores.at(number).make_timestamp()));
}

void MemberHistory::start_event(int number, const std::string& record, Duration delay) {
  writes_.push_back({record, event_field, fleet_.time.now()});
  fleet_.get_host(number).loop.spawn(
      run_event(number, writes_.size() - 1, fleet_.stores.at(number).make_timestamp(), delay));
}

Task<bool> MemberHistory::run_read(int number, std::string record) {
  const TimePoint start_time = fleet_.time.now();
  Fields fields;
  try {
    fields = co_await fleet_.stores.at(number).read_record(record);
  } catch (const Error&) {
    co_return false;
  }
  ++answered_read_count_;
  for (std::size_t index = 0; index < writes_.size(); ++index) {
    const Write& write = writes_[index];
    if (write.record != record || write.confirmation_time >= start_time) {
      continue;
    }
    const auto shared = fields.find(write.shared_field);
    if (!fields.contains(std::to_string(index)) || shared == fields.end()) {
      violations_.push_back(fmt::format("a read of {} at host {} lacks write {}", record, number, index));
    } else if (!may_hide(writes_.at(std::stoul(shared->second.value)), write)) {
      violations_.push_back(fmt::format("in {}, write {} hides write {}", record, shared->second.value, index));
    }
  }
  co_return true;
}

Task<bool> MemberHistory::run_write(int number, std::size_t index, Timestamp written_at) {
  Write& write = writes_.at(index);
  const std::map<std::string, Json> values{{write.shared_field, index}, {std::to_string(index), true}};
  const auto client = write.shared_field == put_field ? std::optional(std::stop_token()) : std::nullopt;
  try {
    co_await fleet_.stores.at(number).write_record(write.record, values, written_at, client);
  } catch (const Error&) {
    co_return false;
  }
  write.confirmation_time = fleet_.time.now();
  co_return true;
}

Task<> MemberHistory::run_event(int number, std::size_t index, Timestamp written_at, Duration delay) {
  for (int attempt = 0; attempt < max_event_attempt_count; ++attempt) {
    co_await fleet_.get_host(number).loop.sleep_for(attempt == 0 ? delay : 4s);
    if (co_await run_write(number, index, written_at)) {
      break;
    }
  }
}

bool MemberHistory::may_hide(const Write& returned, const Write& confirmed) const {
  // An event is raised only within the skew of its time, and then at most to the reading of the fastest clock.
  return returned.shared_field == put_field ? returned.confirmation_time >= confirmed.start_time
                                            : returned.start_time + 2 * max_skew_ + 10ms >= confirmed.start_time;
}

}  // namespace playhead
