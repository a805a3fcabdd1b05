#include "cluster/segment_replicator.hpp"

#include "cluster/segment_home.hpp"
#include "core/hash.hpp"

namespace playhead {
namespace {

constexpr Duration offer_timeout = 10s;
constexpr Duration min_retry_delay = 100ms;
constexpr Duration max_retry_delay = 8s;
/// A pass ranks the whole fleet for each stored span, so it runs less often in a large fleet.
constexpr Duration pass_interval_per_host = 1ms;
constexpr Duration stagger_per_departure = 400ms;
constexpr Duration max_stagger = 2min;
constexpr std::int64_t spans_per_iteration = 100;
/// A home answers a call without yielding, and one with thousands of spans would get it suspected.
constexpr std::int64_t spans_per_call = 100;
constexpr std::size_t max_background_call_count = 8;

}  // namespace

std::size_t SegmentReplicator::Offer::count_copies(SegmentIndex index) const {
  return std::ranges::count_if(confirmations, [index](const SegmentSet& stored) { return stored.contains(index); });
}

SegmentReplicator::SegmentReplicator(EventLoop& loop, HostDirectory& hosts, SegmentStore& store)
    : loop_(loop),
      hosts_(hosts),
      store_(store),
      changed_(loop),
      background_calls_(loop, max_background_call_count),
      hosts_subscription_(hosts.subscribe([this] { changed_.notify_all(); })) {}

void SegmentReplicator::start() { loop_.spawn(offer_changed_spans()); }

void SegmentReplicator::replicate_segment(const SegmentKey& key) {
  Offer offer{{key.track}};
  offer.content.segments.insert(key.index);
  loop_.spawn(settle_offers({{Span(key), offer}}, true));
}

Task<> SegmentReplicator::hand_over_segments() {
  Offers offers = co_await send_offers(co_await collect_offers([](const Span&) { return true; }), false);
  for (auto& [span, offer] : offers) {
    for (const SegmentKey& key : offer.content.list_keys()) {
      if (offer.confirmations.empty() || offer.count_copies(key.index) > 0) {
        offer.content.segments.erase(key.index);
      }
    }
  }
  std::erase_if(offers, [](const auto& entry) { return entry.second.content.segments.empty(); });
  co_await send_offers(std::move(offers), true);
}

Task<> SegmentReplicator::offer_changed_spans() {
  for (Duration retry_delay = min_retry_delay;;) {
    const std::int64_t hosts_version = hosts_.get_version();
    const std::int64_t host_count = std::ssize(hosts_.get_hosts());
    has_unfinished_offers_ = false;
    Offers offers = co_await collect_offers([this](const Span& span) {
      const std::uint64_t digest = compute_homes_digest(span);
      return std::exchange(offered_homes_[span], digest) != digest;
    });
    co_await settle_offers(std::move(offers), false);
    std::erase_if(offered_homes_, [this](const auto& entry) {
      const auto key = store_.get_table().find_next({entry.first.track, entry.first.get_range().begin});
      return !key || Span(*key) != entry.first;
    });

    co_await loop_.sleep_for(pass_interval_per_host * std::ssize(hosts_.get_hosts()));
    retry_delay = has_unfinished_offers_ ? std::min(retry_delay * 2, max_retry_delay) : min_retry_delay;
    const TimePoint retry_time = loop_.now() + retry_delay;
    while (hosts_version == hosts_.get_version() &&
           co_await changed_.wait(has_unfinished_offers_ ? retry_time : no_deadline)) {
    }
    if (hosts_version != hosts_.get_version()) {
      retry_delay = min_retry_delay;
      co_await stagger_repair(host_count);
    }
  }
}

/// After a mass failure, the viewers' recovery needs the CPU and the network more urgently than repair does. Each host
/// that joins shortens the delay, because it cannot find its segments before the offers.
Task<> SegmentReplicator::stagger_repair(std::int64_t previous_host_count) {
  const TimePoint start_time = loop_.now();
  const auto percent = static_cast<std::int64_t>(compute_checksum(hosts_.get_local_host().id.value) % 100);
  const auto compute_end_time = [&] {
    const std::int64_t departure_count = previous_host_count - std::ssize(hosts_.get_hosts());
    return start_time + std::min(stagger_per_departure * departure_count, max_stagger) * percent / 100;
  };
  while (loop_.now() < compute_end_time()) {
    co_await changed_.wait(compute_end_time());
  }
}

Task<SegmentReplicator::Offers> SegmentReplicator::collect_offers(std::function<bool(const Span&)> is_selected) {
  co_await store_.wait_until_loaded();
  const SegmentTable& table = store_.get_table();
  Offers offers;
  std::int64_t span_count = 0;
  for (auto key = table.find_next({}); key;) {
    const Span span(*key);
    if (is_selected(span)) {
      offers.emplace(span, Offer{{span.track, table.list_segments(span.track, span.get_range())}});
    }
    if (++span_count % spans_per_iteration == 0) {
      co_await loop_.sleep_for(1ms);
    }
    key = table.find_next({span.track, span.get_range().end});
  }
  co_return offers;
}

std::uint64_t SegmentReplicator::compute_homes_digest(const Span& span) const {
  std::uint64_t digest = 0;
  for (const HostId& home : hosts_.find_homes(span)) {
    digest += compute_checksum(home.value, hosts_.get_incarnation(home));
  }
  return digest;
}

Task<> SegmentReplicator::settle_offers(Offers offers, bool is_urgent) {
  const std::int64_t hosts_version = hosts_.get_version();
  for (auto& [span, offer] : co_await send_offers(std::move(offers), is_urgent)) {
    if (!co_await conclude_offer(span, std::move(offer), hosts_version)) {
      offered_homes_.erase(span);
      has_unfinished_offers_ = true;
      changed_.notify_all();
    }
  }
}

Task<SegmentReplicator::Offers> SegmentReplicator::send_offers(Offers offers, bool is_urgent) {
  std::map<HostId, std::vector<Offer*>> offers_by_home;
  for (auto& [span, offer] : offers) {
    for (const HostId& home : hosts_.find_remote_homes(span)) {
      offers_by_home[home].push_back(&offer);
      ++offer.home_count;
    }
  }
  std::map<HostId, Future<std::vector<Json>>> replies;
  for (const auto& [home, home_offers] : offers_by_home) {
    std::vector<SpanSegments> spans;
    std::ranges::transform(home_offers, std::back_inserter(spans), &Offer::content);
    replies.emplace(home, start_task(loop_, call_home(home, std::move(spans), is_urgent)));
  }
  for (const auto& [home, home_offers] : offers_by_home) {
    const std::vector<Json> answers = co_await replies.at(home).get();
    for (std::size_t index = 0; index < answers.size(); ++index) {
      if (!answers[index].is_null()) {
        home_offers.at(index)->confirmations.push_back(answers[index]);
      }
    }
  }
  co_return offers;
}

Task<std::vector<Json>> SegmentReplicator::call_home(HostId home, std::vector<SpanSegments> spans, bool is_urgent) {
  const Subscription permit = is_urgent ? Subscription() : co_await background_calls_.acquire();
  std::vector<Json> answers;
  for (auto next = spans.begin(); next != spans.end();) {
    const auto first = std::exchange(next, std::ranges::next(next, spans_per_call, spans.end()));
    const Json request = {{"spans", std::vector(first, next)}, {"is_urgent", is_urgent}};
    const auto reply = co_await hosts_.try_call(home, SegmentHome::offer_method, {request}, {offer_timeout, {}, true});
    if (!reply) {
      break;
    }
    answers.insert(answers.end(), reply->body.begin(), reply->body.end());
  }
  co_return answers;
}

Task<bool> SegmentReplicator::conclude_offer(Span span, Offer offer, std::int64_t hosts_version) {
  if (hosts_.is_home(span) || hosts_.get_local_host().is_draining) {
    co_return offer.confirmations.size() == offer.home_count;
  }
  const auto is_view_unchanged = [this, hosts_version] { return hosts_.get_version() == hosts_version; };
  bool is_finished = true;
  for (const SegmentKey& key : offer.content.list_keys()) {
    if (offer.count_copies(key.index) == segment_home_count) {
      co_await store_.remove_surplus_copy(key, is_view_unchanged);
    }
    is_finished = is_finished && !store_.get_table().contains(key);
  }
  co_return is_finished;
}

}  // namespace playhead
