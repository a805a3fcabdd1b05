#include "jobs/remux_service.hpp"

#include <ranges>
#include <set>

namespace playhead {
namespace {

/// Each job waits for a certain worker, so there must be several for every worker to have one.
constexpr std::size_t permits_per_slot = 6;
/// Beyond these counts of pending segments, the requests of other hosts, and then those of this one, are refused.
constexpr std::size_t maximum_remote_backlog = 256;
constexpr std::size_t maximum_backlog = 4096;
/// The requests of other hosts are also refused once a job has waited this long for a worker, so that they reach
/// another holder before their timeouts.
constexpr Duration maximum_waiting_queue_delay = 300ms;
constexpr Duration maximum_playback_queue_delay = 1s;
constexpr std::size_t recent_video_bytes = 24 << 20;
constexpr std::size_t recent_audio_bytes = 32 << 20;
constexpr Duration recent_segment_lifetime = 10s;
/// A track of copied audio is made with the video until nobody has requested it for this long.
constexpr Duration played_audio_lifetime = 30s;
/// A film may be ahead of its share of the link by this time.
constexpr Duration burst_duration = 10s;
constexpr std::size_t charged_film_count = 256;

}  // namespace

bool is_made_on_request(const FilmRecord& film, const RenditionId& rendition) {
  const Rendition* track = film.info.find_rendition(rendition);
  return film.was_kept && track != nullptr && (track->is_copy() || track->is_alternate_audio());
}

double estimate_segment_size(const FilmRecord& film, const RenditionId& rendition) {
  // A record's timeline has no cuts.
  const Timeline& timeline = film.info.timeline;
  return static_cast<double>(film.info.get_rendition(rendition).bits_per_second) / 8 * timeline.get_duration_s() /
         static_cast<double>(timeline.get_segment_count());
}

RemuxService::RemuxService(Rpc& rpc, Catalogue& catalogue, SegmentJobQueue& queue, double film_bits_per_second)
    : rpc_(rpc),
      catalogue_(catalogue),
      queue_(queue),
      film_bits_per_second_(film_bits_per_second),
      waiting_permits_(rpc.get_loop(), permits_per_slot * queue.get_remux_slot_count()),
      playback_permits_(rpc.get_loop(), permits_per_slot * queue.get_remux_slot_count()),
      recent_video_(rpc.get_loop(), recent_video_bytes, recent_segment_lifetime),
      recent_audio_(rpc.get_loop(), recent_audio_bytes, recent_segment_lifetime),
      played_audio_(rpc.get_loop(), played_audio_lifetime),
      send_end_times_(charged_film_count) {
  rpc.register_method(make_unsaved_segment_method, std::bind_front(&RemuxService::handle_request, this));
}

Task<UnsavedSegmentPart> RemuxService::handle_request(UnsavedSegmentRequest request, RpcContext context) {
  const SegmentKey& key = request.key;
  const auto film = catalogue_.find_film(key.track.film);
  if (!film || film->get_track_profile() != key.track.profile || !is_made_on_request(*film, key.track.rendition) ||
      key.index.value < 0 || key.index.value >= film->info.timeline.get_segment_count()) {
    throw Error(ErrorCode::not_found, fmt::format("this host does not make segment {} of {} of film {} on request",
                                                  key.index, key.track.rendition, key.track.film));
  }
  // The charge comes first, because any number of requests can wait for one job.
  const Duration charge = context.caller != rpc_.get_local_host() ? charge_link(*film, request) : Duration();
  Bytes segment;
  try {
    segment = co_await make_segment(*film, request, context);
  } catch (const Error&) {
    refund_link(film->id, charge);
    throw;
  }
  const std::int64_t size = std::ssize(segment);
  const ByteRange part = request.range.intersect({0, size});
  co_return part.size() == size ? UnsavedSegmentPart{std::nullopt, segment}
                                : UnsavedSegmentPart{size, segment.slice(std::min(part.begin, size), part.size())};
}

Task<Bytes> RemuxService::make_segment(const FilmRecord& film, const UnsavedSegmentRequest& request,
                                       const RpcContext& context) {
  const SegmentKey key = request.key;
  if (film.info.get_rendition(key.track.rendition).is_copied_audio) {
    played_audio_.insert(key.track);
  }
  if (std::optional<Bytes> segment = get_cache(key).find(key)) {
    co_return *std::move(segment);
  }
  while (true) {
    std::shared_ptr<PendingJob> job = find_job(key);
    // A second job for the key raises the priority of the first in the queue.
    if (!job || (request.is_viewer_waiting && !job->is_viewer_waiting)) {
      check_backlog(request.is_viewer_waiting, context.caller != rpc_.get_local_host());
      job = start_job(film, request);
    }
    const RenditionBytes outputs = co_await job->outputs.get(no_deadline, context.stop);
    // A job omits a companion that fails or needs further bytes.
    if (const auto output = outputs.find(key.track.rendition); output != outputs.end()) {
      co_return output->second;
    }
  }
}

void RemuxService::check_backlog(bool is_viewer_waiting, bool is_remote) const {
  if (pending_jobs_.size() >= (is_remote ? maximum_remote_backlog : maximum_backlog)) {
    throw Error(ErrorCode::over_capacity, fmt::format("{} segments await a remux", pending_jobs_.size()));
  }
  // This host's own viewers would get their segments from the same workers, at the higher cost of saving them.
  if (!is_remote) {
    return;
  }
  const Duration limit = is_viewer_waiting ? maximum_waiting_queue_delay : maximum_playback_queue_delay;
  std::set<std::shared_ptr<PendingJob>> late_jobs;
  for (const SegmentKey& key : std::views::keys(pending_jobs_)) {
    if (const auto job = find_job(key);
        job && (job->is_viewer_waiting || !is_viewer_waiting) && rpc_.get_loop().now() - job->request_time > limit) {
      late_jobs.insert(job);
    }
  }
  // As many jobs as there are workers may be running, and only slow to open their films.
  if (late_jobs.size() > queue_.get_remux_slot_count()) {
    throw Error(ErrorCode::over_capacity,
                fmt::format("{} segments have awaited a remux for over {} s", late_jobs.size(), to_seconds(limit)));
  }
}

std::shared_ptr<RemuxService::PendingJob> RemuxService::find_job(const SegmentKey& key) const {
  const auto entry = pending_jobs_.find(key);
  const std::shared_ptr<PendingJob> job = entry == pending_jobs_.end() ? nullptr : entry->second.lock();
  return job && !job->outputs.is_ready() ? job : nullptr;
}

std::shared_ptr<RemuxService::PendingJob> RemuxService::start_job(const FilmRecord& film,
                                                                  const UnsavedSegmentRequest& request) {
  SegmentJob job{.key = request.key,
                 .priority = {request.is_viewer_waiting ? Urgency::waiting : Urgency::playback, rpc_.get_loop().now()},
                 .is_scanned = film.is_scanned()};
  std::vector keys{job.key};
  for (const Rendition& track : film.info.alternate_audio) {
    if (const SegmentKey key{film.make_track(track.id), job.key.index}; job.key.track.rendition == source_rendition &&
                                                                        played_audio_.contains(key.track) &&
                                                                        !find_job(key) && !recent_audio_.find(key)) {
      job.companions.push_back(track.id);
      keys.push_back(key);
    }
  }
  const std::stop_source stop;
  const auto cancel = [this, stop, keys] {
    stop.request_stop();
    for (const SegmentKey& key : keys) {
      if (!find_job(key)) {
        pending_jobs_.erase(key);
      }
    }
  };
  const auto pending =
      std::make_shared<PendingJob>(start_task(rpc_.get_loop(), run_job(std::move(job), keys, stop.get_token())),
                                   request.is_viewer_waiting, rpc_.get_loop().now(), Subscription(cancel));
  for (const SegmentKey& key : keys) {
    pending_jobs_[key] = pending;
  }
  return pending;
}

Duration RemuxService::charge_link(const FilmRecord& film, const UnsavedSegmentRequest& request) {
  const TimePoint now = rpc_.get_loop().now();
  const TimePoint end_time = std::max(send_end_times_.find(film.id).value_or(now), now);
  if (end_time > now + burst_duration) {
    throw Error(ErrorCode::over_capacity, fmt::format("film {} has its share of this host's link", film.id));
  }
  if (request.range.end != UnsavedSegmentRequest::no_end) {
    return {};
  }
  const Duration charge =
      from_seconds(8 * estimate_segment_size(film, request.key.track.rendition) / film_bits_per_second_);
  send_end_times_.insert(film.id, end_time + charge, 1);
  return charge;
}

void RemuxService::refund_link(const FilmId& film, Duration charge) {
  if (const std::optional<TimePoint> end_time = send_end_times_.find(film)) {
    send_end_times_.insert(film, *end_time - charge, 1);
  }
}

Task<RenditionBytes> RemuxService::run_job(SegmentJob job, std::vector<SegmentKey> keys, std::stop_token stop) {
  const Subscription permit = co_await (job.priority.urgency == Urgency::waiting ? waiting_permits_ : playback_permits_)
                                  .acquire(no_deadline, stop);
  RenditionBytes outputs = co_await queue_.make_unsaved_segments(std::move(job), std::move(stop));
  for (const SegmentKey& key : keys) {
    if (const auto output = outputs.find(key.track.rendition); output != outputs.end()) {
      get_cache(key).insert(key, output->second, output->second.size());
    }
  }
  co_return outputs;
}

}  // namespace playhead
