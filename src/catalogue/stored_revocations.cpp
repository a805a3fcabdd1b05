#include "catalogue/stored_revocations.hpp"

#include <ranges>

#include "core/hash.hpp"
#include "core/log.hpp"
#include "core/metrics.hpp"

namespace playhead {
namespace {

/// A revocation outlasts its viewing by this much, because the hosts' clocks differ.
constexpr std::int64_t expiry_margin_s = 3600;
constexpr Duration expiry_check_interval = 10min;
/// More than a shard's part of the 250,000 links that can be revoked at once. The lowest keys are deleted first, so
/// none of those is deleted, however far ahead the clock is.
constexpr std::size_t max_expired_count_per_shard = 4500;

std::string get_shard_name(std::size_t shard_index) { return fmt::format("catalogue/revocations-{}", shard_index); }

std::uint64_t compute_digest(const Revocation& revocation) {
  return compute_checksum(revocation.key, std::bit_cast<std::uint64_t>(revocation.revoked_at_s));
}

prometheus::Gauge& get_revocation_gauge() {
  static auto& gauge = get_gauge("playhead_revocations", "Revoked members and links that this host knows.");
  return gauge;
}

}  // namespace

StoredRevocations::StoredRevocations(EventLoop& loop, StateFiles files, bool is_replica)
    : loop_(loop), files_(std::move(files)) {
  for (std::size_t shard_index = 0; shard_index < shard_count; ++shard_index) {
    const std::string name = get_shard_name(shard_index);
    if (const auto shard = files_.read_json(name)) {
      for (const Json& revocation : *shard) {
        insert_revocation(revocation);
      }
    } else if (const std::string path = files_.get_path(name); files_.has_file(name)) {
      if (!is_replica) {
        throw Error(ErrorCode::internal, fmt::format("the revocation file {} is damaged; delete it, then revoke the "
                                                     "members and links again",
                                                     path));
      }
      log_warning("catalogue_file_damaged", {{"path", path}});
      had_damaged_shard_ = true;
      dirty_shards_.insert(shard_index);
    }
  }
  drop_expired_revocations();
}

const Revocation* StoredRevocations::find_revocation(const std::string& key) const {
  const Shard& shard = shards_[compute_checksum(key) % shard_count];
  for (const auto* revocations : {&shard.revocations, &shard.expired}) {
    if (const auto found = revocations->find(key); found != revocations->end()) {
      return &found->second;
    }
  }
  return nullptr;
}

std::vector<Revocation> StoredRevocations::list_member_revocations() const {
  std::vector<Revocation> members;
  for (const auto& revocations : shards_ | std::views::transform(&Shard::revocations)) {
    const std::ranges::subrange entries(revocations.lower_bound(Revocation::make_member_key("")), revocations.end());
    std::ranges::copy(entries | std::views::values, std::back_inserter(members));
  }
  return members;
}

std::size_t StoredRevocations::count_revocations() const {
  std::size_t count = 0;
  for (const Shard& shard : shards_) {
    count += shard.revocations.size();
  }
  return count;
}

Task<bool> StoredRevocations::add_revocation(Revocation revocation) {
  merge_revocation(revocation);
  co_await flush();
  co_return true;
}

Task<> StoredRevocations::scrub_shards() {
  for (std::size_t shard_index = 0; shard_index < shard_count; ++shard_index) {
    const std::string name = get_shard_name(shard_index);
    // The lock waits for a save that is creating the file.
    Subscription lock = co_await save_mutex_.acquire();
    const bool is_expected = !shards_[shard_index].revocations.empty() && !dirty_shards_.contains(shard_index);
    lock = {};
    if (co_await run_blocking(loop_, [&] { return files_.needs_rewrite(name, is_expected); })) {
      log_warning("catalogue_file_damaged", {{"path", files_.get_path(name)}});
      dirty_shards_.insert(shard_index);
    }
  }
  co_await flush();
}

std::string StoredRevocations::get_first_live_key() {
  return Revocation::make_viewing_key(std::lround(get_unix_time_s()) - expiry_margin_s, "");
}

bool StoredRevocations::merge_revocation(const Revocation& revocation) {
  const std::size_t shard_index = compute_checksum(revocation.key) % shard_count;
  const bool is_live = revocation.key >= get_first_live_key();
  if (is_live ? !insert_revocation(revocation) : find_revocation(revocation.key) != nullptr) {
    return false;
  }
  if (!is_live) {
    shards_[shard_index].expired.emplace(revocation.key, revocation);
  }
  dirty_shards_.insert(shard_index);
  request_save();
  return is_live;
}

Task<> StoredRevocations::flush() {
  request_save();
  co_await next_save_->get();
}

bool StoredRevocations::insert_revocation(const Revocation& revocation) {
  Shard& shard = shards_[compute_checksum(revocation.key) % shard_count];
  shard.expired.erase(revocation.key);
  const auto [entry, is_new] = shard.revocations.try_emplace(revocation.key, revocation);
  if (is_new) {
    get_revocation_gauge().Increment();
  } else if (entry->second.revoked_at_s < revocation.revoked_at_s) {
    shard.digest ^= compute_digest(std::exchange(entry->second, revocation));
  } else {
    return false;
  }
  shard.digest ^= compute_digest(revocation);
  return true;
}

void StoredRevocations::drop_expired_revocations() {
  const std::string first_live_key = get_first_live_key();
  for (std::size_t shard_index = 0; auto& [revocations, digest, expired] : shards_) {
    while (!expired.empty() && expired.rbegin()->first >= first_live_key) {
      insert_revocation(expired.extract(std::prev(expired.end())).mapped());
    }
    while (!revocations.empty() && revocations.begin()->first < first_live_key) {
      digest ^= compute_digest(revocations.begin()->second);
      expired.insert(revocations.extract(revocations.begin()));
    }
    while (expired.size() > max_expired_count_per_shard) {
      expired.erase(expired.begin());
      dirty_shards_.insert(shard_index);
    }
    ++shard_index;
  }
  get_revocation_gauge().Set(static_cast<double>(count_revocations()));
  // This also repeats a save that has failed.
  if (!dirty_shards_.empty()) {
    request_save();
  }
  expiry_timer_ = loop_.schedule(loop_.now() + expiry_check_interval, [this] { drop_expired_revocations(); });
}

void StoredRevocations::request_save() {
  if (!next_save_) {
    next_save_ = start_task(loop_, save_shards());
  }
}

Task<> StoredRevocations::save_shards() {
  const Subscription lock = co_await save_mutex_.acquire();
  next_save_.reset();
  std::set<std::size_t> shard_indexes = std::exchange(dirty_shards_, {});
  try {
    for (const std::size_t shard_index : shard_indexes) {
      std::vector<Revocation> revocations;
      std::ranges::copy(std::views::values(shards_[shard_index].expired), std::back_inserter(revocations));
      std::ranges::copy(std::views::values(shards_[shard_index].revocations), std::back_inserter(revocations));
      co_await run_blocking(loop_, [&] { files_.write_json(get_shard_name(shard_index), revocations); });
    }
  } catch (const std::exception& exception) {
    log_warning("catalogue_snapshot_failed", {{"reason", exception.what()}});
    dirty_shards_.merge(shard_indexes);
    throw;
  }
}

}  // namespace playhead
