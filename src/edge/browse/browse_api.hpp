#pragma once

#include "edge/admin/film_api.hpp"
#include "edge/browse/title_browser.hpp"

namespace playhead {

/// The listings of the pages, and a member's own progress. The member is always that of the request's token.
class BrowseApi {
 public:
  BrowseApi(FilmApiContext& films, TitleBrowser& browser, MemberStore& members)
      : films_(films), browser_(browser), members_(members) {}

  Task<HttpResponse> list_titles(const ApiRequest& request);
  Task<HttpResponse> get_series(const ApiRequest& request);
  Task<HttpResponse> list_unfinished_films(const ApiRequest& request);
  Task<HttpResponse> get_member(const ApiRequest& request);
  Task<HttpResponse> get_film_progress(const ApiRequest& request);
  Task<HttpResponse> set_film_progress(const ApiRequest& request);

 private:
  using Titles = std::vector<const TitleIndex::Title*>;

  /// Returns {"items", "total_count", "is_progress_known"} for the page of `titles` that `request` asks for.
  Task<Json> describe_page(const ApiRequest& request, Titles titles, const std::optional<MemberProgress>& progress);
  Task<Json> describe_titles(const ApiRequest& request, const Titles& titles, const MemberProgress& progress);
  Task<HttpResponse> make_response(const ApiRequest& request, Json body);

  FilmApiContext& films_;
  TitleBrowser& browser_;
  MemberStore& members_;
  LruCache<AccountId, std::shared_ptr<RateCounter>> write_counters_{1000};
};

}  // namespace playhead
