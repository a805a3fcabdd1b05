#include "edge/admin/trash_api.hpp"

#include "core/log.hpp"

namespace playhead {
namespace {

constexpr std::int64_t default_trash_page_size = 100;
constexpr std::int64_t max_trash_page_size = 1000;

}  // namespace

Task<HttpResponse> list_removed_films(FilmApiContext& context, const ApiRequest& request) {
  co_await request.wait_until_current();
  PageSelector page(request, default_trash_page_size, max_trash_page_size);
  std::vector<RemovedFilm> films;
  for (RemovedFilm& film : co_await context.library.list_removed_films()) {
    if (request.claims.film.value_or(film.film_id) == film.film_id && page.select_item(film.title)) {
      films.push_back(std::move(film));
    }
  }
  films = co_await context.library.count_removed_copies(std::move(films));
  co_return make_json_response({{"films", films}, {"total_count", page.get_match_count()}});
}

Task<HttpResponse> undelete_film(FilmApiContext& context, const ApiRequest& request) {
  const FilmId film(request.path_parameters.at("film_id"));
  request.require_film_access(film);
  co_await context.library.undelete_film(film);
  log_info("film_undeleted", {{"film", film}, {"operator", request.claims.subject}});
  co_return acknowledge_change(context.catalogue, film);
}

}  // namespace playhead
