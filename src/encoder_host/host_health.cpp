#include "encoder_host/host_health.hpp"

#include "core/exponential_backoff.hpp"
#include "core/log.hpp"
#include "core/metrics.hpp"

namespace playhead {
namespace {

prometheus::Gauge& get_sickness_gauge() {
  return get_gauge("playhead_host_sick", "1 while this host's workers or disk fail their checks.");
}

}  // namespace

HostHealth::HostHealth(EventLoop& loop, std::vector<Check> checks, std::function<void()> on_change)
    : loop_(loop), checks_(std::move(checks)), on_change_(std::move(on_change)) {
  get_sickness_gauge().Set(0);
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
    set_sickness(co_await find_sickness());
    co_await backoff.wait(loop_);
  } while (sickness_ || has_new_failure_);
  is_checking_ = false;
}

Task<std::optional<Error>> HostHealth::find_sickness() {
  std::optional<Error> sickness;
  // A check may record a state of its own, so each runs even after another has failed.
  for (const Check& check : checks_) {
    try {
      co_await check();
    } catch (const std::runtime_error& error) {
      sickness = sickness.value_or(Error::from_exception(error));
    }
  }
  co_return sickness;
}

void HostHealth::set_sickness(const std::optional<Error>& sickness) {
  const auto get_code = [](const std::optional<Error>& error) {
    return error ? std::optional(error->get_code()) : std::nullopt;
  };
  if (get_code(std::exchange(sickness_, sickness)) == get_code(sickness)) {
    return;
  }
  sickness ? log_error("host_sick", {{"cause", sickness->to_json()}}) : log_info("host_recovered");
  get_sickness_gauge().Set(sickness ? 1 : 0);
  on_change_();
}

}  // namespace playhead
