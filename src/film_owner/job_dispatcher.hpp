#pragma once

#include "core/expiring_set.hpp"
#include "film_owner/film_download.hpp"
#include "film_owner/run_table.hpp"

namespace playhead {

/// Requests the film's jobs that need no encoder from the remux pools, and records their results: the due segments of
/// the runs of `source_rendition`, and the audio and subtitle segments that a video job has omitted.
class JobDispatcher {
 public:
  JobDispatcher(FilmContext& film, SavedSegments& saved, const RunTable& runs, const FilmDownload& download,
                const PlayheadTable& playheads);

  /// Requests the segments that the runs need now, and withdraws those that they no longer need.
  void update_run_jobs();
  /// Records a saved segment, and has its `omitted` tracks made with spare capacity.
  void record_saved_segment(const SegmentKey& key, const HostId& host, const OmittedTracks& omitted);
  /// Has an omitted segment made for a viewer who has asked for it.
  void request_omitted_segment(const SegmentKey& key);
  /// Has a segment of `source_rendition` saved that no run needs, and that an edge could not have made on request.
  void request_unplanned_segment(const SegmentKey& key);

  /// Returns the failure of the last job of the track, if it was this host's and `key` needs such a job.
  std::optional<Error> find_refusal(const SegmentKey& key) const;
  void clear_failure(const RenditionId& rendition) { failures_.erase(rendition); }

 private:
  struct Request {
    Priority priority;
    /// Whether a poll has asked for this video segment. It then outlasts the runs, and is made without other tracks.
    bool is_polled = false;
    std::stop_source withdrawal;
  };

  struct Failure {
    /// Set if the failure was this host's. A worker's failure counts from the second for one segment.
    std::optional<Error> refusal;
    std::set<SegmentIndex> failed_indexes;
    ExponentialBackoff backoff{200ms, 2s};
  };

  /// Requests the default audio at each due cursor whose video is stored.
  void request_missing_audio();
  std::map<SegmentKey, Priority> list_due_segments() const;
  /// Replaces the request for `key`, if there is one. The job continues at the new priority.
  void start_request(const SegmentKey& key, const Priority& priority, bool is_lead_in = false);
  Task<> run_request(SegmentJob job, Request request);
  /// Crashes prove the segment damaged only if they repeat on a second host, where the fleet has one.
  Task<> make_segment(SegmentJob job, const Request& request, std::stop_token stop);
  HostId select_remux_host(const SegmentJob& job) const;

  FilmContext& film_;
  SavedSegments& saved_;
  const RunTable& runs_;
  const FilmDownload& download_;
  const PlayheadTable& playheads_;
  std::map<SegmentKey, Request> requests_;
  /// The tracks whose latest job has failed.
  std::map<RenditionId, Failure> failures_;
  /// The hosts that have recently failed to make a segment.
  ExpiringSet<HostId> failed_hosts_;
};

}  // namespace playhead
