#pragma once

#include "owner/film_demand.hpp"
#include "owner/film_download.hpp"

namespace playhead {

/// Plans one film for all of its viewers, and carries the plan out with the film's swarm session and the fleet's
/// encoders. All of its state can be rebuilt from the edges, the segment homes and the encoder hosts.
class FilmOwner : public std::enable_shared_from_this<FilmOwner> {
 public:
  FilmOwner(HostContext& host, const std::shared_ptr<const FilmRecord>& record);

  /// Call it once a shared_ptr owns this object.
  void start_planning();
  /// Ends the ownership. The runs continue until their leases expire or the next owner replaces them.
  void stop_planning();
  RunHandover make_handover() const { return placement_.make_handover(); }
  void cancel_runs(const PlacementCause& cause);

  void update_playheads(const PlayheadBatch& batch);
  PlayheadAcknowledgement make_acknowledgement() const;
  /// Returns the holders of `key` once it is saved, or throws the reason why it will not be saved soon, or
  /// ErrorCode::timeout after `poll_duration`. It has no effect on the plan.
  Task<std::vector<HostId>> wait_for_segment(const SegmentKey& key);
  /// Returns the bytes of a segment that an edge could not fetch, or none if it is lost and will be planned again.
  Task<Bytes> recover_segment(SegmentKey key);
  PlanVersion report_segment(const SegmentReport& report);
  void adopt_runs(const RunHandover& handover);
  /// Prepares every video rendition if `renditions` is empty.
  Json prepare_film(std::vector<RenditionId> renditions);

  /// Returns whether nothing has asked for the film for several seconds.
  bool is_idle() const;
  const FilmRecord& get_record() const { return *film_.record; }
  const FilmDownload& get_download() const { return download_; }
  std::size_t get_playhead_count() const { return demand_.get_playheads().size(); }
  const std::vector<PlacedRun>& get_runs() const { return placement_.get_runs(); }
  Json explain_wait(const SegmentKey& key) const;
  Json describe_film() const;

 private:
  struct AwaitedSegment {
    Future<std::vector<HostId>> holders;
    TimePoint expires_at;
  };

  void check_profile(const SegmentKey& key) const;
  void handle_loss(const RenditionId& rendition, const std::vector<SegmentIndex>& indexes);
  void request_update();
  void update_plan();
  void prepare_run(const PlacedRun& placed);
  /// Returns nullopt if `key` is not saved yet, and throws the reason why it will not be saved soon.
  std::optional<std::vector<HostId>> find_holders(const SegmentKey& key) const;
  /// Completes `holders` and returns true if `key` is saved or refused.
  bool answer_waiters(const SegmentKey& key, const Future<std::vector<HostId>>& holders) const;
  std::string_view find_wait_reason(const SegmentKey& key) const;
  Task<> follow_clock();

  FilmContext film_;
  FilmDemand demand_{film_};
  SavedSegments saved_{film_, std::bind_front(&FilmOwner::handle_loss, this)};
  RunPlacement placement_{film_, saved_};
  FilmDownload download_{film_};
  std::map<SegmentKey, AwaitedSegment> awaited_segments_;
  TimePoint last_demand_at_;
  TimePoint earliest_update_at_;
  Subscription update_timer_;
  Subscription membership_subscription_;
};

}  // namespace playhead
