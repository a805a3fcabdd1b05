#include "catalogue/catalogue_replica.hpp"

#include <ranges>

#include "core/hash.hpp"
#include "core/metrics.hpp"

namespace playhead {
namespace {

/// It is in the topic, and is written before any entry, so followers receive it first. No film has this id.
constexpr std::string_view fleet_id_name = ".fleet";
constexpr std::string_view single_host_prefix = "single-host/";
constexpr int imports_per_iteration = 100;
constexpr std::size_t cached_film_count = 256;
constexpr Duration cache_lifetime = 10s;

std::string get_former_fleet_file_name(const std::string& fleet_id) {
  return fmt::format("catalogue/former-fleet-{:016x}", compute_checksum(fleet_id));
}

/// Returns whether a host that restarted with `previous` would serve a removed film, or evict protected segments. An
/// import makes no such change.
bool is_urgent_change(const FilmSummary& previous, const FilmSummary* next) {
  return next == nullptr || previous.keep != next->keep || previous.prepared_renditions != next->prepared_renditions ||
         (next->removal_version != 0 && previous.state != next->state) ||
         (previous.state == FilmState::ready &&
          (previous.title != next->title || previous.get_track_profile() != next->get_track_profile()));
}

}  // namespace

std::string generate_single_host_fleet_id() {
  return fmt::format("{}{}", single_host_prefix, encode_hex(generate_random_bytes(8)));
}

bool has_same_source(const FilmSummary& previous, const FilmSummary& next) {
  if (previous.source && next.source) {
    return previous.source == next.source;
  }
  // The record of a film that release 0.3.0 or an earlier one has indexed does not name its files.
  if (previous.state == FilmState::ready && next.state == FilmState::ready) {
    return previous.get_source_tag() == next.get_source_tag() &&
           (previous.profile != next.profile || previous.info_checksum == next.info_checksum);
  }
  return previous.addition_version == next.addition_version && (previous.is_new() || !next.is_new());
}

CatalogueReplica::CatalogueReplica(const ReplicationContext& context, Hooks hooks, std::set<std::string> etcd_locations)
    : loop_(context.loop),
      etcd_(context.etcd),
      files_(context.files),
      hooks_(std::move(hooks)),
      fleet_id_file_(loop_, files_, context.rpc.get_local_host(), std::move(etcd_locations)),
      map_(context, film_map_name, catalogue_topic, *this, "restore an export or add the missing films again"),
      parsed_entries_(cached_film_count) {
  // A crash during an import leaves entries of two fleets.
  std::set<std::string> fleet_ids;
  for (const std::string& key : map_.list_keys()) {
    const SharedEntryFacts facts = get_facts(key);
    fleet_ids.insert(facts.get().fleet_id);
    update_summary(FilmId(key), facts);
  }
  for (const std::string& fleet_id : fleet_ids) {
    if (fleet_id.starts_with(single_host_prefix) == (etcd_ == nullptr) || (etcd_ != nullptr && fleet_id_.empty())) {
      fleet_id_ = fleet_id;
    }
  }
  // What a host does alone must not count as commands of the fleet that it has left.
  if (etcd_ == nullptr && fleet_id_.empty()) {
    fleet_id_ = generate_single_host_fleet_id();
  }
  has_foreign_entries_ = fleet_ids.size() > fleet_ids.count(fleet_id_);
}

SharedEntryFacts CatalogueReplica::get_facts(const std::string& key) const {
  return SharedEntryFacts(EntryFacts::Key(key, map_.get_copy().find_item(key)->value));
}

const Catalogue::FilmsByTitle& CatalogueReplica::get_films_by_title() const {
  if (const auto summaries = std::views::values(films_); !films_by_title_) {
    films_by_title_.emplace(summaries.begin(), summaries.end());
  }
  return *films_by_title_;
}

std::shared_ptr<const FilmSummary> CatalogueReplica::find_summary(const FilmId& film) const {
  const auto found = films_.find(film);
  return found == films_.end() ? nullptr : found->second;
}

std::shared_ptr<const FilmRecord> CatalogueReplica::find_film(const FilmId& film) const {
  if (const auto found = records_.find(film); found != records_.end()) {
    return found->second;
  }
  if (!films_.contains(film)) {
    return nullptr;
  }
  // Like the summary, it is not imported before the stored entry is.
  std::shared_ptr<const FilmRecord> record = derive_record(film, parse_entry(*map_.find_value(film.value)));
  records_.emplace(film, record);
  trim_caches();
  return record;
}

void CatalogueReplica::trim_caches() const {
  const auto drop_unused_records = [this] {
    std::erase_if(records_, [](const auto& entry) { return entry.second.use_count() == 1; });
    held_record_count_ = records_.size();
  };
  if (records_.size() > 2 * held_record_count_ + cached_film_count) {
    drop_unused_records();
  }
  if (!trim_timer_) {
    trim_timer_ = loop_.schedule(loop_.now() + cache_lifetime, [this, drop_unused_records] {
      drop_unused_records();
      parsed_entries_.erase_if([](const FilmId&) { return true; });
      trim_timer_ = {};
    });
  }
}

std::shared_ptr<const FilmEntry> CatalogueReplica::read_entry(const FilmId& film) const {
  if (!map_.contains(film.value)) {
    return std::make_shared<FilmEntry>(fleet_id_);
  }
  if (const auto parsed = parsed_entries_.find(film); parsed && (*parsed)->fleet_id == fleet_id_) {
    return *parsed;
  }
  const auto entry =
      std::make_shared<const FilmEntry>(import_entry(parse_entry(*map_.find_value(film.value)), fleet_id_));
  parsed_entries_.insert(film, entry, 1);
  trim_caches();
  return entry;
}

CommandId CatalogueReplica::make_command_id() {
  return {encode_hex(generate_random_bytes(8)), clock_.make_timestamp()};
}

Task<std::int64_t> CatalogueReplica::establish_fleet_id() {
  EtcdEntry stored;
  while (etcd_ != nullptr && stored.value.empty()) {
    stored = co_await etcd_->read_key(catalogue_topic.get_key(fleet_id_name));
    if (stored.value.empty() || co_await is_provisional_fleet_id(stored.value)) {
      stored.value.clear();
      std::string fleet_id = fleet_id_;
      if (!is_fleet_id_confirmed_) {
        fleet_id = co_await hooks_.choose_fleet_id(fleet_id_file_.get_fleet_id());
      }
      co_await etcd_->write_key({.key = stored.key, .value = fleet_id, .expected_revision = stored.revision});
    } else if (is_fleet_id_confirmed_ = true; stored.value != fleet_id_) {
      log_info("fleet_id_set", {{"fleet_id", stored.value}, {"previous_fleet_id", fleet_id_}});
      fleet_id_ = stored.value;
      has_foreign_entries_ = true;
      map_.reset_cursor();
    }
  }
  if (etcd_ != nullptr) {
    loop_.spawn(fleet_id_file_.save_fleet_id(fleet_id_));
  }
  co_await import_entries();
  co_return stored.revision;
}

Task<bool> CatalogueReplica::is_provisional_fleet_id(std::string fleet_id) {
  const std::string& former_id = fleet_id_file_.get_fleet_id();
  if (is_fleet_id_confirmed_ || former_id.empty() || former_id == fleet_id || !is_generated_fleet_id(fleet_id) ||
      co_await hooks_.choose_fleet_id(former_id) != former_id) {
    co_return false;
  }
  const Etcd::Page page = co_await etcd_->read_range(catalogue_topic.get_range(), 2);
  co_return page.entries.size() == 1 && !is_fleet_id_confirmed_;
}

Task<> CatalogueReplica::import_entries() {
  const Subscription lock = co_await import_mutex_.acquire();
  int import_count = 0;
  while (std::exchange(has_foreign_entries_, false)) {
    std::map<std::string, ShardedMap::Shard> entries_by_fleet;
    for (const auto& [key, item] : std::views::join(map_.get_copy().get_shards())) {
      entries_by_fleet[get_facts(key).get().fleet_id][key] = item;
    }
    entries_by_fleet[fleet_id_].clear();
    for (auto& [fleet_id, entries] : entries_by_fleet) {
      co_await exchange_former_entries(fleet_id, entries);
    }
    for (const auto& [key, item] : std::views::join(std::views::values(entries_by_fleet))) {
      map_.merge_value(key, dump_json(import_entry(parse_entry(item.value.get()), fleet_id_)));
      if (++import_count % imports_per_iteration == 0) {
        co_await loop_.sleep_for(1ms);
      }
    }
  }
  if (import_count > 0) {
    log_info("catalogue_imported", {{"fleet_id", fleet_id_}, {"entry_count", import_count}});
    loop_.spawn(map_.get_copy().flush());
  }
}

Task<> CatalogueReplica::exchange_former_entries(std::string fleet_id, ShardedMap::Shard& entries) {
  try {
    co_await run_blocking(loop_, [&] {
      const bool is_leaving = !entries.empty();
      const std::string name = get_former_fleet_file_name(fleet_id);
      const std::optional<Bytes> stored = files_.read_file(name);
      ShardedMap::Shard all_entries = entries;
      all_entries.merge(stored ? ShardedMap::decode_shard(stored->view()) : ShardedMap::Shard());
      if (!is_leaving) {
        entries = std::move(all_entries);
      } else if (!fleet_id.starts_with(single_host_prefix)) {
        files_.write_file(name, ShardedMap::encode_shard(all_entries));
      }
    });
  } catch (const std::runtime_error& error) {
    log_warning("catalogue_snapshot_failed", {{"reason", error.what()}});
  }
}

std::optional<std::string> CatalogueReplica::join_values(const std::string& key,
                                                         const std::optional<std::string>& current,
                                                         std::string_view received) {
  if (key == fleet_id_name) {
    return std::nullopt;
  }
  const EntryFacts& facts = received_facts_.emplace(EntryFacts::Key(key, SharedText(received)));
  if (fleet_id_.empty() && !facts.fleet_id.starts_with(single_host_prefix)) {
    fleet_id_ = facts.fleet_id;
  }
  // One of the two hosts has yet to read the id from etcd, and will import its entries then.
  if (facts.fleet_id != fleet_id_) {
    request_fleet_id_check();
    return std::nullopt;
  }
  if (!current) {
    return facts.is_canonical ? std::string(received) : dump_json(parse_entry(received));
  }
  return dump_json(join_entries(parse_entry(received), import_entry(parse_entry(*current), fleet_id_)));
}

void CatalogueReplica::handle_change(const std::string& key) {
  const FilmId film(key);
  const std::shared_ptr<const FilmSummary> previous = find_summary(film);
  const bool was_removed = is_removed(film);
  parsed_entries_.erase(film);
  records_.erase(film);
  update_summary(film, get_facts(key));
  if (etcd_ != nullptr && (previous ? is_urgent_change(*previous, find_summary(film).get()) : was_removed)) {
    map_.get_copy().save_item_soon(key);
  }
  callbacks_.notify(film);
}

void CatalogueReplica::update_summary(const FilmId& film, const SharedEntryFacts& facts) {
  static auto& film_gauge = get_gauge("playhead_catalogue_films", "Films in this host's copy of the catalogue.");
  clock_.observe(facts.get().latest_timestamp);
  const std::shared_ptr<const FilmSummary> previous = find_summary(film);
  const std::optional<FilmSummary>& next = facts.get().summary;
  if (previous) {
    films_.erase(film);
  }
  if (previous && films_by_title_) {
    films_by_title_->erase(previous);
  }
  if (previous && next && !has_same_source(*previous, *next)) {
    // Subscribers drop their state of the previous film, whether or not this host has seen its removal.
    callbacks_.notify(film);
    replacement_callbacks_.notify(*previous, *next);
  }
  if (next) {
    const std::shared_ptr<const FilmSummary> summary(std::make_shared<SharedEntryFacts>(facts), &*next);
    films_[film] = summary;
    if (films_by_title_) {
      films_by_title_->insert(summary);
    }
    removed_films_.erase(film);
  } else {
    removed_films_.insert(film);
  }
  film_gauge.Set(static_cast<double>(films_.size()));
}

void CatalogueReplica::request_fleet_id_check() {
  if (!fleet_id_check_ || fleet_id_check_->is_ready()) {
    fleet_id_check_ = start_task(loop_, establish_fleet_id());
  }
}

void CatalogueReplica::inspect_batch(const ChangeBatch& batch) {
  const auto is_other_fleet_id = [this](const EtcdEntry& entry) {
    return entry.get_name() == fleet_id_name && entry.value != fleet_id_;
  };
  // The relay may lag behind etcd, so only a direct read changes the id.
  if (std::ranges::any_of(batch.entries, is_other_fleet_id)) {
    request_fleet_id_check();
    throw Error(ErrorCode::catalogue_unavailable, "etcd has another fleet id than this host");
  }
}

Task<KeyRevisions> CatalogueReplica::prepare_write(std::string /*key*/) {
  const std::int64_t revision = co_await establish_fleet_id();
  co_return KeyRevisions{{catalogue_topic.get_key(fleet_id_name), revision}};
}

}  // namespace playhead
