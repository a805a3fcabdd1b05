#include "catalogue/catalogue_maintenance.hpp"

#include <ranges>
#include <set>

#include "catalogue/entry_commands.hpp"
#include "core/base64.hpp"
#include "core/info_hash.hpp"
#include "core/log.hpp"
#include "swarm/torrent_contents.hpp"
#include "swarm/torrent_validation.hpp"

namespace playhead {
namespace {

/// Only an entry with appended files has version 2, so that release 0.2.0 refuses just those.
constexpr int export_version = 1;
constexpr int appended_files_export_version = 2;
constexpr std::size_t max_page_entry_count = 100;
constexpr std::size_t max_page_torrent_bytes = 1024 * 1024;
/// Every JSON parser reads integers up to this exactly.
constexpr EntryVersion max_entry_version = 1L << 53;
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
  /// Absent in the exports of release 0.3.0 and before.
  EntryVersion entry_version = 0;
  /// CatalogueEntry::origin_checksum as a decimal string, because it may exceed `max_entry_version`. Absent likewise.
  std::string origin = "0";
  /// Absent likewise.
  ObservedVersions observed_versions;

  TorrentDescription get_torrent() const {
    return {Bytes(decode_base64(metainfo_base64)), magnet, file_index, appended_file_indexes};
  }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ExportedFilm, version, film, record, metainfo_base64, magnet, file_index,
                                   appended_file_indexes, entry_version, origin, observed_versions)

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

ExportedFilm parse_exported_film(const Json& entry) {
  try {
    if (entry.at("version") != export_version && entry.at("version") != appended_files_export_version) {
      throw std::invalid_argument(fmt::format("it has version {}, and this release reads versions up to {}",
                                              dump_json(entry.at("version")), appended_files_export_version));
    }
    Json complete_entry = entry;
    complete_entry.emplace("appended_file_indexes", Json::array());
    complete_entry.emplace("entry_version", 0);
    complete_entry.emplace("origin", "0");
    complete_entry.emplace("observed_versions", Json::object());
    auto exported = complete_entry.get<ExportedFilm>();
    if (!Json::parse(exported.origin, nullptr, false).is_number_unsigned()) {
      throw std::invalid_argument("origin is no unsigned decimal number of 64 bits");
    }
    if (exported.entry_version < oldest_version || exported.entry_version > max_entry_version) {
      throw std::invalid_argument(fmt::format("entry_version {} is out of range", exported.entry_version));
    }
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
        exported = {appended_file_indexes.empty() ? export_version : appended_files_export_version,
                    film,
                    *catalogue.find_film(film),
                    encode_base64(metainfo.view()),
                    magnet,
                    file_index,
                    appended_file_indexes};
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
    exported.entry_version = catalogue.get_entry_version(film);
    EntryOrigin origin = catalogue.get_origin(film);
    exported.origin = std::to_string(origin.checksum);
    exported.observed_versions = std::move(origin.observed_versions);
    entries.push_back(std::move(exported));
  }
  co_return Json{{"entries", entries}, {"next", next}, {"failures", failures}};
}

Task<Json> restore_catalogue_entry(Catalogue& catalogue, Json entry) {
  const ExportedFilm exported = parse_exported_film(entry);
  const EntryOrigin origin{Json::parse(exported.origin), exported.observed_versions};
  const bool is_written = co_await catalogue.restore_film(
      exported.film, exported.record ? std::make_shared<FilmRecord>(*exported.record) : nullptr, exported.get_torrent(),
      exported.entry_version, origin);
  const bool has_entry = catalogue.get_entry_version(exported.film) != 0 || catalogue.find_film(exported.film) ||
                         std::ranges::count(catalogue.list_removed_films(), exported.film) > 0;
  co_return Json{{"film_id", exported.film},
                 {"restored", is_written},
                 {"is_removal_skipped", !has_entry},
                 {"is_removed", exported.record && !catalogue.find_film(exported.film)}};
}

void drop_unknown_renditions(FilmRecord& record) {
  const auto is_unknown = [&](const RenditionId& rendition) {
    return record.info.find_rendition(rendition) == nullptr;
  };
  std::erase_if(record.prepared_renditions, is_unknown);
  if (record.preparation && std::erase_if(record.preparation->renditions, is_unknown) > 0 &&
      record.preparation->renditions.empty()) {
    record.preparation.reset();
  }
}

void require_same_index(const FilmRecord& actual, const FilmRecord& expected) {
  // The records of an earlier release have neither `addition_version` nor `source`.
  const auto get_identity = [](const FilmRecord& record) {
    return std::tuple(record.state, record.addition_version, record.get_track_profile(),
                      record.info.timeline.frame_count);
  };
  if (get_identity(actual) != get_identity(expected) ||
      (actual.source && expected.source && actual.source != expected.source)) {
    throw Error(ErrorCode::not_owner, fmt::format("the record of film {} has changed during its move", actual.id));
  }
}

Task<> move_film_to_profile(Catalogue& catalogue, FilmRecord film, FilmRecord target,
                            std::vector<RenditionId> saved_renditions) {
  film.source = target.source ? target.source : film.source;
  bool is_moved = false;
  const auto move = [&](FilmRecord& record) {
    is_moved = record.profile != target.profile;
    if (!is_moved) {
      return false;
    }
    require_same_index(record, film);
    if (record.state == FilmState::ready && target.state != FilmState::ready) {
      record.previous_profile = record.profile;
    }
    std::set<RenditionId> renditions = record.prepared_renditions;
    renditions.insert(saved_renditions.begin(), saved_renditions.end());
    if (record.preparation) {
      renditions.insert(record.preparation->renditions.begin(), record.preparation->renditions.end());
    }
    if (record.preparation && record.preparation->renditions.empty()) {
      // An empty list already stands for every rendition.
      renditions.clear();
    }
    if (record.preparation || !renditions.empty()) {
      record.preparation = {{renditions.begin(), renditions.end()}};
    }
    record.profile = target.profile;
    record.state = target.state;
    record.info = target.info;
    record.failure = {};
    if (target.state == FilmState::ready) {
      record.source = target.source;
      drop_unknown_renditions(record);
    }
    return true;
  };
  co_await catalogue.modify_film(film.id, move, std::nullopt);
  if (is_moved) {
    log_info("film_moved", {{"film", film.id}, {"previous_profile", film.profile}, {"profile", target.profile}});
  }
}

}  // namespace playhead
