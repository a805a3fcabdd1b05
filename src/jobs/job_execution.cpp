#include "jobs/job_execution.hpp"

#include "coordination/protocol.hpp"
#include "coordination/publication.hpp"
#include "core/hash.hpp"
#include "core/linked_stop_source.hpp"
#include "core/log.hpp"
#include "core/metrics.hpp"
#include "core/track_profile.hpp"
#include "jobs/fragment_verifier.hpp"
#include "store/segment_store.hpp"

namespace playhead {
namespace {

/// An encoder that has begun a segment for a viewer gets its bytes within this time, even if the viewer then leaves.
constexpr Duration encoder_read_deadline = 10s;
/// A viewer's unsaved segments stay with one worker for about this many.
constexpr std::int64_t segments_per_worker = 64;

void count_job(bool is_encoder_job, const SegmentJob& job, const std::string& outcome) {
  if (!job.is_saved) {
    get_counter("playhead_unsaved_remuxes_total", "Segments of kept films that were made for a request, by outcome.",
                {{"outcome", outcome == "saved" ? "made" : outcome}})
        .Increment();
  } else if (is_encoder_job) {
    get_counter("playhead_encoder_jobs_total", "Segment jobs by outcome: saved, discarded or an error code.",
                {{"outcome", outcome}})
        .Increment();
  } else if (job.key.track.rendition != source_rendition) {
    get_counter("playhead_extractions_total",
                "Segments of audio and subtitle tracks that were made apart from the video, by outcome.",
                {{"outcome", outcome}})
        .Increment();
  } else if (outcome == "saved") {
    get_counter("playhead_remuxed_segments_total", "Segments of the source rendition that this host has saved.")
        .Increment();
  }
}

}  // namespace

JobExecution::JobExecution(const JobDependencies& host, SegmentJob request, std::function<void(Change)> on_change)
    : host_(host), request_(std::move(request)), on_change_(std::move(on_change)) {}

Task<JobExecution::Outcome> JobExecution::execute() {
  is_encoder_job_ = slot_ != nullptr;
  if (is_encoder_job_ && request_.priority.urgency != Urgency::speculative) {
    lowest_read_priority_ = {Urgency::playback, host_.loop.now() + encoder_read_deadline};
  }
  const ScopeExit on_exit([this] {
    release_slot();
    if (source_) {
      source_->close();
    }
  });
  Outcome outcome;
  try {
    co_await open_source();
    const WorkerResult result = co_await (is_encoder_job_ ? run_in_own_slot() : run_until_finished());
    release_slot();
    source_->close();
    set_state(State::saving);
    source_->set_route(get_route());
    if (!result.failure || source_->has_unverified_reads()) {
      result_.encoded.set_value(result.cpu_time);
    }
    outcome = {media_, result.cpu_time, is_successor_, result.failure.has_value()};
    const std::optional<OmittedTracks> omitted = co_await save_if_verified(result);
    // Corrupt bytes explain a failure, and distort the cost.
    outcome = omitted ? outcome : Outcome();
    result_.saved.set_value(omitted);
    count_job(is_encoder_job_, request_, omitted ? "saved" : "discarded");
  } catch (const std::exception& failure) {
    if (is_defect(failure)) {
      report_failure("job_failed", failure, {{"key", request_.key}});
    }
    const Error error = Error::from_exception(failure);
    result_.encoded.set_error(error);
    result_.saved.set_error(error);
    count_job(is_encoder_job_, request_, std::string(get_error_name(error.get_code())));
  }
  co_return outcome;
}

void JobExecution::assign_slot(WorkerSlot& slot) {
  if (slot.job != nullptr || slot_ != nullptr) {
    throw std::logic_error(fmt::format("slot {} already has a job, or the job has a slot", slot.index));
  }
  slot.job = this;
  slot_ = &slot;
  state_ = State::running;
  changed_.notify_all();
}

void JobExecution::set_route(const HostId& source_host, const Priority& priority) {
  request_.source_host = source_host;
  if (std::exchange(request_.priority, priority) != priority) {
    std::exchange(priority_change_, {}).request_stop();
  }
  if (source_) {
    source_->set_route(get_route());
  }
}

void JobExecution::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  if (worker_) {
    worker_->set_paused(is_paused);
  }
}

void JobExecution::set_core_share(double core_count) const {
  if (worker_) {
    worker_->set_core_share(core_count);
  }
}

SlotStatus JobExecution::get_status() const {
  return {is_blocked(), worker_ ? worker_->get_progress() : 0, is_paused_,
          is_blocked() && !expected_range_.contains(source_->get_last_read_offset()),
          source_ ? source_->get_last_read_offset() : 0};
}

bool JobExecution::can_start_early() const {
  return state_ == State::fetching && source_ && attempt_count_ == 0 && request_.priority.urgency == Urgency::waiting;
}

