#include "edge/admin/health_api.hpp"

#include <ranges>

#include "edge/access/access_control.hpp"
#include "indexing/indexing_status.hpp"

namespace playhead {
namespace {

/// A film's new owner has normally counted its copies within this time.
constexpr Duration uncounted_film_timeout = 1500ms;
constexpr Duration uncounted_film_poll_interval = 100ms;

/// Returns the number of kept films for which no owner has reported a state.
std::int64_t count_unreported_films(const Catalogue& catalogue, HealthReport& report) {
  const auto was_kept = [](const auto& entry) { return entry.second->was_kept; };
  return std::ranges::count_if(catalogue.get_films(), was_kept) - report.counts["kept_films"] -
         report.counts["degraded_films"] - report.counts["incomplete_films"];
}

/// Returns the failures that every kept film would survive, the largest first. A film that no owner has reported on
/// survives none.
std::vector<std::string> list_survivable_failures(const Catalogue& catalogue, HealthReport& report) {
  const std::int64_t film_count = report.counts["kept_films"] + report.counts["degraded_films"] +
                                  report.counts["incomplete_films"] +
                                  std::max(count_unreported_films(catalogue, report), 0L);
  std::vector<std::string> failures{"site", "rack", "two_hosts", "host"};
  std::erase_if(failures, [&](const std::string& failure) {
    return film_count == 0 || report.counts["films_surviving_" + failure] < film_count;
  });
  return failures;
}

void add_site_problems(const Membership& membership, HealthReport& report) {
  for (const std::string& site : membership.get_silent_sites()) {
    report.add_problem(
        {ProblemKind::site_silent,
         HostId(site),
         {},
         "most of its hosts are lost; unless a film has only one copy left, their copies are not replaced until "
         "cluster.site_repair_delay_s has passed or the hosts are forgotten"});
  }
  const auto hosts = std::views::values(membership.get_hosts());
  const bool has_sites = std::ranges::any_of(hosts, [](const HostInfo& host) { return !host.site.empty(); });
  const bool has_labels = std::ranges::any_of(hosts, &HostInfo::is_labelled);
  for (const HostInfo& host : hosts) {
    if (has_sites ? host.site.empty() : has_labels && host.rack.empty()) {
      report.add_problem(
          {ProblemKind::host_unlabelled,
           host.id,
           {},
           fmt::format("it has no cluster.{}, which other hosts have, so its copies may share one with others",
                       has_sites ? "site" : "rack")});
    }
  }
}

}  // namespace

Task<HttpResponse> HealthApi::get_fleet_health(const ApiRequest& /*request*/) {
  EventLoop& loop = rpc_.get_loop();
  const TimePoint deadline = loop.now() + uncounted_film_timeout;
  HealthReport report = co_await collector_.get_fleet_report();
  while (count_unreported_films(catalogue_, report) > 0 && loop.now() < deadline) {
    co_await loop.sleep_for(uncounted_film_poll_interval);
    report = co_await collector_.get_fleet_report();
  }
  if (const std::int64_t count = count_unreported_films(catalogue_, report); count > 0) {
    report.add_problem({.kind = ProblemKind::film_degraded,
                        .host = rpc_.get_local_host(),
                        .cause = fmt::format("no owner has counted the copies of {} of the kept films yet", count),
                        .problem_count = count});
  }
  add_catalogue_problems(report);
  add_site_problems(membership_, report);
  report.sort_and_truncate();
  co_await explain_indexing(report.problems);
  Json body = {{"counts", report.counts},
               {"problems", Json::array()},
               {"active_films", Json::array()},
               {"lost_hosts", report.lost_hosts},
               {"survivable_failures", list_survivable_failures(catalogue_, report)}};
  for (const Problem& problem : report.problems) {
    body["problems"].push_back(add_title(problem));
    body["problems"].back().update(
        {{"kind", get_problem_name(problem.kind)}, {"severity", get_severity(problem.kind)}});
  }
  for (const ActiveFilm& film : report.active_films) {
    body["active_films"].push_back(add_title(film));
  }
  co_return make_json_response(body);
}

Task<HttpResponse> HealthApi::list_viewings(const ApiRequest& request) {
  HealthReport report = co_await collector_.get_fleet_report(request.get_query("query"));
  Json viewings = Json::array();
  for (const ActiveViewing& viewing : report.viewings) {
    viewings.push_back(add_title(viewing));
    viewings.back()["is_shared"] = viewing.address_count >= shared_link_address_count;
  }
  co_return make_json_response({{"viewings", std::move(viewings)},
                                {"total_count", report.counts["viewings"]},
                                {"unreachable_host_count", report.counts["host_unreachable"]}});
}

Task<HttpResponse> HealthApi::forget_host(const ApiRequest& request) {
  HostId host(request.path_parameters.at("host"));
  if (membership_.get_hosts().contains(host)) {
    throw Error(ErrorCode::conflict, fmt::format("host {} is registered; only a lost host can be forgotten", host));
  }
  if (!membership_.may_be_former_host(host)) {
    const HealthReport report = co_await collector_.get_fleet_report(std::nullopt);
    if (!report.lost_hosts.contains(host)) {
      co_return make_json_response({{"is_known", false}});
    }
  }
  co_await collector_.forget_host(std::move(host));
  co_return make_json_response({{"is_known", true}});
}

Task<HttpResponse> HealthApi::list_saved_segments(const ApiRequest& request) const {
  const FilmId id(request.path_parameters.at("film_id"));
  const std::shared_ptr<const FilmRecord> film = catalogue_.find_film(id);
  if (!film) {
    throw make_missing_film_error(id);
  }
  Json saved = Json::object();
  for (const Rendition& rendition : film->info.renditions) {
    if (rendition.kind == RenditionKind::video) {
      const SegmentRange range{SegmentIndex(0), SegmentIndex(film->info.timeline.get_segment_count())};
      const SegmentSet indexes = co_await segments_.list_saved(film->make_track(rendition.id), range);
      saved[rendition.id.value] = indexes;
    }
  }
  co_return make_json_response({{"saved", std::move(saved)}});
}

void HealthApi::add_catalogue_problems(HealthReport& report) const {
  report.counts["films"] = std::ssize(catalogue_.get_films());
  for (const auto& [id, film] : catalogue_.get_films()) {
    if (film->state == FilmState::failed) {
      report.add_problem({ProblemKind::film_failed, {}, id, film->failure.at("message")});
    } else if (film->state == FilmState::indexing) {
      report.add_problem({ProblemKind::film_indexing, {}, id});
    }
    if (film->preparation && film->preparation->failure.is_null()) {
      ++report.counts["preparations"];
    } else if (film->preparation) {
      report.add_problem({ProblemKind::preparation_failed, {}, id, film->preparation->failure.at("message")});
    }
  }
}

Task<> HealthApi::explain_indexing(std::vector<Problem>& problems) const {
  std::vector<std::shared_ptr<const FilmRecord>> films;
  for (const Problem& problem : problems) {
    if (problem.kind == ProblemKind::film_indexing) {
      films.push_back(catalogue_.find_film(problem.film));
    }
  }
  const std::map<FilmId, IndexingStatus> statuses =
      co_await fetch_indexing_statuses(rpc_, membership_, std::move(films));
  for (Problem& problem : problems) {
    if (const auto found = statuses.find(problem.film);
        found != statuses.end() && problem.kind == ProblemKind::film_indexing) {
      const IndexingStatus& status = found->second;
      problem.cause = status.detail.empty() ? status.message : fmt::format("{}; {}", status.message, status.detail);
    }
  }
}

Json HealthApi::add_title(Json description) const {
  const auto film = catalogue_.find_film(description.at("film"));
  description["title"] = film ? film->title : "";
  return description;
}

}  // namespace playhead
