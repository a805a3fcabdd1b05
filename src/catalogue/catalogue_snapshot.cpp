#include "catalogue/catalogue_snapshot.hpp"

#include <random>
#include <ranges>

#include "core/hash.hpp"
#include "core/metrics.hpp"

namespace playhead {
namespace {

constexpr auto cursor_name = "catalogue/cursor";
constexpr auto reserve_name = "removal-reserve";
constexpr std::size_t reserve_size = 1 << 20;
/// These limit a replica to one shard a second and to about 50 kB/s, after a burst of `save_burst_duration`.
constexpr Duration save_delay_per_shard = 1s;
constexpr Duration save_delay_per_entry = 20ms;
constexpr Duration save_burst_duration = 16s;

std::string get_shard_name(std::size_t shard_index) { return fmt::format("catalogue/films-{}", shard_index); }

/// Changes when a release adds a member to the record of a film.
std::uint64_t compute_record_schema() {
  FilmRecord record{.preparation = Preparation(), .source = SourceChoice()};
  record.info.renditions.emplace_back();
  record.info.chapters.emplace_back();
  return compute_checksum(dump_json(record));
}

/// A release drops the members that it does not know, so another one reads the whole catalogue again. So does a host
/// that lacks one of the shards which the cursor covers.
ChangeCursor read_cursor(const StateFiles& files) {
  const std::optional<Json> stored = files.read_json(cursor_name);
  const auto has_shard = [&](const Json& index) { return files.has_file(get_shard_name(index)); };
  return stored && stored->value("record_schema", Json()) == compute_record_schema() &&
                 std::ranges::all_of(stored->value("shards", Json::array()), has_shard)
             ? stored->get<ChangeCursor>()
             : ChangeCursor();
}

void write_cursor(const StateFiles& files, Json cursor, const std::vector<std::size_t>& shard_indexes) {
  cursor["record_schema"] = compute_record_schema();
  cursor["shards"] = shard_indexes;
  files.write_json(cursor_name, cursor);
}

bool has_same_content(const CatalogueEntry& left, const CatalogueEntry& right) {
  return left.torrent_digest == right.torrent_digest &&
         (left.record == right.record || (left.record && right.record && Json(*left.record) == Json(*right.record)));
}

/// Returns whether a host that restarted with `previous` would serve deleted files, or evict protected ones. An import
/// makes no such change.
bool is_urgent_change(const CatalogueEntry& previous, const CatalogueEntry& next) {
  if (!previous.record || !next.record) {
    return previous.record != nullptr;
  }
  const FilmRecord& left = *previous.record;
  const FilmRecord& right = *next.record;
  return left.keep != right.keep || left.prepared_renditions != right.prepared_renditions ||
         (left.state == FilmState::ready &&
          (previous.torrent_digest != next.torrent_digest || left.title != right.title ||
           left.get_track_profile() != right.get_track_profile()));
}

}  // namespace

CatalogueSnapshot::CatalogueSnapshot(EventLoop& loop, StateFiles files, bool is_replica)
    : loop_(loop), files_(std::move(files)), cursor_(read_cursor(files_)), flush_requested_(loop) {
  for (std::size_t shard_index = 0; shard_index < shard_count; ++shard_index) {
    const std::string name = get_shard_name(shard_index);
    // The operator must not be told to delete the only copy for a read error.
    if (const auto shard = is_replica ? files_.read_file(name) : files_.read_file_or_throw(name)) {
      for (const Json& item : Json::parse(shard->view())) {
        set_entry(item.at(0).get<FilmId>(), item.at(1));
      }
    } else if (files_.has_file(name)) {
      const std::string path = files_.get_path(name);
      if (!is_replica) {
        throw Error(ErrorCode::internal, fmt::format("the catalogue file {} is damaged; delete it, then restore an "
                                                     "export or add the missing films again",
                                                     path));
      }
      log_warning("catalogue_file_damaged", {{"path", path}});
      had_damaged_shard_ = true;
      cursor_ = {};
      dirty_shards_.insert(shard_index);
    }
  }
  saved_cursor_ = cursor_;
  is_cursor_file_invalid_ = cursor_ == ChangeCursor() && files_.has_file(cursor_name);
}

std::optional<CatalogueEntry> CatalogueSnapshot::find_entry(const FilmId& film) const {
  const Shard& shard = shards_[get_shard_index(film)];
  return shard.contains(film) ? std::optional(shard.at(film)) : std::nullopt;
}

bool CatalogueSnapshot::is_removed(const FilmId& film) const {
  const std::optional<CatalogueEntry> entry = films_.contains(film) ? std::nullopt : find_entry(film);
  return entry && !entry->record;
}

std::vector<FilmId> CatalogueSnapshot::list_removed_films() const {
  return list_entries([](const CatalogueEntry& entry) { return !entry.record; });
}

std::vector<FilmId> CatalogueSnapshot::list_entries(const std::function<bool(const CatalogueEntry&)>& matches) const {
  std::vector<FilmId> films;
  for (const auto& [film, entry] : std::views::join(shards_)) {
    if (matches(entry)) {
      films.push_back(film);
    }
  }
  return films;
}

EntryVersion CatalogueSnapshot::make_version() {
  latest_version_ = std::max(latest_version_ + 1, std::lround(get_unix_time_s() * 1000));
  return latest_version_;
}

Task<> CatalogueSnapshot::commit_entry(FilmId film, CatalogueEntry entry) {
  const Subscription permit = co_await shard_mutex_.acquire();
  bool needs_reserve = false;
  try {
    co_await write_local_entry(film, entry);
  } catch (const Error& error) {
    if (entry.record || error.get_code() != ErrorCode::disk_full) {
      throw;
    }
    needs_reserve = true;
  }
  if (needs_reserve) {
    co_await run_blocking(loop_, [this] { files_.remove_file(reserve_name); });
    co_await write_local_entry(film, entry);
  }
  set_entry(film, std::move(entry));
}

Task<> CatalogueSnapshot::restore_reserve() {
  if (co_await run_blocking(loop_, [this] { return files_.has_file(reserve_name); })) {
    co_return;
  }
  // A write that does not fit takes all free space until it fails.
  const Subscription permit = co_await shard_mutex_.acquire();
  try {
    co_await run_blocking(loop_, [this] {
      // A file system cannot compress random bytes.
      std::string content(reserve_size, 0);
      std::ranges::generate(
          content, [random = std::mt19937(std::random_device()())]() mutable { return static_cast<char>(random()); });
      files_.write_file(reserve_name, Bytes(std::move(content)));
    });
  } catch (const std::runtime_error& error) {
    log_debug("removal_reserve_not_written", {{"reason", error.what()}});
  }
}

Task<> CatalogueSnapshot::write_local_entry(FilmId film, CatalogueEntry entry) {
  if (cursor_ != ChangeCursor()) {
    // The shards are about to differ from etcd's catalogue, which a later join must therefore read in full.
    co_await run_blocking(loop_, [&] { write_cursor(files_, ChangeCursor(), {}); });
    cursor_ = saved_cursor_ = {};
  }
  Shard shard = shards_[get_shard_index(film)];
  shard[film] = std::move(entry);
  co_await write_shard(get_shard_index(film), std::move(shard));
}

void CatalogueSnapshot::replicate_entry(const FilmId& film, CatalogueEntry entry) {
  Shard& shard = shards_[get_shard_index(film)];
  const auto current = shard.find(film);
  const bool is_changed = current == shard.end() || !has_same_content(current->second, entry);
  if (is_changed || Json(entry) != Json(current->second)) {
    dirty_shards_.insert(get_shard_index(film));
    request_save();
  }
  if (is_changed) {
    if (current != shard.end() && entry.record &&
        (!current->second.record || !has_same_source(current->second, entry) ||
         (current->second.record->state != FilmState::ready && entry.record->state == FilmState::ready))) {
      unsaved_replacements_[film] = entry.version;
    }
    if (current != shard.end() && is_urgent_change(current->second, entry)) {
      urgent_shards_.insert(get_shard_index(film));
    }
    set_entry(film, std::move(entry));
    if (!urgent_shards_.empty() && !std::exchange(is_saving_urgent_shards_, true)) {
      loop_.spawn(save_urgent_shards());
    }
  } else {
    entry.record = current->second.record;
    store_entry(film, std::move(entry));
  }
}

void CatalogueSnapshot::forget_revision(const FilmId& film) { shards_[get_shard_index(film)].at(film).revision = 0; }

void CatalogueSnapshot::set_cursor(const ChangeCursor& cursor) {
  if (cursor.epoch != cursor_.epoch) {
    for (auto& [film, entry] : std::views::join(shards_)) {
      entry.revision = 0;
    }
  }
  cursor_ = cursor;
  request_save();
}

Task<> CatalogueSnapshot::flush() {
  is_flushing_ = true;
  flush_requested_.notify_all();
  request_save();
  co_await saving_->get();
}

Task<> CatalogueSnapshot::scrub_shards() {
  for (std::size_t shard_index = 0; shard_index < shard_count; ++shard_index) {
    const std::string name = get_shard_name(shard_index);
    const bool has_entries = !shards_[shard_index].empty();
    const bool is_expected = has_entries && (!saving_ || saving_->is_ready());
    if (co_await run_blocking(loop_, [&] { return files_.needs_rewrite(name, is_expected); })) {
      log_warning("catalogue_file_damaged", {{"path", files_.get_path(name)}});
      co_await save_shard(shard_index);
    } else if (has_entries && !is_expected) {
      // The file may be lost or not yet written, and the save in progress covers only the changed shards.
      if (!co_await run_blocking(loop_, [&] { return files_.has_file(name); })) {
        co_await save_shard(shard_index);
      }
    }
  }
}

Task<> CatalogueSnapshot::save_replacement(FilmId film) {
  while (unsaved_replacements_.contains(film)) {
    co_await save_shard(get_shard_index(film));
  }
}

std::size_t CatalogueSnapshot::get_shard_index(const FilmId& film) {
  return compute_checksum(film.value) % shard_count;
}

void CatalogueSnapshot::set_entry(const FilmId& film, CatalogueEntry entry) {
  static auto& film_gauge = get_gauge("playhead_catalogue_films", "Films in this host's copy of the catalogue.");
  if (const auto previous = films_.extract(film)) {
    films_by_title_.erase(previous.mapped());
  }
  if (const auto previous = find_entry(film);
      previous && previous->record && entry.record && !has_same_source(*previous, entry)) {
    // Subscribers drop their state of the previous film, whether or not this host has seen its removal.
    callbacks_.notify(film);
    replacement_callbacks_.notify(*previous, entry);
  }
  if (entry.record) {
    films_[film] = entry.record;
    films_by_title_.insert(entry.record);
  }
  store_entry(film, std::move(entry));
  film_gauge.Set(static_cast<double>(films_.size()));
  callbacks_.notify(film);
}

void CatalogueSnapshot::store_entry(const FilmId& film, CatalogueEntry entry) {
  const auto compute_digest = [&film](EntryVersion version) {
    return compute_checksum(fmt::format("{}/{}", film, version));
  };
  const std::size_t shard_index = get_shard_index(film);
  const auto [stored, is_new] = shards_[shard_index].try_emplace(film);
  shard_digests_[shard_index] ^= compute_digest(entry.version) ^ (is_new ? 0 : compute_digest(stored->second.version));
  latest_version_ = std::max(latest_version_, entry.version);
  stored->second = std::move(entry);
}

Task<> CatalogueSnapshot::write_shard(std::size_t shard_index, Shard shard) {
  if (is_cursor_file_invalid_) {
    co_await run_blocking(loop_, [&] { write_cursor(files_, ChangeCursor(), {}); });
    is_cursor_file_invalid_ = false;
  }
  co_await run_blocking(loop_, [&] { files_.write_json(get_shard_name(shard_index), shard); });
}

Task<> CatalogueSnapshot::save_shard(std::size_t shard_index) {
  const Subscription permit = co_await shard_mutex_.acquire();
  const std::map<FilmId, EntryVersion> replacements = unsaved_replacements_;
  co_await write_shard(shard_index, shards_[shard_index]);
  for (const auto& [film, version] : replacements) {
    if (get_shard_index(film) == shard_index && unsaved_replacements_.at(film) == version) {
      unsaved_replacements_.erase(film);
    }
  }
}

void CatalogueSnapshot::request_save() {
  if (!saving_ || saving_->is_ready()) {
    saving_ = start_task(loop_, save_changes());
  }
}

Task<> CatalogueSnapshot::limit_save_rate(std::int64_t saved_entry_count) {
  next_save_time_ = std::max(next_save_time_, loop_.now() - save_burst_duration) + save_delay_per_shard +
                    save_delay_per_entry * saved_entry_count;
  if (!is_flushing_) {
    co_await flush_requested_.wait(next_save_time_);
  }
}

Task<> CatalogueSnapshot::save_urgent_shards() {
  try {
    while (!urgent_shards_.empty()) {
      for (const std::size_t shard_index : std::exchange(urgent_shards_, {})) {
        co_await save_shard(shard_index);
      }
    }
  } catch (const std::exception& exception) {
    // These shards are among `dirty_shards_` too.
    log_debug("catalogue_snapshot_failed", {{"reason", exception.what()}});
  }
  is_saving_urgent_shards_ = false;
}

Task<> CatalogueSnapshot::save_changes() {
  while (!dirty_shards_.empty() || saved_cursor_ != cursor_) {
    const ChangeCursor cursor = cursor_;
    std::set<std::size_t> shard_indexes = std::exchange(dirty_shards_, {});
    std::vector<std::size_t> used_shard_indexes;
    std::ranges::copy_if(std::views::iota(0UL, shard_count), std::back_inserter(used_shard_indexes),
                         [this](std::size_t shard_index) { return !shards_[shard_index].empty(); });
    try {
      for (const std::size_t shard_index : shard_indexes) {
        co_await save_shard(shard_index);
        co_await limit_save_rate(std::ssize(shards_[shard_index]));
      }
      const Subscription permit = co_await shard_mutex_.acquire();
      co_await run_blocking(loop_, [&] { write_cursor(files_, cursor, used_shard_indexes); });
      is_cursor_file_invalid_ = false;
      saved_cursor_ = cursor;
    } catch (const std::exception& exception) {
      // The next poll of the relay sets the cursor, and so tries again.
      log_warning("catalogue_snapshot_failed", {{"reason", exception.what()}});
      dirty_shards_.merge(shard_indexes);
      co_return;
    }
  }
}

}  // namespace playhead
