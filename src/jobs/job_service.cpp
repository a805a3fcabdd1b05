#include "jobs/job_service.hpp"

#include "core/linked_stop_source.hpp"
#include "core/log.hpp"
#include "media/sidecar.hpp"
#include "planner/prefetch_plan.hpp"
#include "source/whole_file.hpp"

namespace playhead {
namespace {

/// Returns the file with an index beside a film. Only the film's owner may have a swarm session for it.
constexpr RpcMethod<std::pair<FilmId, int>, Bytes> read_file_method{"jobs.read_file"};
constexpr Duration extraction_timeout = 90s;
constexpr Duration omission_check_interval = 2s;
/// How long the swarm is asked for a file that the film was kept without, unless its download has timed out.
constexpr Duration omitted_file_timeout = 30s;
/// Beyond this many extractions, a segment is made only on request.
constexpr std::size_t maximum_extraction_count = 1024;
/// Another host gets half of the time until a segment's deadline, within these limits. The owner then makes it itself.
constexpr Duration minimum_remote_timeout = 2s;
constexpr Duration maximum_remote_timeout = 10s;
/// Fonts can be as large as minutes of the film, so they follow the playback that is due soon, and precede all
/// prefetch.
constexpr Priority font_priority{Urgency::speculative, early_prefetch_order - 1s};

}  // namespace

JobService::JobService(Rpc& rpc, Catalogue& catalogue, SegmentService& segments, FilmSourceManager& sources,
                       FilmIndexes& indexes, SegmentJobQueue& queue, ProfileId profile)
    : loop_(rpc.get_loop()),
      rpc_(rpc),
      catalogue_(catalogue),
      segments_(segments),
      sources_(sources),
      indexes_(indexes),
      queue_(queue),
      profile_(std::move(profile)) {
  rpc.register_method(extract_segment_method, std::bind_front(&JobService::handle_extract, this));
  rpc.register_method(backfill_segments_method, std::bind_front(&JobService::handle_backfill, this));
  rpc.register_method(remux_segment_method, std::bind_front(&JobService::handle_remux, this));
  rpc.register_method(read_file_method, [this](const std::pair<FilmId, int>& file, const RpcContext& context) {
    return read_file(file.first, file.second, {Urgency::playback, loop_.now()}, context.stop);
  });
  queue.set_file_loader_factory([this](const SegmentJob& job) {
    return [this, host = job.source_host, film = job.key.track.film](int file_index, Priority, std::stop_token stop) {
      return rpc_.call(host, read_file_method, {film, file_index},
                       {extraction_timeout, std::move(stop), TrafficClass::bulk});
    };
  });
}

Task<OmittedTracks> JobService::remux_segment(HostId host, SegmentJob job, std::stop_token stop) {
  const Duration timeout =
      std::clamp((job.priority.deadline - loop_.now()) / 2, minimum_remote_timeout, maximum_remote_timeout);
  return run_job(std::move(host), std::move(job), timeout, std::move(stop));
}

Task<OmittedTracks> JobService::repeat_job(HostId host, SegmentJob job, std::stop_token stop) {
  return run_job(std::move(host), std::move(job), extraction_timeout, std::move(stop));
}

Task<OmittedTracks> JobService::run_job(HostId host, SegmentJob job, Duration remote_timeout, std::stop_token stop) {
  if (host != rpc_.get_local_host()) {
    RemuxRequest request{job.key, job.companions, job.priority.urgency, job.priority.deadline - loop_.now(),
                         job.member};
    return rpc_.call(std::move(host), remux_segment_method, std::move(request), {remote_timeout, std::move(stop)});
  }
  check_profile(job.key, job.priority);
  job.source_host = host;
  return queue_.run_remux_job(std::move(job), std::move(stop));
}

Task<> JobService::extract_segment(SegmentKey key, Priority priority, std::stop_token stop, AccountId member) {
  if (priority > font_priority && extraction_count_ >= maximum_extraction_count) {
    throw Error(ErrorCode::not_planned, fmt::format("{} extractions are in progress", extraction_count_));
  }
  ++extraction_count_;
  const ScopeExit on_exit([this] { --extraction_count_; });
  const std::stop_source timeout;
  const Subscription timer = loop_.schedule(loop_.now() + extraction_timeout, [&timeout] { timeout.request_stop(); });
  const LinkedStopSource stop_or_timeout(stop, timeout.get_token());

  check_profile(key, priority);
  const FilmId& film = key.track.film;
  std::shared_ptr<FilmSource> source = sources_.find_source(film);
  if (!source) {
    source = sources_.open_source(film, co_await catalogue_.load_torrent(film));
  }
  co_await queue_.run_remux_job({.key = key,
                                 .source_host = rpc_.get_local_host(),
                                 .priority = priority,
                                 .load_file = make_file_loader(film),
                                 .member = std::move(member)},
                                stop_or_timeout.get_token());
}

Task<Bytes> JobService::handle_extract(SegmentKey key, RpcContext context) {
  if (key.index != init_segment_index) {
    throw Error(ErrorCode::not_found, fmt::format("segment {} is made only by the film's plan", key.index));
  }
  const Priority priority =
      key.track.rendition == fonts_rendition ? font_priority : Priority{Urgency::playback, loop_.now()};
  const auto extraction = start_task(loop_, extract_segment(key, priority, {}));
  co_await extraction.get(no_deadline, context.stop);
  if (std::optional<Bytes> bytes = co_await segments_.fetch(key, {})) {
    co_return *std::move(bytes);
  }
  throw Error(ErrorCode::disk_full,
              fmt::format("{} of film {} was evicted at once", key.track.rendition, key.track.film));
}

NoMessage JobService::handle_backfill(const std::vector<SegmentKey>& keys, const RpcContext& /*context*/) {
  for (const SegmentKey& key : keys) {
    // Its failure is ignored, because a request for the segment makes it too.
    if (const auto record = catalogue_.find_film(key.track.film);
        sources_.find_source(key.track.film) || (record && record->was_kept)) {
      start_task(loop_, extract_segment(key, {Urgency::speculative, loop_.now()}, {}));
    }
  }
  return {};
}

Task<OmittedTracks> JobService::handle_remux(const RemuxRequest& request, const RpcContext& context) {
  const auto record = catalogue_.find_film(request.key.track.film);
  const Rendition* track = record ? record->info.find_rendition(request.key.track.rendition) : nullptr;
  const bool is_extraction = track != nullptr && track->kind != RenditionKind::video;
  if (request.key.track.rendition != source_rendition && !is_extraction) {
    throw Error(ErrorCode::bad_request, fmt::format("rendition {} needs an encoder", request.key.track.rendition));
  }
  SegmentJob job{request.key, request.companions, context.caller, {request.urgency, loop_.now() + request.due_in}};
  job.member = request.member;
  if (is_extraction) {
    job.load_file = make_file_loader(record->id);
  }
  return queue_.run_remux_job(std::move(job), context.stop);
}

SegmentJob::FileLoader JobService::make_file_loader(const FilmId& film) {
  // A job loads a file again whenever its priority changes, which must not extend the timeout.
  return [this, film, omission_times = std::map<int, TimePoint>()](int file_index, Priority priority,
                                                                   std::stop_token stop) mutable {
    const TimePoint omission_time =
        omission_times.try_emplace(file_index, loop_.now() + omitted_file_timeout).first->second;
    return load_file(film, file_index, priority, omission_time, std::move(stop));
  };
}

Task<Bytes> JobService::load_file(FilmId film, int file_index, Priority priority, TimePoint omission_time,
                                  std::stop_token stop) {
  const auto is_abandoned = [&] {
    const auto record = catalogue_.find_film(film);
    return record && record->has_abandoned_optional_files;
  };
  if (is_abandoned() && co_await sources_.is_file_omitted(film, file_index, stop)) {
    co_return Bytes();
  }
  const std::stop_source omission;
  const ScopeExit on_exit([&omission] { omission.request_stop(); });
  const Future<Bytes> content = start_task(loop_, read_file(film, file_index, priority, omission.get_token()));
  while ((loop_.now() < omission_time && !is_abandoned()) ||
         !co_await sources_.is_file_omitted(film, file_index, stop)) {
    try {
      co_return co_await content.get(loop_.now() + omission_check_interval, stop);
    } catch (const Error&) {
      if (content.is_ready()) {
        co_return content.get_result();
      }
      if (stop.stop_requested()) {
        throw;
      }
    }
  }
  // An empty file is neither a font nor an image, so the job continues without it.
  co_return Bytes();
}

Task<Bytes> JobService::read_file(FilmId film, int file_index, Priority priority, std::stop_token stop) {
  const auto file = sources_.open_file(film, co_await catalogue_.load_torrent(film), file_index);
  // A large file, such as bitmap subtitles, must not take the swarm from the picture.
  if ((co_await file->wait_for_metadata(stop)).size > maximum_small_sidecar_size && priority != font_priority &&
      std::exchange(priority.urgency, Urgency::speculative) == Urgency::speculative) {
    throw Error(ErrorCode::not_planned, fmt::format("no viewer has asked for the large file {}", file_index));
  }
  co_return co_await read_whole_file(file, {{}, priority.urgency, priority.deadline}, stop);
}

void JobService::check_profile(const SegmentKey& key, const Priority& priority) {
  if (get_encoder_profile(key.track.profile) != profile_ && priority <= font_priority) {
    indexes_.request_profile_move(key);
  }
}

}  // namespace playhead
