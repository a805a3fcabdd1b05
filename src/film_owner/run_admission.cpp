#include "film_owner/run_admission.hpp"

namespace playhead {
namespace {

/// Covers the segments that an encoder may begin before its next assignment arrives.
constexpr Duration source_lookahead = 10s;
/// A split run's hosts learn their stripes this far beyond its cursor, which keeps the assignments small.
constexpr Duration stripe_lookahead = 10min;

}  // namespace

double RunAdmission::estimate_cost(const RenditionId& rendition) const {
  return measured_costs_ && measured_costs_->by_rendition.contains(rendition)
             ? measured_costs_->by_rendition.at(rendition)
             : film_.costs.estimate_cost(*film_.record, rendition);
}

double RunAdmission::get_encoder_core_limit() const {
  return std::min(measured_costs_ ? measured_costs_->core_count : maximum_cores_per_run, maximum_cores_per_run);
}

bool RunAdmission::can_keep_up(const RenditionId& rendition, double rate, std::int64_t encoder_count) const {
  return !needs_encoder(rendition) ||
         estimate_cost(rendition) * rate <= get_encoder_core_limit() * static_cast<double>(encoder_count);
}

RunLoad RunAdmission::estimate_load(const Run& run) const {
  return estimate_run_load(measure_run(run), estimate_cost(run.rendition), film_.get_encoding_horizon());
}

std::optional<RunLoad> RunAdmission::estimate_reduced_load(Run run) const {
  return drop_fast_demands(run, film_.get_encoding_horizon()) ? std::optional(estimate_load(run)) : std::nullopt;
}

void RunAdmission::add_to_plan(const Run& run, const SegmentFilter& filter, HostPlan& plan) const {
  plan.runs.push_back(measure_run(run));
  plan.is_source_uncertain = source_.is_uncertain();
  plan.is_swarm_unavailable = source_.is_unavailable();
  SegmentSet& missing = plan.missing[run.rendition];
  SegmentRange listed = run.range;
  if (filter) {
    const SegmentIndex cursor = run.find_cursor(saved_.get_finished(run.rendition));
    listed.end = std::min(listed.end, film_.timeline.find_end_after(cursor, stripe_lookahead));
  }
  for (const SegmentRange range : saved_.find_missing(run.rendition, listed)) {
    missing.insert(range);
    for (SegmentIndex index = range.begin; filter && index < range.end; ++index) {
      if (!filter(index)) {
        missing.erase(index);
      }
    }
  }
  // A part may be a whole run-ahead beyond the cursor.
  for (const SegmentRange range :
       list_unfetched_segments(run, source_lookahead + (filter ? film_.options.run_ahead : Duration()))) {
    plan.unfetched.insert(range);
  }
}

std::optional<SwarmLoad> RunAdmission::estimate_swarm_load(const Run& run, Duration duration) const {
  if (list_unfetched_segments(run, duration).empty()) {
    return std::nullopt;
  }
  const SegmentIndex cursor = run.find_cursor(saved_.get_finished(run.rendition));
  return SwarmLoad{film_.timeline.get_segment_start_s(cursor), estimate_run_load(run, 0, film_.loop.now() + duration)};
}

SegmentIndex RunAdmission::find_fetched_end(const Run& run) const {
  const SegmentSet unfetched = list_unfetched_segments(run, source_lookahead);
  if (unfetched.empty()) {
    return run.range.end;
  }
  const SegmentIndex first = (*unfetched.begin()).begin;
  return first > run.find_cursor(saved_.get_finished(run.rendition)) ? first : SegmentIndex();
}

bool RunAdmission::can_swarm_supply(const Run& run, const std::vector<SwarmLoad>& admitted) const {
  const std::optional<double> throughput_ratio = source_.get_throughput_ratio();
  Run reduced = run;
  drop_fast_demands(reduced, film_.get_encoding_horizon());
  const auto claimant =
      throughput_ratio && !admitted.empty() ? estimate_swarm_load(reduced, film_.options.run_ahead) : std::nullopt;
  // A refusal would freeze a viewer who reaches the run by playing.
  const bool is_awaited = find_wait_start(run, run.find_cursor(saved_.get_finished(run.rendition))).has_value();
  return !claimant || (claimant->run.is_established && !is_awaited) ||
         can_swarm_admit(*throughput_ratio, admitted, *claimant);
}

Run RunAdmission::measure_run(Run run) const {
  const SegmentSet& saved = saved_.get_finished(run.rendition);
  const SegmentIndex cursor = run.find_cursor(saved);
  run.unsaved_fraction =
      compute_unsaved_fraction(saved, {cursor, film_.timeline.find_end_after(cursor, film_.options.run_ahead)});
  return run;
}

SegmentSet RunAdmission::list_unfetched_segments(const Run& run, Duration duration) const {
  const SegmentSet& saved = saved_.get_finished(run.rendition);
  const SegmentIndex cursor = run.find_cursor(saved);
  const SegmentIndex end = std::min(film_.timeline.find_end_after(cursor, duration), run.range.end);
  SegmentSet unfetched;
  for (SegmentIndex index = cursor; index < end; index = saved.find_first_missing(index + 1)) {
    if (source_.lacks_source(index)) {
      unfetched.insert(index);
    }
  }
  return unfetched;
}

}  // namespace playhead
