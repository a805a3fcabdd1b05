#include "migration/catalogue_export.hpp"

#include <ranges>
#include <set>

#include "catalogue/entry_commands.hpp"
#include "catalogue/torrent_store.hpp"
#include "core/base64.hpp"
#include "core/info_hash.hpp"
#include "migration/legacy_entry.hpp"
#include "swarm/torrent_contents.hpp"
#include "swarm/torrent_editing.hpp"
#include "swarm/torrent_validation.hpp"

namespace playhead {
namespace {

constexpr int export_version = 3;
/// The entries of versions 1 and 2 name no fleet, so they are foreign to every one.
constexpr auto legacy_fleet_id = "export";
constexpr std::size_t max_page_entry_count = 100;
constexpr std::size_t max_page_torrent_bytes = 1024 * 1024;
/// Every JSON parser reads integers up to this exactly.
constexpr Timestamp max_timestamp = 1L << 53;
constexpr std::size_t min_info_hash_size = 40;

struct ExportedFilm {
  int version = export_version;
  FilmId film;
  /// Absent for a removed film.
  std::optional<FilmRecord> record;
  std::string metainfo_base64;
  std::string magnet;
  std::optional<int> file_index;
  /// Absent in the exports of release 0.2.0 and before.
  std::vector<int> appended_file_indexes;
  /// Absent before version 3.
  std::optional<FilmEntry> entry;

