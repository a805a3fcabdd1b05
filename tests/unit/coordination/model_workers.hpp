#pragma once

#include <list>

#include "encoder/worker_pool.hpp"
#include "media/film_info.hpp"

namespace playhead {

inline constexpr std::int64_t source_bytes_per_segment = 1000;
inline constexpr double model_decoding_cost_per_pixel = 1e-7;

/// The cost model of these tests, in core-seconds per film second: 1, 0.55, 0.35 and 0.25 from 1080p to 360p, plus the
/// decoding of `film.source_pixel_count`. Scenarios fill hosts exactly, so they must not depend on the calibration.
double get_model_cost(const FilmInfo& film, const RenditionId& rendition);

/// What the workers of a whole fleet have done, and the faults that they meet.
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
  /// The jobs of these hosts run at this fraction of their speed, and nothing else shows it.
  std::map<HostId, double> speed_factors;
  /// The start of an encoder, and the decoding from the preceding keyframe.
  double reposition_cpu_s = 0.1;
  /// How long a worker takes to abandon a cancelled job.
  Duration cancellation_latency = 10ms;
  /// Added to the cost of each transcode of a film, as by a source beyond 1080p.
  std::map<FilmId, double> decoding_costs;
  /// A job for more transcodes fails.
  std::size_t maximum_transcode_count = 4;
  /// These three concern the encoder pools.
  std::vector<BegunSegment> begun_segments;
  std::vector<TimePoint> cancellation_times;
  std::map<SegmentKey, int> encode_counts;
  /// The jobs that the remux pools have completed.
  std::vector<BegunSegment> remuxed_segments;
  /// The jobs for these segments fail. As a companion of another job, such a segment is omitted.
  std::map<SegmentKey, ErrorCode> failures;
  /// These segments read this range in place of the video's, so as a companion they are omitted too.
  std::map<SegmentKey, ByteRange> separate_ranges;

  std::vector<BegunSegment> list_starts(TimePoint since = {}) const;
  std::int64_t count_duplicates() const;
  /// Returns how often a run began an earlier segment than its previous one.
  std::int64_t count_reversals() const;
};

class ModelWorkers;

/// Reads a job's source, and then spends the time of get_model_cost() on its host's cores.
class ModelWorker final : public Worker {
 public:
  ModelWorker(ModelWorkers& host, std::size_t slot, bool is_encoder)
      : host_(host), slot_(slot), is_encoder_(is_encoder) {}

  Task<WorkerResult> run_job(WorkerJob job, std::stop_token stop) override;
  void set_paused(bool is_paused) override { is_paused_ = is_paused; }
  void set_core_share(double /*core_count*/) override {}
  double get_progress() const override { return progress_; }

  bool is_encoder() const { return is_encoder_; }
  /// Returns the segment of a job that has its source, paused or not.
  std::optional<SegmentKey> find_computed_segment() const { return completion_ ? last_key_ : std::nullopt; }
  bool uses_cpu() const { return completion_ && !is_paused_; }
  /// Returns the core-seconds that it has used.
  double spend_cpu(double core_count, Duration duration);

 private:
  Task<> compute_segment(const WorkerJob& job, std::stop_token stop);

  ModelWorkers& host_;
  std::size_t slot_;
  bool is_encoder_;
  std::optional<SegmentKey> last_key_;
  double cpu_s_ = 0;
  double progress_ = 0;
  bool is_paused_ = false;
  /// Set while the job has its source and is not finished.
  std::optional<Future<>> completion_;
  /// Called once, when half of the job is done.
  std::function<void()> report_fragment_;
};

struct ModelPool final : WorkerPool {
  std::size_t get_slot_count() const override { return workers.size(); }
  Task<std::shared_ptr<Worker>> acquire_worker(std::size_t slot, std::stop_token /*stop*/) override {
    co_return workers.at(slot);
  }
  std::optional<SpareCpuTime> read_spare_cpu_time() override { return read_host_cpu_time(); }

  std::function<SpareCpuTime()> read_host_cpu_time;
  std::vector<std::shared_ptr<ModelWorker>> workers;
};

/// The two pools of one host, and its four cores in virtual time, which the running jobs share equally.
class ModelWorkers {
 public:
  ModelWorkers(EventLoop& host_loop, HostId host_id, EncoderWorld& shared_world);

  /// Advances the jobs for as long as one of them is computing.
  void start_clock();

  EventLoop& loop;
  HostId id;
  EncoderWorld& world;
  ModelPool encoder_pool;
  ModelPool remux_pool;

 private:
  void advance_jobs();
  SpareCpuTime read_spare_cpu_time();

  Subscription timer_;
  SpareCpuTime spare_;
  TimePoint spare_read_at_ = loop.now();
};

}  // namespace playhead