std::optional<std::size_t> JobExecution::find_preferred_slot(std::size_t slot_count) const {
  if (request_.is_saved || !media_) {
    return std::nullopt;
  }
  const SegmentIndex point = media_->info.timeline.find_preceding_seek_point(request_.key.index);
  return (compute_checksum(request_.key.track.film.value) + point.value / segments_per_worker) % slot_count;
}

Task<> JobExecution::open_source() {
  const auto& [film, profile, rendition] = request_.key.track;
  require_profile(host_.launcher.get_profile(), get_encoder_profile(profile));
  media_ = co_await host_.indexes.load_media_index(film, profile, cancellation_.get_token());
  // A worker that continues a keyframe interval reads only the end of an unsaved segment's range.
  if (request_.key.index != init_segment_index && request_.is_saved) {
    expected_range_ = media_->segments.at(request_.key.index.value).range;
  }
  const bool allow_unverified = is_encoder_job_ && !host_.launcher.get_options().verified_reads_only;
  SourceStream::Parameters parameters{film, media_->source_size, expected_range_, allow_unverified};
  parameters.on_waiting_change = [this](bool /*is_waiting*/) {
    blocking_time_ = host_.loop.now();
    on_change_(Change::blocking);
  };
  parameters.on_fetch = [this] { changed_.notify_all(); };
  source_ = std::make_shared<SourceStream>(host_.loop, host_.sources, std::move(parameters), get_route());
}

SourceRoute JobExecution::get_route() const {
  const Priority priority =
      state_ == State::running ? std::min(request_.priority, lowest_read_priority_) : request_.priority;
  return {request_.source_host, priority.urgency, priority.deadline, get_source_tag(request_.key.track.profile)};
}

/// Runs the job again after each missing file. The worker keeps what it has parsed for the next segments.
Task<WorkerResult> JobExecution::run_in_own_slot() {
  while (true) {
    try {
      co_return co_await run_worker();
    } catch (const Error&) {
      if (is_cancelled() || !missing_file_index_) {
        throw;
      }
    }
    co_await load_missing_file();
  }
}

/// Runs the job again after each preemption, missing file and crash, until the crashes prove the source damaged.
Task<WorkerResult> JobExecution::run_until_finished() {
  for (std::size_t failure_count = 0;;) {
    co_await wait_for_slot();
    WorkerResult result;
    bool is_interrupted = false;
    try {
      result = co_await run_worker();
    } catch (const Error&) {
      is_interrupted = !is_cancelled() && (is_preempted() || missing_file_index_);
      if (!is_interrupted) {
        throw;
      }
    }
    if (!is_interrupted && !result.failure) {
      co_return result;
    }
    release_slot();
    set_state(State::fetching);
    co_await load_missing_file();
    if (result.failure) {
      co_await host_.launcher.throw_if_permanent(*result.failure, ++failure_count);
      // A companion may have been the cause.
      request_.companions.clear();
    }
  }
}

Task<> JobExecution::wait_for_slot() {
  preemption_ = {};
  // An audio or subtitle track may need none of the segment's range.
  ByteRange range = is_video() ? expected_range_ : ByteRange();
  // Playback has already needed the bytes that the segment shares with its predecessor, which its worker has kept.
  if (const SegmentIndex index = request_.key.index;
      !range.empty() && request_.priority.urgency != Urgency::waiting && index.value > 0) {
    range.begin = std::max(range.begin, media_->segments[index.value - 1].range.end);
  }
  const ByteRange blocking_byte{source_->get_last_read_offset(), source_->get_last_read_offset() + 1};
  source_->prefetch(range);
  while (slot_ == nullptr) {
    set_state(source_->is_fetching(range) || source_->is_fetching(blocking_byte) ? State::fetching : State::queued);
    co_await changed_.wait(no_deadline, cancellation_.get_token());
  }
}

Task<WorkerResult> JobExecution::run_worker() {
  ++attempt_count_;
  const LinkedStopSource stop(cancellation_.get_token(), preemption_.get_token());
  worker_ = co_await slot_->pool->acquire_worker(slot_->index, stop.get_token());
  const SegmentKey& key = request_.key;
  is_successor_ =
      slot_->previous_worker.lock() == worker_ && slot_->previous_key == SegmentKey{key.track, key.index - 1};
  if (!is_successor_ && is_video()) {
    source_->prefetch(expected_range_);
  }
  EncodeRequest request{key, request_.companions, request_.run_id, !inherit_worker_state(), request_.is_scanned};
  std::vector<RenditionId> required = shares_decoder() ? request_.other_transcodes : std::vector<RenditionId>();
  required.push_back(key.track.rendition);
  std::ranges::copy(required, std::back_inserter(request.renditions));
  // `on_fragment` appends, so a further attempt would repeat the fragments of the first.
  request.needs_fragments = request_.on_fragment != nullptr && attempt_count_ == 1;
  WorkerJob job{request, source_, media_};
  if (request.needs_fragments) {
    const auto verifier =
        std::make_shared<FragmentVerifier>(host_.loop, source_, request_.on_fragment, cancellation_.get_token());
    job.on_fragment = [verifier, renditions = request.renditions](const RenditionId& id, const Bytes& fragment) {
      if (std::ranges::count(renditions, id) == 0) {
        throw std::invalid_argument(fmt::format("a fragment of the rendition '{:.100}', which the job lacks", id));
      }
      verifier->add_fragment(id, fragment);
    };
  }
  if (request_.load_file) {
    job.load_file = std::bind_front(&JobExecution::get_file, this);
  }
  worker_->set_paused(is_paused_);
  on_change_(Change::state);
  WorkerResult result = co_await worker_->run_job(std::move(job), stop.get_token());
  result.require_outputs(required, request_.companions);
  co_return result;
}

