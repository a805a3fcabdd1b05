#include "library/library_context.hpp"

namespace playhead {
namespace {

constexpr std::int64_t films_per_iteration = 1000;

}  // namespace

Task<std::vector<FilmId>> LibraryContext::select_films(std::function<bool(const FilmSummary&)> is_selected) const {
  const Catalogue::Films& films = catalogue.get_films();
  std::vector<FilmId> selected;
  std::int64_t film_count = 0;
  for (auto next = films.begin(); next != films.end();) {
    if (is_selected(*next->second)) {
      selected.push_back(next->first);
    }
    if (++film_count % films_per_iteration == 0) {
      const FilmId last = next->first;
      co_await loop.sleep_for(1ms);
      next = films.upper_bound(last);
    } else {
      ++next;
    }
  }
  co_return selected;
}

}  // namespace playhead
