#include "film_owner/segment_waiters.hpp"

#include "planner/original_file.hpp"

namespace playhead {

Task<std::vector<HostId>> SegmentWaiters::wait_for_segment(const SegmentKey& key) {
  Poll& poll = polls_.try_emplace(key, Future<std::vector<HostId>>(film_.loop)).first->second;
  poll.expires_at = film_.loop.now() + poll_duration;
  auto reply = poll.hosts.get(poll.expires_at, film_.stop.get_token());
  if (answer_poll(key, poll)) {
    polls_.erase(key);
  }
  return reply;
}

Task<std::optional<HostId>> SegmentWaiters::wait_for_encoder(SegmentKey key) const {
  const TimePoint deadline = film_.loop.now() + poll_duration;
  do {
    const PlacedRun* placed = runs_.find_approaching_run(key.track.rendition, key.index);
    if (placed != nullptr && placed->is_confirmed) {
      co_return placed->find_segment_host(key.index);
    }
  } while (!saved_.find_encoder_hosts(key) && co_await plan_updated_.wait(deadline, film_.stop.get_token()));
  co_return std::nullopt;
}

void SegmentWaiters::answer_polls() {
  plan_updated_.notify_all();
  std::erase_if(polls_, [this](const auto& entry) {
    return answer_poll(entry.first, entry.second) || entry.second.expires_at < film_.loop.now();
  });
}

std::string_view SegmentWaiters::find_wait_reason(const SegmentKey& key) const {
  try {
    if (find_reply(key)) {
      return "ready";
    }
  } catch (const Error& error) {
    return get_error_name(error.get_code());
  }
  // A reader of the film's own file needs no run.
  const bool is_reader = key.track.rendition == original_rendition;
  if (key.track.rendition == source_rendition && film_.is_source_unplanned()) {
    return download_.lacks_source(key.index) ? "downloading" : "encoding";
  }
  if (const PlacedRun* placed = runs_.find_approaching_run(key.track.rendition, key.index);
      !is_reader && (placed == nullptr || placed->status.is<PendingRun>())) {
    return "queued";
  }
  if (download_.is_fetched(key.index)) {
    return is_reader ? "ready" : "encoding";
  }
  return download_.get_swarm_status().state == SwarmState::choked ? "swarm_choked" : "downloading";
}

PollReply SegmentWaiters::find_reply(const SegmentKey& key) const {
  if (PollReply hosts = saved_.find_encoder_hosts(key)) {
    return hosts;
  }
  const bool is_omitted = saved_.is_omitted(key);
  for (const auto& refusal : {is_omitted ? std::nullopt : runs_.find_refusal(key), dispatcher_.find_refusal(key)}) {
    if (refusal) {
      throw Error(*refusal);
    }
  }
  // An omitted track may be made from another file.
  if (!is_omitted) {
    download_.check_availability(key.index);
  }
  return std::nullopt;
}

void SegmentWaiters::omit_unplanned_companion(const SegmentKey& key) const {
  const Rendition* track = film_.record->info.find_rendition(key.track.rendition);
  // No video job makes alternate audio. While a run fetches its source, it takes no part in ordering the swarm's work.
  // The subtitles of a kept film need not wait for an encoder.
  if (track != nullptr && ((track->is_alternate_audio() && !download_.lacks_source(key.index)) ||
                           (track->kind == RenditionKind::subtitles && film_.is_source_unplanned()))) {
    saved_.record_omitted(key);
    return;
  }
  // A viewer of `source` needs no encoder, so it must not wait for another's run, which may be slow or refused.
  const bool may_wait_for_run = !film_.is_source_unplanned() || !saved_.is_watched(source_rendition, key.index);
  bool has_only_video = false;
  for (const RenditionId& rendition : saved_.list_producing_renditions(key.track.rendition)) {
    const PlacedRun* placed = runs_.find_approaching_run(rendition, key.index);
    if (rendition == key.track.rendition || saved_.get_finished(rendition).contains(key.index) ||
        (may_wait_for_run && placed != nullptr &&
         find_priority(placed->run.demands, key.index, film_.get_encoding_horizon()))) {
      return;
    }
    // A viewer who has switched from `source` may still need the other tracks of what it has buffered.
    if (saved_.has_positions(rendition) && film_.is_source_unplanned()) {
      has_only_video = true;
    } else if (saved_.has_positions(rendition)) {
      saved_.request_listing(rendition, {key.index, key.index + 1});
      has_only_video = has_only_video || saved_.find_missing_audio(rendition, key.index);
    }
  }
  if (has_only_video && track != nullptr) {
    saved_.record_omitted(key);
  }
}

bool SegmentWaiters::answer_poll(const SegmentKey& key, const Poll& poll) const {
  omit_unplanned_companion(key);
  if (saved_.is_omitted(key)) {
    dispatcher_.request_omitted_segment(key);
  } else if (key.track.rendition == source_rendition && film_.is_source_unplanned()) {
    dispatcher_.request_unplanned_segment(key);
  }
  try {
    if (PollReply hosts = find_reply(key)) {
      poll.hosts.set_value(*std::move(hosts));
    }
  } catch (const Error& error) {
    poll.hosts.set_error(error);
  }
  return poll.hosts.is_ready();
}

}  // namespace playhead
