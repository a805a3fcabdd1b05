#include "encoder_host/host_health.hpp"

#include "core/exponential_backoff.hpp"
#include "core/log.hpp"
#include "core/metrics.hpp"

namespace playhead {
namespace {

prometheus::Gauge& get_unhealthy_gauge() {
  return get_gauge("playhead_host_sick", "1 while this host's workers or disk fail their checks.");
}

}  // namespace

HostHealth::HostHealth(EventLoop& loop, std::vector<Check> checks, std::function<void()> on_change)
    : loop_(loop), checks_(std::move(checks)), on_change_(std::move(on_change)) {
  get_unhealthy_gauge().Set(0);
}

void HostHealth::report_failure() {
  has_new_failure_ = true;
  if (!std::exchange(is_checking_, true)) {
    loop_.supervise("encoder.check_health", [this] { return run_checks(); });
  }
}

Task<> HostHealth::run_checks() {
  ExponentialBackoff backoff(1s, 5s);
  do {
    has_new_failure_ = false;
    set_failure(co_await find_failure());
    co_await backoff.wait(loop_);
  } while (failure_ || has_new_failure_);
  is_checking_ = false;
}

Task<std::optional<Error>> HostHealth::find_failure() {
  std::optional<Error> failure;
  // A check may record a state of its own, so each runs even after another has failed.
  for (const Check& check : checks_) {
    try {
      co_await check();
    } catch (const std::runtime_error& error) {
      failure = failure.value_or(Error::from_exception(error));
    }
  }
  co_return failure;
}

void HostHealth::set_failure(const std::optional<Error>& failure) {
  const auto get_code = [](const std::optional<Error>& error) {
    return error ? std::optional(error->get_code()) : std::nullopt;
  };
  if (get_code(std::exchange(failure_, failure)) == get_code(failure)) {
    return;
  }
  failure ? log_error("host_sick", {{"cause", failure->to_json()}}) : log_info("host_recovered");
  get_unhealthy_gauge().Set(failure ? 1 : 0);
  on_change_();
}

}  // namespace playhead
