#include "cluster/catalogue/catalogue_snapshot.hpp"

#include <ranges>

#include "core/hash.hpp"
#include "core/metrics.hpp"

namespace playhead {
namespace {

constexpr auto cursor_name = "catalogue/cursor";
/// These limit a replica to one shard a second and to about 50 kB/s, after a burst of `save_burst_duration`.
constexpr Duration save_delay_per_shard = 1s;
constexpr Duration save_delay_per_entry = 20ms;
constexpr Duration save_burst_duration = 16s;

std::string get_shard_name(std::size_t shard_index) { return fmt::format("catalogue/films-{}", shard_index); }

/// Changes when a release adds a member to the record of a film.
std::uint64_t compute_record_schema() {
  FilmRecord record{.preparation = Preparation()};
  record.info.renditions.emplace_back();
  record.info.chapters.emplace_back();
  return compute_checksum(dump_json(record));
}

/// A release drops the members that it does not know, so another one reads the whole catalogue again.
ChangeCursor read_cursor(const StateFiles& files) {
  const std::optional<Json> stored = files.read_json(cursor_name);
  return stored && stored->value("record_schema", Json()) == compute_record_schema() ? stored->get<ChangeCursor>()
                                                                                     : ChangeCursor();
}

void write_cursor(const StateFiles& files, Json cursor) {
  cursor["record_schema"] = compute_record_schema();
  files.write_json(cursor_name, cursor);
}

}  // namespace

void to_json(Json& output, const CatalogueEntry& entry) {
  output = {{"record", entry.record ? Json(*entry.record) : Json()},
            {"torrent_digest", entry.torrent_digest},
            {"is_local", entry.is_local}};
}

void from_json(const Json& input, CatalogueEntry& entry) {
  const Json& record = input.at("record");
  entry = {record.is_null() ? nullptr : std::make_shared<FilmRecord>(record.get<FilmRecord>()),
           input.at("torrent_digest"), input.at("is_local")};
}

CatalogueSnapshot::CatalogueSnapshot(EventLoop& loop, StateFiles files, bool is_replica)
    : loop_(loop), files_(std::move(files)), cursor_(read_cursor(files_)), flush_requested_(loop) {
  for (std::size_t shard_index = 0; shard_index < shard_count; ++shard_index) {
    const std::string name = get_shard_name(shard_index);
    if (const auto shard = files_.read_json(name)) {
      for (const Json& item : *shard) {
        set_entry(item.at(0).get<FilmId>(), item.at(1));
      }
    } else if (std::filesystem::exists(files_.get_path(name))) {
      const std::string path = files_.get_path(name);
      if (!is_replica) {
        throw Error(ErrorCode::internal, fmt::format("the catalogue file {} is damaged; delete it, then restore an "
                                                     "export or add the missing films again",
                                                     path));
      }
      log_warning("catalogue_file_damaged", {{"path", path}});
      cursor_ = {};
      dirty_shards_.insert(shard_index);
    }
  }
  saved_cursor_ = cursor_;
}

std::optional<CatalogueEntry> CatalogueSnapshot::find_entry(const FilmId& film) const {
  const Shard& shard = shards_[get_shard_index(film)];
  return shard.contains(film) ? std::optional(shard.at(film)) : std::nullopt;
}

std::vector<FilmId> CatalogueSnapshot::list_removed_films() const {
  std::vector<FilmId> films;
  for (const auto& [film, entry] : std::views::join(shards_)) {
    if (!entry.record) {
      films.push_back(film);
    }
  }
  return films;
}

Task<> CatalogueSnapshot::commit_entry(FilmId film, CatalogueEntry entry) {
  Shard shard = shards_[get_shard_index(film)];
  shard[film] = entry;
  co_await write_shard(get_shard_index(film), std::move(shard));
  set_entry(film, std::move(entry));
}

bool CatalogueSnapshot::replicate_entry(const FilmId& film, CatalogueEntry entry, std::int64_t revision) {
  entry.revision = revision;
  Shard& shard = shards_[get_shard_index(film)];
  if (const auto current = shard.find(film); current != shard.end()) {
    const bool is_newer = entry.revision > current->second.revision;
    current->second.revision = std::max(current->second.revision, entry.revision);
    if (!is_newer || Json(entry) == Json(current->second)) {
      return false;
    }
  }
  dirty_shards_.insert(get_shard_index(film));
  request_save();
  set_entry(film, std::move(entry));
  return true;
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

std::size_t CatalogueSnapshot::get_shard_index(const FilmId& film) {
  return compute_checksum(film.value) % shard_count;
}

void CatalogueSnapshot::set_entry(const FilmId& film, CatalogueEntry entry) {
  static auto& film_gauge = get_gauge("playhead_catalogue_films", "Films in this host's copy of the catalogue.");
  if (const auto previous = films_.extract(film)) {
    films_by_title_.erase(previous.mapped());
  }
  if (entry.record) {
    films_[film] = entry.record;
    films_by_title_.insert(entry.record);
  }
  shards_[get_shard_index(film)][film] = std::move(entry);
  film_gauge.Set(static_cast<double>(films_.size()));
  callbacks_.notify(film);
}

Task<> CatalogueSnapshot::write_shard(std::size_t shard_index, Shard shard) {
  co_await run_blocking(loop_, [&] { files_.write_json(get_shard_name(shard_index), shard); });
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

Task<> CatalogueSnapshot::save_changes() {
  while (!dirty_shards_.empty() || saved_cursor_ != cursor_) {
    const ChangeCursor cursor = cursor_;
    std::set<std::size_t> shard_indexes = std::exchange(dirty_shards_, {});
    try {
      for (const std::size_t shard_index : shard_indexes) {
        co_await write_shard(shard_index, shards_[shard_index]);
        co_await limit_save_rate(std::ssize(shards_[shard_index]));
      }
      co_await run_blocking(loop_, [&] { write_cursor(files_, cursor); });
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