/// Returns whether the worker may keep the state of its previous job. State that derives from unverified bytes is kept
/// only for the successor, which is then saved only if those bytes verify too.
bool JobExecution::inherit_worker_state() {
  slot_->previous_worker = worker_;
  slot_->previous_key = request_.key;
  const auto previous_source = std::exchange(slot_->previous_source, source_);
  if (!previous_source || !previous_source->has_unverified_reads()) {
    return true;
  }
  if (!is_successor_ || previous_source->has_corrupt_reads()) {
    return false;
  }
  source_->inherit_reads(previous_source);
  return true;
}

void JobExecution::release_slot() {
  if (slot_ != nullptr) {
    std::exchange(slot_, nullptr)->job = nullptr;
    worker_.reset();
  }
}

Bytes JobExecution::get_file(int file_index) {
  if (!files_.contains(file_index)) {
    missing_file_index_ = file_index;
    throw Error(ErrorCode::cancelled, fmt::format("file {} of the torrent has not been fetched", file_index));
  }
  return files_.at(file_index);
}

Task<> JobExecution::load_missing_file() {
  while (missing_file_index_) {
    const LinkedStopSource stop(cancellation_.get_token(), priority_change_.get_token());
    try {
      const Bytes content = co_await request_.load_file(*missing_file_index_, request_.priority, stop.get_token());
      files_[*std::exchange(missing_file_index_, std::nullopt)] = content;
    } catch (const Error&) {
      if (is_cancelled() || !stop.get_token().stop_requested()) {
        throw;
      }
    }
  }
}

Task<std::optional<OmittedTracks>> JobExecution::save_if_verified(WorkerResult result) {
  const SegmentKey& key = request_.key;
  if (!co_await source_->verify({})) {
    log_warning("segment_discarded", describe_segment(key));
    co_return std::nullopt;
  }
  if (result.failure && shares_decoder()) {
    // The other transcodes may be the cause, as when they exceed the worker's memory.
    throw Error(ErrorCode::cancelled, result.failure->what());
  }
  if (result.failure) {
    // Only a decoder's rejection is evidence about the source. A crash or a hang may be this host's.
    if (result.failure->get_code() != ErrorCode::encoder_failed) {
      throw Error(ErrorCode::source_damaged, result.failure->what());
    }
    if (request_.has_crashed) {
      co_await host_.launcher.check_workers();
    }
    throw Error(ErrorCode::encoder_failed, result.failure->what(), {{crash_confirmation_field, request_.has_crashed}});
  }
  if (!request_.is_saved) {
    unsaved_outputs_ = std::move(result.outputs);
    for (const RenditionId& rendition : std::views::keys(unsaved_outputs_)) {
      log_debug("segment_remuxed", describe_segment({{key.track.film, key.track.profile, rendition}, key.index}));
    }
    co_return OmittedTracks();
  }
  log_debug("segment_verified", describe_segment(key));
  if (request_.priority.urgency == Urgency::waiting) {
    // A crash may then leave the video without an optional track, which a request makes again.
    co_await publish_concurrently(host_.loop, host_.segments, key, result.outputs);
  } else {
    co_await publish_outputs(host_.loop, host_.segments, key, result.outputs);
  }
  OmittedTracks omitted = is_video() ? list_audio_and_subtitle_renditions(media_->info) : OmittedTracks();
  std::ranges::copy(request_.other_transcodes, std::back_inserter(omitted));
  std::erase_if(omitted, [&](const RenditionId& track) { return result.outputs.contains(track); });
  co_return omitted;
}

void JobExecution::set_state(State state) {
  state_ = state;
  on_change_(Change::state);
}

bool JobExecution::is_video() const {
  const Rendition* rendition = media_->info.find_rendition(request_.key.track.rendition);
  return rendition != nullptr && rendition->kind == RenditionKind::video;
}

}  // namespace playhead
