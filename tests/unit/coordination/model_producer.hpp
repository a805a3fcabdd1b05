#pragma once

#include <map>

#include "cluster/segment_service.hpp"
#include "encoder_host/segment_producer.hpp"

namespace playhead {

/// What the encoders of a whole fleet have done, and the faults that they meet.
struct EncoderWorld {
  struct BegunSegment {
    HostId host;
    std::size_t slot = 0;
    SegmentKey key;
    /// Whether the segment is not the successor of the slot's previous one.
    bool is_start = false;
    TimePoint time;
    std::string run_id;
  };

  std::size_t slot_count = 3;
  /// The cores that other processes leave of each host's four.
  double available_core_count = 4;
  /// How long a worker takes to abandon a cancelled job.
  Duration cancellation_latency = 10ms;
  /// Added to the cost of each rendition of a film, as by a source beyond 1080p.
  std::map<FilmId, double> decoding_costs;
  std::vector<BegunSegment> begun_segments;
  std::vector<TimePoint> cancellation_times;
  std::map<SegmentKey, int> encode_counts;
  /// The jobs for these segments fail.
  std::map<SegmentKey, ErrorCode> failures;
  std::function<bool(const SegmentJob&)> can_read_source;

  std::vector<BegunSegment> list_starts(TimePoint since = {}) const;
  std::int64_t count_duplicates() const;
  /// Returns how often a run began an earlier segment than its previous one.
  std::int64_t count_reversals() const;
};

/// Four cores in virtual time, which the unpaused jobs share at the costs of the simulated encoder.
class ModelProducer final : public SegmentProducer {
 public:
  ModelProducer(EventLoop& loop, HostId host, SegmentService& segments, EncoderWorld& world)
      : loop_(loop), host_(std::move(host)), segments_(segments), world_(world), slots_(world.slot_count) {}

  std::size_t get_slot_count() const override { return slots_.size(); }
  double get_core_count() const override { return 4; }
  double estimate_cost(const FilmRecord& film, const RenditionId& rendition) const override;

  StartedJob start_job(std::size_t slot, SegmentJob job) override;
  void update_job(std::size_t slot, SegmentJob job) override;
  void cancel_job(std::size_t slot) override;
  void set_paused(std::size_t slot, bool is_paused) override { slots_.at(slot).status.is_paused = is_paused; }
  SlotStatus get_slot_status(std::size_t slot) const override { return slots_.at(slot).status; }
  Subscription subscribe(std::function<void()> on_change) override {
    return on_change_.subscribe(std::move(on_change));
  }

 private:
  struct Slot {
    SegmentJob job;
    /// Absent while the slot is free.
    std::optional<StartedJob> result;
    double cpu_s = 0;
    SlotStatus status;
    TimePoint abandon_at = no_deadline;
  };

  double get_cost(const FilmId& film, const RenditionId& rendition) const;
  void advance_jobs();
  void finish_job(Slot& slot, std::optional<ErrorCode> failure);
  Task<> publish_outputs(SegmentJob job, Future<bool> saved);

  EventLoop& loop_;
  HostId host_;
  SegmentService& segments_;
  EncoderWorld& world_;
  std::vector<Slot> slots_;
  CallbackList<> on_change_;
  Subscription timer_;
};

}  // namespace playhead
