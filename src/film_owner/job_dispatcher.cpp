#include "film_owner/job_dispatcher.hpp"

#include "cluster/membership/rendezvous.hpp"
#include "coordination/publication.hpp"
#include "core/failure_policy.hpp"
#include "core/linked_stop_source.hpp"
#include "core/log.hpp"
#include "planner/remux_scheduler.hpp"

namespace playhead {
namespace {

/// With a swarm at twice the bitrate, the source of a subtitle segment is fetched after that of this much of the film.
/// That is the picture's next 2 MiB piece; after a second one, the cue would miss its hold. A faster swarm needs less.
constexpr Duration subtitle_deadline_delay = 5s;
/// The segments from a seek point to a waiting viewer's position are made at once, up to this many.
constexpr std::int64_t maximum_parallel_job_count = 8;
constexpr Duration failed_host_lifetime = 30s;

/// Returns the member whose demand gives `index` its priority.
AccountId find_first_member(std::span<const SegmentDemand> demands, SegmentIndex index) {
  const auto first = std::ranges::min_element(demands, {}, [&](const SegmentDemand& demand) {
    return std::tuple(!demand.range.contains(index), demand.urgency, demand.get_deadline(index));
  });
  return first == demands.end() ? AccountId() : first->member;
}

/// Audio takes most of a remux's time. So the default audio of a waiting viewer's segment is a job of its own, during
/// which the video already downloads, and the segments that lead up to it from the seek point are made without any
/// track.
bool is_companion(const Rendition& track, const Priority& priority, bool is_lead_in) {
  return priority.urgency != Urgency::waiting || (!is_lead_in && track.kind == RenditionKind::subtitles);
}

}  // namespace

JobDispatcher::JobDispatcher(FilmContext& film, SavedSegments& saved, const RunTable& runs,
                             const FilmDownload& download, const PlayheadTable& playheads)
    : film_(film),
      saved_(saved),
      runs_(runs),
      download_(download),
      playheads_(playheads),
      failed_hosts_(film.loop, failed_host_lifetime) {}

void JobDispatcher::update_run_jobs() {
  request_missing_audio();
  const std::map<SegmentKey, Priority> due = list_due_segments();
  for (const auto& [key, priority] : due) {
    if (const auto request = requests_.find(key);
        request == requests_.end() || (request->second.priority != priority && !request->second.is_polled)) {
      const auto next = due.find({key.track, key.index + 1});
      start_request(key, priority, next != due.end() && next->second == priority);
    }
  }
  std::erase_if(requests_, [&](const auto& entry) {
    const auto& [key, request] = entry;
    // The audio job of a wait goes with its video, and outlasts it only once that is saved.
    const SegmentKey video{film_.make_track(source_rendition), key.index};
    const bool is_part_of_run = key == video || (request.priority.urgency == Urgency::waiting &&
                                                 !saved_.get_finished(source_rendition).contains(key.index));
    // A handover invalidates the listings, and no segment is due until its listing has arrived again.
    const bool is_being_listed = is_part_of_run && runs_.find_approaching_run(source_rendition, key.index) != nullptr &&
                                 saved_.find_first_unknown(source_rendition, key.index) == key.index;
    return is_part_of_run && !request.is_polled && !due.contains(video) && !is_being_listed &&
           request.withdrawal.request_stop();
  });
}

void JobDispatcher::record_saved_segment(const SegmentKey& key, const HostId& host, const OmittedTracks& omitted) {
  saved_.record_saved(key, host, omitted);
  for (const RenditionId& track : omitted) {
    if (const SegmentKey other{film_.make_track(track), key.index};
        saved_.is_omitted(other) && !requests_.contains(other) && download_.is_open()) {
      start_request(other, {Urgency::speculative, film_.loop.now()});
    }
  }
}

void JobDispatcher::request_omitted_segment(const SegmentKey& key) {
  if (const auto request = requests_.find(key);
      request == requests_.end() || request->second.priority.urgency == Urgency::speculative) {
    const bool is_subtitles = film_.record->info.find_rendition(key.track.rendition)->kind == RenditionKind::subtitles;
    const double spare_ratio = download_.get_throughput_ratio().value_or(2) - 1;
    const double delay_s = is_subtitles && !download_.is_in_library(key.index)
                               ? to_seconds(subtitle_deadline_delay) / std::max(spare_ratio, 1.0)
                               : 0;
    start_request(key, {Urgency::playback, film_.loop.now() + from_seconds(delay_s)});
  }
}

void JobDispatcher::request_unplanned_segment(const SegmentKey& key) {
  const auto previous = requests_.find(key);
  if (key.index.value < 0 || key.index >= film_.timeline.get_end() ||
      saved_.get_finished(source_rendition).contains(key.index) ||
      (previous != requests_.end() && previous->second.priority.urgency == Urgency::waiting)) {
    return;
  }
  const std::optional<TimePoint> wait_start = playheads_.find_wait_start(source_rendition, key.index);
  if (!wait_start && previous != requests_.end() && previous->second.is_polled) {
    return;
  }
  const Request request{{wait_start ? Urgency::waiting : Urgency::playback, wait_start.value_or(film_.loop.now())},
                        true};
  film_.spawn_task(run_request({.key = key, .priority = request.priority}, request));
  std::exchange(requests_[key], request).withdrawal.request_stop();
}

std::optional<Error> JobDispatcher::find_refusal(const SegmentKey& key) const {
  const auto failure = failures_.find(key.track.rendition);
  const bool needs_job = key.track.rendition == source_rendition || saved_.is_omitted(key);
  return needs_job && failure != failures_.end() ? failure->second.refusal : std::nullopt;
}

void JobDispatcher::request_missing_audio() {
  for (const PlacedRun& placed : runs_.get_runs()) {
    const SegmentIndex cursor = runs_.find_cursor(placed);
    const std::optional<RenditionId> audio = saved_.find_missing_audio(placed.run.rendition, cursor);
    std::optional<Priority> priority = audio && (placed.status.has_capacity() || placed.status.find_host())
                                           ? runs_.find_cursor_priority(placed, film_.get_encoding_horizon())
                                           : std::nullopt;
    if (!priority) {
      continue;
    }
    // update_run_jobs() withdraws a job of `Urgency::waiting` that accompanies no video job.
    priority->urgency =
        std::max(priority->urgency,
                 placed.yields_swarm && download_.lacks_source(cursor) ? Urgency::speculative : Urgency::playback);
    const SegmentKey key{film_.make_track(*audio), cursor};
    if (const auto request = requests_.find(key);
        request == requests_.end() || priority->urgency < request->second.priority.urgency) {
      saved_.record_omitted(key);
      start_request(key, *priority);
    }
  }
}

std::map<SegmentKey, Priority> JobDispatcher::list_due_segments() const {
  std::map<SegmentKey, Priority> due;
  for (const PlacedRun& placed : runs_.get_runs()) {
    const auto first_priority = placed.status.is<RemuxingRun>()
                                    ? runs_.find_cursor_priority(placed, film_.get_encoding_horizon())
                                    : std::nullopt;
    if (!first_priority) {
      continue;
    }
    const TrackKey track = film_.make_track(placed.run.rendition);
    const SegmentIndex cursor = runs_.find_cursor(placed);
    const bool is_yielding = placed.yields_swarm && download_.lacks_source(cursor);
    if (!saved_.find_missing_audio(track.rendition, cursor)) {
      due.emplace(SegmentKey{track, cursor},
                  Priority{is_yielding ? Urgency::speculative : first_priority->urgency, first_priority->deadline});
    }
    if (is_yielding) {
      continue;
    }
    const SegmentRange window = placed.run.range.intersect({cursor, cursor + maximum_parallel_job_count});
    const SegmentSet missing = saved_.find_missing(track.rendition, window);
    for (SegmentIndex index = window.begin; index < window.end; ++index) {
      // All segments of one wait have one priority, so that the oldest wait ends first.
      if (const auto start = find_wait_start(placed.run, index); start && missing.contains(index)) {
        due[{track, index}] = {Urgency::waiting, *start};
      }
    }
  }
  return due;
}

void JobDispatcher::start_request(const SegmentKey& key, const Priority& priority, bool is_lead_in) {
  const bool is_video = key.track.rendition == source_rendition;
  SegmentJob job{.key = key, .priority = priority};
  if (const PlacedRun* placed = runs_.find_run(source_rendition, key.index)) {
    job.member = find_first_member(placed->run.demands, key.index);
  }
  for (const Rendition& track : film_.record->info.renditions) {
    if (!is_video || track.kind == RenditionKind::video) {
      continue;
    }
    if (is_companion(track, priority, is_lead_in)) {
      job.companions.push_back(track.id);
      continue;
    }
    // A viewer who asks for the track need not wait for this job to end.
    const SegmentKey other{film_.make_track(track.id), key.index};
    saved_.record_omitted(other);
    if (!is_lead_in && !track.is_optional() && saved_.is_omitted(other)) {
      start_request(other, priority);
    }
  }
  const Request request{priority};
  film_.spawn_task(run_request(std::move(job), request));
  std::exchange(requests_[key], request).withdrawal.request_stop();
}

Task<> JobDispatcher::run_request(SegmentJob job, Request request) {
  const std::stop_source& withdrawal = request.withdrawal;
  const SegmentKey key = job.key;
  const ScopeExit on_exit([&] {
    if (!withdrawal.stop_requested()) {
      requests_.erase(key);
    }
    film_.request_update();
  });
  const LinkedStopSource stop(withdrawal.get_token(), film_.stop.get_token());
  try {
    co_await make_segment(job, request, stop.get_token());
    failures_.erase(key.track.rendition);
    co_return;
  } catch (const std::exception& exception) {
    const Error error = Error::from_exception(exception);
    if (error.get_code() == ErrorCode::cancelled || error.get_code() == ErrorCode::not_planned) {
      log_debug("job_ended", {{"key", key}, {"cause", error.to_json()}});
    } else {
      report_failure("job_failed", exception, {{"key", key}});
    }
    if (error.get_origin() == FailureOrigin::source) {
      saved_.record_damaged(key, {ErrorCode::source_damaged, error.what()});
      co_return;
    }
    if (error.get_origin() == FailureOrigin::host) {
      Failure& failure = failures_[key.track.rendition];
      if (!failure.failed_indexes.insert(key.index).second || error.get_code() != ErrorCode::encoder_failed) {
        failure.refusal = error;
      }
      film_.request_update();
    }
  }
  if (!stop.get_token().stop_requested()) {
    co_await film_.loop.sleep_for(failures_[key.track.rendition].backoff.take_delay(film_.loop));
  }
}

Task<> JobDispatcher::make_segment(SegmentJob job, const Request& request, std::stop_token stop) {
  const bool is_video = job.key.track.rendition == source_rendition;
  const bool may_be_remote = is_video || (film_.is_source_unplanned() && job.priority.urgency != Urgency::speculative);
  const auto record_result = [&](const HostId& host, const OmittedTracks& omitted) {
    // The other tracks of a polled segment are made only if they are polled too.
    request.is_polled ? saved_.record_saved(job.key, host, list_audio_and_subtitle_renditions(film_.record->info))
                      : record_saved_segment(job.key, host, omitted);
  };
  std::optional<HostId> trial_host;
  while (!trial_host) {
    const HostId host = may_be_remote ? select_remux_host(job) : film_.rpc.get_local_host();
    try {
      OmittedTracks omitted;
      if ((is_video && !request.is_polled) || host != film_.rpc.get_local_host()) {
        omitted = co_await film_.jobs.remux_segment(host, job, stop);
      } else {
        // A backfill outlasts the ownership, which ends seconds after the last viewer has left.
        co_await start_task(
            film_.loop, film_.jobs.extract_segment(job.key, job.priority, request.withdrawal.get_token(), job.member))
            .get(no_deadline, stop);
      }
      co_return record_result(host, omitted);
    } catch (const Error& error) {
      if (error.get_details().contains(crash_count_field)) {
        trial_host = film_.find_other_encoder_host(host);
      }
      if (stop.stop_requested() ||
          (!trial_host && (host == film_.rpc.get_local_host() || error.get_origin() == FailureOrigin::source))) {
        throw;
      }
      log_debug("remote_remux_failed", {{"key", job.key}, {"host", host}, {"cause", error.to_json()}});
      failed_hosts_.insert(host);
    }
  }
  const OmittedTracks omitted = co_await film_.jobs.repeat_job(*trial_host, job, stop);
  record_result(*trial_host, omitted);
}

HostId JobDispatcher::select_remux_host(const SegmentJob& job) const {
  const RemuxSite site{.is_fetched = download_.is_fetched(job.key.index),
                       .is_in_library = download_.is_in_library(job.key.index),
                       .jobs_per_slot = film_.jobs.get_queue().get_remux_jobs_per_slot()};
  if (film_.options.pool_encoders && should_remux_at_replica(site, job.priority, film_.loop.now())) {
    const HostId replica = film_.membership.rank_hosts(SegmentShard(job.key).get_rendezvous_key(), 1).front();
    if (const HostInfo& info = film_.membership.get_hosts().at(replica);
        info.profile == get_encoder_profile(job.key.track.profile) && !info.is_impaired() &&
        !failed_hosts_.contains(replica)) {
      return replica;
    }
  }
  return film_.rpc.get_local_host();
}

}  // namespace playhead
