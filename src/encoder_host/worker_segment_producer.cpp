#include "encoder_host/worker_segment_producer.hpp"

#include "coordination/publication.hpp"
#include "core/log.hpp"
#include "core/metrics.hpp"
#include "core/scope_exit.hpp"
#include "encoder/cost_model.hpp"
#include "encoder/worker_pool.hpp"
#include "extraction/extraction_protocol.hpp"
#include "planner/cost_estimator.hpp"
#include "source/source_stream.hpp"
#include "store/segment_store.hpp"

namespace playhead {
namespace {

/// Returns the core-seconds per film second that `rendition` is expected to take before it has been measured. Decoding
/// and scaling a source beyond 1080p adds to every rendition alike: at 2160p, twice the cost of a 1080p encoder.
double get_nominal_cost(const FilmInfo& film, const RenditionId& rendition) {
  constexpr double full_hd_pixel_count = 1920 * 1080;
  constexpr double cost_per_extra_picture = 2.0 / 3;
  const double extra_pictures = std::max(static_cast<double>(film.source_pixel_count) / full_hd_pixel_count - 1, 0.0);
  return get_rendition_cost(rendition).cpu_s_per_film_s + cost_per_extra_picture * extra_pictures;
}

void count_job(const std::string& outcome) {
  get_counter("playhead_encoder_jobs_total", "Segment jobs by outcome: saved, discarded or an error code.",
              {{"outcome", outcome}})
      .Increment();
}

SourceRoute get_route(const SegmentJob& job) { return {job.source_host, job.urgency, job.deadline}; }

class WorkerSegmentProducer final : public SegmentProducer {
 public:
  WorkerSegmentProducer(EventLoop& loop, Rpc& rpc, SourceService& sources, FilmIndexes& indexes,
                        SegmentService& segments, const std::filesystem::path& data_directory, WorkerLauncher& launcher)
      : loop_(loop),
        rpc_(rpc),
        sources_(sources),
        indexes_(indexes),
        segments_(segments),
        options_(launcher.get_options()),
        profile_(launcher.get_profile()),
        core_count_(options_.cores > 0 ? options_.cores : static_cast<double>(list_allowed_cpus().size())),
        pool_(loop, data_directory, launcher),
        slots_(options_.budget) {}

  std::size_t get_slot_count() const override { return slots_.size(); }
  double get_core_count() const override { return core_count_; }
  double estimate_cost(const FilmRecord& film, const RenditionId& rendition) const override {
    return costs_.estimate_cost(film.id, rendition, get_nominal_cost(film.info, rendition));
  }

  StartedJob start_job(std::size_t slot, SegmentJob request) override {
    if (slots_.at(slot).job) {
      throw std::logic_error(fmt::format("slot {} already has a job", slot));
    }
    const auto job = jobs_.insert(jobs_.end(), Job{slot, request, {Future<Duration>(loop_), Future<bool>(loop_)}});
    slots_[slot].job = &*job;
    update_job(slot, std::move(request));
    loop_.spawn(run_job(job));
    return job->result;
  }

  void update_job(std::size_t slot, SegmentJob request) override {
    for (Job& job : jobs_) {
      if (job.request.key.track.film == request.key.track.film) {
        job.request.source_host = request.source_host;
      }
      if (job.slot == slot && job.request.key == request.key) {
        job.request.urgency = request.urgency;
        job.request.deadline = request.deadline;
      }
      if (job.source) {
        job.source->set_route(get_route(job.request));
      }
    }
  }

  void cancel_job(std::size_t slot) override {
    if (Job* job = slots_.at(slot).job) {
      job->cancellation.request_stop();
    }
  }

  void set_paused(std::size_t slot, bool is_paused) override {
    if (Job* job = slots_.at(slot).job) {
      job->is_paused = is_paused;
      update_workers();
    }
  }

  SlotStatus get_slot_status(std::size_t slot) const override {
    const Job* job = slots_.at(slot).job;
    if (job == nullptr || !job->worker) {
      return {.is_paused = job != nullptr && job->is_paused};
    }
    return {job->source->is_waiting(), job->worker->get_progress(), job->is_paused};
  }

  Subscription subscribe(std::function<void()> on_change) override {
    return on_waiting_change_.subscribe(std::move(on_change));
  }

 private:
  struct Job {
    std::size_t slot = 0;
    SegmentJob request;
    StartedJob result;
    std::stop_source cancellation;
    bool is_paused = false;
    std::shared_ptr<SourceStream> source;
    /// Set while the job is being encoded.
    std::shared_ptr<WorkerProcess> worker;

    bool uses_cpu() const { return worker && !is_paused && !source->is_waiting(); }
  };

  struct Slot {
    /// Null while the slot is free.
    Job* job = nullptr;
    /// These three describe the latest job that reached a worker.
    std::weak_ptr<WorkerProcess> previous_worker;
    std::shared_ptr<SourceStream> previous_source;
    SegmentKey previous_key;
  };

  Task<> run_job(std::list<Job>::iterator job) {
    const ScopeExit removal([this, job] {
      release_slot(*job);
      jobs_.erase(job);
    });
    try {
      const WorkerResult result = co_await encode_segment(*job);
      release_slot(*job);
      if (!result.failure || job->source->has_unverified_reads()) {
        job->result.encoded.set_value(result.cpu_time);
      }
      const bool is_saved = co_await save_if_verified(*job, result);
      job->result.saved.set_value(is_saved);
      count_job(is_saved ? "saved" : "discarded");
    } catch (const std::exception& failure) {
      const Error error = Error::from_exception(failure);
      job->result.encoded.set_error(error);
      job->result.saved.set_error(error);
      count_job(std::string(get_error_name(error.get_code())));
    }
  }

