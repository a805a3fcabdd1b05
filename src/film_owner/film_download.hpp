#pragma once

#include "film_owner/film_context.hpp"
#include "film_owner/run_placement.hpp"

namespace playhead {

/// A film's open source, and the demands that its runs make on it.
class FilmDownload {
 public:
  explicit FilmDownload(FilmContext& film);

  /// Starts to join the swarm and to load the media index, unless that has been done.
  void open_source();
  void close_source();
  bool is_open() const { return source_ != nullptr; }

  /// Both are ignored while the source is closed. The runs' demands are added to `demands`.
  void set_run_demands(const std::vector<PlacedRun>& runs, const SavedSegments& saved, std::vector<ByteDemand> demands);
  /// Tells the prefetch that the viewers are at `positions`, and reads the source's status.
  void refresh_targets(const SegmentSet& positions);

  /// Opens the source, and brings get_source_map() up to date as far as that is possible by `deadline`.
  Task<> load_source_map(TimePoint deadline);
  const SourceMap& get_source_map() const { return map_; }

  bool is_fetched(SegmentIndex index) const;
  /// Returns whether any host can read the segment's source with FilmSourceManager::read_stored().
  bool is_in_library(SegmentIndex index) const;
  const SwarmStatus& get_swarm_status() const { return status_; }
  /// False also if the segment's source range is unknown.
  bool lacks_source(SegmentIndex index) const;
  /// Returns whether a missing part of the segment's source begins or ends in a piece that no uploading peer has.
  bool lacks_supplier(SegmentIndex index) const;

  /// See HostPlan::is_source_uncertain.
  bool is_source_uncertain() const;
  std::int64_t get_peer_count() const { return status_.peer_count; }
  /// Throws ErrorCode::swarm_unavailable if segment `index` lacks source that no peer has or supplies.
  void check_availability(SegmentIndex index) const;
  /// Returns the swarm's estimated throughput over the film's bitrate, or nullopt while it is unknown.
  std::optional<double> get_throughput_ratio() const;
  /// Returns null while the source is closed.
  Json describe_swarm() const;

 private:
  void handle_status_change();
  void refresh_status();
  Task<> load_source();

  FilmContext& film_;
  std::shared_ptr<FilmSource> source_;
  bool is_opening_ = false;
  ExponentialBackoff open_backoff_{200ms, 1s};
  /// Its ranges are empty until the media index is loaded.
  SourceMap map_;
  std::vector<ByteDemand> current_demands_;
  SwarmStatus status_;
  Condition source_changed_;
  Subscription status_subscription_;
};

}  // namespace playhead
