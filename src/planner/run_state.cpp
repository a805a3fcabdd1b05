#include "planner/run_state.hpp"

namespace playhead {
namespace {

constexpr Duration readmission_interval = 400ms;
/// The delay before a run whose jobs keep failing gets another host doubles between these.
constexpr Duration initial_failure_delay = 500ms;
constexpr int maximum_failure_delay_doublings = 3;
/// Hosts that keep declining all of a film's runs stay excluded for a time that doubles from 1 s to 16 s.
constexpr int maximum_exclusion_doublings = 4;

void require_state(bool is_expected, const RunStatus& run, std::string_view transition) {
  if (!is_expected) {
    throw std::logic_error(fmt::format("{} does not apply to a run in state {}", transition, run.state.index()));
  }
}

}  // namespace

const HostChoice* RunStatus::find_host_choice() const {
  if (const auto* encoding = std::get_if<EncodingRun>(&state)) {
    return &encoding->choice;
  }
  const auto* throttled = std::get_if<ThrottledRun>(&state);
  return throttled != nullptr ? &throttled->choice : nullptr;
}

std::optional<HostId> RunStatus::find_host() const {
  const HostChoice* choice = find_host_choice();
  return choice != nullptr ? std::optional(choice->host) : std::nullopt;
}

std::optional<Error> RunStatus::find_refusal() const {
  return std::visit(
      [](const auto& current) -> std::optional<Error> {
        if constexpr (requires { current.refusal; }) {
          return current.refusal;
        }
        return std::nullopt;
      },
      state);
}

RunStatus admit_run(RunStatus run, std::optional<HostChoice> choice) {
  require_state(run.is<PendingRun>() || run.is<RefusedRun>(), run, "admit_run");
  run.state = choice ? RunState(EncodingRun{*std::move(choice)}) : RemuxingRun();
  return run;
}

RunStatus refuse_run(RunStatus run, std::optional<RefusedRun> refusal, TimePoint now) {
  require_state(!run.has_capacity() || (run.is<EncodingRun>() && !refusal), run, "refuse_run");
  if (now >= run.excluded_until) {
    run.excluded_hosts.clear();
  }
  run.retry_at = now + readmission_interval;
  if (refusal) {
    run.was_refused = true;
    refusal->refusal = run.failure.value_or(refusal->refusal);
    const HostChoice* choice = run.find_host_choice();
    run.state = choice != nullptr ? RunState(ThrottledRun{*choice, refusal->refusal}) : *refusal;
  }
  return run;
}

RunStatus reconsider_run(RunStatus run) {
  if (run.is<RefusedRun>() && !run.failure) {
    run.state = PendingRun();
    run.retry_at = {};
  }
  return run;
}

RunStatus release_run(RunStatus run, bool is_excluded) {
  const std::optional<HostId> host = run.find_host();
  require_state(host.has_value(), run, "release_run");
  if (is_excluded) {
    run.excluded_hosts.insert(*host);
  }
  const std::optional<Error> refusal = run.find_refusal();
  run.state = refusal ? RunState(RefusedRun{*refusal}) : PendingRun();
  return run;
}

RunStatus record_film_decline(RunStatus run, TimePoint now) {
  if (++run.film_decline_count > 2) {
    run.excluded_until = now + 1s * (1 << std::min(run.film_decline_count / 2 - 1, maximum_exclusion_doublings));
  }
  return run;
}

RunStatus set_run_throttled(RunStatus run, bool is_throttled, bool is_partly_throttled) {
  const HostChoice* choice = run.find_host_choice();
  require_state(choice != nullptr, run, "set_run_throttled");
  if (run.is<ThrottledRun>() != is_throttled) {
    run.state = is_throttled ? RunState(ThrottledRun{*choice}) : EncodingRun{*choice};
  }
  if (auto* encoding = std::get_if<EncodingRun>(&run.state)) {
    encoding->is_partly_throttled = is_partly_throttled;
  }
  return run;
}

RunStatus record_job_success(RunStatus run) {
  require_state(run.find_host_choice() != nullptr, run, "record_job_success");
  run.failure.reset();
  run.failure_count = 0;
  run.has_interrupted_playback &= run.is<ThrottledRun>();
  auto* encoding = std::get_if<EncodingRun>(&run.state);
  (encoding != nullptr ? encoding->refusal : std::get<ThrottledRun>(run.state).refusal).reset();
  return run;
}

RunStatus record_job_failure(RunStatus run, const Error& failure, bool can_move, TimePoint now) {
  require_state(run.find_host_choice() != nullptr, run, "record_job_failure");
  run.failure = failure;
  const bool is_repeated = ++run.failure_count > 1;
  if (is_repeated || (!can_move && failure.get_code() == ErrorCode::disk_full)) {
    auto* encoding = std::get_if<EncodingRun>(&run.state);
    (encoding != nullptr ? encoding->refusal : std::get<ThrottledRun>(run.state).refusal) = failure;
  }
  if (!can_move) {
    return run;
  }
  const int delay_factor = is_repeated ? 1 << std::min(run.failure_count - 2, maximum_failure_delay_doublings) : 0;
  run.retry_at = now + initial_failure_delay * delay_factor;
  return release_run(std::move(run), true);
}

std::optional<TimePoint> find_wait_start(const Run& run, SegmentIndex index) {
  std::optional<TimePoint> start;
  for (const SegmentDemand& demand : run.demands) {
    if (demand.urgency == Urgency::waiting && demand.range.contains(index)) {
      start = std::min(start.value_or(no_deadline), demand.first_deadline);
    }
  }
  return start;
}

std::optional<std::string_view> find_run_violation(const Run& run, const RunStatus& status, const Run* previous) {
  if (run.range.empty()) {
    return "the run has no segments";
  }
  if (previous != nullptr &&
      std::tie(previous->rendition, previous->range.end) > std::tie(run.rendition, run.range.begin)) {
    return "the run overlaps or precedes the previous one";
  }
  if (needs_encoder(run.rendition) ? status.is<RemuxingRun>() : status.find_host_choice() != nullptr) {
    return "the run is in the wrong pool for its rendition";
  }
  if (const std::optional<HostId> host = status.find_host(); host && status.excluded_hosts.contains(*host)) {
    return "the run is on a host that has declined it";
  }
  if (status.failure.has_value() != (status.failure_count > 0)) {
    return "the run's failure and its count disagree";
  }
  return std::nullopt;
}

}  // namespace playhead