  TorrentDescription get_torrent() const {
    return {Bytes(decode_base64(metainfo_base64)), magnet, file_index, appended_file_indexes};
  }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ExportedFilm, version, film, record, metainfo_base64, magnet, file_index,
                                   appended_file_indexes, entry)

/// Returns the ids that follow `after`: all of them, or more than fit on a page.
std::set<FilmId> list_next_films(const Catalogue& catalogue, const FilmId& after) {
  const std::vector<FilmId> removed_films = catalogue.list_removed_films();
  std::set<FilmId> films(removed_films.begin(), removed_films.end());
  films.erase(films.begin(), films.upper_bound(after));
  const std::ranges::subrange following(catalogue.get_films().upper_bound(after), catalogue.get_films().end());
  for (const auto& [film, record] : following | std::views::take(max_page_entry_count + 1)) {
    films.insert(film);
  }
  return films;
}

void validate_torrent(const FilmRecord& record, const TorrentDescription& torrent) {
  validate_new_metainfo(torrent.metainfo);
  const TorrentContents contents = inspect_torrent(torrent);
  const std::string info_hash = get_info_hash(record.id);
  if (info_hash.size() >= min_info_hash_size &&
      ((info_hash != contents.info_hash && info_hash != contents.other_info_hash) ||
       (record.id.value != info_hash &&
        record.id.value != fmt::format("{}-{}", info_hash, torrent.file_index.value_or(-1))))) {
    throw std::invalid_argument("its torrent or file_index is not that of film");
  }
  for (const int index : torrent.appended_file_indexes) {
    if (contents.source_file && std::ranges::count(contents.files, index, &ReleaseFile::index) == 0) {
      throw std::invalid_argument(fmt::format("appended_file_indexes has {}, which names no file with content", index));
    }
  }
  if (record.source && (record.source->file_index != torrent.file_index ||
                        record.source->appended_file_indexes != torrent.appended_file_indexes ||
                        (contents.source_file && record.source->size != contents.source_size))) {
    throw std::invalid_argument("record.source differs from the files that file_index and appended_file_indexes name");
  }
}

/// Throws if a member has the wrong type, also one that no record shows at present.
void validate_members(const FilmEntry& entry) {
  for (const Addition& addition : std::views::values(entry.additions)) {
    for (const Register<Json>& group : std::views::values(addition.groups)) {
      Json(group.value.get<Json::object_t>()).get<FilmRecord>();
    }
    for (const SourceIndex& index : std::views::values(addition.indexes)) {
      Json(index.members.value.get<Json::object_t>()).get<FilmRecord>();
    }
  }
}

/// Gives a film that has been added anew after the loss of its fleet the edits that `exported` has, in the groups that
/// no operator has edited since. Any later edit overrides them. Returns whether `entry` has changed.
bool adopt_edits(FilmEntry& entry, const FilmEntry& exported) {
  Addition* const current = entry.find_current_addition();
  const Addition* const edited = exported.find_current_addition();
  const auto is_removal = [](const Addition& addition) {
    return !addition.is_live() && !is_unfinished_upload(&addition);
  };
  if (entry.fleet_id == exported.fleet_id || current == nullptr || edited == nullptr ||
      std::ranges::any_of(std::views::values(entry.additions), is_removal)) {
    return false;
  }
  const auto has_edit = [](const Addition& addition, const char* group) {
    return addition.groups.contains(group) && addition.groups.at(group).written_at > addition.added_at;
  };
  bool has_changed = false;
  for (const char* group : {"operator_title", "metadata"}) {
    if (has_edit(*edited, group) && !has_edit(*current, group)) {
      current->groups[group] = {current->added_at + 1, edited->groups.at(group).value};
      has_changed = true;
    }
  }
  return has_changed;
}

ExportedFilm parse_exported_film(const Json& entry) {
  try {
    if (!entry.at("version").is_number_integer() || entry.at("version") < 1 || entry.at("version") > export_version) {
      throw std::invalid_argument(fmt::format("it has version {}, and this release reads versions up to {}",
                                              dump_json(entry.at("version")), export_version));
    }
    Json complete_entry = entry;
    complete_entry.emplace("appended_file_indexes", Json::array());
    complete_entry.emplace("entry", Json());
    auto exported = complete_entry.get<ExportedFilm>();
    if (exported.record && exported.record->id != exported.film) {
      throw std::invalid_argument("record.id differs from film");
    }
    if (exported.record && exported.metainfo_base64.empty() && exported.magnet.empty()) {
      throw std::invalid_argument("it has neither metainfo_base64 nor magnet");
    }
    if (exported.record) {
      validate_record(*exported.record);
      validate_torrent(*exported.record, exported.get_torrent());
    }
    // A record that has been edited, or that an earlier release has exported, stands for a film of another fleet.
    const auto derived = exported.entry ? derive_record(exported.film, *exported.entry) : nullptr;
    if (!exported.entry || (derived ? Json(*derived) : Json()) != Json(exported.record)) {
      const Json legacy_entry{{"record", exported.record},
                              {"version", entry.value("entry_version", Timestamp())},
                              {"torrent_digest", EncodedTorrent(exported.film, exported.get_torrent()).digest}};
      exported.entry = convert_legacy_entry(legacy_entry, legacy_fleet_id);
    }
    validate_members(*exported.entry);
    if (exported.entry->additions.empty() || exported.entry->get_latest_timestamp() > max_timestamp) {
      throw std::invalid_argument(fmt::format("its entry has no addition, or a timestamp above {}", max_timestamp));
    }
    return exported;
  } catch (const std::exception& exception) {
    throw Error(ErrorCode::bad_request, fmt::format("invalid catalogue entry: {}", exception.what()));
  }
}

}  // namespace

Task<Json> export_catalogue_page(Catalogue& catalogue, FilmId after, bool skips_failures) {
  std::vector<ExportedFilm> entries;
  std::vector<std::string> failures;
  std::size_t torrent_bytes = 0;
  Json next;
  for (const FilmId& film : list_next_films(catalogue, after)) {
    // The search for a lost torrent can take seconds, so a failure ends the page.
    if (entries.size() == max_page_entry_count || torrent_bytes >= max_page_torrent_bytes || !failures.empty()) {
      next = after;
      break;
    }
    after = film;
    ExportedFilm exported{export_version, film};
    try {
      if (catalogue.find_film(film)) {
        const TorrentDescription torrent = co_await catalogue.load_torrent(film);
        if (catalogue.is_magnet_fallback(film, torrent)) {
          failures.push_back(fmt::format("no copy of the torrent of film {} is reachable, only its magnet link", film));
          if (!skips_failures) {
            throw Error(ErrorCode::catalogue_unavailable, failures.back());
          }
        }
        const auto& [metainfo, magnet, file_index, appended_file_indexes] = torrent;
        exported = {export_version, film,       *catalogue.find_film(film), encode_base64(metainfo.view()),
                    magnet,         file_index, appended_file_indexes};
        torrent_bytes += metainfo.size();
      }
    } catch (const Error& error) {
      // A film that has been removed meanwhile is exported as a removal.
      if (catalogue.find_film(film) && !skips_failures) {
        throw;
      }
      if (catalogue.find_film(film)) {
        failures.emplace_back(error.what());
        continue;
      }
    }
    exported.entry = *catalogue.find_entry(film);
    entries.push_back(std::move(exported));
  }
  co_return Json{{"entries", entries}, {"next", next}, {"failures", failures}};
}

Json join_exported_films(const Json& current, const Json& previous) {
  auto joined = current.get<ExportedFilm>();
  const auto earlier = previous.get<ExportedFilm>();
  const FilmEntry current_entry = joined.entry.value();
  joined.entry = join_exported_entry(current_entry, earlier.entry.value());
  adopt_edits(*joined.entry, *earlier.entry);
  const std::shared_ptr<const FilmRecord> record = derive_record(joined.film, *joined.entry);
  if (!record) {
    return ExportedFilm{.film = joined.film, .entry = joined.entry};
  }
  if (earlier.record && earlier.record->was_kept && is_unfinished_upload(joined.entry->find_current_addition())) {
    // If the upload is abandoned, the film must not leave the backup with it.
    return previous;
  }
  const auto get_digests = [](const FilmEntry& entry) {
    const Addition* addition = entry.find_current_addition();
    return addition != nullptr ? addition->list_current_torrents() : std::vector<std::string>();
  };
  TorrentDescription torrent = joined.get_torrent();
  if (!earlier.record) {
    if (!joined.record) {
      // Neither has a torrent for the addition that the join has made current.
      return current;
    }
  } else if (!joined.record ||
             (torrent.metainfo.empty() && get_digests(*joined.entry) == get_digests(*earlier.entry))) {
    torrent = earlier.get_torrent();
  } else if (get_digests(*joined.entry) != get_digests(current_entry)) {
    torrent = merge_torrents(earlier.get_torrent(), torrent);
  } else if (torrent.metainfo.empty()) {
    torrent = merge_torrents(torrent, earlier.get_torrent());
  }
  if (record->source) {
    torrent.file_index = record->source->file_index;
    torrent.appended_file_indexes = record->source->appended_file_indexes;
  }
  return ExportedFilm{export_version,
                      joined.film,
                      *record,
                      encode_base64(torrent.metainfo.view()),
                      torrent.magnet,
                      torrent.file_index,
                      torrent.appended_file_indexes,
                      joined.entry};
}

Task<Json> restore_catalogue_entry(Catalogue& catalogue, Json entry) {
  const ExportedFilm exported = parse_exported_film(entry);
  const bool is_written = co_await catalogue.restore_film(
      exported.film, *exported.entry, exported.record ? std::optional(exported.get_torrent()) : std::nullopt);
  if (const auto known = catalogue.find_entry(exported.film); known && entry.contains("adopt_edits")) {
    if (FilmEntry adopted = *known; adopt_edits(adopted, *exported.entry)) {
      co_await catalogue.restore_film(exported.film, adopted, std::nullopt);
    }
  }
  const std::shared_ptr<const FilmSummary> current = catalogue.find_summary(exported.film);
  Json reply{{"film_id", exported.film}, {"restored", is_written}, {"is_removed", exported.record && !current}};
  if (current && !current->poster_digest.empty()) {
    reply["poster_digest"] = current->poster_digest;
  }
  co_return reply;
}

}  // namespace playhead
