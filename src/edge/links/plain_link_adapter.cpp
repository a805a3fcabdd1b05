#include "edge/links/plain_link_adapter.hpp"

#include "core/exponential_backoff.hpp"
#include "edge/api_request.hpp"
#include "edge/links/gradual_writer.hpp"
#include "edge/links/link_translation.hpp"
#include "edge/links/segment_lookahead.hpp"
#include "media/mp4_fragment.hpp"
#include "media/silent_segment.hpp"
#include "media/source_segment.hpp"
#include "media/webvtt_cues.hpp"

namespace playhead {

namespace {

constexpr Duration stream_poll_interval = 20ms;
/// nginx passes a response on only when a buffer of this size is full, and mpv gives up after 60 s without a byte.
constexpr std::size_t padding_size = 64 << 10;
/// The lowest variant waits this much longer for an encoder than the others, because a player may never return to it.
constexpr Duration return_delay = 1s;
/// For all responses of a host. They count in http.max_unsent_response_bytes, and stay below half of its default.
constexpr std::int64_t max_retained_bytes = 96 << 20;

/// Waits for `part`. Throws any other failure than the end of its hold.
Task<bool> has_hold_expired(Future<Bytes> part, std::stop_token disconnected) {
  try {
    co_await part.get();
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::hold_timeout || disconnected.stop_requested()) {
      throw;
    }
    co_return true;
  }
  co_return false;
}

/// Returns whether the player should choose another rendition instead of waiting.
bool is_switch_refusal(const Error& error, TimePoint now, const SourceFormat& format) {
  if (is_probe_refusal(error)) {
    return true;
  }
  if (error.get_code() != ErrorCode::over_capacity || now < format.switch_refusal_time) {
    return false;
  }
  const auto available = error.get_details().value("available_renditions", std::vector<RenditionId>());
  return std::ranges::find_first_of(available, format.fallback_videos) != available.end();
}

Bytes format_frames(const SegmentRequest& request, const Bytes& stored, const SourceFormat& format) {
  if (format.clips_cues && !stored.empty()) {
    const Timeline& timeline = request.film->info.timeline;
    return Bytes(clip_webvtt_segment(stored.view(), get_segment_time_ms(timeline, request.key.index)));
  }
  if (!format.parameter_sets.empty()) {
    return Bytes(prepend_to_first_sample(stored.view(), format.parameter_sets));
  }
  if (format.all_frames_lead) {
    return select_all_frames(stored, request.film->info.timeline, *format.all_frames_lead);
  }
  Bytes segment = format.needs_positive_offsets ? select_positive_offsets(stored) : stored;
  if (!format.hidden.contains(request.key.index)) {
    return segment;
  }
  const FilmInfo& info = request.film->info;
  segment = hide_frames(segment, info.timeline, format.hidden.end);
  if (request.key.index != format.hidden.begin) {
    return segment;
  }
  const std::string& codecs = info.find_rendition(request.key.track.rendition)->codecs;
  return Bytes(make_hidden_preroll_prefix(info.timeline, codecs, format.hidden.end).append(segment.view()));
}

Bytes format_segment(const SegmentRequest& request, const Bytes& stored, const SourceFormat& format) {
  Bytes bytes = format_frames(request, stored, format);
  if (!format.prefix.empty() && request.key.index == format.prefixed_index) {
    bytes = Bytes(format.prefix + std::string(bytes.view()));
  }
  return apply_link_timescale(request.id.claims, request.film->info, request.key.track.rendition, std::move(bytes));
}

Task<Bytes> fetch_if_saved(SegmentService& segments, SegmentKey key) {
  try {
    co_return (co_await segments.fetch(key, {})).value_or(Bytes());
  } catch (const Error&) {
    // A playlist must not fail with a segment's replica hosts.
    co_return Bytes();
  }
}

/// See PlainLinkAdapter::find_decoding_start().
Task<SegmentIndex> find_playable_point(const Timeline& timeline, SegmentIndex start, SegmentIndex point,
                                       std::function<Task<Bytes>(SegmentIndex)> read_segment) {
  const double earliest_s = timeline.get_segment_start_s(point) - max_link_preroll_s;
  while (start > SegmentIndex(0)) {
    const SegmentIndex previous = timeline.find_preceding_seek_point(start - 1);
    if (timeline.get_segment_start_s(previous) < earliest_s || !is_marked_unplayable(co_await read_segment(start))) {
      break;
    }
    start = previous;
  }
  co_return start;
}

}  // namespace

