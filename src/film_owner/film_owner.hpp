#pragma once

#include "coordination/file_protocol.hpp"
#include "film_owner/file_readers.hpp"
#include "film_owner/film_preparation.hpp"
#include "film_owner/run_placement.hpp"
#include "film_owner/wait_monitor.hpp"
#include "planner/reader_admission.hpp"

namespace playhead {

/// Plans one film for all of its viewers, and carries the plan out with the film's swarm session and the fleet's
/// encoders. All of its state can be rebuilt from the edges, the replica hosts and the encoder hosts.
class FilmOwner : public std::enable_shared_from_this<FilmOwner> {
 public:
  FilmOwner(const OwnerDependencies& dependencies, const std::shared_ptr<const FilmRecord>& record);

  /// Call it once a shared_ptr owns this object.
  void start_planning();
  /// Ends the ownership. The runs continue until their leases expire or the next owner replaces them.
  void stop_planning();
  void cancel_runs(const PlacementCause& cause);

  PlayheadAcknowledgement update_playheads(const PlayheadBatches& batches);
  Task<PollReply> wait_for_segment(const SegmentKey& key);
  Task<std::optional<HostId>> find_encoder(SegmentKey key);
  /// Returns the bytes of a segment that an edge could not fetch, or none if it is lost and will be planned again.
  Task<Bytes> recover_segment(SegmentKey key);
  /// See OwnerClient. It changes no run.
  Task<std::optional<SegmentIndex>> find_seek_point(SeekQuery query);
  /// See OwnerClient.
  bool admit_reader(const FileReader& reader);
  PlanVersion report_segment(const SegmentReport& report);
  NoMessage adopt_runs(const RunHandover& handover);
  Task<Json> prepare_film(std::vector<RenditionId> renditions) {
    return preparation_.renew_preparation(std::move(renditions));
  }
  /// Returns whether no segment of `task` needs encoding.
  Task<bool> is_prepared(PreparationTask task);
  /// Has `task` carried out until the next call. It ends, and this returns false, once the film's transcodes have any
  /// other demand.
  bool set_idle_preparation(PreparationTask task);
  bool is_read_yielding(std::int64_t offset) { return readers_.is_read_yielding(offset); }
  void cancel_preparation() { preparation_.cancel_preparation(); }

  /// Returns whether nothing has asked for the film for several seconds.
  bool is_idle() const;
  const FilmContext& get_context() const { return film_; }
  const PlayheadTable& get_playheads() const { return demand_.get_playheads(); }
  const SavedSegments& get_saved() const { return saved_; }
  const RunPlacement& get_placement() const { return placement_; }
  const FilmDownload& get_download() const { return download_; }
  const SegmentWaiters& get_waiters() const { return waiters_; }

 private:
  struct CrashHistory {
    int count = 0;
    std::set<HostId> hosts;
    /// Whether `crash_confirmation_field` has been true for any of them.
    bool is_confirmed = false;
  };

  void handle_crash(const SegmentReport& report, const Error& error);
  void check_profile(const SegmentKey& key) const;
  void handle_loss(const RenditionId& rendition, const std::vector<SegmentIndex>& indexes);
  void request_update();
  void update_plan();
  void prepare_run(const PlacedRun& placed);
  Task<> run_periodic_update();

  FilmContext film_;
  SavedSegments saved_{film_, std::bind_front(&FilmOwner::handle_loss, this)};
  FilmDemand demand_{film_, saved_};
  RunPlacement placement_{
      film_,
      saved_,
      {[this](SegmentIndex index) { return download_.lacks_source(index); },
       [this] { return download_.get_throughput_ratio(); }, [this] { return readers_.list_swarm_loads(); },
       [this] { return download_.is_source_uncertain(); },
       [this] { return download_.get_swarm_status().is_unavailable; },
       [this](std::vector<SwarmLoad> loads) { readers_.set_yielding_loads(std::move(loads)); },
       [this](SegmentIndex index) { return download_.lacks_supplier(index); },
       [this](SegmentIndex index) { return download_.is_fetched(index); }}};
  FilmDownload download_{film_};
  FileReaders readers_{film_, demand_.get_playheads(), download_.get_source_map()};
  ReaderAdmission reader_admission_;
  JobDispatcher dispatcher_{film_, saved_, placement_.get_table(), download_, demand_.get_playheads()};
  SegmentWaiters waiters_{film_, saved_, placement_.get_table(), dispatcher_, download_};
  WaitMonitor wait_monitor_{film_, placement_.get_table(), waiters_, download_};
  FilmPreparation preparation_{film_, demand_, saved_, placement_, dispatcher_};
  /// The unsaved segments on which encoders have crashed or hung.
  std::map<SegmentKey, CrashHistory> crashes_;
  TimePoint last_demand_at_;
  TimePoint earliest_update_at_;
  Subscription update_timer_;
  Subscription membership_subscription_;
};

}  // namespace playhead
