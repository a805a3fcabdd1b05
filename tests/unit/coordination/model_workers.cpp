#include "model_workers.hpp"

#include "unit/cluster/test_fleet.hpp"

namespace playhead {
namespace {

constexpr Duration worker_time_step = 20ms;
constexpr double job_duration_s = 2;
constexpr double audio_cpu_s = 0.001;
/// Amdahl's law for four threads and 22% of serial work.
constexpr double maximum_cores_per_job = 2.4;

}  // namespace

double get_model_cost(const FilmInfo& film, const RenditionId& rendition) {
  static const std::map<std::string, double> costs{{"source", 0.02}, {"1080p", 1}, {"720p", 0.55}, {"480p", 0.35}};
  const auto found = costs.find(SubtitledVideo::parse_id(rendition).video.value);
  const double decoding_cost = static_cast<double>(film.source_pixel_count) * model_decoding_cost_per_pixel;
  return (found == costs.end() ? 0.25 : found->second) + (rendition == source_rendition ? 0 : decoding_cost);
}

std::vector<EncoderWorld::BegunSegment> EncoderWorld::list_starts(TimePoint since) const {
  std::vector<BegunSegment> starts;
  std::ranges::copy_if(begun_segments, std::back_inserter(starts),
                       [&](const BegunSegment& begun) { return begun.is_start && begun.time >= since; });
  return starts;
}

std::int64_t EncoderWorld::count_duplicates() const {
  return std::ranges::count_if(encode_counts, [](const auto& entry) { return entry.second > 1; });
}

std::int64_t EncoderWorld::count_reversals() const {
  std::map<std::string, SegmentIndex> index_by_run;
  return std::ranges::count_if(begun_segments, [&](const BegunSegment& begun) {
    return std::exchange(index_by_run[begun.run_id], begun.key.index) > begun.key.index;
  });
}

Task<WorkerResult> ModelWorker::run_job(WorkerJob job, std::stop_token stop) {
  EncoderWorld& world = host_.world;
  const auto request = job.request.get<EncodeRequest>();
  const SegmentKey& key = request.key;
  const bool is_start = std::exchange(last_key_, key) != SegmentKey{key.track, key.index - 1};
  const EncoderWorld::BegunSegment begun{host_.id, slot_, key, is_start, host_.loop.now(), request.run_id};
  std::vector<RenditionId> transcodes = request.renditions;
  std::erase_if(transcodes, [](const RenditionId& id) { return !id.value.ends_with('p'); });
  // As in the simulated encoder, the cost of audio is part of the video's.
  const bool is_audio = key.track.rendition.value.starts_with("audio") || world.separate_ranges.contains(key);
  cpu_s_ = is_audio ? audio_cpu_s : get_model_cost({}, key.track.rendition) * job_duration_s;
  if (is_encoder_) {
    cpu_s_ += world.decoding_costs[key.track.film] * job_duration_s + (is_start ? world.reposition_cpu_s : 0);
    world.begun_segments.push_back(begun);
    for (const RenditionId& other : transcodes | std::views::take(transcodes.size() - 1)) {
      cpu_s_ += get_model_cost({}, other) * job_duration_s;
    }
  }
  std::exception_ptr interruption;
  try {
    co_await compute_segment(job, stop);
  } catch (const Error&) {
    interruption = std::current_exception();
  }
  if (interruption) {
    if (is_encoder_ && stop.stop_requested()) {
      world.cancellation_times.push_back(host_.loop.now());
    }
    co_await host_.loop.sleep_for(world.cancellation_latency);
    std::rethrow_exception(interruption);
  }
  if (transcodes.size() > world.maximum_transcode_count) {
    co_return WorkerResult{.failure = Error(ErrorCode::unsupported_media, "the job exceeds the worker's memory")};
  }
  if (const auto failure = world.failures.find(key); failure != world.failures.end()) {
    const Error error(failure->second, "injected failure");
    co_return failure->second == ErrorCode::source_damaged ? WorkerResult{.failure = error} : throw Error(error);
  }
  is_encoder_ ? void(++world.encode_counts[key]) : world.remuxed_segments.push_back(begun);
  WorkerResult result{.cpu_time = from_seconds(cpu_s_)};
  for (const RenditionId& rendition : request.renditions) {
    if (const SegmentKey output{{key.track.film, key.track.profile, rendition}, key.index};
        !world.failures.contains(output) && (output == key || !world.separate_ranges.contains(output))) {
      result.outputs[rendition] = make_test_bytes(output);
    }
  }
  co_return result;
}

Task<> ModelWorker::compute_segment(const WorkerJob& job, std::stop_token stop) {
  const ScopeExit on_exit([this] {
    completion_.reset();
    report_fragment_ = nullptr;
    progress_ = 0;
    is_paused_ = false;
  });
  const std::int64_t offset = last_key_->index.value * source_bytes_per_segment;
  ByteRange range{offset, offset + source_bytes_per_segment};
  if (const auto separate = host_.world.separate_ranges.find(*last_key_);
      separate != host_.world.separate_ranges.end()) {
    range = separate->second;
  }
  while (!range.empty()) {
    range.begin += std::ssize(co_await job.source->read(range, stop));
  }
  if (job.on_fragment) {
    report_fragment_ =
        std::bind_front(job.on_fragment, last_key_->track.rendition, make_test_bytes(*last_key_).slice(0, 100));
  }
  completion_.emplace(host_.loop);
  host_.start_clock();
  co_await completion_->get(no_deadline, stop);
}

double ModelWorker::spend_cpu(double core_count, Duration duration) {
  const double offered_s = std::min(core_count, is_encoder_ ? maximum_cores_per_job : 1) * to_seconds(duration);
  const double used_s = std::min(offered_s, (1 - progress_) * cpu_s_);
  progress_ += host_.world.speed_factors.try_emplace(host_.id, 1).first->second * offered_s / cpu_s_;
  if (progress_ >= 0.5 && report_fragment_) {
    std::exchange(report_fragment_, nullptr)();
  }
  if (progress_ >= 1) {
    completion_->set_value();
  }
  return used_s;
}

ModelWorkers::ModelWorkers(EventLoop& host_loop, HostId host_id, EncoderWorld& shared_world)
    : loop(host_loop), id(std::move(host_id)), world(shared_world) {
  encoder_pool.read_host_cpu_time = [this] { return read_spare_cpu_time(); };
  for (std::size_t slot = 0; slot <= world.slot_count; ++slot) {
    if (slot < world.slot_count) {
      encoder_pool.workers.push_back(std::make_shared<ModelWorker>(*this, slot, true));
    }
    remux_pool.workers.push_back(std::make_shared<ModelWorker>(*this, slot, false));
  }
}

void ModelWorkers::start_clock() {
  if (!timer_) {
    timer_ = loop.schedule(loop.now() + worker_time_step, [this] { advance_jobs(); });
  }
}

void ModelWorkers::advance_jobs() {
  timer_ = {};
  std::vector<ModelWorker*> running;
  for (const ModelPool* pool : {&encoder_pool, &remux_pool}) {
    for (const std::shared_ptr<ModelWorker>& worker : pool->workers) {
      if (worker->find_computed_segment()) {
        start_clock();
      }
      if (worker->uses_cpu()) {
        running.push_back(worker.get());
      }
    }
  }
  for (ModelWorker* worker : running) {
    const double used_s =
        worker->spend_cpu(world.available_core_count / static_cast<double>(running.size()), worker_time_step);
    spare_.idle_s -= used_s;
    spare_.low_priority_s += worker->is_encoder() ? used_s : 0;
  }
}

SpareCpuTime ModelWorkers::read_spare_cpu_time() {
  spare_.idle_s += world.available_core_count * to_seconds(loop.now() - std::exchange(spare_read_at_, loop.now()));
  return spare_;
}

}  // namespace playhead