Task<Bytes> PlainLinkAdapter::deliver_segment(SegmentRequest request, SourceFormat format) {
  const SegmentRange range{request.key.index, request.key.index + 1};
  const Subscription progress = track_progress(request, range, format);
  const Bytes content = co_await deliver_part(request, range, format);
  if (request.key.track.rendition == source_rendition) {
    record_response(request, range);
    co_await begin_part(request, range.end, format);
  }
  co_return content;
}

Task<MeasuredRange> PlainLinkAdapter::measure_range(SegmentRequest request, SegmentRange range, SourceFormat format) {
  const Subscription progress = track_progress(request, range, format);
  request.key.index = range.begin;
  MeasuredRange measured{request, format};
  SegmentLookahead lookahead(loop_, segments_, request, range.end, choose_fetch_options(request));
  for (; request.key.index < range.end; ++request.key.index) {
    request.fetched = lookahead.take_next_fetch();
    Bytes bytes = co_await deliver_part(request, range, format);
    request.fetched.reset();
    MeasuredPart part = co_await measure_part(request, std::move(bytes));
    measured.total_size += measured.parts->emplace_back(std::move(part)).size;
  }
  record_response(request, range);
  co_return measured;
}

Task<MeasuredPart> PlainLinkAdapter::measure_part(const SegmentRequest& request, Bytes bytes) {
  const std::int64_t size = std::ssize(bytes);
  MeasuredPart part{size};
  if (*retained_byte_count_ + size <= max_retained_bytes) {
    *retained_byte_count_ += size;
    part.retention = Subscription([total = retained_byte_count_, size] { *total -= size; });
    part.bytes = co_await request.admit_bytes(std::move(bytes));
  }
  co_return part;
}

BodyStream PlainLinkAdapter::open_range(MeasuredRange range, ByteRange bytes) {
  return {bytes.size(), std::bind_front(&PlainLinkAdapter::write_range, this, std::move(range), bytes)};
}

Task<BodyStream> PlainLinkAdapter::stream_range(SegmentRequest request, SegmentRange range, SourceFormat format,
                                                Duration hold_timeout) {
  const Subscription progress = track_progress(request, range, format);
  request.key.index = range.begin;
  Bytes first = co_await deliver_admitted_part(request, range, format);
  if (!is_streaming_allowed_) {
    const MeasuredRange measured = co_await measure_range(request, range, format);
    co_return open_range(measured, {0, measured.total_size});
  }
  record_response(request, range);
  co_return BodyStream{std::nullopt, std::bind_front(&PlainLinkAdapter::write_parts, this, std::move(request), range,
                                                     format, hold_timeout, std::move(first))};
}

Task<SegmentIndex> PlainLinkAdapter::record_audio_request(SegmentRequest request, bool needs_result) {
  const SegmentIndex index = request.key.index;
  const auto recorded = start_task(loop_, source_histories_.record_audio_request(request.id, request.key));
  const std::optional<SourceHistory> last = needs_result ? co_await recorded.get() : std::nullopt;
  co_return last && last->is_audio_seek(request.key.track.rendition, index) && last->range.contains(index)
      ? request.film->info.timeline.find_preceding_seek_point(index)
      : index;
}

Task<Preroll> PlainLinkAdapter::find_preroll(SegmentRequest request, SegmentIndex point, bool needs_positive_offsets) {
  const Timeline& timeline = request.film->info.timeline;
  const std::optional<SourceHistory> last = co_await source_histories_.find_history(request.id);
  SegmentRange unsent = progress_.find_interrupted(request.id.key);
  if (needs_positive_offsets && unsent.end != point && (!last || (last->range.end == point && !last->is_complete))) {
    unsent = co_await progress_.fetch_interrupted(request.id, point);
  }
  if (needs_positive_offsets && !unsent.empty() && unsent.end == point) {
    if (const SegmentIndex start = timeline.find_preceding_seek_point(unsent.begin);
        timeline.get_segment_start_s(start) >= timeline.get_segment_start_s(point) - max_link_preroll_s) {
      co_return Preroll{co_await find_decoding_start(request, start, point), unsent.begin};
    }
  }
  // VLC requests the audio first, which reveals a seek to the next interval.
  const bool has_sought = last && !needs_positive_offsets && last->sought_audio_index >= point;
  if (!last || (last->range.end == point && !has_sought)) {
    // A player that plays on must not show frames again, and only libavformat can be made to hide them.
    const bool plays_on = last && last->is_complete && last->audio_index.value_or(point) + 1 >= point;
    if (plays_on || !needs_positive_offsets) {
      co_return Preroll{point, point};
    }
    co_return Preroll{co_await find_decoding_start(request, point, point), point};
  }
  // A player that resumes a response must get the same bytes. libavformat only seeks back.
  if (!needs_positive_offsets && !last->range.empty() &&
      timeline.find_preceding_seek_point(last->range.end - 1) == point) {
    co_return Preroll{last->range.begin, last->range.begin};
  }
  const SegmentIndex start = co_await find_decoding_start(request, point, point);
  co_return Preroll{start, start};
}

