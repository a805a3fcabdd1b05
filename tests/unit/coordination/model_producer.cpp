#include "model_producer.hpp"

#include <gtest/gtest.h>

#include "encoder/cost_model.hpp"
#include "support/test_segments.hpp"

namespace playhead {
namespace {

constexpr Duration time_step = 20ms;
constexpr double segment_duration_s = 2;
constexpr double reposition_cpu_s = 0.1;
/// Amdahl's law for four threads and 22% of serial work.
constexpr double maximum_cores_per_job = 2.4;

}  // namespace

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

double ModelProducer::estimate_cost(const FilmRecord& film, const RenditionId& rendition) const {
  return get_cost(film.id, rendition);
}

double ModelProducer::get_cost(const FilmId& film, const RenditionId& rendition) const {
  return get_rendition_cost(rendition).cpu_s_per_film_s + world_.decoding_costs[film];
}

SegmentProducer::StartedJob ModelProducer::start_job(std::size_t slot, SegmentJob job) {
  EXPECT_FALSE(slots_.at(slot).result.has_value()) << "slot " << slot << " is busy";
  const bool is_start = slots_[slot].job.key != SegmentKey{job.key.track, job.key.index - 1};
  world_.begun_segments.push_back({host_, slot, job.key, is_start, loop_.now(), job.run_id});
  const double cpu_s =
      get_cost(job.key.track.film, job.key.track.rendition) * segment_duration_s + (is_start ? reposition_cpu_s : 0);
  slots_[slot] = {std::move(job), StartedJob{Future<Duration>(loop_), Future<bool>(loop_)}, cpu_s};
  if (!timer_) {
    timer_ = loop_.schedule(loop_.now() + time_step, [this] { advance_jobs(); });
  }
  return *slots_[slot].result;
}

void ModelProducer::update_job(std::size_t slot, SegmentJob job) {
  if (slots_.at(slot).job.key == job.key) {
    slots_[slot].job = std::move(job);
  }
}

void ModelProducer::cancel_job(std::size_t slot) {
  if (slots_.at(slot).result) {
    world_.cancellation_times.push_back(loop_.now());
    slots_[slot].abandon_at = loop_.now() + world_.cancellation_latency;
  }
}

void ModelProducer::advance_jobs() {
  const auto is_busy = [](const Slot& slot) { return slot.result.has_value(); };
  const auto uses_cpu = [](const Slot& slot) {
    return slot.result && !slot.status.is_paused && !slot.status.is_waiting_for_source;
  };
  for (Slot& slot : slots_) {
    if (is_busy(slot) && slot.abandon_at <= loop_.now()) {
      finish_job(slot, ErrorCode::cancelled);
    }
    const bool is_waiting = is_busy(slot) && !world_.can_read_source(slot.job);
    if (std::exchange(slot.status.is_waiting_for_source, is_waiting) != is_waiting) {
      on_change_.notify();
    }
  }
  const auto running_count = static_cast<double>(std::ranges::count_if(slots_, uses_cpu));
  for (Slot& slot : slots_) {
    if (!uses_cpu(slot)) {
      continue;
    }
    slot.status.progress += std::min(world_.available_core_count / running_count, maximum_cores_per_job) *
                            to_seconds(time_step) / slot.cpu_s;
    if (const auto failure = world_.failures.find(slot.job.key); slot.status.progress >= 1) {
      finish_job(slot, failure == world_.failures.end() ? std::nullopt : std::optional(failure->second));
    }
  }
  timer_ = std::ranges::any_of(slots_, is_busy) ? loop_.schedule(loop_.now() + time_step, [this] { advance_jobs(); })
                                                : Subscription();
}

void ModelProducer::finish_job(Slot& slot, std::optional<ErrorCode> failure) {
  const StartedJob result = *std::exchange(slot.result, std::nullopt);
  if (failure) {
    result.encoded.set_error(Error(*failure, "injected failure"));
    result.saved.set_error(Error(*failure, "injected failure"));
    return;
  }
  ++world_.encode_counts[slot.job.key];
  result.encoded.set_value(from_seconds(slot.cpu_s));
  loop_.spawn(publish_outputs(slot.job, result.saved));
}

Task<> ModelProducer::publish_outputs(SegmentJob job, Future<bool> saved) {
  job.audio_and_subtitle_renditions.push_back(job.key.track.rendition);
  for (const RenditionId& rendition : job.audio_and_subtitle_renditions) {
    job.key.track.rendition = rendition;
    co_await segments_.publish(job.key, make_test_bytes(job.key));
  }
  saved.set_value(true);
}

}  // namespace playhead
