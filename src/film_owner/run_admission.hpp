#pragma once

#include "coordination/protocol.hpp"
#include "film_owner/host_selector.hpp"
#include "film_owner/saved_segments.hpp"
#include "planner/run_state.hpp"

namespace playhead {

/// What the owner knows about the film's swarm.
struct SourceQueries {
  /// Returns whether the source of a segment is known to be incomplete.
  std::function<bool(SegmentIndex)> lacks_source;
  /// Returns the swarm's throughput over the film's bitrate, or nullopt while it is unknown.
  std::function<std::optional<double>()> get_throughput_ratio;
  /// Returns what the viewers who read the film's own file take of the swarm.
  std::function<std::vector<SwarmLoad>()> list_reader_loads;
  /// See HostPlan::is_source_uncertain.
  std::function<bool()> is_uncertain;
  /// Returns whether no peer supplies bytes.
  std::function<bool()> is_unavailable;
  /// Receives those of list_reader_loads() that yield the swarm.
  std::function<void(std::vector<SwarmLoad>)> set_yielding_readers;
  /// Returns whether a segment needs bytes that no uploading peer has.
  std::function<bool(SegmentIndex)> lacks_supplier;
  /// Returns whether the source of a segment is known to be complete.
  std::function<bool(SegmentIndex)> is_fetched;
};

/// Returns whether a host of a split run makes a segment.
using SegmentFilter = std::function<bool(SegmentIndex)>;

/// Estimates what one film's runs take of the encoders and of the swarm.
class RunAdmission {
 public:
  RunAdmission(const FilmContext& film, const SavedSegments& saved, SourceQueries source)
      : film_(film), saved_(saved), source_(std::move(source)) {}

  /// Prefers `costs`, which a host that encodes the film has measured, to this host's estimates.
  void record_costs(EncodingCosts costs) { measured_costs_ = std::move(costs); }
  /// Returns the core-seconds per film second.
  double estimate_cost(const RenditionId& rendition) const;
  /// Returns the cores that one encoder can use.
  double get_encoder_core_limit() const;
  /// Returns whether `encoder_count` encoders make `rendition` at `rate` film seconds per second.
  bool can_keep_up(const RenditionId& rendition, double rate, std::int64_t encoder_count = 1) const;
  RunLoad estimate_load(const Run& run) const;

  /// Returns the load of `run` without its playheads above normal speed, or nullopt if it lacks either kind.
  std::optional<RunLoad> estimate_reduced_load(Run run) const;

  /// Adds `run` to `plan`, with what its encoder host needs to know about its segments. `filter` is unset unless the
  /// run is split.
  void add_to_plan(const Run& run, const SegmentFilter& filter, HostPlan& plan) const;
  /// Returns what `run` takes of the swarm, or nullopt if the source of its next `duration` is complete.
  std::optional<SwarmLoad> estimate_swarm_load(const Run& run, Duration duration) const;
  std::optional<double> get_throughput_ratio() const { return source_.get_throughput_ratio(); }
  std::vector<SwarmLoad> list_reader_loads() const { return source_.list_reader_loads(); }
  void set_yielding_readers(std::vector<SwarmLoad> loads) const { source_.set_yielding_readers(std::move(loads)); }
  bool has_source(SegmentIndex index) const { return source_.is_fetched(index); }
  bool lacks_supplier(SegmentIndex index) const { return source_.lacks_supplier(index); }
  /// Returns whether the source of segment `index` is incomplete, and no peer supplies bytes.
  bool is_source_unavailable(SegmentIndex index) const {
    return source_.is_unavailable() && source_.lacks_source(index);
  }

  /// Returns the end of the segments from the cursor of `run` on that have their source, or 0 if there are none.
  SegmentIndex find_fetched_end(const Run& run) const;
  bool can_swarm_supply(const Run& run, const std::vector<SwarmLoad>& admitted) const;

 private:
  /// Returns `run` with its `unsaved_fraction`.
  Run measure_run(Run run) const;
  /// Returns the unsaved segments in the `duration` from the cursor of `run` whose source is incomplete.
  SegmentSet list_unfetched_segments(const Run& run, Duration duration) const;

  const FilmContext& film_;
  const SavedSegments& saved_;
  SourceQueries source_;
  std::optional<EncodingCosts> measured_costs_;
};

}  // namespace playhead