Task<SegmentIndex> PlainLinkAdapter::find_decoding_start(SegmentRequest request, SegmentIndex start,
                                                         SegmentIndex point) {
  co_return co_await find_playable_point(request.film->info.timeline, start, point, [&](SegmentIndex index) {
    request.key.index = index;
    return deliver_part(request, {point, point + 1}, {});
  });
}

Task<std::optional<double>> PlainLinkAdapter::find_earlier_start_s(std::shared_ptr<const FilmRecord> film,
                                                                   double position_s) {
  const Timeline& timeline = film->info.timeline;
  const SegmentIndex point = timeline.find_preceding_seek_point(timeline.find_segment(position_s));
  const SegmentIndex start = co_await find_playable_point(timeline, point, point, [&](SegmentIndex index) {
    return fetch_if_saved(segments_, {film->make_track(source_rendition), index});
  });
  co_return start < point ? std::optional(timeline.get_segment_start_s(start)) : std::nullopt;
}

Task<> PlainLinkAdapter::finish_streams(Duration timeout) {
  is_streaming_allowed_ = false;
  return wait_until([this] { return stream_count_ == 0; }, timeout);
}

Task<HttpResponse> PlainLinkAdapter::begin_response(SegmentRequest request, HttpResponse response) {
  if (is_video_held_ && request.film->info.get_rendition(request.key.track.rendition).kind == RenditionKind::video) {
    co_await loop_.sleep_for(request.deadline - loop_.now(), request.disconnected);
    throw Error(ErrorCode::hold_timeout, "the host is stopping");
  }
  response.unresumable_token = response_token_;
  co_return response;
}

Task<> PlainLinkAdapter::finish_responses(Duration timeout) {
  is_video_held_ = true;
  return wait_until([this] { return response_token_.use_count() == 1; }, timeout);
}

Task<> PlainLinkAdapter::wait_until(std::function<bool()> condition, Duration timeout) {
  const TimePoint deadline = loop_.now() + timeout;
  // The first sleep lets the bodies that have just been returned begin.
  do {
    co_await loop_.sleep_for(stream_poll_interval);
  } while (!condition() && loop_.now() < deadline);
}

void PlainLinkAdapter::record_response(const SegmentRequest& request, SegmentRange range) {
  if (request.key.track.rendition == source_rendition) {
    source_histories_.record_response(request.id, range);
  }
}

Subscription PlainLinkAdapter::track_progress(const SegmentRequest& request, SegmentRange range,
                                              const SourceFormat& format) {
  if (!format.needs_positive_offsets) {
    return {};
  }
  progress_.set_unsent(request.id, {std::max(range.begin, format.hidden.end), range.end});
  return Subscription([this, id = request.id, range] {
    // Until this host stops, a response ends early only because its player seeks, quits or is redirected.
    if (!is_video_held_) {
      progress_.end_response(id, range.end);
    }
  });
}

Task<> PlainLinkAdapter::begin_part(SegmentRequest request, SegmentIndex end, SourceFormat format) {
  if (request.key.index + 1 == end && request.key.track.rendition == source_rendition) {
    source_histories_.record_completion(request.id, end);
  }
  if (format.needs_positive_offsets && !format.hidden.contains(request.key.index)) {
    progress_.set_unsent(request.id, {request.key.index + 1, end});
    co_await progress_.wait_until_saved();
  }
}

Task<> PlainLinkAdapter::write_range(MeasuredRange range, ByteRange bytes, BodyStream::Writer write) {
  SegmentRequest& request = range.request;
  const SegmentIndex end = request.key.index + std::ssize(*range.parts);
  const Subscription progress = track_progress(request, {request.key.index, end}, range.format);
  std::int64_t offset = 0;
  for (MeasuredPart& measured : *range.parts) {
    MeasuredPart part = std::exchange(measured, {measured.size});
    if (const ByteRange selected = bytes.intersect({offset, offset + part.size}); !selected.empty()) {
      if (part.bytes.empty()) {
        part.bytes = co_await fetch_part_again(request, range.format);
      }
      co_await begin_part(request, end, range.format);
      co_await write(part.bytes.slice(selected.begin - offset, selected.size()));
    }
    offset += part.size;
    ++request.key.index;
  }
}

Task<Bytes> PlainLinkAdapter::fetch_part_again(SegmentRequest request, const SourceFormat& format) {
  std::optional<Bytes> stored = co_await segments_.fetch(request.key, {});
  if (!stored) {
    request.deadline = loop_.now() + link_progress_timeout;
    stored = co_await deliver_part(request, {request.key.index, request.key.index + 1},
                                   {.fills_damaged_audio = format.fills_damaged_audio});
  }
  Bytes part = format_segment(request, *stored, format);
  stored.reset();
  co_return co_await request.admit_bytes(std::move(part));
}

