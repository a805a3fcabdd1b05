#include "library/manifest_keeper.hpp"

#include <ranges>

#include "library/library_protocol.hpp"

namespace playhead {
namespace {

/// A restart loses at most this much of a copy's time in the trash.
constexpr Duration trash_save_interval = 1h;
constexpr Duration retry_delay = 5s;
constexpr Duration expiry_retry_delay = 10s;
/// From the start of the read of an entry to a purge that rests on it. The host may be paused in between.
constexpr Duration max_entry_age = 5s;

bool is_withdrawn(PinStatus status) { return status > PinStatus::suspended; }

bool has_whole_source(const SourceStore::Copy& stored, const SourceChoice& source) {
  const SourceFile file{source.file_index, source.size};
  return HostCopy{.chunks = stored.chunks}.is_whole({&file, 1});
}

void join_offered_entry(const std::optional<FilmEntry>& offered, Manifest& manifest) {
  if (offered && manifest.entry.additions.empty()) {
    manifest.entry = *offered;
  } else if (offered && offered->fleet_id == manifest.entry.fleet_id) {
    manifest.entry = join_entries(std::move(manifest.entry), *offered);
  }
}

}  // namespace

ManifestKeeper::ManifestKeeper(const LibraryContext& context, SourceStore& store, Duration trash_retention,
                               std::function<void(const FilmId&)> on_change)
    : context_(context), store_(store), trash_retention_(trash_retention), on_change_(std::move(on_change)) {
  context.rpc.register_method(list_trash_method, [this](NoMessage, const RpcContext&) { return list_trash(); });
  subscriptions_.push_back(context.catalogue.subscribe(std::bind_front(&ManifestKeeper::handle_film_change, this)));
  subscriptions_.push_back(store.subscribe([this](const CopyKey& copy) {
    if (store_.find_copy(copy) == nullptr || !states_.contains(copy)) {
      request_update(copy);
    }
  }));
}

void ManifestKeeper::start() {
  is_started_ = true;
  context_.loop.supervise("library.update_manifests", [this] { return run_updates(); });
  context_.loop.supervise("library.scrub_manifests", [this] { return scrub_manifests(); });
}

void ManifestKeeper::handle_film_change(const FilmId& film) {
  for (const CopyKey& copy : std::views::keys(store_.get_copies(film))) {
    if (const auto state = states_.find(copy); state != states_.end()) {
      // A new pin protects the copy from now on, also from an eviction.
      advance_state(copy, state->second);
      state->second.is_synced = false;
    }
    request_update(copy);
  }
}

void ManifestKeeper::request_update(const CopyKey& copy) {
  pending_copies_.insert(copy);
  update_requested_.notify_all();
}

Task<> ManifestKeeper::run_updates() {
  co_await store_.wait_until_loaded();
  std::ranges::copy(std::views::keys(store_.get_copies()), std::inserter(pending_copies_, pending_copies_.end()));
  std::set<CopyKey> unread_copies;
  for (TimePoint retry_time = no_deadline;;) {
    if (pending_copies_.empty() && !co_await update_requested_.wait(retry_time)) {
      pending_copies_.merge(unread_copies);
      unread_copies.clear();
      retry_time = no_deadline;
    }
    while (!pending_copies_.empty()) {
      const CopyKey copy = pending_copies_.extract(pending_copies_.begin()).value();
      co_await update_copy(copy);
      if (store_.find_copy(copy) != nullptr && !states_.contains(copy)) {
        unread_copies.insert(copy);
        retry_time = std::min(retry_time, context_.loop.now() + retry_delay);
      }
    }
  }
}

Task<> ManifestKeeper::scrub_manifests() {
  while (true) {
    co_await context_.loop.sleep_for(context_.options.check_interval);
    const auto copies = std::views::keys(states_);
    for (const CopyKey& copy : std::vector(copies.begin(), copies.end())) {
      co_await verify_manifest(copy);
    }
  }
}

Task<> ManifestKeeper::verify_manifest(CopyKey copy) {
  const Subscription lock = co_await locks_.lock_film(copy.film);
  std::optional<Bytes> content;
  try {
    content = co_await store_.read_document(copy, SourceStore::Document::manifest);
  } catch (const std::runtime_error& error) {
    log_warning("manifest_unreadable", {{"film", copy.film}, {"reason", error.what()}});
    co_return;
  }
  if (const auto state = states_.find(copy); state != states_.end() && content != state->second.synced_content) {
    state->second.synced_content = {};
    state->second.synced_pins.clear();
    state->second.is_synced = false;
    request_update(copy);
  }
}

Task<> ManifestKeeper::update_copy(CopyKey copy) {
  if (store_.find_copy(copy) == nullptr) {
    const Subscription lock = co_await locks_.lock_film(copy.film);
    if (store_.find_copy(copy) == nullptr) {
      states_.erase(copy);
      co_return;
    }
  }
  co_await sync_manifest(copy);
  const auto is_commanded = [](const State& state) { return state.pins.status == PinStatus::purged; };
  if (states_.contains(copy) && is_commanded(states_.at(copy))) {
    co_await purge_copy(copy, PurgeReason::commanded, is_commanded);
  } else if (states_.contains(copy) && is_expired(states_.at(copy))) {
    // A slow lookup must not delay the other manifests.
    context_.loop.spawn(expire_copy(copy));
  }
}

bool ManifestKeeper::is_expired(const State& state) const {
  // Until the host has read the fleet's id, the removal may be one that a peer has brought from another fleet.
  return is_withdrawn(state.pins.status) && state.manifest.trash_time >= trash_retention_ && context_.find_fleet_id();
}

Task<> ManifestKeeper::expire_copy(CopyKey copy) {
  try {
    co_await purge_trash(copy, PurgeReason::expired, std::bind_front(&ManifestKeeper::is_expired, this));
  } catch (const std::runtime_error& error) {
    log_warning("trash_expiry_postponed", {{"film", copy.film}, {"reason", error.what()}});
  }
}

Task<bool> ManifestKeeper::sync_manifest(CopyKey copy, std::optional<FilmEntry> offered) {
  return change_manifest(std::move(copy), std::bind_front(join_offered_entry, std::move(offered)));
}

Task<bool> ManifestKeeper::admit_copy(CopyKey copy, std::optional<FilmEntry> offered) {
  const auto admit = [offered = std::move(offered)](Manifest& manifest) {
    join_offered_entry(offered, manifest);
    manifest.is_demoted = false;
  };
  return change_manifest(std::move(copy), admit, true);
}

Task<bool> ManifestKeeper::adopt_copy(CopyKey copy, Manifest offered) {
  const auto adopt = [this, copy, offered = std::move(offered)](Manifest& manifest) {
    join_offered_entry(offered.entry, manifest);
    manifest.is_demoted = false;
    manifest.was_whole = manifest.was_whole || offered.was_whole;
    // This host may know of a later removal.
    if (store_.find_copy(copy) == nullptr &&
        list_copy_pins(copy, manifest.entry) == list_copy_pins(copy, offered.entry)) {
      manifest.trash_time = offered.trash_time;
      manifest.withdrawn_at = offered.withdrawn_at;
    }
  };
  return change_manifest(std::move(copy), adopt, true);
}

std::optional<Manifest> ManifestKeeper::find_manifest(const CopyKey& copy) {
  const auto state = states_.find(copy);
  if (state == states_.end()) {
    return std::nullopt;
  }
  advance_state(copy, state->second);
  return state->second.manifest;
}

Task<bool> ManifestKeeper::demote_copy(CopyKey copy) {
  return change_manifest(std::move(copy),
                         [](Manifest& manifest) { manifest.is_demoted = manifest.is_demoted || !manifest.was_whole; });
}

Task<bool> ManifestKeeper::change_manifest(CopyKey copy, std::function<void(Manifest&)> change, bool may_create) {
  const Subscription lock = co_await locks_.lock_film(copy.film);
  if (!may_create && store_.find_copy(copy) == nullptr) {
    // It has been purged or identified while this call has waited.
    co_return false;
  }
  try {
    co_await load_manifest(copy);
    State& state = states_.at(copy);
    advance_state(copy, state);
    change(state.manifest);
    advance_state(copy, state);
    state.is_synced = true;
    const Bytes content(dump_json(state.manifest));
    const std::set<PinId> pins = state.pins.pins;
    if (content != state.synced_content) {
      co_await store_.write_document(copy, SourceStore::Document::manifest, content);
      state.synced_content = content;
    }
    if (std::exchange(state.synced_pins, pins) != pins) {
      on_change_(copy.film);
    }
    co_return true;
  } catch (const std::exception& error) {
    log_warning("manifest_not_synced", {{"film", copy.film}, {"reason", error.what()}});
  }
  if (const auto state = states_.find(copy); state != states_.end()) {
    state->second.is_synced = false;
    state->second.update_timer =
        context_.loop.schedule(context_.loop.now() + retry_delay, [this, copy] { request_update(copy); });
  }
  co_return false;
}

Task<> ManifestKeeper::load_manifest(CopyKey copy) {
  co_await store_.load_film(copy.film);
  if (store_.find_copy(copy) == nullptr) {
    // The store has evicted it, or it is new.
    states_.erase(copy);
  } else if (states_.contains(copy)) {
    co_return;
  }
  const std::optional<Bytes> content = co_await store_.read_document(copy, SourceStore::Document::manifest);
  State state{.synced_content = content.value_or(Bytes()), .update_time = context_.loop.now()};
  if (content) {
    Json::parse(content->view()).get_to(state.manifest);
    state.pins = list_copy_pins(copy, state.manifest.entry);
    context_.catalogue.merge_entry(copy.film, state.manifest.entry);
  } else if (const SourceStore::Copy* const stored = store_.find_copy(copy)) {
    state.manifest.is_demoted = stored->has_release_marker;
  }
  states_.emplace(copy, std::move(state));
}

void ManifestKeeper::join_catalogue_entry(const CopyKey& copy, Manifest& manifest) const {
  if (const std::shared_ptr<const FilmEntry> entry = context_.catalogue.find_entry(copy.film)) {
    manifest.entry = join_entries(import_entry(std::move(manifest.entry), entry->fleet_id), *entry);
  } else if (const std::optional<std::string> fleet_id = context_.find_fleet_id()) {
    manifest.entry = import_entry(std::move(manifest.entry), *fleet_id);
  }
  const auto record = context_.catalogue.find_summary(copy.film);
  const SourceStore::Copy* const stored = store_.find_copy(copy);
  if (record && (copy.source.value.empty() || find_source_id(*record).value_or(copy.source) == copy.source)) {
    const bool is_whole = stored != nullptr && record->source && has_whole_source(*stored, *record->source);
    manifest.was_whole = manifest.was_whole || record->was_kept || is_whole;
    // An earlier release has demoted whole films too, and may have left its marker on one that it kept again.
    manifest.is_demoted = manifest.is_demoted && !record->was_kept && !(is_whole && record->keep == true);
  }
}

void ManifestKeeper::advance_state(const CopyKey& copy, State& state) {
  const TimePoint now = context_.loop.now();
  join_catalogue_entry(copy, state.manifest);
  const CopyPins previous = std::exchange(state.pins, list_copy_pins(copy, state.manifest.entry));
  const bool awaits_fleet_id = !context_.find_fleet_id();
  if (awaits_fleet_id) {
    state.pins.status = std::min(state.pins.status, PinStatus::withdrawn_elsewhere);
  }
  const Duration elapsed_time = now - std::exchange(state.update_time, now);
  // The film may have been undeleted and removed again since the last join, or removed after its release.
  const bool has_stayed = is_withdrawn(previous.status) && is_withdrawn(state.pins.status) &&
                          previous.pins == state.pins.pins && previous.removed_at == state.pins.removed_at;
  state.manifest.trash_time = has_stayed ? state.manifest.trash_time + elapsed_time : Duration();
  if (!is_withdrawn(state.pins.status)) {
    state.manifest.withdrawn_at = 0;
  } else if (!has_stayed || state.manifest.withdrawn_at == 0) {
    state.manifest.withdrawn_at = std::lround(1000 * (get_unix_time_s() - to_seconds(state.manifest.trash_time)));
  }
  state.update_timer = {};
  if (is_withdrawn(state.pins.status)) {
    const Duration remaining_time =
        is_expired(state) || awaits_fleet_id ? expiry_retry_delay : trash_retention_ - state.manifest.trash_time;
    const Duration delay =
        state.pins.status == PinStatus::purged ? Duration() : std::min(remaining_time, trash_save_interval);
    state.update_timer = context_.loop.schedule(now + delay, [this, copy] { request_update(copy); });
  }
  const SourceStore::Copy* const stored = store_.find_copy(copy);
  // Before the start, this host may have missed a `keep`.
  if (const Retention retention = is_started_ ? get_retention(state.manifest, state.pins.status) : Retention::pinned;
      stored != nullptr && stored->retention != retention) {
    store_.set_retention(copy, retention);
    on_change_(copy.film);
  }
}

Task<> ManifestKeeper::identify_copy(CopyKey copy) {
  const Subscription lock = co_await locks_.lock_film(copy.film);
  try {
    co_await store_.identify_copy(copy);
  } catch (const std::system_error& error) {
    log_warning("store_operation_failed", {{"film", copy.film}, {"message", error.what()}});
  }
  request_update({copy.film});
  request_update(copy);
}

Task<bool> ManifestKeeper::purge_copy(CopyKey copy, PurgeReason reason, std::function<bool(const State&)> is_allowed) {
  const Subscription lock = co_await locks_.lock_film(copy.film);
  const auto is_purge_allowed = [&] {
    if (!states_.contains(copy)) {
      return false;
    }
    advance_state(copy, states_.at(copy));
    if (!is_allowed(states_.at(copy))) {
      return false;
    }
    states_.erase(copy);
    return true;
  };
  const bool is_purged = co_await store_.purge_source(copy, reason, is_purge_allowed);
  if (is_purged) {
    on_change_(copy.film);
  }
  co_return is_purged;
}

Task<bool> ManifestKeeper::purge_trash(CopyKey copy, PurgeReason reason, std::function<bool(const State&)> is_allowed) {
  const TimePoint deadline = context_.loop.now() + max_entry_age;
  co_await context_.catalogue.refresh_entry(copy.film);
  const auto is_still_allowed = [&](const State& state) {
    if (context_.loop.now() > deadline) {
      throw Error(ErrorCode::timeout, fmt::format("the read of the entry of film {} is no longer current", copy.film));
    }
    return is_allowed(state);
  };
  co_return co_await purge_copy(copy, reason, is_still_allowed);
}

Task<> ManifestKeeper::purge_surplus(CopyKey copy, CopyChunks expected_chunks,
                                     std::optional<std::set<PinId>> transferred_pins) {
  const auto is_surplus = [&](const State& state) {
    return store_.find_copy(copy)->chunks == expected_chunks &&
           (!transferred_pins || std::ranges::includes(*transferred_pins, state.pins.pins));
  };
  if (!co_await purge_copy(copy, PurgeReason::moved, is_surplus) && states_.contains(copy)) {
    // The catalogue carries the missing pins to the owner and the remaining holders.
    context_.catalogue.merge_entry(copy.film, states_.at(copy).manifest.entry);
  }
}

Task<std::map<FilmId, std::optional<Duration>>> ManifestKeeper::list_trash() {
  co_await store_.wait_until_loaded();
  std::map<FilmId, std::optional<Duration>> films;
  for (const auto& [copy, stored] : store_.get_copies()) {
    std::optional<Duration> lifetime;
    if (const auto state = states_.find(copy); state != states_.end() && is_withdrawn(state->second.pins.status)) {
      const Duration trash_time = state->second.manifest.trash_time + (context_.loop.now() - state->second.update_time);
      lifetime = std::max(trash_retention_ - trash_time, Duration());
    }
    if (stored.size_bytes > 0 && (lifetime || !context_.catalogue.find_summary(copy.film))) {
      std::optional<Duration>& longest = films.try_emplace(copy.film, lifetime).first->second;
      longest = longest && lifetime ? std::max(longest, lifetime) : std::nullopt;
    }
  }
  co_return films;
}

Task<bool> ManifestKeeper::reclaim_oldest() {
  const auto is_reclaimable = [](const State& state) {
    return get_retention(state.manifest, state.pins.status) == Retention::reclaimable_trash;
  };
  std::vector<std::pair<std::pair<Timestamp, TimePoint>, CopyKey>> candidates;
  for (const auto& [copy, state] : states_) {
    if (is_reclaimable(state) && store_.find_copy(copy) != nullptr && store_.find_copy(copy)->size_bytes > 0) {
      // A holder that has been down sees several removals at once. A release has no time in the entry.
      const bool is_removed = state.manifest.entry.find_current_addition() == nullptr;
      candidates.push_back({{is_removed ? state.pins.removed_at : state.manifest.withdrawn_at,
                             state.update_time - state.manifest.trash_time},
                            copy});
    }
  }
  if (candidates.empty()) {
    co_return false;
  }
  co_await purge_trash(std::ranges::min(candidates).second, PurgeReason::reclaimed, is_reclaimable);
  co_return true;
}

}  // namespace playhead
