#include "catalogue/etcd_revocations.hpp"

#include <ranges>

#include "cluster/membership/peer_selection.hpp"
#include "core/scope_exit.hpp"

namespace playhead {
namespace {

constexpr RpcMethod<RevocationQuery, RevocationPage> list_revocations_method{"cluster.list_revocations"};
constexpr RpcMethod<RevocationDelivery, NoMessage> store_revocations_method{"cluster.store_revocations"};
constexpr std::size_t page_revocation_count = 1000;
constexpr Duration tick_interval = 500ms;
/// A process that has not run for this long may have missed a revocation for longer than is promised.
constexpr Duration pause_threshold = 3s;
constexpr Duration catch_up_timeout = 2s;
/// Longer than a poll and a probe of the topic, and short enough to ask the peers within the promised 5 s.
constexpr Duration max_confirmation_age = 2500ms;
/// Shorter than `catch_up_timeout`, so that a silent peer only delays the first requests of a host that has etcd.
constexpr Duration peer_timeout = 1800ms;
/// How long after a pause a silent peer's catalogue may delay requests. It is shorter than `catch_up_timeout`.
constexpr Duration catalogue_copy_timeout = 1s;
/// How long the reply to a revocation that etcd has stored waits for a copy on a peer.
constexpr Duration published_delivery_timeout = 500ms;
constexpr Duration publication_timeout = 2s;
/// Every host may find that etcd lacks the same revocations. These limit the whole fleet to 1,000 writes a second.
constexpr Duration publication_delay_per_host = 20ms;
constexpr int publications_per_round = 10;

std::set<HostId> select_peers_and_substitutes(const HostDirectory& hosts) {
  std::set<HostId> peers = select_substitute_peers(hosts);
  std::ranges::move(select_peers(hosts), std::inserter(peers, peers.end()));
  return peers;
}

}  // namespace

EtcdRevocations::EtcdRevocations(EventLoop& loop, Rpc& rpc, Etcd& etcd, HostDirectory& hosts,
                                 EtcdMembership& membership, StateFiles files)
    : StoredRevocations(loop, std::move(files), true),
      rpc_(rpc),
      etcd_(etcd),
      hosts_(hosts),
      membership_(membership),
      stored_peers_(select_peers(hosts)),
      relay_(loop, rpc, etcd, revocation_topic, std::bind_front(&EtcdRevocations::handle_deletion, this)),
      follower_(loop, rpc, hosts, revocation_topic, std::bind_front(&EtcdRevocations::apply_batch, this)) {
  rpc.register_method(list_revocations_method, [this](const RevocationQuery& query, const RpcContext& context) {
    handle_caller(context.caller);
    return list_differences(query);
  });
  rpc.register_method(store_revocations_method, [this](RevocationDelivery delivery, const RpcContext&) {
    return store_delivery(std::move(delivery));
  });
}

Task<> EtcdRevocations::follow_etcd() {
  // No cursor is stored: reading everything is how a host learns what etcd lacks.
  co_await follower_.start({});
  loop_.supervise("cluster.publish_revocations", [this] { return publish_missing_revocations(); });
}

void EtcdRevocations::start_peer_checks(bool has_stored_films, std::function<Task<>()> copy_catalogue) {
  copy_catalogue_ = std::move(copy_catalogue);
  // Without its snapshot of the hosts, a disk does not show that this host is alone.
  has_stored_films_ = has_stored_films && hosts_.is_fleet_size_known();
  last_tick_at_ = loop_.now();
  loop_.supervise("cluster.check_revocations", [this] { return check_peers(); });
}

Task<> EtcdRevocations::wait_until_current() {
  for (const TimePoint deadline = loop_.now() + catch_up_timeout; !is_current();) {
    if (!co_await caught_up_.wait(deadline)) {
      throw Error(ErrorCode::no_quorum,
                  "this host has started or resumed, and has not got the revocations from etcd or another host yet");
    }
  }
}

Task<bool> EtcdRevocations::add_revocation(Revocation revocation) {
  merge_unpublished(revocation);
  const auto saved = start_task(loop_, flush());
  bool is_published = false;
  try {
    co_await start_task(loop_, publish_revocation(revocation.key)).get(loop_.now() + publication_timeout);
    is_published = true;
  } catch (const Error& error) {
    log_warning("revocation_not_published", {{"reason", error.what()}});
  }
  // Also after a publication, because etcd and this host may both fail before a watch has delivered it.
  const bool is_delivered = co_await deliver_to_peers({{revocation}, is_published});
  try {
    co_await saved.get();
  } catch (const std::exception&) {
    if (!is_published) {
      throw;
    }
  }
  const bool is_alone = knows_fleet() && hosts_.get_hosts().size() == 1 && membership_.get_former_hosts().empty();
  if (!is_published && !is_delivered && !is_alone) {
    throw Error(ErrorCode::no_quorum,
                "only this host has the revocation, because neither etcd nor another host has stored it; repeat the "
                "request at another host");
  }
  co_return is_published;
}

bool EtcdRevocations::is_current() const { return has_caught_up_ && loop_.now() < last_tick_at_ + pause_threshold; }

bool EtcdRevocations::has_recent_confirmation() const { return loop_.now() < confirmed_at_ + max_confirmation_age; }

bool EtcdRevocations::knows_fleet() const {
  return has_stored_films_ || !stored_peers_.empty() || has_caught_up_ || confirmed_at_ != TimePoint::min();
}

void EtcdRevocations::mark_caught_up(TimePoint asked_at) {
  has_caught_up_ = has_caught_up_ || (asked_at >= resumed_at_ && catalogue_copy_count_ == 0);
  caught_up_.notify_all();
}

void EtcdRevocations::apply_batch(const ChangeBatch& batch) {
  if (batch.is_reset) {
    for (const Shard& shard : get_shards()) {
      std::ranges::copy(std::views::keys(shard.revocations), std::inserter(unpublished_keys_, unpublished_keys_.end()));
    }
  }
  for (const EtcdEntry& entry : batch.entries) {
    if (const auto revocation = parse_etcd_value<Revocation>(entry)) {
      merge_revocation(*revocation);
      const Revocation* known = find_revocation(revocation->key);
      if (known == nullptr || known->revoked_at_s == revocation->revoked_at_s) {
        unpublished_keys_.erase(revocation->key);
      } else {
        unpublished_keys_.insert(revocation->key);
      }
    }
  }
  if (!batch.has_more) {
    confirmed_at_ = std::max(confirmed_at_, batch.confirmed_at);
    batch_applied_.notify_all();
  }
}

void EtcdRevocations::handle_deletion(const EtcdEntry& entry) {
  if (const std::string key = entry.get_name(); key >= get_first_live_key() && find_revocation(key) != nullptr) {
    unpublished_keys_.insert(key);
  }
}

void EtcdRevocations::merge_unpublished(const Revocation& revocation) {
  if (merge_revocation(revocation)) {
    unpublished_keys_.insert(revocation.key);
  }
}

/// Each write also deletes the expired revocations.
Task<> EtcdRevocations::publish_revocation(std::string key) {
  while (true) {
    const EtcdEntry stored = co_await etcd_.read_key(revocation_topic.get_key(key));
    const std::optional<Revocation> published = parse_etcd_value<Revocation>(stored);
    const Revocation* known = find_revocation(key);
    const std::string first_live_key = get_first_live_key();
    if (known == nullptr || key < first_live_key || (published && published->revoked_at_s >= known->revoked_at_s)) {
      unpublished_keys_.erase(key);
      co_return;
    }
    const Etcd::KeyRange expired_keys{revocation_topic.get_key(""), revocation_topic.get_key(first_live_key)};
    const Etcd::Write write{.key = stored.key,
                            .value = dump_json(*known),
                            .expected_revision = stored.revision,
                            .deleted_range = expired_keys};
    const double revoked_at_s = known->revoked_at_s;
    if (co_await etcd_.write_key(write)) {
      if (const Revocation* latest = find_revocation(key); latest == nullptr || latest->revoked_at_s == revoked_at_s) {
        unpublished_keys_.erase(key);
      }
      co_return;
    }
  }
}

Task<> EtcdRevocations::publish_missing_revocations() {
  while (true) {
    while (unpublished_keys_.empty()) {
      co_await batch_applied_.wait();
    }
    const double fleet_delay_s = to_seconds(publication_delay_per_host * std::ssize(hosts_.get_hosts()));
    co_await loop_.sleep_for(from_seconds(fleet_delay_s * loop_.draw_uniform()));
    try {
      for (int count = 0; count < publications_per_round && !unpublished_keys_.empty(); ++count) {
        co_await publish_revocation(*unpublished_keys_.begin());
      }
      continue;
    } catch (const Error& error) {
      log_debug("revocation_not_published", {{"reason", error.what()}});
    }
    co_await batch_applied_.wait();
  }
}

Task<bool> EtcdRevocations::deliver_to_peers(RevocationDelivery delivery) {
  struct Progress {
    Condition changed;
    std::size_t pending_count = 0;
    bool is_stored = false;
  };
  const std::set<HostId> peers = select_peers_and_substitutes(hosts_);
  const auto progress = std::make_shared<Progress>(Condition(loop_), peers.size());
  const auto record_result = [](Task<bool> call, std::shared_ptr<Progress> state) -> Task<> {
    const bool is_stored = co_await std::move(call);
    state->is_stored = state->is_stored || is_stored;
    --state->pending_count;
    state->changed.notify_all();
  };
  for (const HostId& peer : peers) {
    loop_.spawn(record_result(deliver_to_peer(peer, delivery), progress));
  }
  const TimePoint deadline = loop_.now() + (delivery.is_published ? published_delivery_timeout : peer_timeout);
  while (progress->pending_count > 0 && !(delivery.is_published && progress->is_stored) &&
         co_await progress->changed.wait(deadline)) {
  }
  co_return progress->is_stored;
}

Task<bool> EtcdRevocations::deliver_to_peer(HostId peer, RevocationDelivery delivery) {
  try {
    co_await rpc_.call(std::move(peer), store_revocations_method, std::move(delivery), {peer_timeout});
    co_return true;
  } catch (const Error&) {
    co_return false;
  }
}

Task<NoMessage> EtcdRevocations::store_delivery(RevocationDelivery delivery) {
  for (const Revocation& revocation : delivery.revocations) {
    if (delivery.is_published) {
      merge_revocation(revocation);
    } else {
      merge_unpublished(revocation);
    }
  }
  co_await flush();
  co_return NoMessage();
}

void EtcdRevocations::handle_caller(const HostId& caller) {
  if (!learning_hosts_.contains(caller)) {
    loop_.spawn(learn_fleet(caller));
  }
}

Task<> EtcdRevocations::learn_fleet(HostId peer) {
  if (!copy_catalogue_ || has_caught_up_ || hosts_.get_hosts().contains(peer)) {
    co_return;
  }
  const ScopeExit on_exit([this, entry = learning_hosts_.insert(peer)] { learning_hosts_.erase(entry); });
  if (co_await membership_.copy_hosts_from(peer)) {
    ++catalogue_copy_count_;
    const ScopeExit on_copied([this] { --catalogue_copy_count_; });
    co_await copy_catalogue_();
  }
}

Task<> EtcdRevocations::wait_for_resumption_copy() const {
  try {
    if (resumption_copy_ && !resumption_copy_->is_ready()) {
      co_await resumption_copy_->get(resumed_at_ + catalogue_copy_timeout);
    }
  } catch (const Error& error) {
    // The entries of the peers that have answered are in the snapshot.
    log_debug("peer_lookup_incomplete", {{"reason", error.what()}});
  }
}

Task<> EtcdRevocations::check_peers() {
  for (std::optional<Future<>> catching_up;; co_await loop_.sleep_for(tick_interval)) {
    const TimePoint now = loop_.now();
    if (now >= std::exchange(last_tick_at_, now) + pause_threshold) {
      has_caught_up_ = false;
      resumed_at_ = now;
      catching_up.reset();
      exchanges_.clear();
      resumption_copy_ = start_task(loop_, copy_catalogue_());
    }
    std::erase_if(exchanges_, [](const auto& entry) { return entry.second.is_ready(); });
    if (!has_caught_up_ || !has_recent_confirmation() || !unpublished_keys_.empty()) {
      for (const HostId& peer : select_peers_and_substitutes(hosts_)) {
        start_exchange(peer);
      }
    }
    if (!has_caught_up_ && (!catching_up || catching_up->is_ready())) {
      catching_up = start_task(loop_, catch_up());
    }
  }
}

/// Waits for every peer, because etcd and all other hosts may lack a revocation that one of them has.
Task<> EtcdRevocations::catch_up() {
  const TimePoint started_at = loop_.now();
  std::vector<HostId> peers = select_peers(hosts_);
  // In a large fleet only the first host asks all others, which then catch up from it or from each other.
  if (const auto hosts = std::views::keys(hosts_.get_hosts());
      hosts_.is_local(hosts.front()) && !has_recent_confirmation()) {
    peers.assign(std::next(hosts.begin()), hosts.end());
  }
  const bool asks_all_hosts = peers.size() + 1 == hosts_.get_hosts().size();
  const std::vector<HostId> former_hosts =
      has_recent_confirmation() ? std::vector<HostId>() : membership_.get_former_hosts();
  const std::int64_t hosts_version = hosts_.get_version();
  std::map<HostId, Future<PeerAnswer>> answers;
  for (const std::vector<HostId>& hosts : {peers, stored_peers_, former_hosts}) {
    for (const HostId& peer : hosts) {
      answers.emplace(peer, start_exchange(peer));
    }
  }
  for (const auto& [peer, answer] : answers) {
    co_await answer.get();
  }
  const auto count_answers = [&](const std::vector<HostId>& hosts, PeerAnswer kind) {
    return std::ranges::count(hosts, kind, [&](const HostId& peer) { return answers.at(peer).get_result(); });
  };
  const bool have_all_answered =
      asks_all_hosts && hosts_version == hosts_.get_version() && former_hosts == membership_.get_former_hosts() &&
      count_answers(peers, PeerAnswer::none) + count_answers(former_hosts, PeerAnswer::none) == 0;
  const std::int64_t disk_count = count_answers(peers, PeerAnswer::knows_fleet) + (knows_fleet() ? 1 : 0);
  if (has_recent_confirmation() || (have_all_answered && 2 * disk_count > std::ssize(peers) + 1)) {
    mark_caught_up(started_at);
  }
}

Future<EtcdRevocations::PeerAnswer> EtcdRevocations::start_exchange(const HostId& peer) {
  if (!exchanges_.contains(peer)) {
    exchanges_.emplace(peer, start_task(loop_, exchange_with_peer(peer)));
  }
  return exchanges_.at(peer);
}

Task<EtcdRevocations::PeerAnswer> EtcdRevocations::exchange_with_peer(HostId peer) {
  const TimePoint started_at = loop_.now();
  bool is_peer_current = true;
  bool does_peer_know_fleet = true;
  try {
    for (std::size_t first_shard = 0; first_shard < shard_count;) {
      const auto digests = std::views::transform(get_shards(), &Shard::digest);
      const RevocationQuery query{{digests.begin(), digests.end()}, first_shard};
      const RevocationPage page = co_await rpc_.call(peer, list_revocations_method, query, {peer_timeout});
      std::ranges::for_each(page.revocations, std::bind_front(&EtcdRevocations::merge_unpublished, this));
      if (RevocationDelivery missing{list_missing_revocations(page)}; !missing.revocations.empty()) {
        co_await deliver_to_peer(peer, std::move(missing));
      }
      is_peer_current = is_peer_current && page.is_current;
      does_peer_know_fleet = does_peer_know_fleet && page.knows_fleet;
      first_shard = page.next_shard;
    }
  } catch (const Error& error) {
    hosts_.report_call_error(peer, error);
    // A host of an earlier release has answered that it has no revocations.
    co_return error.get_code() == ErrorCode::protocol_mismatch ? PeerAnswer::knows_fleet : PeerAnswer::none;
  }
  co_await learn_fleet(peer);
  co_await wait_for_resumption_copy();
  if (is_peer_current) {
    mark_caught_up(started_at);
  }
  co_return does_peer_know_fleet ? PeerAnswer::knows_fleet : PeerAnswer::has_empty_disk;
}

std::vector<Revocation> EtcdRevocations::list_missing_revocations(const RevocationPage& page) const {
  std::set<std::pair<std::string_view, double>> listed;
  for (const Revocation& revocation : page.revocations) {
    listed.emplace(revocation.key, revocation.revoked_at_s);
  }
  const std::string first_live_key = get_first_live_key();
  std::vector<Revocation> missing;
  for (const std::size_t shard_index : page.differing_shards) {
    for (const auto& [key, revocation] : get_shards().at(shard_index).revocations) {
      if (key >= first_live_key && !listed.contains({key, revocation.revoked_at_s})) {
        missing.push_back(revocation);
      }
    }
  }
  return missing;
}

RevocationPage EtcdRevocations::list_differences(const RevocationQuery& query) const {
  RevocationPage page{.next_shard = query.first_shard, .is_current = is_current(), .knows_fleet = knows_fleet()};
  for (; page.next_shard < shard_count && page.revocations.size() < page_revocation_count; ++page.next_shard) {
    if (const Shard& shard = get_shards()[page.next_shard]; shard.digest != query.digests.at(page.next_shard)) {
      page.differing_shards.push_back(page.next_shard);
      std::ranges::copy(std::views::values(shard.revocations), std::back_inserter(page.revocations));
    }
  }
  return page;
}

}  // namespace playhead
