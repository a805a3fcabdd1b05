#include "cluster/etcd/change_relay.hpp"

#include <ranges>

#include "core/hash.hpp"
#include "core/scope_exit.hpp"

namespace playhead {
namespace {

constexpr auto epoch_key = "epoch";
constexpr Duration idle_timeout = 30s;
constexpr std::size_t page_entry_count = 250;
/// etcd visits every remaining key for each page that it is asked for, so pages of small entries are made this large.
constexpr std::size_t load_page_size = 500'000;
/// How much later than a read a working watch may deliver a change.
constexpr Duration delivery_timeout = 500ms;
/// etcd counts the keys of a topic for its summary, so the next probe waits for this multiple of its duration.
constexpr int summary_delay_factor = 10;
constexpr Duration max_probe_interval = 3s;

}  // namespace

ChangeRelay::ChangeRelay(EventLoop& loop, Rpc& rpc, Etcd& etcd, Topic topic, EntryHandler on_entry)
    : loop_(loop), etcd_(etcd), topic_(topic), on_entry_(std::move(on_entry)), changed_(loop) {
  rpc.register_method(topic.poll_method, [this](ChangeCursor cursor, const RpcContext& context) {
    return answer_poll(std::move(cursor), context.stop);
  });
}

Task<EncodedChangeBatch> ChangeRelay::answer_poll(ChangeCursor cursor, std::stop_token stop) {
  idle_timer_ = loop_.schedule(loop_.now() + idle_timeout, [this] { idle_stop_.request_stop(); });
  if (!std::exchange(is_following_, true)) {
    idle_stop_ = {};
    loop_.spawn(follow_etcd(idle_stop_.get_token()));
  }
  const TimePoint received_at = loop_.now();
  const TimePoint deadline = received_at + topic_.poll_duration;
  const auto has_news = [&] {
    return is_watching_ && (needs_reset(cursor, received_at) || cursor.revision < cursor_.revision);
  };
  while (is_following_ && !has_news() && co_await changed_.wait(deadline, stop)) {
  }
  if (!is_watching_) {
    throw Error(ErrorCode::catalogue_unavailable, is_following_ ? "the relay is still loading" : last_failure_);
  }
  EncodedChangeBatch batch = collect_changes(cursor, needs_reset(cursor, received_at));
  if (confirmed_at_ && !batch.body.has_more) {
    batch.body.confirmation_offset_s = to_seconds(*confirmed_at_ - received_at);
  }
  co_return batch;
}

bool ChangeRelay::needs_reset(const ChangeCursor& cursor, TimePoint received_at) const {
  if (cursor.epoch != cursor_.epoch) {
    return true;
  }
  if (topic_.has_deletions) {
    return cursor.revision < load_revision_;
  }
  // The follower may have come from a relay that is ahead of this one.
  const bool should_have_write = cursor.last_key_revision <= cursor_.revision || confirmed_at_ > received_at;
  return !cursor.last_key.empty() && should_have_write && !has_write(cursor.last_key, cursor.last_key_revision);
}

bool ChangeRelay::has_write(const std::string& key, std::int64_t revision) const {
  const auto entry = entries_by_key_.find(key);
  return entry == entries_by_key_.end() ? pending_keys_.contains(key) : entry->second->first >= revision;
}

EncodedChangeBatch ChangeRelay::collect_changes(const ChangeCursor& cursor, bool is_reset) const {
  ChangeBatch batch{.cursor = is_reset ? ChangeCursor{cursor_.epoch} : cursor, .is_reset = is_reset};
  std::string payload;
  std::size_t entry_count = 0;
  for (const auto& [revision, entry] :
       std::ranges::subrange(entries_by_revision_.upper_bound(batch.cursor.revision), entries_by_revision_.end())) {
    // A follower infers deletions from what a reset lacks, so a topic with deletions has no pages.
    if (!topic_.has_deletions && ++entry_count > page_entry_count && revision > batch.cursor.revision) {
      batch.has_more = true;
      return {batch, Bytes(std::move(payload))};
    }
    append_change(payload, entry.first, entry.second.get(), revision);
    batch.cursor.revision = batch.cursor.last_key_revision = revision;
    batch.cursor.last_key = entry.first;
  }
  batch.cursor.revision = std::max(batch.cursor.revision, cursor_.revision);
  return {batch, Bytes(std::move(payload))};
}

/// After any failure, the next poll starts this task again.
Task<> ChangeRelay::follow_etcd(std::stop_token stop) {
  try {
    // A restore ends the watch, and etcd's revision may have passed `cursor_` again since then.
    for (bool is_resuming = true;; is_resuming = false) {
      if (std::string epoch = co_await establish_epoch(); epoch != cursor_.epoch || needs_load_) {
        co_await load_entries(std::move(epoch));
      } else if (is_resuming && topic_.has_deletions && co_await has_diverged()) {
        reverted_epoch_ = cursor_.epoch;
      }
      if (cursor_.epoch == reverted_epoch_) {
        continue;
      }
      is_watching_ = true;
      changed_.notify_all();
      co_await watch_and_verify(stop);
      is_watching_ = false;
    }
  } catch (const std::exception& exception) {
    last_failure_ = exception.what();
  }
  if (stop.stop_requested()) {
    clear_entries();
  }
  is_following_ = is_watching_ = false;
  changed_.notify_all();
}

Task<> ChangeRelay::watch_and_verify(std::stop_token stop) {
  const std::stop_source watch_stop;
  const auto end_watch = [watch_stop] { watch_stop.request_stop(); };
  const std::stop_callback on_stop(stop, end_watch);
  const ScopeExit on_exit(end_watch);
  const auto verify = [](Task<> verification, std::stop_source source) -> Task<> {
    const ScopeExit on_end([&source] { source.request_stop(); });
    co_await std::move(verification);
  };
  const Future<> verification = start_task(loop_, verify(verify_periodically(watch_stop.get_token()), watch_stop));
  try {
    co_await etcd_.watch_range(topic_.get_range(), cursor_.revision, std::bind_front(&ChangeRelay::apply_changes, this),
                               watch_stop.get_token());
    needs_load_ = true;
    co_return;
  } catch (const Error&) {
    if (stop.stop_requested() || !watch_stop.stop_requested()) {
      throw;
    }
  }
  co_await verification.get();
}

Task<> ChangeRelay::verify_periodically(std::stop_token stop) {
  std::int64_t verified_revision = 0;
  for (Duration delay = topic_.probe_interval;;) {
    co_await loop_.sleep_for(std::exchange(delay, topic_.probe_interval), stop);
    const TimePoint started_at = loop_.now();
    verified_revision = std::max(verified_revision, cursor_.revision);
    const Etcd::Page epoch = co_await etcd_.read_range({epoch_key}, 1);
    if (epoch.entries.empty() || epoch.entries.front().value != cursor_.epoch || epoch.revision < verified_revision) {
      co_return;
    }
    if (epoch.revision > std::max(verified_revision, cursor_.revision)) {
      const TimePoint requested_at = loop_.now();
      const Etcd::RangeSummary summary = co_await etcd_.summarize_directory(std::string(topic_.name));
      delay = std::clamp(summary_delay_factor * (loop_.now() - requested_at), delay, max_probe_interval);
      if (!co_await wait_for_changes(summary, stop)) {
        log_warning("etcd_watch_stalled", {{"topic", topic_.name}});
        // A new watch brings any deletion, but no write that has reused a revision after a restore.
        const bool lacks_no_later_write = cursor_.revision >= summary.last_write_revision;
        needs_load_ = std::exchange(stalled_revision_, cursor_.revision) == cursor_.revision && lacks_no_later_write;
        co_return;
      }
      stalled_revision_.reset();
      verified_revision = summary.revision;
    }
    if (!stop.stop_requested()) {
      confirmed_at_ = started_at;
      changed_.notify_all();
    }
  }
}

Task<bool> ChangeRelay::wait_for_changes(Etcd::RangeSummary summary, std::stop_token stop) {
  // A watch delivers in order, so after the last write only deletions can be missing.
  const auto has_all_changes = [&] {
    return cursor_.revision >= summary.revision || (cursor_.revision >= summary.last_write_revision &&
                                                    entries_by_key_.size() - deleted_keys_.size() == summary.key_count);
  };
  const TimePoint deadline = loop_.now() + delivery_timeout;
  while (!has_all_changes() && co_await changed_.wait(deadline, stop)) {
  }
  co_return has_all_changes();
}

Task<std::string> ChangeRelay::establish_epoch() {
  while (true) {
    const Etcd::Page page = co_await etcd_.read_range({epoch_key}, 1);
    const EtcdEntry current = page.entries.empty() ? EtcdEntry() : page.entries.front();
    const bool is_rolled_back =
        current.value == reverted_epoch_ || (current.value == cursor_.epoch && page.revision < cursor_.revision);
    if (!current.value.empty() && !is_rolled_back) {
      co_return current.value;
    }
    co_await etcd_.write_key(
        {.key = epoch_key, .value = encode_hex(generate_random_bytes(8)), .expected_revision = current.revision});
  }
}

Task<bool> ChangeRelay::has_diverged() {
  for (Etcd::KeyRange range = topic_.get_range(); range.begin < range.end;) {
    Etcd::Page page = co_await etcd_.read_range(range, page_entry_count);
    range.begin = page.entries.size() < page_entry_count ? range.end : page.entries.back().key + '\0';
    for (EtcdEntry& entry : page.entries) {
      entry.mark_present();
      const auto known = entries_by_key_.find(entry.key);
      if (entry.revision <= cursor_.revision &&
          (known == entries_by_key_.end() || known->second->first != entry.revision ||
           known->second->second.second.get() != entry.value)) {
        co_return true;
      }
    }
  }
  co_return false;
}

Task<> ChangeRelay::load_entries(std::string epoch) {
  const TimePoint started_at = loop_.now();
  const bool is_same_epoch = epoch == cursor_.epoch;
  const std::int64_t previous_revision = cursor_.revision;
  std::map<std::string, std::int64_t> previous_revisions;
  for (const auto& [key, entry] : entries_by_key_) {
    previous_revisions[std::string(key)] = entry->first;
  }
  clear_entries();
  std::optional<std::int64_t> first_revision;
  std::size_t limit = page_entry_count;
  for (Etcd::KeyRange range = topic_.get_range(); range.begin < range.end;) {
    Etcd::Page page = co_await etcd_.read_range(range, limit);
    first_revision = first_revision.value_or(page.revision);
    range.begin = page.entries.size() < limit ? range.end : page.entries.back().key + '\0';
    std::size_t page_size = 1;
    for (EtcdEntry& entry : page.entries) {
      entry.mark_present();
      page_size += entry.key.size() + entry.value.size();
    }
    limit = std::max(page_entry_count, page.entries.size() * load_page_size / page_size);
    for (const EtcdEntry& entry : page.entries) {
      if (entry.revision > first_revision) {
        pending_keys_.insert(entry.key);
      }
    }
    std::erase_if(page.entries, [this](const EtcdEntry& entry) { return pending_keys_.contains(entry.key); });
    apply_changes(page.entries);
    if (on_entry_) {
      std::ranges::for_each(page.entries, on_entry_);
    }
  }
  load_revision_ = *first_revision;
  cursor_ = {std::move(epoch), load_revision_};
  confirmed_at_ = started_at;
  for (const auto& [key, entry] : entries_by_key_) {
    if (is_same_epoch && entry->first <= previous_revision && !previous_revisions.contains(std::string(key))) {
      reverted_epoch_ = cursor_.epoch;
    }
  }
  for (const auto& [key, revision] : previous_revisions) {
    // A restore with --bump-revision looks like a compaction, except that it undoes writes.
    if (is_same_epoch && !topic_.has_deletions && !has_write(key, revision)) {
      reverted_epoch_ = cursor_.epoch;
    }
    if (on_entry_ && !has_write(key, 0)) {
      on_entry_({key});
    }
  }
}

void ChangeRelay::apply_changes(const std::vector<EtcdEntry>& changes) {
  for (const EtcdEntry& entry : changes) {
    pending_keys_.erase(entry.key);
    if (const auto previous = entries_by_key_.find(entry.key); previous != entries_by_key_.end()) {
      entries_by_revision_.erase(entries_by_key_.extract(previous).mapped());
      deleted_keys_.erase(entry.key);
    }
    if (entry.value.empty() && topic_.has_deletions) {
      deleted_keys_.insert(entry.key);
    }
    if (entry.value.empty() && on_entry_) {
      on_entry_(entry);
    }
    if (topic_.has_deletions || !entry.value.empty()) {
      const auto stored = entries_by_revision_.emplace(entry.revision, std::pair(entry.key, SharedText(entry.value)));
      entries_by_key_.emplace(stored->second.first, stored);
    }
    cursor_.revision = std::max(cursor_.revision, entry.revision);
  }
  changed_.notify_all();
}

void ChangeRelay::clear_entries() {
  cursor_ = {};
  needs_load_ = false;
  confirmed_at_.reset();
  deleted_keys_.clear();
  pending_keys_.clear();
  entries_by_key_.clear();
  entries_by_revision_.clear();
}

}  // namespace playhead