Task<> PlainLinkAdapter::write_parts(SegmentRequest request, SegmentRange range, SourceFormat format,
                                     Duration hold_timeout, Bytes part, BodyStream::Writer write) {
  ++stream_count_;
  const ScopeExit end_of_stream([this] { --stream_count_; });
  const double bytes_per_second =
      static_cast<double>(request.film->info.find_rendition(request.key.track.rendition)->bits_per_second) / 8;
  const Subscription progress = track_progress(request, range, format);
  co_await begin_part(request, range.end, format);
  while (++request.key.index < range.end) {
    const auto start_hold = [&] {
      request.deadline = loop_.now() + hold_timeout;
      return start_task(loop_, deliver_admitted_part(request, range, format));
    };
    Future<Bytes> next = start_hold();
    // libavformat ends the film if a crash cuts a body short before its first sample.
    co_await write_until_ready(write, part, bytes_per_second, next, loop_, find_sample_data_offset(part.view()));
    while (co_await has_hold_expired(next, request.disconnected)) {
      co_await write(Bytes(encode_box("free", std::string(padding_size, 0))));
      next = start_hold();
    }
    part = next.get_result();
    co_await begin_part(request, range.end, format);
  }
  co_await write(part);
}

Task<Bytes> PlainLinkAdapter::deliver_admitted_part(SegmentRequest request, SegmentRange range, SourceFormat format) {
  Bytes part = co_await deliver_part(request, range, format);
  co_return co_await request.admit_bytes(std::move(part));
}

/// Returns the requested segment of `range`.
Task<Bytes> PlainLinkAdapter::deliver_part(SegmentRequest request, SegmentRange range, SourceFormat format) {
  try {
    co_return format_segment(request, co_await retry_until_deadline(request, format), format);
  } catch (const Error& error) {
    if (format.fills_damaged_audio && error.get_code() == ErrorCode::source_damaged) {
      co_return make_silent_segment(request.film->info.timeline, request.key.index);
    }
    if (is_switch_refusal(error, loop_.now(), format)) {
      throw;
    }
    // The other segments of an interval still decode, which is the best for a player that cannot switch.
    const bool can_switch = format.switch_refusal_time != no_deadline;
    if (error.get_code() != ErrorCode::source_damaged || request.key.index == range.begin || can_switch) {
      throw is_retryable(error.get_code()) ? Error(ErrorCode::hold_timeout, redact_host_failure(error).what(),
                                                   {{"reason", get_error_name(error.get_code())}})
                                           : error;
    }
  }
  co_return Bytes();
}

Task<Bytes> PlainLinkAdapter::retry_until_deadline(SegmentRequest request, const SourceFormat& format) {
  for (ExponentialBackoff backoff(100ms, 400ms);;) {
    try {
      const bool can_return = format.can_return_to_source && loop_.now() >= format.switch_refusal_time + return_delay;
      co_return co_await steer_and_deliver(request, {.can_return_to_source = can_return});
    } catch (const Error& error) {
      if (!is_retryable(error.get_code()) || loop_.now() >= request.deadline ||
          is_switch_refusal(error, loop_.now(), format)) {
        throw;
      }
    }
    request.fetched.reset();
    co_await backoff.wait(loop_, request.disconnected);
  }
}

FetchOptions PlainLinkAdapter::choose_fetch_options(const SegmentRequest& request) {
  return {.is_viewer_waiting = sought_intervals_.record_request(request.id.key, request.film->info.timeline,
                                                                request.key.track.rendition, request.key.index)};
}

Task<Bytes> PlainLinkAdapter::steer_and_deliver(SegmentRequest request, LinkRequestFacts facts) {
  FetchOptions options = choose_fetch_options(request);
  std::optional<Bytes> saved;
  if (const auto fetched = std::exchange(request.fetched, std::nullopt)) {
    saved = co_await fetched->get(request.deadline);
  } else {
    saved = co_await delivery_.fetch_saved_segment(request, std::move(options), {});
  }
  if (saved && request.disconnected.stop_requested()) {
    // Beside an abandoned request, its replacement in another rendition would look like a probe.
    co_return *saved;
  }
  facts.is_saved = saved.has_value();
  const auto [is_in_time, made] = co_await steering_.steer_request(request, facts);
  if (saved || !is_in_time || !made.empty()) {
    co_return saved.value_or(made);
  }
  co_return co_await delivery_.fetch_awaited_segment(request);
}

}  // namespace playhead