  Task<WorkerResult> encode_segment(Job& job) {
    const SegmentKey& key = job.request.key;
    const std::stop_token stop = job.cancellation.get_token();
    require_profile(profile_, key.track.profile);
    const auto media = co_await indexes_.load_media_index(key.track.film, key.track.profile, stop);
    const ByteRange range = media->segments.at(key.index.value).range;
    job.source = open_stream(job.request, media->source_size, range);
    job.worker = co_await pool_.acquire_worker(job.slot, stop);

    const bool is_successor = continues_previous_job(job);
    if (!is_successor) {
      job.source->prefetch(range);
    }
    EncodeRequest request{key, job.request.audio_and_subtitle_renditions, job.request.run_id,
                          !inherit_worker_state(job, is_successor)};
    request.renditions.push_back(key.track.rendition);
    update_workers();
    WorkerResult result = co_await job.worker->run_job({request, job.source, media}, stop);
    result.require_outputs(request, media->info);
    if (is_successor && !result.failure) {
      costs_.record_cost(key.track.film, key.track.rendition, get_nominal_cost(media->info, key.track.rendition),
                         to_seconds(result.cpu_time) / media->info.timeline.get_segment_duration_s(key.index));
    }
    co_return result;
  }

  std::shared_ptr<SourceStream> open_stream(const SegmentJob& request, std::int64_t source_size, ByteRange range) {
    SourceStream::Parameters parameters{request.key.track.film, source_size, range, !options_.verified_reads_only};
    parameters.on_waiting_change = [this](bool /*is_waiting*/) {
      update_workers();
      on_waiting_change_.notify();
    };
    return std::make_shared<SourceStream>(loop_, sources_, std::move(parameters), get_route(request));
  }

  bool continues_previous_job(const Job& job) const {
    const Slot& slot = slots_[job.slot];
    return slot.previous_worker.lock() == job.worker &&
           job.request.key == SegmentKey{slot.previous_key.track, slot.previous_key.index + 1};
  }

  /// Returns whether the worker may keep the state of its previous job. State that derives from unverified bytes is
  /// kept only for the successor, which is then saved only if those bytes verify too.
  bool inherit_worker_state(const Job& job, bool is_successor) {
    Slot& slot = slots_[job.slot];
    slot.previous_worker = job.worker;
    slot.previous_key = job.request.key;
    const auto previous_source = std::exchange(slot.previous_source, job.source);
    if (!previous_source || !previous_source->has_unverified_reads()) {
      return true;
    }
    if (!is_successor || previous_source->has_corrupt_reads()) {
      return false;
    }
    job.source->inherit_reads(previous_source);
    return true;
  }

  Task<bool> save_if_verified(const Job& job, const WorkerResult& result) {
    const SegmentKey& key = job.request.key;
    if (!co_await job.source->verify({})) {
      log_warning("segment_discarded", describe_segment(key));
      co_return false;
    }
    if (result.failure) {
      // Only a decoder's rejection is evidence about the source. A crash or a hang may be this host's.
      const bool is_rejected = result.failure->get_code() != ErrorCode::encoder_failed;
      throw Error(is_rejected ? ErrorCode::source_damaged : ErrorCode::encoder_failed, result.failure->what());
    }
    log_debug("segment_verified", describe_segment(key));
    co_await publish_outputs(loop_, segments_, key, result.outputs);
    loop_.spawn(
        request_backfill(rpc_, job.request.source_host,
                         list_omitted_segments(key, job.request.audio_and_subtitle_renditions, result.outputs)));
    co_return true;
  }

  void release_slot(Job& job) {
    if (slots_[job.slot].job == &job) {
      slots_[job.slot].job = nullptr;
      job.worker.reset();
      update_workers();
    }
    if (job.source) {
      job.source->close();
    }
  }

  void update_workers() {
    const auto running_count = std::max<std::int64_t>(1, std::ranges::count_if(jobs_, &Job::uses_cpu));
    for (const Job& job : jobs_) {
      if (job.worker) {
        job.worker->set_paused(job.is_paused);
        job.worker->set_core_share(core_count_ / static_cast<double>(running_count));
      }
    }
  }

  EventLoop& loop_;
  Rpc& rpc_;
  SourceService& sources_;
  FilmIndexes& indexes_;
  SegmentService& segments_;
  const EncoderOptions& options_;
  ProfileId profile_;
  double core_count_;
  CostEstimator costs_;
  WorkerPool pool_;
  std::vector<Slot> slots_;
  /// The jobs that are being encoded, verified or published.
  std::list<Job> jobs_;
  CallbackList<> on_waiting_change_;
};

}  // namespace

std::unique_ptr<SegmentProducer> make_segment_producer(EventLoop& loop, Rpc& rpc, SourceService& sources,
                                                       FilmIndexes& indexes, SegmentService& segments,
                                                       const std::filesystem::path& data_directory,
                                                       WorkerLauncher& launcher) {
  return std::make_unique<WorkerSegmentProducer>(loop, rpc, sources, indexes, segments, data_directory, launcher);
}

}  // namespace playhead
