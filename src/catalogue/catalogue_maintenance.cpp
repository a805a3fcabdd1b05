#include "catalogue/catalogue_maintenance.hpp"

#include <set>

#include "catalogue/entry_commands.hpp"
#include "core/log.hpp"

namespace playhead {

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
                            std::vector<RenditionId> saved_renditions, bool tolerates_outage) {
  film.source = target.source ? target.source : film.source;
  bool is_moved = false;
  const auto move = [&](FilmRecord& record) {
    is_moved = record.profile != target.profile ||
               (target.is_scanned() && record.index_corrections != target.index_corrections);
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
      record.index_corrections = target.index_corrections;
      record.scanned_profile = target.scanned_profile;
      drop_unknown_renditions(record);
    }
    return true;
  };
  try {
    co_await catalogue.modify_film(film.id, move, std::nullopt);
  } catch (const Error& error) {
    if (!tolerates_outage || error.get_code() != ErrorCode::catalogue_unavailable || !catalogue.find_film(film.id)) {
      throw;
    }
    if (FilmRecord record = *catalogue.find_film(film.id); move(record)) {
      FilmEntry entry = *catalogue.find_entry(film.id);
      HybridClock clock;
      clock.observe(entry.get_latest_timestamp());
      apply_modification(entry, record, {.timestamp = clock.make_timestamp()});
      catalogue.merge_entry(film.id, entry);
    }
  }
  if (is_moved) {
    log_info("film_moved", {{"film", film.id},
                            {"previous_profile", film.profile},
                            {"profile", target.profile},
                            {"is_index_corrected", !target.index_corrections.empty()}});
  }
}

}  // namespace playhead
