#include "sim/bench/part_barrier.hpp"

#include <ranges>
#include <set>

#include "core/error.hpp"

namespace playhead::sim {
namespace {

constexpr Duration poll_interval = 500ms;
constexpr Duration barrier_timeout = 15min;
/// The time in which every part learns of the last arrival.
constexpr double notice_s = 4;

}  // namespace

PartBarrier::PartBarrier(EventLoop& loop, const Split& split)
    : loop_(loop),
      split_(split),
      etcd_(make_etcd_client(
          loop, {.endpoints = {"http://" + split.get_etcd_address(0).to_string()}, .key_prefix = "/playhead-sim/"},
          0)) {}

Task<double> PartBarrier::wait_for_parts(std::string step) {
  const auto all_parts = std::views::iota(0, split_.get_part_count());
  std::set<int> missing_parts(all_parts.begin(), all_parts.end());
  double last_arrival_s = 0;
  for (const TimePoint deadline = loop_.now() + barrier_timeout; loop_.now() < deadline;
       co_await loop_.sleep_for(poll_interval)) {
    try {
      if (missing_parts.contains(static_cast<int>(split_.part_index))) {
        co_await etcd_->write_key({.key = fmt::format("{}/{}", step, split_.part_index),
                                   .value = fmt::to_string(get_unix_time_s()),
                                   .expected_revision = 0});
      }
      const Etcd::Page page = co_await etcd_->read_range(Etcd::KeyRange::from_prefix(step + "/"), all_parts.size());
      for (const EtcdEntry& entry : page.entries) {
        missing_parts.erase(std::stoi(entry.get_name()));
        last_arrival_s = std::max(last_arrival_s, std::stod(entry.value));
      }
    } catch (const Error&) {
      continue;  // The part that runs etcd may not have started yet.
    }
    if (missing_parts.empty()) {
      co_return last_arrival_s + notice_s;
    }
  }
  throw Error(ErrorCode::timeout,
              fmt::format("parts {} did not reach the step {}", fmt::join(missing_parts, ", "), step));
}

Task<std::vector<Json>> PartBarrier::exchange_values(std::string step, Json value) {
  // The first wait shows that etcd has started. The values are large, so they are no part of the polled keys.
  co_await wait_for_parts(step + "-ready");
  co_await etcd_->write_key({.key = fmt::format("{}-values/{}", step, split_.part_index), .value = dump_json(value)});
  co_await wait_for_parts(step);
  const Etcd::Page page =
      co_await etcd_->read_range(Etcd::KeyRange::from_prefix(step + "-values/"), split_.get_part_count());
  std::vector<Json> values;
  values.reserve(page.entries.size());
  for (const EtcdEntry& entry : page.entries) {
    values.push_back(Json::parse(entry.value));
  }
  co_return values;
}

}  // namespace playhead::sim
