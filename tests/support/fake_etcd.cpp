#include "support/fake_etcd.hpp"

#include "core/future.hpp"
#include "core/scope_exit.hpp"

namespace playhead {
namespace {

constexpr Duration one_way_delay = 1ms;
constexpr Duration request_timeout = 2500ms;
constexpr std::size_t max_request_size = 1536 * 1024;

bool contains_key(const Etcd::KeyRange& range, const std::string& key) {
  return range.end.empty() ? key == range.begin : range.begin <= key && key < range.end;
}

void check_request(bool is_valid, const std::string& refusal) {
  if (!is_valid) {
    throw Error(ErrorCode::catalogue_unavailable, refusal);
  }
}

}  // namespace

class FakeEtcd::Client : public Etcd {
 public:
  Client(FakeEtcd& server, EventLoop& loop) : server_(server), loop_(loop) {}

  Task<Page> read_range(KeyRange range, std::size_t limit) override {
    if (server_.read_delays_.contains(&loop_)) {
      co_await loop_.sleep_for(server_.read_delays_.at(&loop_));
    }
    co_await transmit_message();
    check_request(!server_.are_keys_forbidden_, "user name is empty");
    Page page{.revision = server_.revision_};
    for (auto stored = server_.entries_.lower_bound(range.begin);
         stored != server_.entries_.end() && contains_key(range, stored->first) && page.entries.size() < limit;
         ++stored) {
      page.entries.push_back(stored->second.entry);
    }
    server_.sent_entry_count_ += page.entries.size();
    co_await transmit_message();
    co_return page;
  }

  Task<RangeSummary> summarize_directory(std::string directory) override {
    const KeyRange range = KeyRange::from_prefix(directory + '/');
    co_await transmit_message();
    RangeSummary summary{.revision = server_.revision_};
    for (auto stored = server_.entries_.lower_bound(range.begin);
         stored != server_.entries_.end() && contains_key(range, stored->first); ++stored) {
      ++summary.key_count;
      summary.last_write_revision = std::max(summary.last_write_revision, stored->second.entry.revision);
    }
    co_await transmit_message();
    co_return summary;
  }

  Task<std::optional<std::int64_t>> write_key(Write write) override {
    co_await transmit_message();
    const auto revision = server_.write_key(write);
    co_await transmit_message();
    co_return revision;
  }

  Task<> watch_range(KeyRange range, std::int64_t revision, ChangeHandler on_change, std::stop_token stop) override {
    const std::int64_t outage_count = server_.outage_count_;
    co_await transmit_message();
    if (revision < server_.compacted_revision_) {
      co_return;
    }
    const std::int64_t drop_count = server_.watch_drop_counts_[&loop_];
    const Condition changed(loop_);
    const Subscription registration = server_.watchers_.subscribe([&changed] { changed.notify_all(); });
    ++server_.watch_count_;
    const ScopeExit on_exit([this] { --server_.watch_count_; });
    while (true) {
      check_request(server_.outage_count_ == outage_count, "the watch ended");
      std::vector<EtcdEntry> changes;
      std::copy_if(std::ranges::upper_bound(server_.history_, revision, {}, &EtcdEntry::revision),
                   server_.history_.end(), std::back_inserter(changes),
                   [&range](const EtcdEntry& entry) { return contains_key(range, entry.key); });
      revision = std::max(revision, server_.revision_);
      server_.sent_entry_count_ += changes.size();
      if (!changes.empty() && server_.watch_drop_counts_[&loop_] == drop_count) {
        on_change(changes);
      }
      co_await changed.wait(no_deadline, stop);
    }
  }

  Task<LeaseId> grant_lease(Duration time_to_live) override {
    co_await transmit_message();
    const LeaseId lease = ++server_.last_lease_;
    server_.leases_[lease].first = time_to_live;
    server_.restart_lease(lease);
    co_return lease;
  }

  Task<std::vector<std::string>> list_member_urls() override { co_return std::vector<std::string>(); }
  Task<std::string> fetch_write_alarm() override { co_return ""; }

  Task<bool> renew_lease(LeaseId lease) override {
    co_await transmit_message();
    if (server_.leases_.contains(lease)) {
      server_.restart_lease(lease);
    }
    co_return server_.leases_.contains(lease);
  }

