#pragma once

#include "cluster/catalogue.hpp"
#include "core/byte_demand.hpp"
#include "core/future.hpp"
#include "core/segment_key.hpp"
#include "media/media_index.hpp"

namespace playhead {

struct SegmentJob {
  /// A video segment.
  SegmentKey key;
  /// Their segments of the same index are made with it, and published first. The film's owner makes those of
  /// optional tracks that need other bytes.
  std::vector<RenditionId> audio_and_subtitle_renditions;
  /// The host whose swarm session supplies the source.
  HostId source_host;
  /// The priority of the job's source reads.
  Urgency urgency = Urgency::playback;
  TimePoint deadline;
  /// For logs.
  std::string run_id;
};

struct SlotStatus {
  /// Whether the worker is blocked on source bytes, and so uses no CPU.
  bool is_waiting_for_source = false;
  /// The fraction of the current job that is done.
  double progress = 0;
  bool is_paused = false;
};

/// The mechanism that turns a job into saved segments on this host: worker processes, source reads, verification and
/// publication. Which job runs on which slot, and when, is the caller's policy.
class SegmentProducer {
 public:
  /// The two stages of a started job. A failure is an Error: `cancelled`, `encoder_failed` (the worker crashed or hung
  /// and is replaced), `source_damaged` (permanent), `disk_full`, or a failure to reach the source.
  struct StartedJob {
    /// Ready when the slot can take another job. The value is the CPU time that the job used. If the worker fails on
    /// unverified bytes, the value is zero and `saved` tells whether a peer or the source was the cause.
    Future<Duration> encoded;
    /// Ready when the source is verified. True once the outputs are published; false if they were discarded because a
    /// peer had sent corrupt bytes, so that the job must run again. Fails whenever `encoded` fails.
    Future<bool> saved;
  };

  virtual ~SegmentProducer() = default;

  /// The encoder budget. Each slot has at most one worker process.
  virtual std::size_t get_slot_count() const = 0;
  /// The number of cores that the workers share.
  virtual double get_core_count() const = 0;
  /// Returns the expected core-seconds per film second of the video `rendition` of `film` on this host.
  virtual double estimate_cost(const FilmRecord& film, const RenditionId& rendition) const = 0;

  /// `slot` must be free. A job for the successor of the slot's previous segment costs no reposition.
  virtual StartedJob start_job(std::size_t slot, SegmentJob job) = 0;
  /// Applies a new `urgency` and `deadline` to the slot's job for `job.key`, also while it awaits verification. This
  /// function and start_job() apply `source_host` to every unfinished job of the film.
  virtual void update_job(std::size_t slot, SegmentJob job) = 0;
  /// Discards the slot's current job, paused or not. The slot is free when its `encoded` is ready, within milliseconds.
  virtual void cancel_job(std::size_t slot) = 0;
  /// A paused job keeps its progress and uses no CPU. Each job starts unpaused.
  virtual void set_paused(std::size_t slot, bool is_paused) = 0;

  virtual SlotStatus get_slot_status(std::size_t slot) const = 0;
  /// Calls `on_change` when `is_waiting_for_source` of a slot changes.
  virtual Subscription subscribe(std::function<void()> on_change) = 0;
};

}  // namespace playhead
