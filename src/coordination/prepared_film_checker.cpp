#include "coordination/prepared_film_checker.hpp"

#include "coordination/ownership.hpp"
#include "coordination/preparation.hpp"

namespace playhead {
namespace {

constexpr Duration check_interval = 15s;

}  // namespace

PreparedFilmChecker::PreparedFilmChecker(EventLoop& loop, HostId local_host, Membership& membership,
                                         Catalogue& catalogue, SegmentService& segments)
    : loop_(loop),
      local_host_(std::move(local_host)),
      membership_(membership),
      catalogue_(catalogue),
      segments_(segments) {
  loop.supervise("owner.check_prepared_films", [this] { return check_periodically(); });
}

Json PreparedFilmChecker::describe_incomplete_films() const {
  Json descriptions = Json::array();
  for (const auto& [film, result] : incomplete_films_) {
    if (catalogue_.find_film(film) == result.first && is_checked(film)) {
      descriptions.push_back(result.second);
    }
  }
  return descriptions;
}

bool PreparedFilmChecker::is_checked(const FilmId& film) const {
  const auto record = catalogue_.find_summary(film);
  return record && record->state == FilmState::ready && !record->prepared_renditions.empty() && !record->preparation &&
         find_film_owner(membership_, *record) == local_host_;
}

Task<> PreparedFilmChecker::check_periodically() {
  while (true) {
    co_await loop_.sleep_for(check_interval);
    std::erase_if(incomplete_films_, [this](const auto& entry) { return !is_checked(entry.first); });
    std::vector<std::shared_ptr<const FilmRecord>> films;
    for (const auto& [film, record] : catalogue_.get_films()) {
      if (!record->prepared_renditions.empty() && is_checked(film)) {
        films.push_back(catalogue_.find_film(film));
      }
    }
    for (const auto& film : films) {
      co_await check_film(film);
    }
  }
}

Task<> PreparedFilmChecker::check_film(std::shared_ptr<const FilmRecord> film) {
  std::int64_t saved_count = 0;
  for (const RenditionId& rendition : film->prepared_renditions) {
    saved_count += co_await count_prepared_segments(segments_, film, rendition);
  }
  const std::int64_t total_count = std::ssize(film->prepared_renditions) * film->info.timeline.get_segment_count();
  if (saved_count == total_count) {
    incomplete_films_.erase(film->id);
  } else {
    incomplete_films_[film->id] = {film,
                                   {{"film", film->id}, {"saved_count", saved_count}, {"total_count", total_count}}};
  }
}

}  // namespace playhead