  Task<> revoke_lease(LeaseId lease) override {
    co_await transmit_message();
    server_.revoke_lease(lease);
  }

 private:
  Task<> transmit_message() {
    co_await loop_.sleep_for(one_way_delay);
    if (server_.cut_off_clients_.contains(&loop_)) {
      co_await loop_.sleep_for(request_timeout);
      throw Error(ErrorCode::catalogue_unavailable, "the request to etcd timed out");
    }
    check_request(server_.is_available_, "etcd is unavailable");
  }

  FakeEtcd& server_;
  EventLoop& loop_;
};

std::unique_ptr<Etcd> FakeEtcd::connect_client(EventLoop& client_loop) {
  return std::make_unique<Client>(*this, client_loop);
}

void FakeEtcd::set_available(bool is_available) {
  is_available_ = is_available;
  ++outage_count_;
  watchers_.notify();
}

void FakeEtcd::erase_data() {
  entries_.clear();
  history_.clear();
  leases_.clear();
  revision_ = 1;
  compacted_revision_ = 0;
  set_available(is_available_);
}

std::function<void()> FakeEtcd::save_snapshot() {
  std::map<Etcd::LeaseId, Duration> lifetimes;
  for (const auto& [lease, state] : leases_) {
    lifetimes[lease] = state.first;
  }
  return [this, entries = entries_, revision = revision_, lifetimes] {
    erase_data();
    entries_ = entries;
    revision_ = compacted_revision_ = revision;
    for (const auto& [lease, time_to_live] : lifetimes) {
      leases_[lease].first = time_to_live;
      restart_lease(lease);
    }
  };
}

void FakeEtcd::bump_revision(std::int64_t amount) {
  revision_ += amount;
  compact_history();
}

void FakeEtcd::delete_prefix(const std::string& prefix) {
  ++revision_;
  delete_keys([&prefix](const StoredEntry& stored) { return stored.entry.key.starts_with(prefix); });
  watchers_.notify();
}

void FakeEtcd::set_cut_off(const EventLoop& client_loop, bool is_cut_off) {
  if (is_cut_off) {
    cut_off_clients_.insert(&client_loop);
    drop_watches(client_loop);
  } else {
    cut_off_clients_.erase(&client_loop);
  }
}

std::size_t FakeEtcd::count_keys(const std::string& prefix) const {
  return std::ranges::count_if(entries_, [&prefix](const auto& entry) { return entry.first.starts_with(prefix); });
}

std::optional<std::int64_t> FakeEtcd::write_key(const Etcd::Write& write) {
  check_request(!are_keys_forbidden_, "user name is empty");
  check_request(!is_full_, "database space exceeded");
  check_request(write.value.size() < max_request_size, "the request is too large");
  check_request(write.lease == 0 || leases_.contains(write.lease), "the lease was not found");
  for (const auto& [key, revision] : write.list_expected_revisions()) {
    if (revision != (entries_.contains(key) ? entries_.at(key).entry.revision : 0)) {
      return std::nullopt;
    }
  }
  entries_[write.key] = {history_.emplace_back(write.key, write.value, ++revision_), write.lease};
  if (write.deleted_range) {
    delete_keys([&write](const StoredEntry& stored) { return contains_key(*write.deleted_range, stored.entry.key); });
  }
  watchers_.notify();
  return revision_;
}

void FakeEtcd::delete_keys(const std::function<bool(const StoredEntry&)>& matches) {
  for (const auto& [key, stored] : entries_) {
    if (matches(stored)) {
      history_.emplace_back(key, "", revision_);
    }
  }
  std::erase_if(entries_, [&matches](const auto& entry) { return matches(entry.second); });
}

void FakeEtcd::restart_lease(Etcd::LeaseId lease) {
  auto& [time_to_live, timer] = leases_.at(lease);
  timer = loop_.schedule(loop_.now() + time_to_live, [this, lease] { revoke_lease(lease); });
}

void FakeEtcd::revoke_lease(Etcd::LeaseId lease) {
  leases_.erase(lease);
  ++revision_;
  delete_keys([lease](const StoredEntry& stored) { return stored.lease == lease; });
  watchers_.notify();
}

}  // namespace playhead
