#include "swarm/discovery/tracker_list.hpp"

#include <map>
#include <ranges>
#include <set>

#include "swarm/discovery/passkey_redaction.hpp"

namespace playhead {
namespace {

constexpr std::size_t maximum_tracker_count = 200;
// For a tracker that states none.
constexpr Duration default_interval = 30min;
constexpr Duration default_refill_interval = 1min;
/// A tracker cannot ask for more frequent regular announces.
constexpr Duration shortest_interval = 5s;
/// How long a tier waits for the first reply of its first tracker, before each update() tries one more.
constexpr Duration failover_delay = 2s;
/// The replies without a connection after which a private torrent leaves a tracker that has supplied one. A single
/// reply may coincide with a seeder's restart.
constexpr int maximum_peerless_reply_count = 2;

std::string describe_tracker(const std::string& url) {
  try {
    return "tracker " + parse_authority(url).host;
  } catch (const Error&) {
    return "tracker";
  }
}

}  // namespace

TrackerList::TrackerList(EventLoop& loop, std::string info_hash, Announcer announcer)
    : loop_(loop), info_hash_(std::move(info_hash)), announcer_(std::move(announcer)), announces_(loop) {}

void TrackerList::add_tiers(const std::vector<std::vector<std::string>>& tiers) {
  const bool is_new_membership = std::exchange(has_left_, false);
  for (Tracker& tracker : trackers_) {
    tracker.is_removed =
        (tracker.is_removed || is_new_membership) && std::ranges::count(std::views::join(tiers), tracker.url) == 0;
  }
  trackers_.sort([](const Tracker& left, const Tracker& right) { return !left.is_removed && right.is_removed; });
  const auto first_known = trackers_.begin();
  for (const std::vector<std::string>& urls : tiers) {
    std::multimap<double, std::string> shuffled_urls;
    for (const std::string& url : urls) {
      shuffled_urls.emplace(loop_.draw_uniform(), url);
    }
    ++tier_count_;
    for (const auto& [rank, url] : shuffled_urls) {
      if (trackers_.size() < maximum_tracker_count && std::ranges::count(trackers_, url, &Tracker::url) == 0) {
        trackers_.insert(first_known, {url, tier_count_});
      }
    }
  }
}

void TrackerList::join(Listener& listener) {
  listener_ = &listener;
  request_peers();
}

void TrackerList::leave(Duration delay) {
  listener_ = nullptr;
  has_left_ = true;
  is_starved_ = false;
  deferral_end_ = {};
  stop_time_ = loop_.now() + delay;
  for (Tracker& tracker : trackers_) {
    tracker.return_time = {};
  }
}

bool TrackerList::is_finished() const {
  return listener_ == nullptr && std::ranges::none_of(trackers_, [](const Tracker& tracker) {
           return tracker.is_pending || tracker.start_counters;
         });
}

void TrackerList::remove_expired_trackers() {
  if (is_finished()) {
    trackers_.remove_if([this](const Tracker& tracker) { return loop_.now() >= tracker.allowed_time; });
  }
}

void TrackerList::request_peers() {
  for (Tracker& tracker : trackers_) {
    tracker.needs_peers = true;
  }
}

void TrackerList::restart() {
  for (Tracker& tracker : trackers_) {
    tracker.is_outdated = tracker.is_pending || tracker.start_counters;
    tracker.due_time = {};
    tracker.failure_backoff.reset();
  }
}

void TrackerList::promote_due_trackers() {
  for (auto first = trackers_.begin(); first != trackers_.end();) {
    const auto end = find_group_end(first);
    if (first->has_failed && !first->is_pending) {
      const auto due =
          std::find_if(first, end, [this](const Tracker& other) { return !other.is_pending && is_due(other); });
      if (due != end) {
        trackers_.splice(first, trackers_, due);
      }
    }
    first = end;
  }
}

void TrackerList::rotate_private_trackers() {
  if (!is_private_ || trackers_.empty()) {
    return;
  }
  const auto current = trackers_.begin();
  if (!is_peerless_ && current->start_counters && current->url == private_tracker_url_) {
    current->remaining_reply_count = maximum_peerless_reply_count;
  }
  if (!is_starved_ || !is_peerless_ || current->remaining_reply_count > 0) {
    rotation_time_.reset();
    rotation_backoff_.reset();
    return;
  }
  if (!current->start_counters) {
    rotation_time_.reset();
    return;
  }
  if (!rotation_time_) {
    rotation_time_ = loop_.now() + rotation_backoff_.take_delay(loop_);
  }
  const auto end = find_group_end(current);
  const auto next = std::find_if(std::next(current), end,
                                 [this](const Tracker& other) { return !other.is_pending && is_due(other); });
  if (loop_.now() >= *rotation_time_ && !current->is_pending && next != end) {
    current->return_time = current->allowed_time;
    trackers_.splice(current, trackers_, next);
    trackers_.splice(end, trackers_, current);
    rotation_time_.reset();
  }
}

TrackerList::Position TrackerList::find_group_end(Position tracker) {
  return std::find_if(tracker, trackers_.end(), [&](const Tracker& other) { return !is_same_group(other, *tracker); });
}

void TrackerList::update() {
  trackers_.remove_if([this](const Tracker& tracker) {
    return tracker.is_removed && !tracker.is_pending && !tracker.start_counters && loop_.now() >= tracker.allowed_time;
  });
  rotate_private_trackers();
  promote_due_trackers();
  // The first tracker of each tier, and the tiers whose tracker in use has been passed.
  std::map<int, Position> first_trackers;
  std::set<int> served_tiers;
  for (auto tracker = trackers_.begin(); tracker != trackers_.end(); ++tracker) {
    if (tracker->is_removed) {
      if (tracker->start_counters && !tracker->is_pending) {
        start_announce(tracker, AnnounceEvent::stopped);
      }
      continue;
    }
    const int tier = is_private_ ? 0 : tracker->tier;
    const Position first = first_trackers.try_emplace(tier, tracker).first->second;
    if (tracker->is_pending && !tracker->start_counters && loop_.now() >= first->announce_time + failover_delay) {
      continue;
    }
    const bool is_first = served_tiers.insert(tier).second;
    if (!tracker->is_pending) {
      update_tracker(tracker, is_first);
    }
  }
}

void TrackerList::update_tracker(Position tracker, bool is_first) {
  const bool is_used =
      listener_ != nullptr && loop_.now() >= deferral_end_ && (is_first || (is_starved_ && !is_private_));
  const bool is_dismissed = listener_ ? is_private_ && !is_first : loop_.now() >= stop_time_;
  if ((std::exchange(tracker->is_outdated, false) || is_dismissed) && tracker->start_counters) {
    start_announce(tracker, AnnounceEvent::stopped);
  } else if (is_used && is_due(*tracker) && !tracker->start_counters) {
    start_announce(tracker, AnnounceEvent::started);
  } else if (is_used && is_due(*tracker)) {
    const bool has_completed = counters_.left == 0 && tracker->start_counters->left > 0;
    start_announce(tracker, has_completed ? AnnounceEvent::completed : AnnounceEvent::none);
  }
}

bool TrackerList::is_due(const Tracker& tracker) const {
  const TimePoint now = loop_.now();
  return now >= std::max(tracker.allowed_time, tracker.return_time) &&
         (now >= tracker.due_time || (is_starved_ && now >= tracker.starved_time) ||
          (tracker.needs_peers && now >= tracker.refill_time));
}

void TrackerList::start_announce(Position tracker, AnnounceEvent event) {
  const TransferCounters start = tracker->start_counters.value_or(counters_);
  const TransferCounters counters{counters_.uploaded - start.uploaded, counters_.downloaded - start.downloaded,
                                  counters_.left};
  const AnnounceRequest request{
      tracker->url, info_hash_,          event,
      counters,     tracker->tracker_id, std::bind_front(&TrackerList::add_other_peers, this, tracker->url)};
  tracker->announce_time = loop_.now();
  tracker->is_pending = true;
  tracker->needs_peers = false;
  if (!is_starved_) {
    tracker->starved_backoff.reset();
  }
  tracker->starved_time = loop_.now() + std::max(tracker->starved_backoff.take_delay(loop_), shortest_interval);
  if (event == AnnounceEvent::stopped) {
    // Whatever the reply, a later membership begins anew.
    const auto reset = [tracker](const auto& /*result*/) {
      *tracker = {tracker->url, tracker->tier, tracker->return_time, tracker->is_removed};
    };
    announces_.start(announcer_(request, announces_.get_token()), reset, reset);
    return;
  }
  announces_.start(announcer_(request, announces_.get_token()),
                   std::bind_front(&TrackerList::record_reply, this, tracker, event, start),
                   std::bind_front(&TrackerList::record_failure, this, tracker));
}

void TrackerList::record_reply(Position tracker, AnnounceEvent event, TransferCounters start_counters,
                               const AnnounceReply& reply) {
  const TimePoint now = loop_.now();
  tracker->allowed_time = now + reply.minimum_interval.value_or(0s);
  if (!reply.failure_reason.empty()) {
    record_failure(tracker, Error(ErrorCode::forbidden, reply.failure_reason));
    return;
  }
  start_counters.left = event == AnnounceEvent::completed ? 0 : start_counters.left;
  tracker->is_pending = false;
  tracker->has_failed = false;
  tracker->start_counters = start_counters;
  tracker->tracker_id = reply.tracker_id.empty() ? tracker->tracker_id : reply.tracker_id;
  tracker->refill_time = now + std::max(reply.minimum_interval.value_or(default_refill_interval), shortest_interval);
  tracker->due_time = now + std::max(reply.interval.value_or(default_interval), shortest_interval);
  tracker->failure_backoff.reset();
  if (is_starved_ && is_peerless_ && tracker->remaining_reply_count > 0) {
    --tracker->remaining_reply_count;
  }
  const auto first =
      std::ranges::find_if(trackers_, [&](const Tracker& other) { return is_same_group(other, *tracker); });
  if (std::all_of(first, tracker, [](const Tracker& other) { return !other.start_counters; })) {
    trackers_.splice(first, trackers_, tracker);
  }
  if (listener_ == nullptr || (is_private_ && tracker != trackers_.begin())) {
    return;
  }
  // Without any connection, the previous tracker's peers are redialled until another tracker lists some.
  if (is_private_ && (!is_peerless_ || !reply.peers.empty() || !reply.named_peers.empty())) {
    if (const std::string previous_url = std::exchange(private_tracker_url_, tracker->url);
        !previous_url.empty() && previous_url != tracker->url) {
      listener_->on_tracker_change();
    }
  }
  listener_->on_tracker_peer_names(reply.named_peers);
  listener_->on_tracker_peers(reply.peers);
}

void TrackerList::add_other_peers(const std::string& url, const std::vector<Endpoint>& peers) {
  if (listener_ != nullptr && (!is_private_ || (!trackers_.empty() && url == trackers_.front().url))) {
    listener_->on_tracker_peers(peers);
  }
}

void TrackerList::record_failure(Position tracker, const Error& error) {
  tracker->is_pending = false;
  tracker->due_time = tracker->refill_time = loop_.now() + tracker->failure_backoff.take_delay(loop_);
  tracker->has_failed = true;
  trackers_.splice(find_group_end(tracker), trackers_, tracker);
  if (listener_) {
    const std::string message = fmt::format("{}: {}", describe_tracker(tracker->url), error.what());
    listener_->on_tracker_failure(Error(error.get_code(), redact_passkeys(message, tracker->url)));
  }
  update();
}

}  // namespace playhead
