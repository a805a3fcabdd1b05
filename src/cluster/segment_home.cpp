#include "cluster/segment_home.hpp"

#include "core/metrics.hpp"
#include "core/scope_exit.hpp"

namespace playhead {
namespace {

constexpr auto copy_method = "segments.read_copy";
constexpr Duration copy_timeout = 30s;
constexpr Duration failure_delay = 200ms;
/// Small segments count as this size against the repair rate, because each costs its receiver two fsyncs.
constexpr std::size_t min_paced_size = 512 * 1024;

}  // namespace

SegmentHome::SegmentHome(EventLoop& loop, Rpc& rpc, HostDirectory& hosts, LocalSegments& local,
                         std::int64_t repair_bytes_per_second)
    : loop_(loop),
      hosts_(hosts),
      local_(local),
      repair_bytes_per_second_(static_cast<double>(repair_bytes_per_second)),
      backlog_grown_(loop),
      sender_mutex_(loop, 1) {
  rpc.register_untyped_method(offer_method, [this](const RpcMessage& request, const RpcContext& context) {
    return answer_offer(request.body.at("spans"), request.body.at("is_urgent"), context);
  });
  rpc.register_untyped_method(copy_method, [this](const RpcMessage& request, const RpcContext& context) {
    return serve_copy(request.body.at("key"), request.body.at("is_urgent"), context.stop);
  });
  damage_subscription_ = local.get_store().subscribe([this](const SegmentKey& key) {
    for (const HostId& home : hosts_.find_remote_homes(Span(key))) {
      add_to_backlog(home, key);
    }
  });
  loop.spawn(repair_backlog());
}

std::vector<HostId> SegmentHome::find_holders(const SegmentKey& key) const {
  std::vector<HostId> holders;
  if (const auto offers = backlog_.find(Span(key)); offers != backlog_.end()) {
    for (const auto& [holder, segments] : offers->second) {
      if (segments.contains(key.index) && hosts_.is_reachable(holder)) {
        holders.push_back(holder);
      }
    }
  }
  return holders;
}

Task<SegmentSet> SegmentHome::list_known_segments(TrackKey track, SegmentRange range) {
  SegmentSet segments = co_await local_.get_store().list_segments(track, range);
  const auto last = backlog_.upper_bound(Span({track, std::max(range.begin, range.end)}));
  for (auto entry = backlog_.lower_bound(Span({track, range.begin})); entry != last; ++entry) {
    const SegmentRange overlap = entry->first.get_range().intersect(range);
    for (SegmentIndex index = overlap.begin; index < overlap.end; ++index) {
      if (!find_holders({track, index}).empty()) {
        segments.insert(index);
      }
    }
  }
  co_return segments;
}

Task<RpcMessage> SegmentHome::answer_offer(std::vector<SpanSegments> offers, bool is_urgent, RpcContext context) {
  std::vector<std::optional<SegmentSet>> answers;
  answers.reserve(offers.size());
  for (SpanSegments& offer : offers) {
    answers.push_back(co_await accept_span(std::move(offer), is_urgent, context));
  }
  co_return RpcMessage{answers};
}

Task<std::optional<SegmentSet>> SegmentHome::accept_span(SpanSegments offer, bool is_urgent, RpcContext context) {
  const std::vector<SegmentKey> keys = offer.list_keys();
  const Span span(keys.at(0));
  SegmentStore& store = local_.get_store();
  const SegmentSet stored = co_await store.list_segments(span.track, span.get_range());
  // A holder that this host does not know yet offers again.
  bool is_accepted = accepts_copies(span) && hosts_.get_hosts().contains(context.caller);
  for (const SegmentKey& key : keys) {
    if (is_accepted && !stored.contains(key.index)) {
      add_to_backlog(context.caller, key);
      is_accepted = !is_urgent || (co_await copy_segment(context.caller, key, true) && !context.stop.stop_requested());
    }
  }
  // The holder may delete what this host confirms, which is safe only while this host counts itself as a home.
  co_return is_accepted&& accepts_copies(span)
      ? std::optional(store.get_table().list_segments(span.track, span.get_range()))
      : std::nullopt;
}

bool SegmentHome::accepts_copies(const Span& span) const {
  return !hosts_.get_local_host().is_draining && hosts_.is_home(span);
}

void SegmentHome::add_to_backlog(const HostId& holder, const SegmentKey& key) {
  backlog_[Span(key)][holder].insert(key.index);
  backlog_grown_.notify_all();
}

void SegmentHome::remove_from_backlog(const HostId& holder, const SegmentKey& key) {
  auto& offers = backlog_[Span(key)];
  offers[holder].erase(key.index);
  std::erase_if(offers, [](const auto& offer) { return offer.second.empty(); });
  if (offers.empty()) {
    backlog_.erase(Span(key));
  }
}

Task<> SegmentHome::repair_backlog() {
  auto& gauge = get_gauge("playhead_repair_backlog_spans", "Spans with segments that this host has yet to copy.");
  // Each failure moves on to another span and, after a round of all spans, to another holder.
  for (std::int64_t failure_count = 0;;) {
    gauge.Set(static_cast<double>(backlog_.size()));
    if (backlog_.empty()) {
      co_await backlog_grown_.wait();
      continue;
    }
    const auto [round, position] = std::div(failure_count, std::ssize(backlog_));
    const auto& [span, offers] = *std::next(backlog_.begin(), position);
    const auto& [holder, segments] = *std::next(offers.begin(), round % std::ssize(offers));
    if (!co_await copy_segment(holder, {span.track, segments.begin()->begin}, false)) {
      ++failure_count;
      co_await loop_.sleep_for(failure_delay);
    }
    co_await loop_.sleep_for({});
  }
}

Task<bool> SegmentHome::copy_segment(HostId holder, SegmentKey key, bool is_urgent) {
  if (!is_urgent && running_copies_.contains(key)) {
    co_return false;
  }
  const ScopeExit on_exit([this, entry = running_copies_.insert(key)] { running_copies_.erase(entry); });
  const auto is_needed = [&] { return accepts_copies(Span(key)) && !local_.get_store().get_table().contains(key); };
  if (is_needed() && hosts_.get_hosts().contains(holder)) {
    const Json request = {{"key", key}, {"is_urgent", is_urgent}};
    const auto reply = co_await hosts_.try_call(holder, copy_method, {request}, {copy_timeout, {}, true});
    // A reply without a body says that the holder has lost the segment.
    if (!reply || (!reply->body.is_null() && is_needed() && !co_await save_copy(key, *reply, is_urgent))) {
      co_return false;
    }
  }
  remove_from_backlog(holder, key);
  co_return true;
}

Task<bool> SegmentHome::save_copy(SegmentKey key, RpcMessage reply, bool is_urgent) {
  const OptionalSegment segment = co_await receive_segment(loop_, key, std::move(reply));
  if (!segment) {
    co_return false;
  }
  try {
    co_await local_.save_segment(key, *segment, SegmentStore::Origin::copy);
  } catch (const std::exception& exception) {
    log_debug("segment_copy_failed", describe_segment(key, {{"reason", exception.what()}}));
    co_return Error::from_exception(exception).get_code() == ErrorCode::not_found;
  }
  get_counter("playhead_segment_copies_total", "Segments that this host has copied as their home.",
              {{"cause", is_urgent ? "handover" : "repair"}})
      .Increment();
  co_return true;
}

Task<RpcMessage> SegmentHome::serve_copy(SegmentKey key, bool is_urgent, std::stop_token stop) {
  const Subscription lock = is_urgent ? Subscription() : co_await sender_mutex_.acquire();
  // Reading the store keeps repair out of the cache.
  const OptionalSegment segment = stop.stop_requested() ? std::nullopt : co_await local_.get_store().read_segment(key);
  if (segment && !is_urgent) {
    const auto size = static_cast<double>(std::max(segment->bytes.size(), min_paced_size));
    co_await loop_.sleep_for(from_seconds(size / repair_bytes_per_second_), stop);
  }
  co_return segment ? send_segment(key, *segment) : RpcMessage();
}

}  // namespace playhead
